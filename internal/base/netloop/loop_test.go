package netloop_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/inject"
)

func TestMain(m *testing.M) {
	if design := os.Getenv(designEnv); design != "" {
		beWorker(design, os.Getenv(addrEnv))
		return
	}
	if settings := os.Getenv(relayPeerEnv); settings != "" {
		beRelayPeer(settings)
		return
	}
	goleak.VerifyTestMain(m, goleak.IgnoreCurrent())
}

// probe is a handler that passes its events to the test's goroutine.
type probe struct {
	opened chan node.Conn
	frames chan []byte // the kind, then the body
	closed chan error
}

func newProbe() *probe {
	return &probe{make(chan node.Conn, 16), make(chan []byte, 4096), make(chan error, 16)}
}

func (p *probe) Opened(c node.Conn)          { p.opened <- c }
func (p *probe) Closed(_ node.Conn, e error) { p.closed <- e }
func (p *probe) Frame(_ node.Conn, kind byte, body []byte) {
	p.frames <- append([]byte{kind}, body...)
}

func next[T any](t testing.TB, c chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(time.Minute):
		t.Fatal("nothing happened")
		panic("unreachable")
	}
}

func (p *probe) wantSilence(t *testing.T) {
	t.Helper()
	time.Sleep(100 * time.Millisecond)
	if n := len(p.opened) + len(p.frames) + len(p.closed); n > 0 {
		t.Fatalf("%d events crossed the cut", n)
	}
}

type testLoop struct {
	*netloop.Loop
	*inject.Injector
}

func start(t testing.TB, role node.Role, opts netloop.Options) testLoop {
	t.Helper()
	opts.Self = node.Peer{Role: role, Name: "a-" + string(role)}
	l, err := netloop.New(opts)
	if err != nil {
		t.Fatal(err)
	}
	faults := inject.Into(l)
	done := make(chan error)
	go func() { done <- l.Run(context.Background()) }()
	t.Cleanup(func() {
		l.Stop()
		if err := next(t, done); err != nil {
			t.Error(err)
		}
	})
	return testLoop{l, faults}
}

func (l testLoop) do(fn func()) {
	done := make(chan struct{})
	l.Post(func() { fn(); close(done) })
	<-done
}

func (l testLoop) listen(t testing.TB, h node.Handler) (addr string) {
	t.Helper()
	var err error
	l.do(func() { addr, err = l.Listen("127.0.0.1:0", func(node.Conn) node.Handler { return h }) })
	if err != nil {
		t.Fatal(err)
	}
	return addr
}

func (l testLoop) dial(addr string) (c node.Conn, p *probe) {
	p = newProbe()
	l.do(func() { c = l.Dial(addr, node.Dispatcher, p) })
	return c, p
}

func (l testLoop) send(c node.Conn, frame []byte, hold time.Duration) {
	l.do(func() { copy(c.Reserve(frame[0], len(frame)-1, hold), frame[1:]) })
}

// authority makes a cluster's credentials, and returns a loader for them.
func authority(t testing.TB) func(node.Role) *auth.Credentials {
	dir := t.TempDir()
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	return func(role node.Role) *auth.Credentials {
		c, err := auth.Load(dir, role)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
}

func TestFramesOfAnySizeArriveInOrder(t *testing.T) {
	creds := authority(t)
	for name, mode := range map[string]struct {
		server, client netloop.Options
		procs          int
	}{
		"clear":     {procs: 2},
		"one P":     {procs: 1},
		"paced":     {server: netloop.Options{Pace: time.Millisecond}, procs: 2},
		"proved":    {netloop.Options{Credentials: creds(node.Dispatcher)}, netloop.Options{Credentials: creds(node.Worker)}, 2},
		"encrypted": {netloop.Options{Credentials: creds(node.Dispatcher), AlwaysTLS: true}, netloop.Options{Credentials: creds(node.Worker)}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(mode.procs))
			server, client, heard := start(t, node.Dispatcher, mode.server), start(t, node.Worker, mode.client), newProbe()
			c, _ := client.dial(server.listen(t, heard))
			source := rand.NewChaCha8([32]byte{})
			random := rand.New(source)
			var sent [][]byte
			for range 200 { // the first are written before the handshake ends
				frame := make([]byte, 1+random.IntN(1<<random.IntN(22)))
				_, _ = source.Read(frame)
				client.send(c, frame, time.Duration(random.IntN(2))*time.Millisecond)
				sent = append(sent, frame)
			}
			if peer := next(t, heard.opened).Peer(); peer != client.Self() {
				t.Errorf("the peer is %v", peer)
			}
			for i, want := range sent {
				if !bytes.Equal(next(t, heard.frames), want) {
					t.Fatalf("frame %d differs", i)
				}
			}
			client.do(c.Close)
			if err := next(t, heard.closed); !errors.Is(err, io.EOF) {
				t.Errorf("closed with %v", err)
			}
		})
	}
}

