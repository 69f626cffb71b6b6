package netloop

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"time"
)

// Handshakes run beside the loop, and the runtime gives every goroutine that is ready its turn before the loop's next. So a
// thousand that wake together, after a partition or a pause, would hold the loop up for whole deadlines. Each therefore computes
// only while it has a pass, and a pass that has been used for passFor comes back by way of the loop. It then lasts
// longer by the time that this took, up to maxCredit, so that a busy loop leaves handshakes half of the time.
const passFor, maxCredit = time.Millisecond, 3 * time.Millisecond

// arrivalsPerTurn bounds the new connections that one turn gives to the role. Passes don't: handshakes that wake together keep in
// step, and their last step is so short that hundreds end on one pass, each with work for the loop.
const arrivalsPerTurn = 32

type turnstile struct {
	passes chan time.Duration // those that are free, each as the time that it has been used for, less its credit
	lobby  chan struct{}      // has an entry for each connection that is posted to the loop

	mu    sync.Mutex
	lines map[source]*line
}

// source is a peer's host, and the port of ours that it has come to.
type source struct {
	host netip.Addr
	port int
}

// line is where one source's handshakes wait. Only as many as there are passes go on to ask for one, so a flood of them holds up
// nobody else's.
type line struct {
	asking     chan struct{}
	handshakes int // under the turnstile's lock
}

func newTurnstile() *turnstile {
	t := &turnstile{passes: make(chan time.Duration, max(1, runtime.GOMAXPROCS(0)/2)), lobby: make(chan struct{}, arrivalsPerTurn), lines: map[source]*line{}}
	for range cap(t.passes) {
		t.passes <- 0
	}
	return t
}

// pass is one handshake's.
type pass struct {
	loop  *Loop
	from  source
	line  *line
	done  <-chan struct{} // closed once its time is up
	held  bool
	since time.Duration // when it was taken, less its earlier use
}

// newPass returns one that isn't held yet. Its end must follow.
func (l *Loop) newPass(ctx context.Context, socket net.Conn) *pass {
	t, p := l.turnstile, &pass{loop: l, done: ctx.Done()}
	remote, _ := socket.RemoteAddr().(*net.TCPAddr)
	if local, ok := socket.LocalAddr().(*net.TCPAddr); ok {
		p.from = source{remote.AddrPort().Addr(), local.Port}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lines[p.from] == nil {
		t.lines[p.from] = &line{asking: make(chan struct{}, cap(t.passes))}
	}
	p.line = t.lines[p.from]
	p.line.handshakes++
	return p
}

func (p *pass) end() {
	p.give()
	t := p.loop.turnstile
	t.mu.Lock()
	defer t.mu.Unlock()
	p.line.handshakes--
	if p.line.handshakes == 0 {
		delete(t.lines, p.from)
	}
}

// take returns without a pass once the time is up, so that the handshake can end.
func (p *pass) take() {
	select {
	case p.line.asking <- struct{}{}:
	case <-p.done:
		return
	}
	select {
	case used := <-p.loop.turnstile.passes:
		p.held, p.since = true, p.loop.Now()-used
	case <-p.done:
		<-p.line.asking
	}
}

func (p *pass) give() {
	if !p.held {
		return
	}
	l, used := p.loop, p.loop.Now()-p.since
	p.held = false
	<-p.line.asking
	if used < passFor {
		l.turnstile.passes <- used
	} else {
		given := l.Now()
		l.Post(func() { l.turnstile.passes <- -min(l.Now()-given, maxCredit) })
	}
}

// without runs a step that may wait.
func (p *pass) without(step func()) {
	p.give()
	step()
	p.take()
}

// passReader waits for a handshake's bytes without its pass.
type passReader struct {
	pass   *pass
	socket io.Reader
}

func (r passReader) Read(b []byte) (n int, err error) {
	r.pass.without(func() { n, err = r.socket.Read(b) })
	if !r.pass.held && err == nil {
		return 0, os.ErrDeadlineExceeded
	}
	return n, err
}
