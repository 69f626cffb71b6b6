package virtual_test

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cost"
	"larkspur/lab/virtual"
)

const ms = time.Millisecond

func (p *pair) delayBy(d time.Duration) { p.SetDelay(func(_, _ node.Peer) time.Duration { return d }) }

func TestAConnectionKeepsItsOrderWhenTheDelayFalls(t *testing.T) {
	p := newPair(t)
	p.delayBy(6 * ms)
	p.conn.Reserve(2, 0, 0)
	p.RunFor(ms)
	p.delayBy(0)
	p.conn.Reserve(3, 0, 0)
	p.dial(node.Dispatcher)
	p.want(t, "1.0015s server opened", "1.002s client opened", "1.0065s server 2", "1.0065s server 3")
}

// oneFreeze implements virtual.Freezes.
type oneFreeze struct{ from, until time.Duration }

func (f *oneFreeze) Next() time.Duration { return f.from }

func (f *oneFreeze) Thaw(now time.Duration) time.Duration {
	f.from = node.Never
	return max(now, f.until)
}

func TestAFrozenNodeHandlesNothingAndItsClockRunsOn(t *testing.T) {
	p := newPair(t)
	p.server.SetFreezes(&oneFreeze{p.Now() + ms, p.Now() + 10*ms})
	p.server.NewTimer(func() { logger{p, "server"}.note("timer") }).Set(p.server.Now() + 2*ms)
	p.conn.Reserve(2, 0, 0)
	p.RunFor(3 * ms)
	p.conn.Reserve(3, 0, 0)
	p.want(t, "1.0005s server 2", "1.01s server 3", "1.01s server timer")
}

func TestNodesOnAHostWaitForACore(t *testing.T) {
	for cores, want := range map[int][]time.Duration{1: {4 * ms, 2 * ms, 6 * ms}, 3: {2 * ms, 2 * ms, 2 * ms}} {
		w := virtual.NewWorld(1)
		w.Main().SetCores(cores)
		got := make([]time.Duration, 3)
		// The first takes a core at once. Of the two that wait, the one that yields goes last.
		for _, i := range []int{1, 2, 0} {
			n := w.Start(node.Peer{})
			n.SetCosts(&virtual.Costs{Main: cost.Prices{cost.Turn: float64(2 * ms)}, Yield: time.Duration(i/2) * ms})
			n.Post(func() { got[i] = n.Now() - n.Origin() })
		}
		w.RunFor(time.Second)
		if !slices.Equal(got, want) {
			t.Errorf("on %d cores the turns ended at %v", cores, got)
		}
	}
}
