package dispatch

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

const (
	sizeGroups = 15 // queries are grouped by the bit length of their size, which is 14 at most
	// maxDeadlines bounds a summary's size. Past that many distinct deadlines, one is counted with the nearest already
	// there.
	maxDeadlines = 12
	// maxChanges bounds the changes of machine state that pile up while no controller can be reached. Later ones are
	// dropped, since the next summary then lists every machine anyway.
	maxChanges = 100_000
)

// tally counts what has happened since the last summary, which is the dispatcher's regular report to the controllers.
type tally struct {
	since                   time.Duration
	outcomes                [wire.Outcomes]uint64
	late, hedged, ejections uint64
	short                   config.Short
	withdrawn               withdrawn
	latency                 []uint32
	offered                 offers // while no models are listed
	origins                 origins
	lent                    config.Lent
	usage                   []*config.Usage
	changed                 []config.Machine
	lost                    lostWorkers

	misses        [wire.Misses]uint64
	byMachine     map[*config.Machine]config.MachineMisses
	hops          config.HopTimes
	machineName   []byte // scratch
	nextDescribed int    // among the workers
}

func (t *tally) init(now time.Duration) {
	t.since, t.byMachine = now, map[*config.Machine]config.MachineMisses{}
}

// offers counts one model's queries, by deadline and size.
type offers struct {
	deadlines []time.Duration
	counts    [maxDeadlines][sizeGroups]struct{ queries, products, missed uint64 }
}

// take appends the counts to a list, and starts them again.
func (t *offers) take(list []config.Offered, model string) []config.Offered {
	for i, deadline := range t.deadlines {
		for _, o := range t.counts[i] {
			if o.queries > 0 {
				list = append(list, config.Offered{Model: model, Deadline: deadline, Queries: o.queries, Products: o.products, Missed: o.missed})
			}
		}
	}
	*t = offers{deadlines: t.deadlines[:0]}
	return list
}

func (t *offers) add(deadline time.Duration, size int, missed bool) {
	i := slices.Index(t.deadlines, deadline)
	if i < 0 {
		i = t.placeDeadline(deadline)
	}
	o := &t.counts[i][bits.Len(uint(size))]
	o.queries++
	o.products += uint64(size)
	if missed {
		o.missed++
	}
}

// miss counts a miss, and charges it to a machine unless that is nil.
func (t *tally) miss(cause wire.Miss, machine *config.Machine) {
	t.misses[cause]++
	if machine != nil {
		m := t.byMachine[machine]
		m.Name = machine.Name
		m.Misses[cause]++
		t.byMachine[machine] = m
	}
}

// worstMachines returns those with the most misses, the worst first.
func (t *tally) worstMachines() []config.MachineMisses {
	worst := slices.SortedFunc(maps.Values(t.byMachine), func(a, b config.MachineMisses) int {
		return cmp.Or(cmp.Compare(b.Total(), a.Total()), cmp.Compare(a.Name, b.Name))
	})
	return worst[:min(len(worst), config.MaxWorstMachines)]
}

// placeDeadline keeps deadlines that differ by a few percent together, as they do when callers pass on what is left.
func (t *offers) placeDeadline(deadline time.Duration) int {
	nearest := -1
	for i, d := range t.deadlines {
		if nearest < 0 || (d-deadline).Abs() < (t.deadlines[nearest]-deadline).Abs() {
			nearest = i
		}
	}
	if len(t.deadlines) == maxDeadlines || (nearest >= 0 && (t.deadlines[nearest]-deadline).Abs() < deadline/16) {
		return nearest
	}
	t.deadlines = append(t.deadlines, deadline)
	return len(t.deadlines) - 1
}

func (t *tally) answer(outcome wire.Outcome, took, deadline time.Duration) {
	t.outcomes[outcome]++
	if outcome != wire.Predicted {
		return
	}
	if took > deadline {
		t.late++
	}
	bucket := config.LatencyBucket(took)
	if missing := bucket + 1 - len(t.latency); missing > 0 {
		t.latency = append(t.latency, make([]uint32, missing)...)
	}
	t.latency[bucket]++
}

