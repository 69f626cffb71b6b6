package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"larkspur/lab/sample"
)

const (
	warmUp = 400 * time.Millisecond
	// settle is the wait after a cluster's first answer, in which its other workers join.
	settle = 500 * time.Millisecond

	maxRefusedShare = 0.02

	heading = "features  through         µs/query  /haproxy  /relay  queries/s   GB/s  cores  RSS MB  caller µs  behind µs  open  refused"
	row     = "%8d  %-14s %9.1f %9s %7s %10.0f %6.2f %6.2f %7d %10.1f %10.1f %5d %8d\n"
)

// cost is what a contender took while it was kept busy.
type cost struct {
	open                 int
	answered, refused    int64
	elapsed              time.Duration
	cpu, callers, behind time.Duration
	resident             int64
	firstRefusal         error
}

func (c *cost) perQuery(cpu time.Duration) float64 {
	return float64(cpu.Microseconds()) / float64(c.answered)
}

func (c *cost) cores(cpu time.Duration) float64 { return cpu.Seconds() / c.elapsed.Seconds() }

// compare measures every contender at one size, in turn.
func (r *rig) compare(features int) error {
	peers, started, err := r.startPeers()
	if err != nil {
		return err
	}
	defer started.kill()
	cluster, err := r.startCluster(pool{features: features, machines: r.Machines, slots: r.Slots, real: r.Real, callTime: time.Millisecond})
	if err != nil {
		return err
	}
	defer cluster.stop()
	shape := sample.Shape{Products: r.Products, Features: features, RequestBytes: r.RequestBytes}
	for range r.Runs {
		micros := map[string]float64{}
		for _, c := range slices.Concat(peers, cluster.contenders()) {
			if err := r.try(&c, shape, micros); err != nil {
				return fmt.Errorf("%s, at %d features: %w", c.name, features, err)
			}
		}
	}
	return nil
}

// try measures one contender, adds its CPU for a query to micros, and floods it if that was asked for.
func (r *rig) try(c *contender, shape sample.Shape, micros map[string]float64) error {
	floods := c.hasMachines && len(r.Flood) > 0
	if floods && r.Carried > 0 {
		return r.floodAll(c, shape, r.Carried)
	}
	cost, err := r.measure(c, shape)
	if err != nil {
		return err
	}
	micros[c.name] = cost.perQuery(cost.cpu)
	cost.print(c.name, shape, micros)
	if !floods {
		return nil
	}
	return r.floodAll(c, shape, float64(r.Cores)*float64(cost.answered)/cost.cpu.Seconds())
}

func (c *cost) print(name string, shape sample.Shape, micros map[string]float64) {
	over := func(peer string) string {
		if micros[peer] == 0 || peer == name {
			return "-"
		}
		return fmt.Sprintf("%.2f", micros[name]/micros[peer])
	}
	rate := float64(c.answered) / c.elapsed.Seconds()
	fmt.Printf(row, shape.Features, name, micros[name], over("haproxy"), over("relay"), rate, rate*float64(payloadBytes(shape))/1e9,
		c.cores(c.cpu), c.resident>>20, c.perQuery(c.callers), c.perQuery(c.behind), c.open, c.refused)
	if c.firstRefusal != nil {
		fmt.Println("          the first refusal:", c.firstRefusal)
	}
}

// payloadBytes counts 4 bytes for an ID by every protocol, so that their figures compare.
func payloadBytes(s sample.Shape) int { return s.Products*4*(1+s.Features) + s.RequestBytes }

// open returns how many queries keep a contender busy. Fewer suit HAProxy as they grow, since they then stay in its cache.
func (r *rig) open(c *contender, shape sample.Shape) int {
	const (
		openAtOneKB = 320.0
		// A query waits for its machine too, and the dispatcher must have others to work on meanwhile.
		forMachines = 3
	)
	open := float64(r.Cores) * openAtOneKB / math.Sqrt(max(4, float64(payloadBytes(shape))/1000))
	if c.hasMachines {
		open *= forMachines
	}
	return cmp.Or(r.Open, int(open))
}

