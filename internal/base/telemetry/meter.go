package telemetry

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

const (
	// The history has historyLen samples, one for each samplePeriod: the last five minutes.
	samplePeriod = time.Second
	historyLen   = 300
	// silence is how long after its last summary a dispatcher is forgotten. That is eight summaries missed.
	silence = 2 * time.Second
)

// Cause names the way in which a query with that outcome missed its deadline. For wire.Predicted, it was late.
func Cause(o wire.Outcome) string {
	if o == wire.Predicted {
		return "late"
	}
	return o.String()
}

// Totals counts everything that was reported to one Meter.
type Totals struct {
	Offered, InTime uint64
	Missed          [wire.Outcomes]uint64 // named by Cause
	Short           config.Short
	Latency         []uint64 // by config.LatencyBucket
	Types           map[string]TypeTotals
	Tenants         map[string]TenantTotals
	Versions        map[catalog.ModelID]config.VersionUsage
	Pipelines       map[string]config.PipelineUsage
	Hedged          uint64 // products
	Ejections       uint64
	Logged          config.Logged
	Misses          [wire.Misses]uint64
	Hops            config.HopTimes
}

// TypeTotals counts one type's work.
type TypeTotals struct{ Batches, Products uint64 }

func (t *Totals) add(s *config.Summary) {
	for _, o := range s.Offered {
		t.Offered += o.Queries
	}
	t.Offered += s.Lent.Queries
	t.addTenants(s.Tenants)
	t.Versions = addVersions(addVersions(t.Versions, s.Versions...), s.Unfit...)
	t.Hedged, t.Ejections = t.Hedged+s.Hedged, t.Ejections+s.Ejections
	t.Logged.Add(s.Logged)
	missed := s.Outcomes
	missed[wire.Predicted] = min(s.Late, s.Outcomes[wire.Predicted])
	answered := s.Outcomes[wire.Predicted] - missed[wire.Predicted]
	short := min(s.Short.Queries, answered)
	t.InTime += answered - short
	t.Short.Queries += short
	t.Short.Unscored += s.Short.Unscored
	for o, n := range missed {
		t.Missed[o] += n
	}
	t.Latency = append(t.Latency, make([]uint64, max(0, len(s.Latency)-len(t.Latency)))...)
	for bucket, n := range s.Latency {
		t.Latency[bucket] += uint64(n)
	}
	if t.Types == nil {
		t.Types = map[string]TypeTotals{}
	}
	for _, u := range s.Types {
		old := t.Types[u.Type]
		t.Types[u.Type] = TypeTotals{old.Batches + u.Batches, old.Products + u.Products}
	}
}

// Meter turns the dispatchers' summaries into totals, and a sample a second.
type Meter struct {
	limits   func() Limits
	totals   Totals
	sources  map[string]*source
	opened   time.Duration // when the current sample began
	history  []Sample
	shares   map[string]float64
	tenants  map[string]TenantTotals          // rates, in the last sample
	versions map[catalog.ModelID]VersionRates // the same
	origins  map[string]ZoneRates             // the same
	seconds  []*second                        // the recent ones; the last is being filled
	spells   []spell                          // the same
	workers  map[string]*sighting
	departed map[string]departure // by worker
	slowest  slowest
}

// source is one dispatcher.
type source struct {
	cell       Cell
	usage      []config.Usage
	heard      time.Duration
	registrars []config.RegistrarReport
	round      int // of its descriptions of all its workers
	// Rates are taken over the time that the summaries cover. Over the sample's own second they would swing by a
	// quarter, as it caught three summaries or five.
	span   time.Duration
	counts Totals
	zones  []config.ZoneLoad
	scored map[string]float64 // products a second in the last sample, by type
}

// NewMeter returns a Meter that asks limits for the configuration in force.
func NewMeter(limits func() Limits) *Meter {
	return &Meter{limits: limits, sources: map[string]*source{}, workers: map[string]*sighting{}, departed: map[string]departure{}, slowest: slowest{}}
}

// Observe adds a summary.
func (m *Meter) Observe(now time.Duration, dispatcher string, s *config.Summary) {
	m.Advance(now)
	m.slowest.add(now, s.Slowest)
	src := m.sources[dispatcher]
	if src == nil {
		src = new(source)
		m.sources[dispatcher] = src
	}
	src.cell = Cell{
		Reporting: true, Version: s.Version, OfferedQPS: src.cell.OfferedQPS, Waiting: s.Waiting, InFlight: s.InFlight,
		NoRegistrars: s.NoRegistrars, BatchLimit: s.BatchLimit, DelayMS: 1000 * s.Delay.Path.Seconds(), JitterMS: 1000 * s.Delay.Jitter.Seconds(),
	}
	for _, u := range s.Types {
		src.cell.Machines += u.Machines
	}
	src.usage, src.heard, src.span = append(src.usage[:0], s.Types...), now, src.span+s.Span
	src.counts.add(s)
	src.zones = append(src.zones, s.Zones...)
	m.totals.add(s)
	m.totals.Pipelines = addPipelines(m.totals.Pipelines, s.Pipelines...)
	addPipelines(m.spells[len(m.spells)-1].pipelines, s.Pipelines...)
	addVersions(m.spells[len(m.spells)-1].counts, s.Versions...)
	addVersions(m.spells[len(m.spells)-1].counts, s.Unfit...)
	for miss, n := range s.Misses {
		m.totals.Misses[miss] += n
	}
	m.totals.Hops.Add(&s.Hops)
	m.seconds[len(m.seconds)-1].observe(dispatcher, s)
	src.registrars = s.Registrars
	m.sightWorkers(now, dispatcher, src, s)
}

