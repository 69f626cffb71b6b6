package netloop

import (
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Doze implements node.Dozer.
func (c *conn) Doze(on bool) {
	if (c.dozer && on == c.dozing) || c.closed || c.link == nil || c.link.fd < 0 {
		return
	}
	// This call wakes the runtime's monitor, so it doesn't wait for the first doze, which a whole pool begins together.
	if !c.dozer {
		if !c.askForStamps() {
			return
		}
		c.dozer, c.loop.dozers = true, append(c.loop.dozers, c)
	}
	c.dozing = on
	if c.tap != nil {
		c.tap.DozeChanged()
	}
	c.rewatch()
}

// askForStamps has the kernel note when the socket's bytes arrive, and reports whether it will.
func (c *conn) askForStamps() bool {
	return unix.SetsockoptInt(c.link.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) == nil
}

// noteWait notes how long the frames that come next have waited for a turn.
func (c *conn) noteWait(d time.Duration) {
	c.waited = 0
	if c.dozing {
		c.waited = d
	}
}

// Waited implements node.Dozer.
func (c *conn) Waited() time.Duration { return c.waited }

// readDozers reads the connections that epoll isn't watching.
func (l *Loop) readDozers() {
	l.dozers = slices.DeleteFunc(l.dozers, func(c *conn) bool { return c.closed })
	for _, c := range l.dozers {
		if c.dozing && !c.suspended {
			c.ready(unix.EPOLLIN)
			if c.tap != nil {
				c.tap.Poll()
			}
		}
	}
}

// read takes what has arrived. On a dozing or tapped connection it also notes how long the last of it has waited.
func (c *conn) read(b []byte) (int, unix.Errno) {
	c.waited, c.stampAge = 0, 0
	if !c.dozing && c.tap == nil {
		n, errno := transfer(unix.SYS_RECVFROM, c.link.fd, b)
		c.count(n)
		return n, errno
	}
	r := &c.loop.stampedRead
	r.data.Base, r.control.Type = &b[0], 0
	r.data.SetLen(len(b))
	r.message = unix.Msghdr{Iov: &r.data, Iovlen: 1, Control: r.control.bytes()}
	r.message.SetControllen(int(unsafe.Sizeof(r.control)))
	n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(c.link.fd), uintptr(unsafe.Pointer(&r.message)), 0)
	if errno != 0 {
		return 0, errno
	}
	c.stampAge = r.control.waited()
	if c.raw != nil {
		c.stampAge = min(r.control.age(), c.loop.Now()-c.raw.empty)
	}
	c.noteWait(c.stampAge)
	c.count(int(n))
	return int(n), 0
}

type stampedRead struct {
	message unix.Msghdr
	data    unix.Iovec
	control stamp
}
