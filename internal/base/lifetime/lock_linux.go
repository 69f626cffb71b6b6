package lifetime

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// maxLocks bounds the search for a free lock, among processes that claim under one name.
const maxLocks = 1024

// takeLock returns the first free lock under a name, and the socket that now holds it, or -1.
func takeLock(name string) (lock string, socket int) {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", -1
	}
	for i := range maxLocks {
		lock := fmt.Sprintf("@larkspur/%x/%d", hash(name), i)
		if err := unix.Bind(socket, &unix.SockaddrUnix{Name: lock}); err == nil { // it never listens, so nothing can connect
			return lock, socket
		} else if !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	_ = unix.Close(socket)
	return "", -1
}
