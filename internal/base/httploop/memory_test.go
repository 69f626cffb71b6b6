package httploop_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/httploop"
	"larkspur/internal/base/node"
	"larkspur/lab/virtual"
	"larkspur/lab/virtual/tcp"
)

// keeper keeps every exchange open.
type keeper struct{ open []*httploop.Exchange }

func (*keeper) Cancelled()              {}
func (*keeper) RoundTrip(time.Duration) {}
func (*keeper) Closed()                 {}
func (k *keeper) Request(x *httploop.Exchange) httploop.Receiver {
	k.open = append(k.open, x)
	return nil
}

// inVirtualTime returns a server with the gateway's limits.
func inVirtualTime() (*virtual.World, *virtual.Node, *httploop.Server) {
	w := virtual.NewWorld(1)
	n := w.Start(node.Peer{Role: node.Dispatcher, Name: "g"})
	return w, n, httploop.New(tcp.Loop{Node: n}, httploop.Limits{
		HeaderBytes: 16 << 10, Streams: 1024, Window: 256 << 10, Transfer: 10 * time.Second, Silence: 40 * time.Second, Idle: 2 * time.Minute,
	})
}

func connect(n *virtual.Node, s *httploop.Server, http2 bool, h httploop.Handler, receive func([]byte)) *tcp.Socket {
	socket := tcp.New(n, receive)
	socket.Arrive = s.Serve(socket, http2, 0, h).Arrive
	return socket
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestManyShortHeadersTakeLittleMoreMemoryThanTheirBytes(t *testing.T) {
	const conns = 500
	var fields, names []string
	for i := range 2000 {
		fields, names = append(fields, fmt.Sprintf("x%x:\r\n", i)), append(names, fmt.Sprintf("x%x", i))
	}
	const chunked = post + "Transfer-Encoding: chunked\r\n"
	for name, sent := range map[string]string{
		"a head that never ends":  post + strings.Join(fields, ""),
		"a body that never comes": post + strings.Join(fields, "") + "Content-Length: 1\r\n\r\n",
		"chunks that never come":  chunked + "Trailer: " + strings.Join(names, ",") + "\r\n\r\n",
		"trailers":                chunked + "\r\n0\r\n" + strings.Join(fields[:550], "") + "\r\n",
	} {
		w, n, s := inVirtualTime()
		before, k := liveBytes(), new(keeper)
		for range conns {
			connect(n, s, false, k, func([]byte) {}).Send([]byte(sent))
		}
		w.RunFor(time.Second)
		if each := (liveBytes() - before) / conns; each > 32<<10 {
			t.Errorf("%s: each connection keeps %d KiB", name, each>>10)
		}
		s.Close()
	}
}

func TestAnIdleHTTP1ConnectionIsKeptForFortySecondsAfterAnyAnswerThatKeepsIt(t *testing.T) {
	for age := time.Second; age < 15*time.Second; age += time.Second {
		w, n, s := inVirtualTime()
		k, got := new(keeper), ""
		socket := connect(n, s, false, k, func(b []byte) { got += string(b) })
		w.RunFor(age)
		socket.Send([]byte(post + "Content-Length: 0\r\n\r\n"))
		w.RunFor(10 * time.Millisecond)
		n.Post(func() { k.open[0].Respond(200, nil, nil) })
		w.RunFor(41 * time.Second)
		if strings.Contains(got, "close") || !strings.Contains(got, "timeout=40") {
			t.Errorf("at an age of %v, it got %q", age, got)
		}
	}
}

func TestAStopServesTheCallsThatAreOnTheirWay(t *testing.T) {
	w, n, s := inVirtualTime()
	k := new(keeper)
	library := tcp.NewLibrary(func(receive func([]byte)) *tcp.Socket { return connect(n, s, true, k, receive) })
	library.Socket.Delay = 200 * time.Millisecond
	old := connect(n, s, false, k, func([]byte) {})
	old.Delay = 600 * time.Millisecond
	w.RunFor(200 * time.Millisecond)
	library.Call("a", 0)
	old.Send([]byte(post + "Content-Length: 0\r\n\r\n"))
	n.Post(s.Warn)
	w.RunFor(time.Millisecond)
	if !w.RunUntil(2*time.Second, s.Heeded) || len(k.open) != 2 {
		t.Errorf("heeded: %v, with %d of 2 requests", s.Heeded(), len(k.open))
	}
}
