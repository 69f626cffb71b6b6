package e2e

import (
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// answeredAt waits for the start of an answer, and returns the bounds of when the kernel had it.
func (c cluster) answeredAt(conn net.Conn) (earliest, latest time.Time) {
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		c.Fatal(err)
	}
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		before := time.Now()
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			c.Fatal(err)
		}
		ago := time.Duration(info.Last_data_recv) * time.Millisecond
		earliest, latest = before.Add(-ago), time.Now().Add(-ago)
	})
	return earliest, latest
}

// So many requests queue up while a proxy is paused. They and the new one are malformed, so that the proxy answers each as it reads it,
// and no stall of a dispatcher changes their order.
const backlog, malformed = 3000, "{"

// startProxyOnOneThread returns a proxy whose work a stall can delay, but can't reorder.
func startProxyOnOneThread(t *testing.T) (c cluster, proxy *command, addr string) {
	c = newUser(t).startCluster()
	c.env = []string{"GOMAXPROCS=1"}
	proxy, addr = c.startProxy()
	return c, proxy, addr
}

// expectNewRequestFirst sends a paused proxy a new request and wakes it. It goes by order and not by time.
func (c cluster) expectNewRequestFirst(proxy *command, addr string, stale []net.Conn) {
	time.Sleep(time.Second)
	fresh := c.sendUnread(addr, malformed)
	proxy.signal(syscall.SIGCONT)
	answered, _ := c.answeredAt(fresh)
	ahead := 0
	for _, conn := range stale {
		if _, at := c.answeredAt(conn); at.Before(answered) {
			ahead++
		}
	}
	c.Logf("%d of %d stale requests were answered first", ahead, backlog)
	if ahead > backlog/2 {
		c.Error("that is over half")
	}
}

func TestAProxyThatWakesServesNewConnectionsFirst(t *testing.T) {
	c, proxy, addr := startProxyOnOneThread(t)
	proxy.pause()
	var stale []net.Conn
	for range backlog {
		stale = append(stale, c.sendUnread(addr, malformed))
	}
	c.expectNewRequestFirst(proxy, addr, stale)
}

func TestAProxyThatWakesServesNewRequestsAheadOfThoseOnOpenConnections(t *testing.T) {
	c, proxy, addr := startProxyOnOneThread(t)
	var open []net.Conn
	for range backlog {
		open = append(open, c.dialUnread(addr))
	}
	c.answeredAt(c.sendUnread(addr, malformed))
	time.Sleep(time.Second)
	proxy.pause()
	for _, conn := range open {
		postOn(conn, malformed)
	}
	c.expectNewRequestFirst(proxy, addr, open)
}