func TestWhoMayConnect(t *testing.T) {
	ours, foreign := authority(t), authority(t)
	for name, c := range map[string]struct {
		server, role node.Role
		creds        *auth.Credentials
		tls          bool
		refusal      string
	}{
		"worker":                          {node.Dispatcher, node.Worker, ours(node.Worker), false, ""},
		"client on loopback":              {node.Dispatcher, node.Client, nil, false, ""},
		"client with a token":             {node.Dispatcher, node.Client, ours(node.Client), true, ""},
		"client without credentials":      {node.Dispatcher, node.Client, nil, true, "no credentials"},
		"client without a token":          {node.Dispatcher, node.Client, ours(node.Worker), true, "token is required"},
		"client with another token":       {node.Dispatcher, node.Client, ours(node.Operator), true, "wrong client token"},
		"worker without credentials":      {node.Dispatcher, node.Worker, nil, false, "needs its certificate"},
		"worker of another cluster":       {node.Dispatcher, node.Worker, foreign(node.Worker), false, "not valid for this cluster"},
		"controller with a worker's":      {node.Dispatcher, node.Controller, ours(node.Worker), false, "needs its certificate"},
		"worker with a client's":          {node.Dispatcher, node.Worker, ours(node.Client), true, "needs its certificate"},
		"dispatcher that has a worker's ": {node.Worker, node.Worker, ours(node.Worker), false, "not a dispatcher's"},
	} {
		t.Run(name, func(t *testing.T) {
			heard := newProbe()
			addr := start(t, node.Dispatcher, netloop.Options{Credentials: ours(c.server), AlwaysTLS: c.tls}).listen(t, heard)
			_, p := start(t, c.role, netloop.Options{Credentials: c.creds}).dial(addr)
			if c.refusal == "" {
				next(t, p.opened)
				next(t, heard.opened)
			} else if err := next(t, p.closed); !strings.Contains(err.Error(), c.refusal) || len(heard.opened) > 0 {
				t.Errorf("got %q and %d opened, want %q", err, len(heard.opened), c.refusal)
			}
		})
	}
}

func TestOffLoopbackAClientNeedsTLSAndItsToken(t *testing.T) {
	own, err := net.InterfaceAddrs()
	i := slices.IndexFunc(own, func(a net.Addr) bool { ip, ok := a.(*net.IPNet); return ok && ip.IP.IsGlobalUnicast() })
	if err != nil || i < 0 {
		t.Skip("this host has no address off loopback")
	}
	ip, _, _ := net.ParseCIDR(own[i].String())
	creds, heard, addr := authority(t), newProbe(), ""
	server := start(t, node.Dispatcher, netloop.Options{Credentials: creds(node.Dispatcher)})
	server.do(func() {
		addr, err = server.Listen(net.JoinHostPort(ip.String(), "0"), func(node.Conn) node.Handler { return heard })
	})
	if err != nil {
		t.Fatal(err)
	}
	for want, c := range map[string]*auth.Credentials{"needs TLS": nil, "token is required": creds(node.Worker)} {
		_, p := start(t, node.Client, netloop.Options{Credentials: c}).dial(addr)
		if err := next(t, p.closed); !strings.Contains(err.Error(), want) || len(heard.opened) > 0 {
			t.Errorf("got %q, want %q", err, want)
		}
	}
	start(t, node.Client, netloop.Options{Credentials: creds(node.Client)}).dial(addr)
	next(t, heard.opened)
}

func TestCutHoldsEverythingUntilHealed(t *testing.T) {
	for _, victim := range []node.Role{node.Dispatcher, node.Worker} {
		t.Run(string(victim), func(t *testing.T) {
			loops := map[node.Role]testLoop{}
			for _, role := range []node.Role{node.Dispatcher, node.Worker} {
				loops[role] = start(t, role, netloop.Options{})
			}
			server, client, heard := loops[node.Dispatcher], loops[node.Worker], newProbe()
			addr := server.listen(t, heard)
			c, p := client.dial(addr)
			next(t, p.opened)
			next(t, heard.opened)

			loops[victim].Cut(cut.Rule{ID: 7})
			loops[victim].do(func() {})
			client.send(c, []byte("last words"), 0)
			client.do(c.Close)
			_, second := client.dial(addr)
			heard.wantSilence(t)
			second.wantSilence(t)

			loops[victim].Heal(7)
			if got := next(t, heard.frames); string(got) != "last words" {
				t.Errorf("got %q", got)
			}
			_ = next(t, heard.closed)
			next(t, second.opened)
		})
	}
}

