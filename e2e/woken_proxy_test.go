package e2e

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"larkspur/lab/calm"
)

func TestAProxyThatWakesServesNewRequestsAheadOfThoseOnOpenConnections(t *testing.T) {
	const deadline, backlog = 20 * time.Millisecond, 3000
	c := newUser(t).startCluster()
	// A stall in the new request's round trip lets the stale ones overtake it, so then the case is played again.
	ahead := calm.Try(func() (int, bool) {
		proxy, addr := c.startProxy()
		var open []net.Conn
		for range backlog {
			open = append(open, c.dialUnread(addr))
		}
		c.answeredAt(c.sendUnread(addr, namedQuery("first", deadline, 10)))
		time.Sleep(time.Second)
		proxy.signal(syscall.SIGSTOP)
		for i, conn := range open {
			postOn(conn, namedQuery(fmt.Sprint(i), deadline, 10))
		}
		time.Sleep(time.Second)
		fresh := c.sendUnread(addr, namedQuery("new", deadline, 10))
		proxy.signal(syscall.SIGCONT)
		answered, ahead := c.answeredAt(fresh), 0
		for _, conn := range open {
			if c.answeredAt(conn).Before(answered) {
				ahead++
			}
		}
		for _, conn := range open {
			_ = conn.Close()
		}
		return ahead, ahead > backlog/2
	})
	t.Logf("%d of %d stale requests were answered first", ahead, backlog)
	if ahead > backlog/2 {
		t.Error("that is over half")
	}
}
