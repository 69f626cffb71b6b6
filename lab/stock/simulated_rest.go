package stock

import (
	"bufio"
	"bytes"
	"net/http"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cost"
	"larkspur/lab/virtual/kernel"
)

// simulatedBalancer is balancer in virtual time.
type simulatedBalancer struct {
	rotation
	pools []*simulatedPool
}

func newSimulatedBalancer(c *Caller) *simulatedBalancer {
	b := &simulatedBalancer{rotation: newRotation(c)}
	for i, e := range c.endpoints {
		p := &simulatedPool{endpoint: e, cold: b.warmConns(i), reader: bufio.NewReaderSize(nil, bufferBytes)}
		b.pools = append(b.pools, p)
		p.probe()
	}
	return b
}

func (*simulatedBalancer) close() {} // it ends with its world

func (b *simulatedBalancer) start(c *call) {
	c.keep()
	p := b.pools[b.pick(c.anywhere)]
	b.caller.opts.Simulation.Process.Main().Charge(cost.Call, 1)
	p.do(p.inference(c))
}

// simulatedPool is pool and rest.watch in virtual time.
type simulatedPool struct {
	*endpoint
	idle     []*simulatedLine
	waiting  []*exchange // for a connection
	dialling int
	cold     int // connections that are still to be opened in advance
	head     bytes.Buffer
	reader   *bufio.Reader
}

// simulatedLine is one connection. It implements kernel.Dialer.
type simulatedLine struct {
	pool     *simulatedPool
	socket   *kernel.Conn
	dialled  func(opened bool) // nil once it has been called
	exchange *exchange         // that is open, if any
	timeout  node.Timer
	received []byte
}

func (p *simulatedPool) probe() {
	c, began := p.caller, p.caller.env.Now()
	again := func() { c.timerAt(max(began+probeEvery, c.env.Now()), p.probe) }
	p.heard.Store(false)
	p.do(&exchange{method: http.MethodGet, path: readyPath, by: c.now().Add(probeTimeout), done: func(response *http.Response, _ []byte) {
		ready := response != nil && response.StatusCode == http.StatusOK
		if !ready || p.cold == 0 {
			p.probed(ready, c.env.Now() >= began+probeTimeout)
			again()
			return
		}
		for range p.cold {
			p.dial(func(bool) {
				p.cold--
				if p.cold == 0 {
					again()
				}
			})
		}
	}})
}

func (p *simulatedPool) do(x *exchange) {
	c := p.caller
	if !c.now().Before(x.by) {
		x.done(nil, nil)
	} else if l := pop(&p.idle); l != nil {
		l.begin(x)
	} else {
		p.waiting = append(p.waiting, x)
		c.timerAt(c.onLoop(x.by), func() {
			if remove(&p.waiting, x) {
				x.done(nil, nil)
			}
		})
		p.dialMore()
	}
}

func (p *simulatedPool) dialMore() {
	if p.dialling >= min(len(p.waiting), maxDials) {
		return
	}
	p.dialling++
	p.dial(func(opened bool) {
		p.dialling--
		if !opened && len(p.waiting) > 0 {
			pop(&p.waiting).done(nil, nil)
		}
		p.dialMore()
	})
}

func (p *simulatedPool) dial(dialled func(opened bool)) {
	l := &simulatedLine{pool: p, dialled: dialled}
	l.socket, l.timeout = p.caller.opts.Simulation.Process.Dial(p.addrPort(), l), p.caller.env.NewTimer(l.close)
	l.socket.ResetOnClose(true)
}

func (l *simulatedLine) Opened() {
	dialled := l.dialled
	l.dialled = nil
	l.release()
	dialled(true)
}

// release gives the connection to the newest request that waits.
func (l *simulatedLine) release() {
	if x := pop(&l.pool.waiting); x != nil {
		l.begin(x)
	} else {
		l.pool.idle = append(l.pool.idle, l)
	}
}

func (l *simulatedLine) begin(x *exchange) {
	p := l.pool
	l.exchange = x
	l.timeout.Set(p.caller.onLoop(x.by))
	x.writeHead(&p.head, p.addr)
	l.socket.BeginCall()
	for _, part := range slices.Concat([][]byte{p.head.Bytes()}, x.body) {
		_, _ = l.socket.Write(part)
	}
	l.socket.Flush()
}

func (l *simulatedLine) Writable() { l.socket.Flush() }

func (l *simulatedLine) Arrive(_ time.Duration, data []byte, end error) {
	p := l.pool
	if end != nil {
		l.close()
		return
	}
	p.heard.Store(true)
	l.received = append(l.received, data...)
	p.reader.Reset(bytes.NewReader(l.received))
	response, body := readResponse(p.reader) //nolint:bodyclose // it has
	if response == nil {
		return // until the rest has come
	}
	x := l.exchange
	l.exchange, l.received = nil, l.received[:0]
	l.timeout.Set(node.Never)
	if response.Close || x == nil {
		l.close()
	} else {
		l.release()
	}
	if x != nil {
		x.done(response, body)
	}
}

func (l *simulatedLine) close() {
	l.socket.Close()
	l.timeout.Set(node.Never)
	switch {
	case l.dialled != nil:
		l.dialled(false)
	case l.exchange != nil:
		l.exchange.done(nil, nil)
	default:
		remove(&l.pool.idle, l)
	}
}
