package netloop

import "golang.org/x/sys/unix"

// Backlog serves node.Backlog. Strands are written side by side, so their connection has no backlog while one of them is free.
func (c *conn) Backlog() (bytes int) {
	for strand := range c.braid.open {
		waiting := strand.Backlog()
		if waiting == 0 {
			return 0
		}
		bytes += waiting
	}
	if c.closed || c.link == nil {
		return bytes
	}
	inSocket, _ := unix.IoctlGetInt(c.link.fd, unix.SIOCOUTQNSD) // 0 once it is closed
	if out := &c.out; out.chore.lent {
		out.mu.Lock()
		defer out.mu.Unlock()
		return bytes + inSocket + out.left + out.handed.Len() + out.staged.Len()
	}
	return bytes + inSocket + c.unsent()
}
