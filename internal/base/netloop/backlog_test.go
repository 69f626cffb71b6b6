package netloop_test

import (
	"syscall"
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

func TestTheBacklogIsWhatAStalledPeerHasNotTaken(t *testing.T) {
	const count, size = 40, 1 << 19 // too few bytes for strands
	const greeting = 2
	inClearAndUnderTLS(t, func(t *testing.T, server, client netloop.Options) {
		sender, peer, accepted := start(t, node.Dispatcher, server), start(t, node.Worker, client), newProbe()
		addr, resume, arrived := sender.listen(t, accepted), make(chan struct{}), make(chan struct{}, count)
		peer.do(func() {
			peer.Dial(addr, node.Dispatcher, frames(func(c node.Conn, kind byte, _ []byte) {
				if kind == greeting {
					fixReceiveBuffer(t, c)
				} else {
					<-resume
				}
				arrived <- struct{}{}
			}))
		})
		c := next(t, accepted.opened)
		sender.do(func() { sendNoise(c, greeting, 0, 8) })
		next(t, arrived)
		expect := func(least, most int) {
			if got := node.Backlog(c); got < least || got > most {
				t.Errorf("the backlog is %d, want %d to %d", got, least, most)
			}
		}
		sender.do(func() {
			for range count {
				sendNoise(c, 1, 0, size)
				node.Flush(c)
			}
			expect(count*size/2, (count+4)*size)
		})
		time.Sleep(20 * time.Millisecond)
		sender.do(func() { expect(count*size/2, (count+4)*size) })
		close(resume)
		for range count {
			next(t, arrived)
		}
		sender.do(func() {
			c.Pending() // which waits for the helper's last word
			expect(0, 0)
		})
	})
}

// fixReceiveBuffer stops the kernel from growing the buffer, which could otherwise take over half of a test's bytes.
func fixReceiveBuffer(t *testing.T, c node.Conn) {
	if err := syscall.SetsockoptInt(netloop.FD(c), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1<<20); err != nil {
		t.Error(err)
	}
}
