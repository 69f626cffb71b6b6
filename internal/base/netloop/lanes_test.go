package netloop_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/netloop/lane"
	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

const callKind, resultKind, beatKind = 'c', 'r', 'b'

// side is one end of a connection between a dispatcher and a worker.
type side struct {
	testLoop
	*probe
	conn node.Conn
	addr string // a dispatcher's
}

func (s *side) datagrams() (n uint64) {
	s.do(func() { n = s.Stats().Datagrams })
	return n
}

func (s *side) tell(t *testing.T, peer *side, frame []byte) {
	t.Helper()
	s.send(s.conn, frame, 0)
	if !bytes.Equal(next(t, peer.frames), frame) {
		t.Fatalf("a frame of %d bytes differs", len(frame))
	}
}

// laned connects the two, and beats for long enough to open a lane if there can be one.
func laned(t *testing.T, listen string, server, client netloop.Options) (dispatcher, worker *side) {
	t.Helper()
	server.DatagramKind, client.DatagramKind = callKind, resultKind
	dispatcher, worker = &side{testLoop: start(t, node.Dispatcher, server), probe: newProbe()}, &side{testLoop: start(t, node.Worker, client)}
	var err error
	dispatcher.do(func() {
		listen, err = dispatcher.Listen(listen, func(node.Conn) node.Handler { return dispatcher.probe })
	})
	if err != nil {
		t.Fatal(err)
	}
	dispatcher.addr = listen
	worker.conn, worker.probe = worker.dial(listen)
	dispatcher.conn = next(t, dispatcher.opened)
	next(t, worker.opened)
	for range 8 {
		worker.tell(t, dispatcher, []byte{beatKind})
		dispatcher.tell(t, worker, []byte{beatKind})
		time.Sleep(30 * time.Millisecond)
	}
	return dispatcher, worker
}

func TestCallsAndResultsGoByDatagram(t *testing.T) {
	creds := authority(t)
	for name, mode := range map[string]struct {
		listen         string
		server, client netloop.Options
	}{
		"clear":     {listen: "127.0.0.1:0"},
		"IPv6":      {listen: "[::1]:0"},
		"encrypted": {"127.0.0.1:0", netloop.Options{Credentials: creds(node.Dispatcher), AlwaysTLS: true}, netloop.Options{Credentials: creds(node.Worker)}},
	} {
		t.Run(name, func(t *testing.T) {
			if l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", mode.listen); err == nil {
				_ = l.Close()
			} else if name == "IPv6" {
				t.Skip("this host has no IPv6:", err)
			}
			dispatcher, worker := laned(t, mode.listen, mode.server, mode.client)
			source := rand.NewChaCha8([32]byte{})
			random := rand.New(source)
			frame := func(kind byte) []byte {
				b := make([]byte, 1+random.IntN(2<<random.IntN(18)))
				_, _ = source.Read(b)
				b[0] = kind
				return b
			}
			for range 200 {
				dispatcher.tell(t, worker, frame(callKind))
				worker.tell(t, dispatcher, frame(resultKind))
			}
			if calls, results := dispatcher.datagrams(), worker.datagrams(); calls < 150 || results < 150 {
				t.Errorf("only %d calls and %d results of 200 went by datagram", calls, results)
			}
		})
	}
}

func TestALostDatagramIsMadeGood(t *testing.T) {
	for name, then := range map[string]func(*side){
		"by the next datagram": func(w *side) { w.send(w.conn, []byte("result"), 0) },
		"by a beat":            func(w *side) { w.send(w.conn, []byte("beat"), 0) },
		"by closing":           func(w *side) { w.do(w.conn.Close) },
	} {
		t.Run(name, func(t *testing.T) {
			dispatcher, worker := laned(t, "127.0.0.1:0", netloop.Options{}, netloop.Options{})
			dispatcher.Cut(cut.Rule{ID: 1})
			dispatcher.do(func() {})
			worker.send(worker.conn, []byte("result that is lost"), 0)
			dispatcher.wantSilence(t)
			dispatcher.Heal(1)
			dispatcher.wantSilence(t)

			then(worker)
			if string(next(t, dispatcher.frames)) != "result that is lost" {
				t.Error("another frame came first")
			}
			if name == "by closing" {
				if err := next(t, dispatcher.closed); !errors.Is(err, io.EOF) {
					t.Errorf("closed with %v", err)
				}
			}
		})
	}
}

func TestStrayDatagramsAreIgnored(t *testing.T) {
	creds := authority(t)
	dispatcher, worker := laned(t, "127.0.0.1:0",
		netloop.Options{Credentials: creds(node.Dispatcher), AlwaysTLS: true}, netloop.Options{Credentials: creds(node.Worker)})
	stray, err := new(net.Dialer).DialContext(t.Context(), "udp", dispatcher.addr)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = stray.Close() }()
	for _, b := range [][]byte{nil, {1}, make([]byte, 65_000), lane.New(1, 0).Datagrams(0, nil, []byte("result of another lane"))} {
		if _, err := stray.Write(b); err != nil {
			t.Fatal(err)
		}
		dispatcher.tell(t, worker, []byte("call"))
		worker.tell(t, dispatcher, []byte("result"))
	}
}

func TestWithItsUDPPortTakenAListenerUsesTCP(t *testing.T) {
	// No other test uses this address, so the same TCP port is free.
	taken, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.83.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = taken.Close() }()
	dispatcher, worker := laned(t, taken.LocalAddr().String(), netloop.Options{}, netloop.Options{})
	dispatcher.tell(t, worker, []byte("call"))
	worker.tell(t, dispatcher, []byte("result"))
	if dispatcher.datagrams()+worker.datagrams() > 0 {
		t.Error("datagrams were sent")
	}
}
