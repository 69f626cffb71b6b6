//go:build !linux

package lifetime

// takeLock gets no lock. Only the Go client is built for other systems, and it claims no slot.
func takeLock(string) (lock string, socket int) { return "", -1 }
