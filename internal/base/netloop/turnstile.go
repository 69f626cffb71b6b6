package netloop

import (
	"io"
	"runtime"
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
}

func newTurnstile() turnstile {
	t := turnstile{make(chan time.Duration, max(1, runtime.GOMAXPROCS(0)/2)), make(chan struct{}, arrivalsPerTurn)}
	for range cap(t.passes) {
		t.passes <- 0
	}
	return t
}

// pass is one handshake's.
type pass struct {
	loop  *Loop
	done  <-chan struct{} // closed once its time is up
	held  bool
	since time.Duration // when it was taken, less its earlier use
}

// take returns without a pass once the time is up, so that the handshake can end.
func (p *pass) take() {
	select {
	case used := <-p.loop.turnstile.passes:
		p.held, p.since = true, p.loop.Now()-used
	case <-p.done:
	}
}

func (p *pass) give() {
	if !p.held {
		return
	}
	l, used := p.loop, p.loop.Now()-p.since
	p.held = false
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
	return n, err
}
