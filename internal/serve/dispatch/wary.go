package dispatch

import "time"

// Above its rating a cell may refuse, but 99% of what it admits must be in time. Where the hosts stall, the policy's usual
// margin may be too small for that. So while admitted queries are late, the cell turns what it scores beyond its part of
// the rating into margin: see match.Hosts.Wariness. At or under the rating, a refusal would be no better than a late answer.
const (
	// The cell turns wary once it has seen alarmingLate of the admitted queries late for some seconds. Clients see half as
	// many again, so the promise is then at stake whatever it does. Any sooner, it might refuse a fixed demand that it
	// could have met. It then aims for tolerableLate, which leaves room for rare long freezes.
	alarmingLate, tolerableLate = 0.006, 0.002
	// maxReviewLate caps the share that one review adds to the average, since no margin covers a long freeze.
	maxReviewLate = 0.03
	// The cell goes on scoring waryOver times its part of the rating, since the load is never spread quite evenly.
	waryOver = 1.01
	// Over clearOverload times that part, the load is above the rating however it is spread. Only 97% of the rating is
	// promised then, and half of the difference goes to the margin too.
	clearOverload, waryUnder = 1.04, 0.985
	// However low the rating is, the cell goes on scoring leastWaryPart of its measured capacity.
	// That leaves 80% of it even at waryUnder.
	leastWaryPart = 0.8 / waryUnder
)

type wariness struct {
	// These are running averages: of that share over a second and over three, and of the products a second that are in time.
	late, lasting, served float64
	level                 float64 // from 0 to 1
	alarmed               bool
}

// reviewWariness moves the level by how far the cell is from its part of the rating. If nothing is late, it falls in 20 s.
func (d *Dispatcher) reviewWariness(span time.Duration) {
	w, r := &d.congestion.wariness, &d.recent
	late := min(maxReviewLate, float64(r.missed)/float64(max(r.answered, 1)))
	w.late += fastGain * (late - w.late)
	w.lasting += fastGain / 3 * (late - w.lasting)
	w.served += 2 * fastGain * (float64(r.served)/span.Seconds() - w.served)
	capacity, surplus := d.readiness.capacity, -1.0
	for _, m := range d.workers {
		if m.ejectedOutlier && !m.path.unspared { // the rating counts it
			capacity += m.capacity()
		}
	}
	if rated := max(d.snapshot.RatedPart, leastWaryPart) * capacity; rated > 0 && d.snapshot.RatedPart > 0 && len(d.snapshot.Models) < 2 { // or it is one model's
		least := waryOver
		if d.readiness.load > clearOverload*rated {
			least = waryUnder
		}
		surplus = w.served*(1-w.late/2)/(least*rated) - 1 // the promise is of what clients see in time
	}
	step := max(-fastGain, min(surplus, fastGain/2))
	unrecovered := w.lasting > tolerableLate || w.level > 0
	w.alarmed = w.lasting > alarmingLate || (w.alarmed && unrecovered)
	if !w.alarmed || w.late <= tolerableLate {
		step = min(step, -slowGain/2)
	}
	if d.congestion.busy > 0.5 { // shorter batches would take CPU that is already short
		step = -fastGain
	}
	w.level = max(0, min(1, w.level+step))
}
