package e2e

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/lab/calm"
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

// backlog is how many requests queue up while a proxy is paused.
const backlog = 3000

// waking is a way to wake a proxy: with some requests, on some threads.
type waking struct {
	cluster
	proxy   *command
	addr    string
	request func(id string) string
	// isRace says that a new request's way to a dispatcher and back races the refusals of the stale ones, which a stall can decide.
	isRace bool
}

// wakeTwice plays a case on two proxies. The first has one thread and gets only malformed requests, which it answers as it reads them.
// So a stall can delay its answers, but can't reorder them. The second is as users run it, and gets real queries.
func wakeTwice(t *testing.T, queueUp func(w waking) (stale []net.Conn)) {
	c := newUser(t).startCluster()
	for _, w := range []waking{
		{request: func(string) string { return "{" }},
		{request: func(id string) string { return namedQuery(id, 20*time.Millisecond, 10) }, isRace: true},
	} {
		c.env = nil
		if !w.isRace {
			c.env = []string{"GOMAXPROCS=1"}
		}
		w.cluster = c
		w.proxy, w.addr = c.startProxy()
		w.expectNewRequestFirst(queueUp(w))
	}
}

// expectNewRequestFirst sends a paused proxy a new request and wakes it.
func (w waking) expectNewRequestFirst(stale []net.Conn) {
	time.Sleep(time.Second)
	fresh, woke := w.sendUnread(w.addr, w.request("new")), time.Now()
	w.proxy.signal(syscall.SIGCONT)
	answered, _ := w.answeredAt(fresh)
	ahead, last := 0, answered
	for _, conn := range stale {
		_, at := w.answeredAt(conn)
		if at.Before(answered) {
			ahead++
		}
		if at.After(last) {
			last = at
		}
	}
	for _, conn := range stale {
		_ = conn.Close()
	}
	w.Logf("%d of %d stale requests were answered first, and all within %v", ahead, backlog, last.Sub(woke))
	if (!w.isRace || calm.Between(woke, last).Judges(w, "the new query's race with the stale ones", 20*time.Millisecond)) && ahead > backlog/2 {
		w.Error("that is over half")
	}
}

func TestAProxyThatWakesServesNewConnectionsFirst(t *testing.T) {
	wakeTwice(t, func(w waking) (stale []net.Conn) {
		w.proxy.pause()
		for i := range backlog {
			stale = append(stale, w.sendUnread(w.addr, w.request(fmt.Sprint(i))))
		}
		return stale
	})
}

func TestAProxyThatWakesServesNewRequestsAheadOfThoseOnOpenConnections(t *testing.T) {
	wakeTwice(t, func(w waking) (open []net.Conn) {
		for range backlog {
			open = append(open, w.dialUnread(w.addr))
		}
		w.answeredAt(w.sendUnread(w.addr, w.request("first")))
		time.Sleep(time.Second)
		w.proxy.pause()
		for i, conn := range open {
			postOn(conn, w.request(fmt.Sprint(i)))
		}
		return open
	})
}
