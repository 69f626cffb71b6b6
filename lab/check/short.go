package check

import (
	"fmt"

	"larkspur/lab/record"
)

// surplusSlack is the share of the scored products that may have been surplus while queries were refused. It is what
// the clause on goodput allows a cluster to waste.
const surplusSlack = 0.03

// leastScored returns the fewest products that the row's caller would take in an answer.
func (l *layout) leastScored(q *record.Query) int {
	if classes := l.phaseAt(q.Due).declared; l.queues.shortens && l.floodOf(q) == 0 && int(q.Class) < len(classes) {
		return min(classes[q.Class].LeastScored(int(q.Size)), int(q.Size))
	}
	return int(q.Size)
}

// judgeLength returns the row, or a copy that is marked as wrong if it scores less than its caller would take. What a pipeline may leave
// out depends on its stages, which only the load generator has seen.
func (t *Tally) judgeLength(q *record.Query) *record.Query {
	if q.Unscored == 0 || t.piped || int(q.Size)-int(q.Unscored) >= t.leastScored(q) {
		return q
	}
	tooShort := *q
	tooShort.Flags |= record.Wrong
	return &tooShort
}

// shortening judges the clause that queries which allow it are shortened before any query of the same tenant and model is
// refused. A refusal was needless if the answers due in the same bucket had surplus products enough to answer it.
func (j *judge) shortening() {
	l := &j.tally.queues
	if !l.shortens {
		return
	}
	judged := l.outside(j.Excused, l.everyBucket())
	own := series{l.grid, make([]Counts, l.buckets)}
	for tenant, name := range l.tenants {
		for model := range l.models {
			for bucket := range own.counts {
				c := &j.tally.Queues[l.cell(bucket, tenant, model)]
				own.counts[bucket] = Counts{Offered: uint64(c.Offered), Shed: c.needlessRefusals()}
			}
			whose := "model " + j.run.Scenario.ModelID(model).Model
			if name != "" {
				whose = fmt.Sprintf("tenant %s for %s", name, whose)
			}
			j.enforce(own.windowsOf(modelWindowQueries, judged, nil), rule{
				ShortenFirst, 99, "queries of " + whose + " were spared a refusal that shorter answers to others could have prevented",
				func(w *window) (uint64, uint64) { return padded(w.Offered-w.Shed, w.Offered, w.Offered) },
			})
		}
	}
}

func (c *QueueCounts) needlessRefusals() uint64 {
	surplus := float64(c.Surplus) - surplusSlack*float64(c.Scored)
	if c.Refused == 0 || surplus <= 0 {
		return 0
	}
	return uint64(float64(c.Refused) * min(1, surplus/float64(max(1, c.Needed))))
}