func (t *tally) note(m config.Machine) {
	if len(t.changed) < maxChanges {
		t.changed = append(t.changed, m)
	}
}

func (t *tally) usageOf(machineType string) *config.Usage {
	for _, u := range t.usage {
		if u.Type == machineType {
			return u
		}
	}
	t.usage = append(t.usage, &config.Usage{Type: machineType})
	return t.usage[len(t.usage)-1]
}

func (d *Dispatcher) summarize(full bool) config.Summary {
	for _, w := range d.workers {
		w.reportCalls()
	}
	t, now := &d.tally, d.env.Now()
	t.outcomes[wire.Predicted] -= t.withdrawn.take(now, t.outcomes[wire.Predicted]-t.late-t.short.Queries)
	s := config.Summary{
		Span: now - t.since, Full: full, Machines: t.changed, Outcomes: t.outcomes, Late: t.late, Short: t.short, Latency: t.latency,
		Lent: t.lent, Zones: t.origins, Tenants: d.tenants.usage(),
		Waiting: d.queries.open, InFlight: d.batches.open,
		Misses: t.misses, WorstMachines: t.worstMachines(), Hops: t.hops, Slowest: d.log.TakeSlowest(now),
		Delay: d.measuredDelay(), Hedged: t.hedged, Ejections: t.ejections, BatchLimit: d.congestion.Share(), Busy: d.congestion.own,
		CPU: d.summarizeCPU(now - t.since),
	}
	if d.snapshot != nil {
		s.Version, s.NoRegistrars = d.snapshot.Version, !d.ingress.Reachable()
		s.Registrars = d.ingress.Reports()
		d.describeWorkers(now, &s)
	}
	s.Holdings = d.summarizeHoldings(full)
	if full {
		s.Machines = nil
		t.lost.describe(now, &s)
	}
	for _, w := range d.workers {
		warned := w.retireAt != node.Never
		attached := w.machine != nil && !w.left
		if (full || warned) && attached {
			m := w.config
			if warned {
				m.Notice = max(1, w.retireAt-now)
			}
			s.Machines = append(s.Machines, m)
		}
		if w.serving {
			w.weigh()
			w.count(now)
		} else if w.config.State == config.Serving && w.countsAsParked() {
			w.usage.Parked++
		}
	}
	for _, u := range t.usage {
		u.Speed /= float64(max(u.Machines, 1))
		u.DegradedSpeed /= float64(max(u.Degraded, 1))
		s.Types = append(s.Types, *u)
		*u = config.Usage{Type: u.Type}
	}
	d.reportLearning(now, &s)
	for i := range s.Machines {
		m := &s.Machines[i]
		m.Model.Signature = tensor.Brief(&m.Model, m.CallForEach, m.Unshared) // the rest is long, and controllers have no use for it
	}
	s.Offered = t.offered.take(nil, "")
	d.listing.summarize(&s)
	clear(t.byMachine)
	*t = tally{
		since: now, usage: t.usage, offered: t.offered, latency: make([]uint32, 0, len(t.latency)), lost: t.lost,
		byMachine: t.byMachine, machineName: t.machineName, nextDescribed: t.nextDescribed, withdrawn: t.withdrawn,
	}
	for hop, h := range s.Hops {
		t.hops[hop] = make(config.Histogram, 0, len(h))
	}
	return s
}

func (w *worker) countsAsParked() bool {
	return w.parked || (w.ejectedOutlier && w.path.unspared) || w.machine.Resting(w.d.env.Now())
}

func (w *worker) count(now time.Duration) {
	w.usage.Machines++
	speed := w.speed()
	w.usage.Speed += speed
	if w.config.Degraded {
		w.usage.Degraded++
		w.usage.DegradedSpeed += speed
	}
	if w.machine.Throttled(now) {
		w.usage.Throttled++
	}
	if w.retireAt != node.Never {
		w.usage.Warned++
	}
}
