package netloop

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A connection that brings heavyBytes in one turn doesn't doze for the next wakefulFor. Its frames may not fit in the socket,
	// so their sender would stand still until the node's next turn. Beside so many bytes a wake-up costs nothing.
	heavyBytes = 128 << 10
	wakefulFor = time.Second
)

// Doze implements node.Dozer.
func (c *conn) Doze(on bool) {
	if c.loop.opts.Doze > 0 { // the whole loop dozes, so the connection stays in the epoll set
		c.dozer = c.dozer || (c.link != nil && !c.closed && c.askForStamps())
		return
	}
	on = on && c.readAt >= c.wakefulUntil && c.braid == nil
	unchanged := c.dozer && on == c.dozing
	noSocket := c.closed || c.link == nil || c.link.fd < 0
	if unchanged || noSocket {
		return
	}
	// This call wakes the runtime's monitor, so it doesn't wait for the first doze, which a whole pool begins together.
	if !c.dozer {
		if !c.askForStamps() {
			return
		}
		c.dozer, c.loop.dozers = true, append(c.loop.dozers, c)
	}
	c.awaitInflow()
	c.dozing = on
	if c.tap != nil {
		c.tap.DozeChanged()
	}
	c.rewatch()
}

// stayAwakeIfHeavy follows a turn's reads of a connection that may doze.
func (c *conn) stayAwakeIfHeavy(bytes int) {
	if c.dozer && (bytes >= heavyBytes || c.in.frames.Held() >= heavyBytes) {
		c.wakefulUntil = c.readAt + wakefulFor
		c.loop.wakefulUntil = c.wakefulUntil
		c.Doze(false)
	}
}

// askForStamps has the kernel note when the socket's bytes arrive, and reports whether it will.
func (c *conn) askForStamps() bool {
	return unix.SetsockoptInt(c.link.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) == nil
}

// noteWait notes how long the frames that come next have waited for a turn.
func (c *conn) noteWait(d time.Duration) {
	c.waited = 0
	if c.isLeftWaiting() {
		c.waited = d
	}
}

// isLeftWaiting reports whether its frames may have waited for a turn by choice.
func (c *conn) isLeftWaiting() bool { return c.dozing || (c.dozer && c.loop.opts.Doze > 0) }

// doze is the rest between two turns of a loop with Options.Doze.
func (l *Loop) doze(lastBegan time.Duration) {
	if now := l.Now(); now >= l.wakefulUntil && len(l.lent) == 0 {
		l.poller.nap(lastBegan + l.opts.Doze - now)
	}
}

// Waited implements node.Dozer.
func (c *conn) Waited() time.Duration { return c.waited }

// readDozers reads the connections that epoll isn't watching.
func (l *Loop) readDozers() {
	l.dozers = slices.DeleteFunc(l.dozers, func(c *conn) bool { return c.closed })
	for _, c := range l.dozers {
		if c.dozing && !c.suspended {
			c.readNow(unix.EPOLLIN)
			if c.tap != nil {
				c.tap.Poll()
			}
		}
	}
}
