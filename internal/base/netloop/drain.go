package netloop

import "golang.org/x/sys/unix"

// Drain implements node.Drainer. The end of the stream is left for the next turn to report.
func (c *conn) Drain(last bool) {
	if c.closed || c.link == nil || c.suspended {
		return
	}
	l := c.loop
	c.reclaimOutflow()
	if last {
		// Linux goes on taking bytes after SHUT_RD alone. After both halves it answers them with a reset, and keeps those
		// that it had already taken for us to read.
		l.stats.Syscalls++
		_ = unix.Shutdown(c.link.fd, unix.SHUT_RDWR) // it fails only if the connection has ended, which stops them too
	}
	for more := true; more && !c.closed; {
		more, _ = c.readOnce(&l.space, last)
		c.noteReads()
	}
	if c.tap != nil && !c.closed {
		c.tap.Poll()
	}
}
