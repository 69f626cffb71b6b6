package kernel_test

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/process"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// pair is a client's connection, and the server's end as it has been accepted.
type pair struct {
	client   net.Conn
	incoming process.Incoming
	server   tiny.Node
	process  process.Process
	loop     process.Loop
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func connect(t *testing.T) *pair {
	p := new(pair)
	var l process.Listener
	p.server = tiny.StartNode(t, node.Dispatcher, func(main node.Env) {
		p.process = tiny.ProcessOf(main)
		p.loop = must(p.process.NewLoop(0, 0))
		p.loop.Start(main)
		var err error
		l, _, err = p.process.Listen(nil, "127.0.0.1:0", 1)
		must(l, err)
	})
	t.Cleanup(p.loop.Stop)
	t.Cleanup(func() { _ = l.Close() })
	p.client = must(bubble.Dial(t.Context(), t, l.Addr()))
	t.Cleanup(func() { _ = p.client.Close() })
	p.onGoroutine(func() { p.incoming = must(l.Accept()) })
	return p
}

func (p *pair) onGoroutine(fn func()) { await(p.process.Go, fn) }

func await(start func(func()), fn func()) {
	done := make(chan struct{})
	start(func() {
		fn()
		close(done)
	})
	<-done
}

type deaf struct{}

func (deaf) Arrive(time.Duration, []byte, error) {}

// send has the server write that many bytes, and returns its socket with how many of them that took.
func (p *pair) send(t *testing.T, bytes int) (s process.Socket, taken int) {
	p.onGoroutine(func() {
		must(0, p.loop.Adopt(t.Context(), p.incoming, nil, p.process.Now().Add(time.Hour), func(adopted process.Socket, _ string) netloop.RawHandler {
			s = adopted
			return deaf{}
		}))
	})
	await(p.loop.Post, func() {
		_, _ = s.Write(make([]byte, bytes))
		taken = bytes - s.Flush()
	})
	return s, taken
}

// asOnLinux holds real sockets and virtual ones to the same test.
func asOnLinux(t *testing.T, test func(*testing.T, *pair)) {
	t.Run("Linux", func(t *testing.T) { test(t, connect(t)) })
	t.Run("virtual", func(t *testing.T) { bubble.Test(t, func(t *testing.T) { test(t, connect(t)) }) })
}

const moreThanBuffersHold = 32 << 20

func TestAnAbortDropsWhatThePeersHostHasNotTaken(t *testing.T) {
	asOnLinux(t, func(t *testing.T, p *pair) {
		s, taken := p.send(t, moreThanBuffersHold)
		time.Sleep(100 * time.Millisecond)
		await(p.loop.Post, func() {
			if taken == moreThanBuffersHold || s.Unacknowledged() == 0 {
				t.Errorf("nothing is read, yet the socket took %d bytes, and %d are unacknowledged", taken, s.Unacknowledged())
			}
			taken = int(s.Sent())
			s.Abort()
		})
		time.Sleep(100 * time.Millisecond)
		if got, err := io.ReadAll(p.client); len(got) >= taken || !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the client got %d bytes of %d, and %v", len(got), taken, err)
		}
	})
}

func TestACloseDeliversWhatTheSocketHasTaken(t *testing.T) {
	asOnLinux(t, func(t *testing.T, p *pair) {
		s, taken := p.send(t, moreThanBuffersHold)
		await(p.loop.Post, s.Close)
		if got, err := io.ReadAll(p.client); len(got) < taken || err != nil {
			t.Errorf("the client got %d bytes of %d, and %v", len(got), taken, err)
		}
	})
}

func TestASocketTellsOfUnreadBytesAndOfItsEnd(t *testing.T) {
	asOnLinux(t, func(t *testing.T, p *pair) {
		s, _ := p.send(t, 1)
		must(p.client.Read(make([]byte, 1)))
		await(p.loop.Post, func() {
			if _, timed := s.QuickestTrip(); !timed || s.Unread() || s.Closed() {
				t.Errorf("it is open and idle, yet timed is %v, unread %v and closed %v", timed, s.Unread(), s.Closed())
			}
			s.StopReading()
		})
		_, _ = io.WriteString(p.client, "a request")
		tiny.Eventually(t, "bytes wait", func() (unread bool) {
			await(p.loop.Post, func() { unread = s.Unread() })
			return unread
		})
		await(p.loop.Post, s.Close)
		await(p.loop.Post, func() {
			if _, timed := s.QuickestTrip(); timed || !s.Closed() {
				t.Errorf("it is closed, yet timed is %v and closed %v", timed, s.Closed())
			}
		})
	})
}

// awaitEnded closes the client's half, and returns once the server's kernel knows. What was written before has then arrived.
func (p *pair) awaitEnded(t *testing.T) (state process.State) {
	_ = p.client.(interface{ CloseWrite() error }).CloseWrite()
	tiny.Eventually(t, "it has ended", func() bool {
		p.onGoroutine(func() { state, _ = p.incoming.State() })
		return state.Ended
	})
	return state
}

func TestUnreadBytesTurnACloseIntoAResetUnlessAReplyDropsThem(t *testing.T) {
	for name, want := range map[string]error{"": syscall.ECONNRESET, "go away": nil} {
		asOnLinux(t, func(t *testing.T, p *pair) {
			_, _ = io.WriteString(p.client, "a request")
			p.awaitEnded(t)
			p.onGoroutine(func() {
				if name != "" {
					p.incoming.Reply([]byte(name))
				}
				p.incoming.Close()
			})
			if got, err := io.ReadAll(p.client); string(got) != name || !errors.Is(err, want) {
				t.Errorf("got %q and %v, want %q and %v", got, err, name, want)
			}
		})
	}
}

func TestANewConnectionAgesFromItsHandshake(t *testing.T) {
	asOnLinux(t, func(t *testing.T, p *pair) {
		time.Sleep(200 * time.Millisecond)
		if age := p.awaitEnded(t).Age; age < 150*time.Millisecond {
			t.Errorf("it is %v old", age)
		}
	})
}

// The gateway relies on this when it drops an answer whose ID it no longer holds.
func TestBytesBehindAPartitionArriveAfterwardsUnlessTheirSocketHasBeenReset(t *testing.T) {
	const bytes = 1000
	for name, c := range map[string]struct {
		end  func(*pair, process.Socket)
		want int
	}{
		"closed":                    {func(_ *pair, s process.Socket) { s.Close() }, bytes},
		"killed":                    {func(p *pair, _ process.Socket) { p.server.Stop() }, bytes},
		"aborted":                   {func(_ *pair, s process.Socket) { s.Abort() }, 0},
		"given up":                  {func(_ *pair, s process.Socket) { s.RetryFor(time.Second) }, 0},
		"killed, and set for reset": {func(p *pair, s process.Socket) { s.ResetOnClose(true); p.server.Stop() }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := connect(t)
				time.Sleep(time.Second)
				heal := bubble.Of(t).Callers().Cut(node.Dispatcher)
				s, _ := p.send(t, bytes)
				time.Sleep(time.Second / 2)
				await(p.loop.Post, func() { c.end(p, s) })
				time.Sleep(time.Minute)
				heal()
				if got, err := io.ReadAll(p.client); len(got) != c.want || (err == nil) != (c.want > 0) {
					t.Errorf("got %d bytes, and %v", len(got), err)
				}
			})
		})
	}
}
