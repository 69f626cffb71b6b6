package report

import (
	"slices"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/record"
)

// Sample describes the queries that were due from At until the next sample: a second's worth, or more in a long run.
type Sample struct {
	At          float64           `json:"at_s"`
	OfferedQPS  float64           `json:"offered_qps"`
	InTimeQPS   float64           `json:"in_time_qps"`
	RatedQPS    float64           `json:"rated_qps"`
	InTimeShare float64           `json:"in_time_share"`
	Missed      map[string]uint64 `json:"missed,omitempty"` // by outcome
	// Percentiles here are upper bounds, at most 1% too high. They are 0 without a prediction.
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
		c, seconds, slot := check.Sum(buckets), (to - from).Seconds(), &t.Slots[len(samples)]
		_, peak := spend.Between(from, to)
		s := Sample{
			At: from.Seconds(), OfferedQPS: float64(c.Offered) / seconds, InTimeQPS: float64(c.InTime) / seconds,
			InTimeShare: check.Share(c.InTime, c.Offered), USDPerHour: peak.USD(),
			P50: ms(slot.Latency.Percentile(50)), P99: ms(slot.Latency.Percentile(99)), P999: ms(slot.Latency.Percentile(99.9)),
			Missed: outcomes(&slot.Totals),
		}
		if v := versions.At((from + to) / 2); v != nil {
			s.RatedQPS, s.Budget = v.RatedQPS, v.Budget.USD()
		}
		samples, from = append(samples, s), to
	}
	return samples
}
