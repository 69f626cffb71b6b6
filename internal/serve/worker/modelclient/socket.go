package modelclient

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectors is the most buffers that one writev takes on Linux.
const maxVectors = 1024

// socket reads and writes a connection without telling Go's runtime of each system call. Told, the runtime wakes its monitor
// thread, which then takes the core from the model several times for each batch (journal/worker.md). The calls can't
// block, and the waits between them are the runtime's as usual, so deadlines hold.
type socket struct {
	net.Conn
	raw syscall.RawConn // nil for an overlay.Conn
	// inAnswer says that an answer's head has come, and that its body is being read.
	inAnswer atomic.Bool

	mu      sync.Mutex
	written bool // since beginCall
	taken   bool // see closedOnRequest
}

func (s *socket) beginCall() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written, s.taken = false, false
}

// closedOnRequest reports whether the server had read the call's request when it closed the connection. One that closes an idle
// connection leaves a late request unacknowledged, or resets it for being unread.
func (s *socket) closedOnRequest() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.taken
}

func (s *socket) noteClosed(fd uintptr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	unacknowledged, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
	s.taken = s.written && err == nil && unacknowledged == 0
}

func newSocket(c net.Conn) *socket {
	raw, _ := c.(syscall.Conn).SyscallConn() // TCP and Unix connections have one
	return &socket{Conn: c, raw: raw}
}

// socketOf returns the socket under a connection that a target has dialed.
func socketOf(c net.Conn) *socket {
	if secured, ok := c.(*tls.Conn); ok {
		c = secured.NetConn()
	}
	return c.(*socket)
}

// acknowledge has the kernel acknowledge what has arrived. A server that leaves Nagle's algorithm on, as Python's http.server
// does, holds an answer's body back until its head is acknowledged, and the kernel would wait 40 ms with that.
func acknowledge(fd uintptr) {
	on := int32(1)
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&on)), unsafe.Sizeof(on), 0)
}

func (s *socket) Read(b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	} else if s.raw == nil {
		return s.readOverlay(b)
	}
	var errno syscall.Errno
	err = s.raw.Read(func(fd uintptr) bool {
		var got uintptr
		got, _, errno = unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
		n = int(got)
		if n == 0 {
			s.noteClosed(fd)
		}
		if errno == unix.EAGAIN && s.inAnswer.Load() {
			acknowledge(fd)
		}
		return errno != unix.EAGAIN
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

func (s *socket) Write(b []byte) (int, error) { return s.writeParts([][]byte{b}) }

// ReadFrom implements io.ReaderFrom. The transport gives it each large body, whose pieces it then writes without a copy.
func (s *socket) ReadFrom(r io.Reader) (int64, error) {
	if limited, ok := r.(*io.LimitedReader); ok {
		if body, ok := limited.R.(*lentBody); ok && body.size() == limited.N {
			n, err := s.writeParts(body.pieces)
			limited.N -= int64(n)
			return int64(n), err
		}
	}
	return io.Copy(struct{ io.Writer }{s}, r)
}

// writeParts writes the parts in order, with one system call if the socket has room. It alters the list.
func (s *socket) writeParts(parts [][]byte) (written int, err error) {
	if s.raw == nil {
		return s.writeOverlay(parts)
	}
	var errno syscall.Errno
	vectors := make([]unix.Iovec, 0, min(len(parts), maxVectors))
	err = s.raw.Write(func(fd uintptr) bool {
		for {
			vectors = vectors[:0]
			for _, part := range parts {
				if len(part) > 0 && len(vectors) < maxVectors {
					vectors = append(vectors, unix.Iovec{Base: &part[0]})
					vectors[len(vectors)-1].SetLen(len(part))
				}
			}
			if len(vectors) == 0 {
				return true
			}
			var n uintptr
			s.mu.Lock()
			n, _, errno = unix.RawSyscall(unix.SYS_WRITEV, fd, uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(vectors)))
			s.written = errno == 0
			s.mu.Unlock()
			if errno != 0 {
				return errno != unix.EAGAIN
			}
			written += int(n)
			for i, left := 0, int(n); left > 0; i++ {
				done := min(left, len(parts[i]))
				parts[i], left = parts[i][done:], left-done
			}
		}
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("writev", errno)
	}
	return written, err
}
