// Package observe turns dispatchers' summaries into what plans are based on: the load, the mix, the delay
// and the speeds.
//
// Nothing here does I/O or reads a clock. Each part takes one sample for each period of Every.
package observe

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// Every is the time between samples.
const Every = time.Second

// refusingShare is the share of queries refused as overloaded above which the cluster counts as refusing load.
const refusingShare = 0.05

// Sample is what the whole cluster saw in one period.
type Sample struct {
	Heard       bool          // whether any dispatcher reported
	Products    float64       // offered a second
	Queries     float64       // the same
	Lent        float64       // those of the Products that are a tenant's excess, and so in neither Queries nor Offered
	Delay       catalog.Delay // that the cells have in common; zero if none has measured it
	Offered     []config.Offered
	Refusing    bool                          // over refusingShare of the queries were refused as overloaded
	Impossible  bool                          // some query had too little time for any profile, and so isn't in Offered
	Speeds      map[string]float64            // by type, over its machines that aren't degraded: what a new one is likely to have
	Degraded    map[string]float64            // by type, the speed of its degraded machines that are at work
	InUse       map[string]float64            // by type, the share of its machines that aren't parked
	Batches     map[string]uint64             // by type, those that its machines were sent
	Shown       map[string]float64            // by type, as in config.Usage
	Corrections map[string]catalog.Correction // by type, the latest that a dispatcher has found
	Dispatchers map[string]DispatcherLoad
	Origins     map[string]float64 // products offered a second, by the zone where they entered
}

// Meter adds up summaries. Its zero value is ready.
type Meter struct {
	readings          map[string]*reading
	offered           []config.Offered
	batches           map[string]uint64
	corrections       map[string]catalog.Correction
	refused, answered uint64
	impossible        bool
}

type reading struct {
	span     time.Duration
	products uint64
	queries  uint64
	lent     uint64
	delay    catalog.Delay
	types    []config.Usage
	zones    []config.ZoneLoad

	ended uint64
	// These are sums over the span's seconds. The dispatcher gave a capacity in measured of them.
	busy, cores, capacity, measured float64
}

// Add takes one summary.
func (m *Meter) Add(dispatcher string, s *config.Summary) {
	if m.readings == nil {
		m.readings = map[string]*reading{}
	}
	if m.batches == nil {
		m.batches, m.corrections = map[string]uint64{}, map[string]catalog.Correction{}
	}
	r := m.readings[dispatcher]
	if r == nil {
		r = new(reading)
		m.readings[dispatcher] = r
	}
	r.span, r.types, r.delay = r.span+s.Span, s.Types, s.Delay
	r.busy += s.Busy * s.Span.Seconds()
	r.cores += s.CPU.Cores * s.Span.Seconds()
	if s.CPU.Capacity > 0 {
		r.capacity, r.measured = r.capacity+s.CPU.Capacity*s.Span.Seconds(), r.measured+s.Span.Seconds()
	}
	for _, n := range s.Outcomes {
		r.ended += n
	}
	for _, o := range s.Offered {
		r.products, r.queries = r.products+o.Products, r.queries+o.Queries
	}
	for _, u := range s.Types {
		m.batches[u.Type] += u.Batches
		if u.Correction != nil {
			m.corrections[u.Type] = *u.Correction
		}
	}
	r.zones = append(r.zones, s.Zones...)
	r.products, r.lent = r.products+s.Lent.Products, r.lent+s.Lent.Products
	m.impossible = m.impossible || s.Misses[wire.MissImpossible] > 0
	m.offered = append(m.offered, s.Offered...)
	m.refused += s.Outcomes[wire.Overloaded]
	m.answered += s.Outcomes[wire.Overloaded] + s.Outcomes[wire.Predicted]
}

func (r *reading) load() DispatcherLoad {
	span := r.span.Seconds()
	l := DispatcherLoad{Queries: float64(r.ended) / span, Busy: r.busy / span, Cores: r.cores / span, HasMachines: len(r.types) > 0}
	if r.measured > span/2 {
		l.Capacity = r.capacity / r.measured
	}
	return l
}

// MaxBusy returns the Busy of the busiest dispatcher.
func (s *Sample) MaxBusy() (busy float64) {
	for _, l := range s.Dispatchers {
		busy = max(busy, l.Busy)
	}
	return busy
}

// Take returns the sample since the last one.
func (m *Meter) Take() Sample {
	s := Sample{Offered: m.offered, Speeds: map[string]float64{}, Degraded: map[string]float64{}, InUse: map[string]float64{}}
	s.Origins, s.Shown, s.Batches, s.Corrections = map[string]float64{}, map[string]float64{}, m.batches, m.corrections
	s.Impossible, m.impossible = m.impossible, false
	s.Dispatchers = map[string]DispatcherLoad{}
	s.Refusing = float64(m.refused) > refusingShare*float64(m.answered)
	types := map[string]config.Usage{} // with sums in place of the mean speeds
	var delays []catalog.Delay
	for _, name := range slices.Sorted(maps.Keys(m.readings)) {
		r := m.readings[name]
		// Each rate is over the dispatcher's own span. Over ours, one summary more or less would move it by a quarter.
		if r.span > 0 {
			s.Heard = true
			s.Products += float64(r.products) / r.span.Seconds()
			s.Queries += float64(r.queries) / r.span.Seconds()
			s.Lent += float64(r.lent) / r.span.Seconds()
			for _, z := range r.zones {
				s.Origins[z.Zone] += float64(z.Products) / r.span.Seconds()
			}
			s.Dispatchers[name] = r.load()
		}
		if r.delay != (catalog.Delay{}) {
			delays = append(delays, r.delay)
		}
		for _, u := range r.types {
			sum := types[u.Type]
			sum.Machines, sum.Degraded, sum.Parked = sum.Machines+u.Machines, sum.Degraded+u.Degraded, sum.Parked+u.Parked
			sum.Speed += u.Speed * float64(u.Machines)
			sum.DegradedSpeed += u.DegradedSpeed * float64(u.Degraded)
			types[u.Type], s.Shown[u.Type] = sum, max(s.Shown[u.Type], u.Shown)
		}
	}
	for name, sum := range types {
		if well := sum.Machines - sum.Degraded; well > 0 {
			s.Speeds[name] = (sum.Speed - sum.DegradedSpeed) / float64(well)
		}
		if all := sum.Machines + sum.Parked; all > 0 {
			s.InUse[name] = float64(sum.Machines) / float64(all)
		}
		if sum.Degraded > 0 {
			s.Degraded[name] = sum.DegradedSpeed / float64(sum.Degraded)
		}
	}
	s.Delay = common(delays)
	clear(m.readings)
	m.offered, m.batches, m.corrections, m.refused, m.answered = nil, nil, nil, 0, 0
	return s
}