// firstAnswer waits until a contender answers, and returns the caller that it answered.
func (r *rig) firstAnswer(c *contender, q *query) (answered caller, err error) {
	tries := 0
	err = append(group{c.measured}, c.behind...).await(func() error {
		tries++
		conn, err := r.connect(c)
		if err != nil {
			return err
		}
		if err := ask(conn, q); err != nil {
			return errors.Join(err, conn.Close())
		}
		answered = conn
		return nil
	})
	if err == nil && tries > 1 {
		time.Sleep(settle)
	}
	return answered, err
}

// measure keeps a contender busy, and fails if a score is wrong. A refused query is replaced at once, and the work of refusing
// would hide the cost of an answer. So it starts again with half as many open if many are refused.
func (r *rig) measure(c *contender, shape sample.Shape) (*cost, error) {
	all, err := r.drawQueries(shape, c.ignoresFeatures)
	if err != nil {
		return nil, err
	}
	for open := r.open(c, shape); ; open /= 2 {
		cost, err := r.keepBusy(c, all, open)
		lastTry := err != nil || r.Open > 0 || open <= connections
		if lastTry || float64(cost.refused) <= maxRefusedShare*float64(cost.answered) {
			return cost, err
		}
	}
}

func (r *rig) keepBusy(c *contender, all queries, open int) (_ *cost, err error) {
	count := connections
	if c.protocol == "rest" || open < count {
		count = open
	}
	callers := make([]caller, max(1, count))
	for i := range callers {
		if i == 0 {
			callers[i], err = r.firstAnswer(c, all.pick())
		} else {
			callers[i], err = r.connect(c)
		}
		if err != nil {
			return nil, err
		}
		defer callers[i].Close()
	}
	t := tally{queries: all}
	var running errgroup.Group
	for _, conn := range callers {
		running.Go(func() error { return conn.keepOpen(max(1, open/len(callers)), t.next, t.ended) })
	}
	time.Sleep(warmUp)
	cost := t.watch(c, r.Time)
	cost.open = open
	t.stopped.Store(true)
	switch err := running.Wait(); {
	case t.wrong.Load() > 0:
		return nil, fmt.Errorf("%d answers were wrong, and %d right", t.wrong.Load(), t.right.Load())
	case err != nil:
		return nil, cmp.Or(append(group{c.measured}, c.behind...).ended(), err)
	}
	return cost, nil
}

// tally hands out queries, and counts their outcomes.
type tally struct {
	queries               queries
	stopped               atomic.Bool
	right, wrong, refused atomic.Int64
	firstRefusal          atomic.Pointer[error]
}

func (t *tally) next() *query {
	if t.stopped.Load() {
		return nil
	}
	return t.queries.pick()
}

func (t *tally) ended(outcome error) {
	switch {
	case outcome == nil:
		t.right.Add(1)
	case errors.Is(outcome, errWrong):
		t.wrong.Add(1)
	default:
		t.refused.Add(1)
		t.firstRefusal.CompareAndSwap(nil, new(outcome))
	}
}

// watch returns what happens in the time from now.
func (t *tally) watch(c *contender, length time.Duration) *cost {
	start := time.Now()
	read := func() cost {
		var own unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &own) // its arguments are valid
		usage, _ := c.measured.Usage()             // if it has ended, its callers say so
		return cost{
			answered: t.right.Load(), refused: t.refused.Load(), elapsed: time.Since(start), cpu: usage.CPU, resident: usage.Resident,
			callers: time.Duration(own.Utime.Nano() + own.Stime.Nano()), behind: c.behind.cpu(),
		}
	}
	before := read()
	time.Sleep(length)
	used := read()
	used.answered, used.refused, used.elapsed = used.answered-before.answered, used.refused-before.refused, used.elapsed-before.elapsed
	used.cpu, used.callers, used.behind = used.cpu-before.cpu, used.callers-before.callers, used.behind-before.behind
	if first := t.firstRefusal.Load(); first != nil && used.refused > 0 {
		used.firstRefusal = *first
	}
	return &used
}
