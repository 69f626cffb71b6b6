package stock

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawConn reads and writes a TCP socket without telling Go's runtime of each system call. The socket never blocks, and the
// waits between calls are the runtime's as usual, so deadlines and Close still work.
//
// A load generator runs on one thread. When the runtime knows of a call, it wakes its monitor thread, which hands the
// generator to another thread if the call takes over 20 µs, as most writes on loopback do. See journal/a-lighter-bench.md.
type rawConn struct {
	net.Conn
	raw syscall.RawConn
}

func newRawConn(c *net.TCPConn) *rawConn {
	raw, _ := c.SyscallConn() // it fails only for a nil connection
	return &rawConn{c, raw}
}

func (c *rawConn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	var n int
	var errno syscall.Errno
	err := c.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(syscall.SYS_READ, fd, b)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (c *rawConn) Write(b []byte) (sent int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(fd uintptr) bool {
		for errno = 0; sent < len(b) && errno == 0; {
			var n int
			n, errno = transfer(syscall.SYS_WRITE, fd, b[sent:])
			sent += n
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return sent, err
}

// transfer makes one read or write of a buffer that isn't empty. A call that can't block is never interrupted.
func transfer(trap, fd uintptr, b []byte) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}