func TestPeerThatStopsReadingIsDropped(t *testing.T) {
	server, client := start(t, node.Dispatcher, netloop.Options{}), start(t, node.Worker, netloop.Options{MaxPending: 1 << 20})
	c, p := client.dial(server.listen(t, newProbe()))
	next(t, p.opened)
	server.Cut(cut.Rule{})
	server.do(func() {})
	for range 100 {
		client.send(c, make([]byte, 1<<19), 0)
	}
	if err := next(t, p.closed); !errors.Is(err, netloop.ErrSlowPeer) {
		t.Errorf("closed with %v", err)
	}
}

func TestClientIsNotHeardUntilItHasCaughtUp(t *testing.T) {
	heard := newProbe()
	server, client := start(t, node.Dispatcher, netloop.Options{}), start(t, node.Client, netloop.Options{})
	c, p := client.dial(server.listen(t, heard))
	next(t, p.opened)
	accepted := next(t, heard.opened)
	client.do(func() { // it reads nothing meanwhile
		for range 48 {
			server.send(accepted, make([]byte, 1<<20), 0)
		}
		server.do(func() {})
		c.Reserve(1, 1, 0)
		node.Flush(c)
		time.Sleep(100 * time.Millisecond)
		if len(heard.frames) > 0 {
			t.Error("it was heard")
		}
	})
	next(t, heard.frames)
	for range 48 {
		next(t, p.frames)
	}
}

func TestLimitOnConnections(t *testing.T) {
	heard := newProbe()
	addr := start(t, node.Dispatcher, netloop.Options{MaxConns: 1}).listen(t, heard)
	client := start(t, node.Client, netloop.Options{})
	c, first := client.dial(addr)
	next(t, first.opened)
	_, second := client.dial(addr)
	if err := next(t, second.closed); !strings.Contains(err.Error(), "limit of connections") {
		t.Errorf("closed with %v", err)
	}
	client.do(c.Close)
	_ = next(t, heard.closed)
	_, third := client.dial(addr)
	next(t, third.opened)
}

func TestBadPeersAreDisconnected(t *testing.T) {
	const preface = "larkspur" + string(rune(netloop.Version)) + "\x00"
	const greeting = preface + "\x11\x00\x00\x00\x00" + `{"role":"client"}`
	heard := newProbe()
	patient := start(t, node.Dispatcher, netloop.Options{HandshakeTimeout: time.Hour}).listen(t, heard)
	hasty := start(t, node.Dispatcher, netloop.Options{HandshakeTimeout: 500 * time.Millisecond}).listen(t, heard)
	for name, text := range map[string]string{
		"silent":          "",
		"HTTP":            "GET / HTTP/1.1\r\n\r\n",
		"another version": "larkspur\x09\x00",
		"huge hello":      preface + "\xff\xff\xff\xff\x00",
		"huge frame":      greeting + "\xff\xff\xff\xff\x01",
	} {
		addr := patient
		if text == "" {
			addr = hasty
		}
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		_ = socket.SetDeadline(time.Now().Add(time.Minute))
		_, _ = io.WriteString(socket, text)
		if _, err := io.ReadAll(socket); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		_ = socket.Close()
	}
	if err := next(t, heard.closed); !strings.Contains(err.Error(), "over the limit") || len(heard.opened) != 1 {
		t.Errorf("%d opened, closed with %v", len(heard.opened), err)
	}
}

func TestTimersNeverFireEarly(t *testing.T) {
	l, early := start(t, node.Worker, netloop.Options{}), make(chan time.Duration, 100)
	l.do(func() {
		l.NewTimer(func() { early <- node.Never }).Set(node.Never)
		for i := range cap(early) {
			at := l.Now() + time.Duration(i)*137*time.Microsecond
			l.NewTimer(func() { early <- at - l.Now() }).Set(at)
		}
	})
	for range cap(early) {
		if d := next(t, early); d > 0 {
			t.Fatalf("fired %v early", d)
		}
	}
}

func TestAnEndThatArrivesWithTheLastFrameIsReported(t *testing.T) {
	heard := newProbe()
	server, client := start(t, node.Dispatcher, netloop.Options{}), start(t, node.Client, netloop.Options{})
	c, own := client.dial(server.listen(t, heard))
	next(t, own.opened)
	next(t, heard.opened)
	server.do(func() { // so that both come in one event
		client.send(c, []byte("last"), 0)
		client.do(c.Close)
	})
	if frame, err := next(t, heard.frames), next(t, heard.closed); string(frame) != "last" || !errors.Is(err, io.EOF) {
		t.Errorf("got %q, and then %v", frame, err)
	}
}
