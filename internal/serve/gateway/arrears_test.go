package gateway

import (
	"net"
	"testing"
	"time"

	"larkspur/internal/serve/hostgate"
)

// HAProxy ends each of its health checks with a reset. The kernel still hands such a connection over, with no peer's address.
func TestCallersThatResetDuringAPauseAreSkipped(t *testing.T) {
	l, err := newGateway(Options{}).listen("127.0.0.1:0", 10)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dial := func() *net.TCPConn {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", l.addr())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = client.Close() })
		return client.(*net.TCPConn)
	}
	patient := []net.Conn{dial(), dial()}
	time.Sleep(longestStall + 100*time.Millisecond)
	impatient := dial()
	_ = impatient.SetLinger(0)
	_ = impatient.Close()
	for _, client := range patient {
		c, err := l.next()
		if err != nil {
			t.Fatal(err)
		}
		defer c.close()
		if from := c.remote; from.String() != client.LocalAddr().String() {
			t.Fatalf("it took a connection from %v, and not the one from %v", from, client.LocalAddr())
		}
	}
}

// Callers that give up after two deadlines and retry keep a queue standing. Served in order, every one of them is late.
func TestOnceConnectionsHaveWaitedTheNewestGoFirst(t *testing.T) {
	l, err := newGateway(Options{}).listen("127.0.0.1:0", 100)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dial := func() string {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", l.addr())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = client.Close() })
		return client.LocalAddr().String()
	}
	next := func() string {
		c, err := l.next()
		if err != nil {
			t.Fatal(err)
		}
		defer c.close()
		return c.remote.String()
	}
	const waiting = 20
	for range waiting {
		dial()
	}
	time.Sleep(2 * hostgate.MinDeadline)
	next()
	for range 5 {
		if newest := dial(); next() != newest {
			t.Fatal("a new connection waited behind the late ones")
		}
	}
	for range waiting - 1 { // and none is lost
		next()
	}
}
