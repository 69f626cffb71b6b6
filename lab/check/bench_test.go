package check

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
)

// BenchmarkJudgeALargeNoisyRun judges a million-a-second pool: 12,000 machines that boot one by one, half of them under
// noise, and 100 dispatchers that each stall once a second.
func BenchmarkJudgeALargeNoisyRun(b *testing.B) {
	const pool = 12_000
	r := recordtest.Clean()
	r.Run.Scenario.DemandQPS, r.Run.Scenario.Budget = 300_000, pool*catalog.Dollar
	for at := range 30 {
		r.Save(time.Duration(at)*s, 290_000, pool).Budget = pool * catalog.Dollar
	}
	for i := recordtest.Machines; i < pool; i++ {
		r.Rent(i, 0).Booted = time.Duration(i) * ms
	}
	noisyFrom(r, 5*s, ms, machines(0, pool/2)...).Role = node.Worker
	for i := range r.Rows {
		q := &r.Rows[i]
		q.Dispatcher = fmt.Sprint("d", i%100)
		if i%1000 < 100 {
			r.Facts.Stalls = append(r.Facts.Stalls, record.Stall{At: q.Due, Until: q.Due + 150*ms, Node: q.Dispatcher})
			endLocally(q)
		}
	}
	for b.Loop() {
		verdictOf(r)
	}
}

func BenchmarkCountARow(b *testing.B) {
	r := recordtest.Clean()
	tally := NewTally(&r.Run)
	for i := 0; b.Loop(); i++ {
		tally.Add(&r.Rows[i%len(r.Rows)])
	}
}
