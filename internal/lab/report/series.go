package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"larkspur/internal/config"
	"larkspur/internal/lab/check"
	"larkspur/internal/lab/record"
)

// Sample describes the queries that were due from At until the next sample: a second's worth, or more in a long run.
type Sample struct {
	At          float64 `json:"at_s"`
	OfferedQPS  float64 `json:"offered_qps"`
	InTimeQPS   float64 `json:"in_time_qps"`
	RatedQPS    float64 `json:"rated_qps"`
	InTimeShare float64 `json:"in_time_share"`
	// Percentiles here are upper bounds, at most 1/16 too high. They are 0 without a prediction.
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	P999       float64 `json:"p999_ms"`
	USDPerHour float64 `json:"usd_per_hour"` // the ledger's highest
	Budget     float64 `json:"budget_usd_per_hour"`
}

func series(run *record.Run, t *check.Tally, versions check.History, spend record.Spend) (samples []Sample) {
	from := time.Duration(0)
	for buckets := range slices.Chunk(t.Buckets, t.BucketsPerSlot()) {
		to := min(run.End(), from+time.Duration(len(buckets))*t.Step())
		c, seconds, latency := sum(buckets), (to - from).Seconds(), t.Slots[len(samples)]
		_, peak := spend.Between(from, to)
		s := Sample{
			At: from.Seconds(), OfferedQPS: float64(c.Offered) / seconds, InTimeQPS: float64(c.InTime) / seconds,
			InTimeShare: check.Share(c.InTime, c.Offered), USDPerHour: peak.USD(),
			P50: percentile(latency, 0.5), P99: percentile(latency, 0.99), P999: percentile(latency, 0.999),
		}
		if v := versions.At((from + to) / 2); v != nil {
			s.RatedQPS, s.Budget = v.RatedQPS, v.Budget.USD()
		}
		samples, from = append(samples, s), to
	}
	return samples
}

func percentile(counts []uint32, share float64) float64 {
	var all, seen float64
	for _, n := range counts {
		all += float64(n)
	}
	for bucket, n := range counts {
		if seen += float64(n); seen >= share*all {
			return ms(config.LatencyBound(bucket))
		}
	}
	return 0
}

// Event is a fault or a change of classes, and what it cost until the next one.
type Event struct {
	At   float64 `json:"at_s"`
	What string  `json:"what"`
	// Recovery is how long after the event the share in time was back at 99% for good: 0 if no later query suffered, and
	// nil if it wasn't back by the next event or the end.
	Recovery *float64 `json:"recovery_s"`
	Missed   uint64   `json:"missed"` // queries open at the event or due in that time
}

// leastSpell is the shortest stretch, and leastQueries the fewest queries, whose share says whether service is back.
// Among fewer, the misses that the 1% allows would often look like an outage.
const (
	leastSpell   = 100 * time.Millisecond
	leastQueries = 2000
)

func events(run *record.Run, t *check.Tally, faults []record.Fault) []Event {
	list := []Event{}
	add := func(at time.Duration, what string) {
		if at >= 0 && at < run.End() {
			list = append(list, Event{At: at.Seconds(), What: what})
		}
	}
	for _, f := range faults {
		switch f.Kind {
		case record.Budget, record.Price:
			add(f.At, fmt.Sprintf("%s $%v", f.Kind, f.Amount.USD()))
		default:
			add(f.At, fmt.Sprintf("%s %s", f.Kind, plural(len(f.Nodes), cmp.Or(string(f.Role), "worker"))))
		}
	}
	for _, p := range run.Phases()[1:] {
		add(p.At, "new classes")
	}
	slices.SortStableFunc(list, func(a, b Event) int { return cmp.Compare(a.At, b.At) })

	// An event's victims include the queries that were open when it came, and those were due before it.
	step, reach := t.Step().Seconds(), run.LongestDeadline().Seconds()
	bucket := func(e *Event) int { return int(max(0, e.At-reach) / step) }
	for i := range list {
		e, to := &list[i], len(t.Buckets)
		if k := slices.IndexFunc(list, func(next Event) bool { return next.At > e.At+1 }); k >= 0 {
			to = bucket(&list[k])
		}
		from := bucket(e)
		back, recovered := recovery(t.Buckets[from:to], int(leastSpell/t.Step()))
		lost := sum(t.Buckets[from : from+back])
		if e.Missed = lost.Offered - lost.InTime; recovered {
			e.Recovery = new(max(0, math.Round(1e3*(float64(from+back)*step-e.At))/1e3))
		}
	}
	return list
}

// recovery returns the first bucket from which every spell has 99% in time. It reports false if the last one hasn't.
func recovery(buckets []check.Counts, width int) (back int, recovered bool) {
	recovered = true
	for from := 0; from < len(buckets); {
		var spell check.Counts
		to := from
		for ; to < len(buckets) && (to-from < width || spell.Offered < leastQueries); to++ {
			spell.Add(&buckets[to])
		}
		if whole := spell.Offered >= leastQueries || from == 0; !spell.QueriesHold() && (whole || !recovered) {
			// The outage ended with the spell's last bad bucket.
			for back = to; buckets[back-1].QueriesHold(); back-- {
			}
			recovered = false
		} else {
			recovered = true
		}
		from = to
	}
	return back, recovered
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
