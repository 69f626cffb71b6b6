package e2e

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestAProxyThatWakesServesNewRequestsAheadOfThoseOnOpenConnections(t *testing.T) {
	const deadline, backlog = 20 * time.Millisecond, 3000
	c := newUser(t).startCluster()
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
	t.Logf("%d of %d stale requests were answered first", ahead, backlog)
	if ahead > backlog/2 {
		t.Error("that is over half")
	}
}
