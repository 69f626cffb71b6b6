package report

import (
	"cmp"
	"strings"

	"larkspur/internal/base/telemetry"
	"larkspur/internal/base/wire"
	"larkspur/lab/misses"
)

// The JSON lists the maxMachines machines with the most misses. The text names fewer of them, and as few dispatchers.
const maxMachines, maxNamedInText = 10, 3

// Misses says why queries were not in time, and where the time of all queries went.
type Misses struct {
	Total  uint64           `json:"total"`
	Causes telemetry.Causes `json:"causes"`
	// Dispatchers has each that missed any, the worst first. Machines has the worst few.
	Dispatchers []telemetry.Culprit `json:"dispatchers"`
	Machines    []telemetry.Culprit `json:"machines"`
	// Hops are timed on one query in 16, missed or not.
	Hops map[string]telemetry.Percentiles `json:"hops"`
	// Spent says where the time of those predictions went, by hop. Stock callers' runs have only each hop's longest.
	Spent map[string]Spent `json:"spent,omitempty"`
}

// Spent is one hop's part in the latency.
type Spent struct {
	Max     float64 `json:"max_ms"`
	Mean    float64 `json:"mean_ms,omitempty"`
	Slowest float64 `json:"slowest_mean_ms,omitempty"` // its mean in the 1% of predictions with the longest latency
}

// CountMisses sets the result's Misses. Call it before CountFrom.
func (r *Result) CountMisses(seconds misses.Seconds) {
	r.missed, r.Misses = seconds, newMisses(seconds.From(0))
}

func newMisses(c misses.Counts) *Misses {
	causes := c.Dispatchers.Causes()
	return &Misses{causes.Total(), causes, c.Dispatchers.Worst(len(c.Dispatchers)), c.Machines.Worst(maxMachines), telemetry.HopPercentiles(&c.Hops), spent(&c)}
}

func spent(c *misses.Counts) map[string]Spent {
	all, slowest, byHop := c.Profile.Slowest(1), c.Profile.Slowest(0.01), map[string]Spent{}
	for hop := range wire.Hops {
		s := Spent{Max: c.Hops[hop].QuantileMS(1)}
		if all != nil {
			s.Mean, s.Slowest = ms(all[hop]), ms(slowest[hop])
		}
		byHop[hop.String()] = s
	}
	return byHop
}

// summary returns the rows that say why, and where. The receiver may be nil.
func (m *Misses) summary() [][]string {
	if m == nil || m.Total == 0 {
		return nil
	}
	rows := [][]string{{"  by cause", mostFirst(m.Causes)}, {"  by dispatcher", named(m.Dispatchers)}}
	if len(m.Machines) > 0 {
		rows = append(rows, []string{"  by machine", named(m.Machines)})
	}
	return rows
}

func mostFirst(causes telemetry.Causes) string {
	names := causes.MostFirst()
	for i, name := range names {
		names[i] = format("%d %s", causes[name], name)
	}
	return strings.Join(names, ", ")
}

func named(culprits []telemetry.Culprit) string {
	var parts []string
	for _, c := range culprits[:min(len(culprits), maxNamedInText)] {
		parts = append(parts, format("%d %s", c.Total, cmp.Or(c.Name, "with none in reach")))
	}
	if len(culprits) > maxNamedInText {
		parts = append(parts, "...")
	}
	return strings.Join(parts, ", ")
}

// hopTable covers the run's tail, if one was asked for.
func (r *Result) hopTable() [][]string {
	m, title := r.Misses, "hop, in ms"
	if m == nil {
		return nil
	}
	if r.From != nil {
		m, title = r.From.Misses, format("hop from %v s, in ms", r.From.At)
	}
	rows := [][]string{{title, "p50", "p90", "p99", "p99.9", "max", "mean", "mean in the slowest 1%"}}
	for hop := range wire.Hops {
		p, s := m.Hops[hop.String()], m.Spent[hop.String()]
		row := []string{hop.String()}
		for _, t := range []float64{p.P50, p.P90, p.P99, p.P999, s.Max, s.Mean, s.Slowest} {
			row = append(row, format("%.1f", t))
		}
		rows = append(rows, row)
	}
	if m.Spent[wire.HopModel.String()].Mean == 0 { // no query came with its timing
		for i, row := range rows {
			rows[i] = row[:len(row)-2]
		}
	}
	return rows
}
