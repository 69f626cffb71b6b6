package gateway

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"larkspur/internal/base/netloop"

	"golang.org/x/sys/unix"
)

// Load returns the open queries, and the bytes of their bodies.
func (g *Gateway) Load() (open, held int64) { return g.open.Load(), g.held.Load() }

// CallBytes returns what counts against MaxCallBytes.
func (g *Gateway) CallBytes() int64 { return g.calls.Load() }

// Fill takes all the room for bodies.
func (g *Gateway) Fill() (release func()) {
	g.enter(MaxHeldBytes)
	return func() { g.leave(MaxHeldBytes) }
}

func TestAdmissionIsBounded(t *testing.T) {
	g, _ := Listen(Options{})
	if g.admit(MaxHeldBytes) != nil || g.admit(1) == nil {
		t.Error("the limit on bytes isn't MaxHeldBytes")
	}
	g.leave(MaxHeldBytes)
	admitted := 0
	for admitted <= MaxOpen && g.admit(1) == nil {
		admitted++
	}
	if f := g.admit(1); admitted != MaxOpen || f.kind != unavailable {
		t.Errorf("admitted %d queries, and then got %v", admitted, f)
	}
}

func TestConnectionsThatWereGivenUpDuringAPauseAreSkipped(t *testing.T) {
	l, err := newGateway(Options{}).listen("127.0.0.1:0", 10)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var clients [2]net.Conn
	for i := range clients {
		clients[i], err = (&net.Dialer{}).DialContext(t.Context(), "tcp", l.addr())
		if err != nil {
			t.Fatal(err)
		}
		defer clients[i].Close()
	}
	_ = clients[0].Close()
	time.Sleep(longestStall + 100*time.Millisecond)
	c, err := l.next()
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	if got := c.remote.String(); got != clients[1].LocalAddr().String() {
		t.Errorf("it took %s, which has gone", got)
	}
}

func TestConnectionIsAsOldAsItsHandshake(t *testing.T) {
	l, err := newGateway(Options{}).listen("127.0.0.1:0", 1)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	client, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", l.addr())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	time.Sleep(200 * time.Millisecond)
	if _, err := l.next(); err != nil {
		t.Fatal(err)
	}
	c := l.open()[0]
	defer c.close()
	if age := time.Since(c.born); age < 150*time.Millisecond || age > time.Minute {
		t.Errorf("after 200 ms in the backlog, it is %v old", age)
	}
}

func TestConnectionPastTheLimitTakesOnlyAnIdleOnesPlace(t *testing.T) {
	l, err := newGateway(Options{}).listen("127.0.0.1:0", 1)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	accepted := make(chan *conn, 3)
	go func() {
		for c, err := l.next(); err == nil; c, err = l.next() {
			accepted <- c
		}
	}()
	dial := func() net.Conn {
		c, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", l.addr())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close() })
		_ = c.SetDeadline(time.Now().Add(time.Minute))
		return c
	}
	firstClient := dial()
	first := <-accepted
	first.open.Add(1)
	time.Sleep(2 * minIdle)
	if _, err := dial().Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the second connection got %v", err)
	}
	first.open.Add(-1)
	dial()
	(<-accepted).close()
	if _, err := firstClient.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the idle connection got %v", err)
	}
}

func TestAGRPCSocketGivesUpOnASilentPeerOnlyAfterThePeersKernelWould(t *testing.T) {
	g, err := Listen(Options{GRPC: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	client, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", g.grpc.addr())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	c, err := g.grpc.next()
	if err != nil {
		t.Fatal(err)
	}
	f, timeout := g.fronts[0], make(chan int)
	g.running.Do(func() { f.loop.Start(nil) })
	f.adopt(c)
	f.loop.Post(func() {
		ms, _ := unix.GetsockoptInt(c.served.Socket().(netloop.Raw).FD(), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		timeout <- ms
	})
	if got := time.Duration(<-timeout) * time.Millisecond; got != 24*time.Hour {
		t.Errorf("TCP_USER_TIMEOUT is %v", got)
	}
}

// These are for tests that wait them out.
const TransferTimeout, IdleTimeout = transferTimeout, idleTimeout
