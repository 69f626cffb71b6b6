// Package container tells whether this process runs in a container, whose own files end with it.
package container