// Advance closes the current sample if it is due. Call it before reading.
func (m *Meter) Advance(now time.Duration) {
	maps.DeleteFunc(m.departed, func(_ string, d departure) bool { return now-d.at > moveGap })
	if len(m.history) > 0 && now-m.opened < samplePeriod {
		return
	}
	m.opened, m.shares, m.tenants = now, map[string]float64{}, map[string]TenantTotals{}
	m.versions = map[catalog.ModelID]VersionRates{}
	m.origins = map[string]ZoneRates{}
	sample := Sample{Limits: m.limits(), MissedQPS: map[string]float64{}, at: now}
	var latency []uint64
	var missed [wire.Outcomes]float64
	products := 0.0
	for name, src := range m.sources {
		if now-src.heard > silence {
			delete(m.sources, name)
			continue
		}
		rate := func(n uint64) float64 { return float64(n) / max(src.span, time.Nanosecond).Seconds() }
		src.cell.OfferedQPS = rate(src.counts.Offered)
		sample.OfferedQPS += src.cell.OfferedQPS
		sample.InTimeQPS += rate(src.counts.InTime)
		sample.MissedQPS[wire.MissShort.String()] += rate(src.counts.Short.Queries)
		for o, n := range src.counts.Missed {
			missed[o] += rate(n)
		}
		latency = append(latency, make([]uint64, max(0, len(src.counts.Latency)-len(latency)))...)
		for bucket, n := range src.counts.Latency {
			latency[bucket] += n
		}
		src.scored = map[string]float64{}
		for name, t := range src.counts.Types {
			src.scored[name] = rate(t.Products)
			m.shares[name] += rate(t.Products)
			products += rate(t.Products)
		}
		for name, t := range src.counts.Tenants {
			m.tenants[name] = m.tenants[name].plus(t, rate(1))
		}
		for id, u := range src.counts.Versions {
			m.versions[id] = m.versions[id].plus(&u, rate)
		}
		for _, z := range src.zones {
			m.origins[z.Zone] = m.origins[z.Zone].plus(z, rate)
		}
		src.span, src.counts, src.zones = 0, Totals{}, nil
	}
	m.openSecond(now)
	m.openSpell(now)
	m.forgetWorkers(now)
	for o, qps := range missed {
		sample.MissedQPS[Cause(wire.Outcome(o))] = qps
	}
	for name := range m.shares {
		m.shares[name] /= max(products, 1e-9)
	}
	sample.P50, sample.P99 = quantile(latency, 0.5), quantile(latency, 0.99)
	m.history = append(m.history[max(0, len(m.history)-historyLen+1):], sample)
}

// quantile returns the upper edge, in milliseconds, of the bucket that holds a quantile.
func quantile(buckets []uint64, q float64) float64 {
	if bucket := config.QuantileBucket(buckets, q); bucket >= 0 {
		return float64(config.LatencyBound(bucket)) / float64(time.Millisecond)
	}
	return 0
}

// History returns the samples of the last five minutes, oldest first. After Advance there is at least one.
func (m *Meter) History(now time.Duration) []Sample {
	var samples []Sample
	for _, s := range m.history {
		if age := now - s.at; age <= historyLen*samplePeriod {
			s.AgeSeconds = age.Seconds()
			samples = append(samples, s)
		}
	}
	return samples
}

// Cell returns what a dispatcher last reported.
func (m *Meter) Cell(dispatcher string) Cell {
	if src := m.sources[dispatcher]; src != nil {
		return src.cell
	}
	return Cell{}
}

// Work sums what the dispatchers last reported of each type, with the machines that may be moving between two.
func (m *Meter) Work() map[string]Work {
	all := map[string]Work{}
	add := func(machineType string, machines, throttled int, speed float64) {
		w := all[machineType]
		w.Serving += machines
		w.Throttled += throttled
		w.Speed += speed * float64(machines)
		all[machineType] = w
	}
	for _, src := range m.sources {
		for _, u := range src.usage {
			add(u.Type, u.Machines, u.Throttled, u.Speed)
		}
	}
	for _, d := range m.departed {
		add(d.Type, 1, 0, d.Speed)
	}
	for name, w := range all {
		w.Speed /= float64(max(w.Serving, 1))
		w.Share = m.shares[name]
		all[name] = w
	}
	return all
}

// Listed says which names the cluster still has.
type Listed struct {
	Versions                  map[catalog.ModelID]bool
	Types, Tenants, Pipelines map[string]bool
}

// KeepOnly drops the totals of all other names, unless they have had traffic in the last sample. Call it now and then, since
// names come and go for as long as a leader lasts.
func (m *Meter) KeepOnly(listed Listed) {
	t := &m.totals
	maps.DeleteFunc(t.Versions, func(id catalog.ModelID, _ config.VersionUsage) bool {
		return !listed.Versions[id] && m.versions[id].OfferedQPS == 0
	})
	maps.DeleteFunc(t.Pipelines, func(name string, _ config.PipelineUsage) bool { return !listed.Pipelines[name] })
	maps.DeleteFunc(t.Types, func(name string, _ TypeTotals) bool { return !listed.Types[name] && m.shares[name] == 0 })
	maps.DeleteFunc(t.Tenants, func(name string, _ TenantTotals) bool { return !listed.Tenants[name] && m.tenants[name].Offered == 0 })
}

// Totals returns a copy of the totals.
func (m *Meter) Totals() Totals {
	t := m.totals
	t.Latency, t.Types, t.Tenants = slices.Clone(t.Latency), maps.Clone(t.Types), maps.Clone(t.Tenants)
	t.Versions, t.Hops = addVersions(nil, slices.Collect(maps.Values(t.Versions))...), config.HopTimes{}
	t.Pipelines = addPipelines(nil, slices.Collect(maps.Values(t.Pipelines))...)
	t.Hops.Add(&m.totals.Hops)
	return t
}
