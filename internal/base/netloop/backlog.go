package netloop

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"
)

// Backlog serves node.Backlog.
func (c *conn) Backlog() int {
	if c.closed || c.link == nil {
		return 0
	}
	bytes, _ := unix.IoctlGetInt(c.link.fd, unix.SIOCOUTQNSD) // 0 once it is closed
	if c.braid.isSending() {
		bytes += c.braid.backlog()
	}
	if out := &c.out; out.chore.lent {
		out.mu.Lock()
		defer out.mu.Unlock()
		return bytes + out.left + out.handed.Len() + out.staged.Len()
	}
	return bytes + c.unsent()
}

// backlog is what waits at either end. Strands are written side by side, so this end has none while one of them is free. Frames
// are often sent in pairs, so the other end has one only if it has said so twice running.
func (b *braid) backlog() int {
	here, there := 0, min(b.unread[0], b.unread[1])
	for strand := range b.open {
		waiting := strand.Backlog()
		if waiting == 0 {
			return there
		}
		here += waiting
	}
	return here + there
}

// reportHold makes a report wait for the worker's next frame. Sent by itself, it could reach a peer that has just closed, whose
// reset would cut off the last frames.
const reportHold = time.Second

// reportUnread follows each frame that a strand brings. The kernel lets a fast socket hold megabytes, so a worker that is short of
// CPU can be half a deadline behind before any byte waits at the sender.
func (b *braid) reportUnread() {
	bytes := 0
	for strand := range b.open {
		if strand.link != nil {
			n, _ := unix.IoctlGetInt(strand.link.fd, unix.SIOCINQ) // 0 once it is closed
			bytes += n
		}
	}
	switch {
	case bytes > spareBytes: // which is more than its next turn is sure to read
		b.owed = len(b.unread)
	case b.owed > 0:
		bytes, b.owed = 0, b.owed-1
	default:
		return
	}
	body := b.main.Reserve(kindLink, 5, reportHold)
	body[0] = reportUnread
	binary.LittleEndian.PutUint32(body[1:], uint32(bytes))
}

func (c *conn) isSendingStrand() bool { return c.link.ticket != "" && c.link.remote == "" }

// awaitRoom has a helper wait up to a millisecond for room in a strand's socket, and reports whether there is any. To hand the
// socket back would leave it idle for two of the loop's turns, which are longest just when the machine has most to do.
func (c *conn) awaitRoom(w *workspace) bool {
	isStrandsHelper := c.isSendingStrand() && w != &c.loop.crew.own
	if !isStrandsHelper || c.out.err != nil || c.unsent() == 0 {
		return false
	}
	socket := []unix.PollFd{{Fd: int32(c.link.fd), Events: unix.POLLOUT}}
	_, _ = unix.Poll(socket, 1) // after an error, no event is set
	return socket[0].Revents == unix.POLLOUT
}
