// Package tally counts what has happened in a cell since its last summary, which is the dispatcher's regular report to the controllers.
package tally

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

const (
	// maxChanges bounds the changes of machine state that pile up while no controller can be reached. Later ones are
	// dropped, since the next summary then lists every machine anyway.
	maxChanges = 100_000
	// maxOrigins bounds the zones in one summary, since clients name their own. Any more count as no zone.
	maxOrigins = 32
)

// Tally is one cell's counts. The cell adds to the exported ones itself. They are as in config.Summary.
type Tally struct {
	Hedged, Ejections uint64
	Offered           Offers // while no models are listed
	Lent              config.Lent
	Hops              config.HopTimes

	since     time.Duration
	outcomes  [wire.Outcomes]uint64
	late      uint64
	short     config.Short
	latency   []uint32
	origins   []config.ZoneLoad
	changed   []config.Machine
	misses    [wire.Misses]uint64
	byMachine map[*config.Machine]config.MachineMisses

	// These outlast a summary.
	usage     []*config.Usage
	withdrawn withdrawn
	lost      lostWorkers
}

// New starts to count.
func New(now time.Duration) *Tally {
	return &Tally{since: now, byMachine: map[*config.Machine]config.MachineMisses{}}
}

// Answer counts a reply that should reach its caller after that long. cut is how many products a short answer leaves out.
func (t *Tally) Answer(outcome wire.Outcome, took, deadline time.Duration, cut int) {
	t.outcomes[outcome]++
	if outcome != wire.Predicted {
		return
	}
	if took > deadline {
		t.late++
	} else if cut > 0 {
		t.short.Queries++
		t.short.Unscored += uint64(cut)
	}
	bucket := config.LatencyBucket(took)
	if missing := bucket + 1 - len(t.latency); missing > 0 {
		t.latency = append(t.latency, make([]uint32, missing)...)
	}
	t.latency[bucket]++
}

// Refuse counts queries that the cell never had, with their misses. noRegistrars says that those can't be reached.
func (t *Tally) Refuse(outcome wire.Outcome, queries uint64, noRegistrars bool) {
	t.outcomes[outcome] += queries
	switch {
	case outcome == wire.Unavailable && noRegistrars:
		t.misses[wire.MissID] += queries
	case outcome == wire.Overloaded || outcome == wire.Unavailable:
		t.misses[wire.MissDispatcherFull] += queries
	case outcome == wire.DeadlineExceeded:
		t.misses[wire.MissToDispatcher] += queries
	case outcome == wire.ModelError:
		t.misses[wire.MissModelFailed] += queries
	default: // the caller's own fault
	}
}

// Withdraw takes back predictions that were counted, and then never given.
func (t *Tally) Withdraw(now time.Duration, queries uint64) { t.withdrawn.add(now, queries) }

// Miss counts a miss, and charges it to a machine unless that is nil.
func (t *Tally) Miss(cause wire.Miss, machine *config.Machine) {
	t.misses[cause]++
	if machine != nil {
		m := t.byMachine[machine]
		m.Name = machine.Name
		m.Misses[cause]++
		t.byMachine[machine] = m
	}
}

// worstMachines returns those with the most misses, the worst first.
func (t *Tally) worstMachines() []config.MachineMisses {
	worst := slices.SortedFunc(maps.Values(t.byMachine), func(a, b config.MachineMisses) int {
		return cmp.Or(cmp.Compare(b.Total(), a.Total()), cmp.Compare(a.Name, b.Name))
	})
	return worst[:min(len(worst), config.MaxWorstMachines)]
}

// Origin returns the counts of the queries that entered the cluster in a zone. It is valid until the next call.
func (t *Tally) Origin(zone string) *config.ZoneLoad {
	for i := range t.origins {
		if t.origins[i].Zone == zone {
			return &t.origins[i]
		}
	}
	if len(t.origins) >= maxOrigins && zone != "" {
		return t.Origin("")
	}
	t.origins = append(t.origins, config.ZoneLoad{Zone: zone})
	return &t.origins[len(t.origins)-1]
}

// Changed notes news of a machine.
func (t *Tally) Changed(m *config.Machine) {
	if len(t.changed) < maxChanges {
		t.changed = append(t.changed, *m)
	}
}

// ChangedState is Changed for a machine whose state or health is new.
func (t *Tally) ChangedState(now time.Duration, m *config.Machine) {
	t.Changed(m)
	t.lost.note(now, m)
}

// DescribeLost adds the operator's own workers that the cell has lately lost to a new leader's first summary.
func (t *Tally) DescribeLost(now time.Duration, s *config.Summary) { t.lost.describe(now, s) }

// UsageOf returns the counts of a machine type, which stay at that address.
func (t *Tally) UsageOf(machineType string) *config.Usage {
	for _, u := range t.usage {
		if u.Type == machineType {
			return u
		}
	}
	t.usage = append(t.usage, &config.Usage{Type: machineType})
	return t.usage[len(t.usage)-1]
}

// AnyType reports whether any type that the cell has had passes a test.
func (t *Tally) AnyType(test func(machineType string) bool) bool {
	return slices.ContainsFunc(t.usage, func(u *config.Usage) bool { return test(u.Type) })
}

// TakeUsage returns the types' counts, with their sums of speeds turned into means, and starts them again.
func (t *Tally) TakeUsage() (types []config.Usage) {
	for _, u := range t.usage {
		u.Speed /= float64(max(u.Machines, 1))
		u.DegradedSpeed /= float64(max(u.Degraded, 1))
		types = append(types, *u)
		*u = config.Usage{Type: u.Type}
	}
	return types
}

// Take returns a summary with all the other counts, and starts them again.
func (t *Tally) Take(now time.Duration) config.Summary {
	t.outcomes[wire.Predicted] -= t.withdrawn.take(now, t.outcomes[wire.Predicted]-t.late-t.short.Queries)
	s := config.Summary{
		Span: now - t.since, Machines: t.changed, Outcomes: t.outcomes, Late: t.late, Short: t.short, Latency: t.latency,
		Offered: t.Offered.Take(nil, ""), Lent: t.Lent, Zones: t.origins,
		Misses: t.misses, WorstMachines: t.worstMachines(), Hops: t.Hops, Hedged: t.Hedged, Ejections: t.Ejections,
	}
	clear(t.byMachine)
	*t = Tally{
		since: now, Offered: t.Offered, latency: make([]uint32, 0, len(t.latency)), byMachine: t.byMachine,
		usage: t.usage, withdrawn: t.withdrawn, lost: t.lost,
	}
	for hop, h := range s.Hops {
		t.Hops[hop] = make(config.Histogram, 0, len(h))
	}
	return s
}
