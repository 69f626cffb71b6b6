package e2e

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// answeredAt waits for the start of an answer, and returns when the kernel had it.
func (c cluster) answeredAt(conn net.Conn) (at time.Time) {
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		c.Fatal(err)
	}
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			c.Fatal(err)
		}
		at = time.Now().Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
	})
	return at
}

// It goes by order and not by time, so that a busy host changes nothing.
func TestAProxyThatWakesServesNewConnectionsFirst(t *testing.T) {
	const deadline, backlog = 20 * time.Millisecond, 3000
	c := newUser(t).startCluster()
	proxy, addr := c.startProxy()
	proxy.signal(syscall.SIGSTOP)
	var stale []net.Conn
	for i := range backlog {
		stale = append(stale, c.sendUnread(addr, namedQuery(fmt.Sprint(i), deadline, 10)))
	}
	time.Sleep(time.Second)
	fresh := c.sendUnread(addr, namedQuery("new", deadline, 10))
	proxy.signal(syscall.SIGCONT)
	answered, ahead := c.answeredAt(fresh), 0
	for _, conn := range stale {
		if c.answeredAt(conn).Before(answered) {
			ahead++
		}
	}
	if ahead > backlog/2 {
		t.Errorf("%d of %d stale requests were answered first", ahead, backlog)
	}
}
