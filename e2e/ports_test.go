package e2e

import (
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

// freeAddr returns an address at which nothing listens, and which stays the test's own until it ends. A socket that is bound
// but doesn't listen keeps the kernel from giving the port to another test, and still lets a role listen there.
func freeAddr(t *testing.T) string {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Close(socket) })
	shared := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	bound := unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	addr, err := unix.Getsockname(socket)
	if err := errors.Join(shared, bound, err); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("127.0.0.1:", addr.(*unix.SockaddrInet4).Port)
}
