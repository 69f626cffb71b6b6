package e2e

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"larkspur/lab/known"
)

func TestKnownIssueAProxyThatWakesEndsNewQueriesInTime(t *testing.T) {
	known.Issue(t, "a new request waits behind those that came on open connections while the proxy was paused")
	const deadline, backlog = 20 * time.Millisecond, 3000
	c := newUser(t).startCluster()
	proxy, addr := c.startProxy()
	var open []net.Conn
	for range backlog {
		open = append(open, c.dialUnread(addr))
	}
	time.Sleep(time.Second)
	proxy.signal(syscall.SIGSTOP)
	for i, conn := range open {
		postOn(conn, namedQuery(fmt.Sprint(i), deadline, 10))
	}
	time.Sleep(time.Second)
	proxy.signal(syscall.SIGCONT)
	sent := time.Now()
	_, _ = c.sendUnread(addr, namedQuery("new", deadline, 10)).Read(make([]byte, 1))
	if took := time.Since(sent); took > 2*deadline {
		t.Errorf("its outcome took %v", took)
	}
}
