package netloop_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/frame"
	"larkspur/lab/cut"
)

// braided is a dispatcher that feeds one worker. Each frame's offset is its number.
type braided struct {
	dispatcher, worker testLoop
	addr               string
	listener           *probe
	conn               node.Conn // the dispatcher's end
	sizes              *rand.Rand
	sent               int
	heard              chan int
	closed             chan error
}

func (*braided) Opened(node.Conn)                {}
func (b *braided) Closed(_ node.Conn, err error) { b.closed <- err }
func (b *braided) Frame(_ node.Conn, _ byte, body []byte) {
	offset, intact := readNoise(body)
	if !intact {
		offset = -1
	}
	b.heard <- offset
}

// newBraided feeds the worker until its connection has all its strands.
func newBraided(t *testing.T, server, client netloop.Options) *braided {
	b := &braided{
		dispatcher: start(t, node.Dispatcher, server), worker: start(t, node.Worker, client), listener: newProbe(),
		sizes: rand.New(rand.NewPCG(3, 3)), heard: make(chan int, 1000), closed: make(chan error, 1),
	}
	b.addr = b.dispatcher.listen(t, b.listener)
	b.worker.do(func() { b.worker.AskForStrands(b.worker.Dial(b.addr, node.Dispatcher, b)) })
	b.conn = next(t, b.listener.opened)
	for began := time.Now(); b.sockets() < 4; {
		if time.Since(began) > time.Minute {
			t.Fatalf("the connection has %d sockets", b.sockets())
		}
		b.send(5)
		b.expect(t, 5)
	}
	return b
}

func (b *braided) sockets() (n int) {
	b.dispatcher.do(func() {
		for range b.dispatcher.Sockets {
			n++
		}
	})
	return n
}

func (b *braided) send(frames int) {
	b.dispatcher.do(func() {
		for range frames {
			sendNoise(b.conn, 1, b.sent, b.sizes.IntN(1<<20)>>(6*b.sizes.IntN(2)))
			b.sent++
		}
	})
}

func (b *braided) expect(t *testing.T, frames int) {
	t.Helper()
	for want := b.sent - frames; want < b.sent; want++ {
		if got := next(t, b.heard); got != want {
			t.Fatalf("frame %d came in the place of frame %d", got, want)
		}
	}
}

func TestFramesKeepTheirOrderAcrossStrandsToTheEnd(t *testing.T) {
	inClearAndUnderTLS(t, func(t *testing.T, server, client netloop.Options) {
		b := newBraided(t, server, client)
		b.send(200)
		for pending := 1; pending > 0; {
			b.dispatcher.do(func() {
				pending = b.conn.Pending()
				if pending == 0 {
					b.conn.Close()
				}
			})
		}
		b.expect(t, 200)
		if err := next(t, b.closed); !errors.Is(err, io.EOF) || b.sockets() > 0 || len(b.listener.opened) > 0 {
			t.Errorf("closed with %v, leaving %d sockets, and the role saw %d more connections", err, b.sockets(), len(b.listener.opened))
		}
	})
}

func TestABrokenStrandEndsTheConnectionAndLeavesNoGap(t *testing.T) {
	inClearAndUnderTLS(t, func(t *testing.T, server, client netloop.Options) {
		b := newBraided(t, server, client)
		b.send(30) // so that every strand is in use
		b.expect(t, 30)
		want := b.sent
		b.dispatcher.do(func() { _ = unix.Shutdown(netloop.StrandFD(b.conn), unix.SHUT_WR) })
		b.send(100)
		_ = next(t, b.closed)
		_ = next(t, b.listener.closed)
		for ; len(b.heard) > 0; want++ {
			if got := <-b.heard; got != want {
				t.Fatalf("frame %d came in the place of frame %d", got, want)
			}
		}
	})
}

func TestATicketIsGoodOnlyForItsOwnConnection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	b := newBraided(t, netloop.Options{}, netloop.Options{})
	var token string
	b.dispatcher.do(func() { token = netloop.StrandToken(b.conn) })
	for _, claim := range []string{
		`"name":"a-worker","ticket":"` + token + `0"`, // it is in use
		`"name":"a-worker","ticket":"` + token + `!"`,
		`"name":"another","ticket":"` + token + `1"`,
		`"name":"a-worker","ticket":"0"`,
	} {
		c, err := new(net.Dialer).DialContext(t.Context(), "tcp", b.addr)
		if err != nil {
			t.Fatal(err)
		}
		hello := `{"role":"worker",` + claim + `}`
		opening, body := frame.Append(append([]byte("larkspur"), netloop.Version, 0), 0, len(hello))
		copy(body, hello)
		_, _ = c.Write(opening)
		_ = c.SetDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadAll(c); err != nil {
			t.Errorf("%s was not turned away: %v", claim, err)
		}
		_ = c.Close()
	}
	b.send(20)
	b.expect(t, 20)
}

// slowPath is noise that only delays.
type slowPath time.Duration

func (d slowPath) Delay(node.Peer) time.Duration      { return time.Duration(d) }
func (slowPath) Thaw(now time.Duration) time.Duration { return now }

func TestStrandsKeepTheirOrderThroughCutsAndDelays(t *testing.T) {
	inClearAndUnderTLS(t, func(t *testing.T, server, client netloop.Options) {
		b := newBraided(t, server, client)
		for _, victim := range []testLoop{b.dispatcher, b.worker, b.dispatcher, b.worker} {
			b.send(40) // the cut comes while these are on their way
			victim.Cut(cut.Rule{ID: 1})
			victim.do(func() {})
			b.send(20)
			time.Sleep(20 * time.Millisecond)
			if heard := len(b.heard); heard > 40 {
				t.Fatalf("%d frames crossed the cut", heard-40)
			}
			victim.Heal(1)
			b.expect(t, 60)
			victim.SetNoise(slowPath(2 * time.Millisecond))
		}
	})
}

func TestAListenerOffersStrandsBeforeAnyLoad(t *testing.T) {
	for _, workerAsksToo := range []bool{false, true} {
		b := &braided{
			dispatcher: start(t, node.Dispatcher, netloop.Options{}), worker: start(t, node.Worker, netloop.Options{}), listener: newProbe(),
			sizes: rand.New(rand.NewPCG(3, 3)), heard: make(chan int, 1000), closed: make(chan error, 1),
		}
		b.addr = b.dispatcher.listen(t, b.listener)
		var dialled node.Conn
		b.worker.do(func() { dialled = b.worker.Dial(b.addr, node.Dispatcher, b) })
		b.conn = next(t, b.listener.opened)
		b.dispatcher.do(func() { node.Widen(b.conn) })
		for began := time.Now(); b.sockets() < 4; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the connection has %d sockets", b.sockets())
			}
		}
		if workerAsksToo {
			b.worker.do(func() { netloop.SendAskForStrands(dialled) })
		}
		b.send(50)
		b.expect(t, 50)
		if len(b.listener.frames) > 0 || b.sockets() != 4 {
			t.Errorf("the listener's role got %d frames, and it has %d sockets", len(b.listener.frames), b.sockets())
		}
	}
}
