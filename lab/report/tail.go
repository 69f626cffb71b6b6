package report

import (
	"fmt"
	"time"

	"larkspur/lab/check"
)

// Tail has a result's main figures for the queries that were due from some time on, as after a pool has adapted.
type Tail struct {
	At                 float64           `json:"at_s"`
	Offered            uint64            `json:"offered"`
	InTime             uint64            `json:"in_time"`
	Missed             map[string]uint64 `json:"missed"` // by outcome
	EndedByClient      uint64            `json:"ended_by_client"`
	InTimeShare        float64           `json:"in_time_share"`
	InTimeProductShare float64           `json:"in_time_product_share"`
	// Percentiles here are upper bounds, at most 1% too high.
	P50           float64  `json:"p50_ms"`
	P99           float64  `json:"p99_ms"`
	P999          float64  `json:"p999_ms"`
	USDBilled     float64  `json:"usd_billed"`
	USDPerBillion *float64 `json:"usd_per_billion"`
	// These are set if the result's own are.
	USDPerBillionAllIn *float64 `json:"usd_per_billion_all_in,omitempty"`
	Misses             *Misses  `json:"misses,omitempty"`
}

// CountFrom sets the result's From. The time is rounded down to the start of a sample of the series.
func (r *Result) CountFrom(from time.Duration) error {
	if from < 0 || from >= r.end {
		return fmt.Errorf("can't count from %v on: the run goes from 0s to %v", from, r.end)
	}
	t := r.tally
	first := int(from/t.Step()) / t.BucketsPerSlot()
	var rest check.Slot
	for i := first; i < len(t.Slots); i++ {
		rest.Add(&t.Slots[i])
	}
	bucket := first * t.BucketsPerSlot()
	from = time.Duration(bucket) * t.Step()
	c := check.Sum(t.Buckets[bucket:])
	billed, _ := r.spend.Between(from, r.end)
	r.From = &Tail{
		At: from.Seconds(), Offered: c.Offered, InTime: c.InTime, Missed: outcomes(&rest.Totals), EndedByClient: rest.Totals.Local,
		InTimeShare: check.Share(c.InTime, c.Offered), InTimeProductShare: check.Share(c.InTimeProducts, c.Products),
		P50: ms(rest.Latency.Percentile(50)), P99: ms(rest.Latency.Percentile(99)), P999: ms(rest.Latency.Percentile(99.9)),
		USDBilled: billed, USDPerBillion: perBillion(billed, c.InTime), USDPerBillionAllIn: r.allIn(billed, from, c.InTime),
	}
	if r.Misses != nil {
		r.From.Misses = newMisses(r.missed.From(from))
	}
	return nil
}

func (t *Tail) summary() [][]string {
	rows := [][]string{
		{format("from %v s", t.At), format("%s of queries in time, %s of products", percent(t.InTimeShare), percent(t.InTimeProductShare))},
		{"", format("p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms", t.P50, t.P99, t.P999)},
	}
	if len(t.Missed) > 0 {
		rows = append(rows, []string{"", "missed " + counted(t.Missed)})
	}
	rows = append(rows, t.Misses.summary()...)
	if t.USDPerBillion != nil {
		rows = append(rows, []string{"", costText(t.USDPerBillion, t.USDPerBillionAllIn)})
	}
	return rows
}
