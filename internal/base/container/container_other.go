//go:build !linux

package container

// Sign returns "". Only the Go client is built for other systems, and it keeps no files.
func Sign() string { return "" }
