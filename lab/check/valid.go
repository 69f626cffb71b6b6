package check

import (
	"fmt"
	"math"
	"time"

	"larkspur/lab/record"
)

// generatorFaults says why the load was not the scenario's, if it wasn't.
func generatorFaults(run *record.Run, t *Tally) (why []string) {
	var worst window
	for w := range t.all().windows(t.everyBucket(), nil) {
		if !holds(w.Offered-w.Lagged, w.Offered) && w.Lagged > worst.Lagged {
			worst = *w
		}
	}
	if worst.Lagged > 0 {
		why = append(why, fmt.Sprintf("the load generator fell behind: %s it sent %d of %d queries over a quarter of their deadline late (by up to %v in the run)",
			worst.when(), worst.Lagged, worst.Offered, t.MaxLag.Round(time.Millisecond)))
	}

	// A generator that died, or whose part of the record was lost, leaves no late rows behind: only too few.
	s := run.Scenario
	scheduled, from := 0.0, s.Load[0]
	from.At = 0
	for _, to := range s.Load {
		scheduled += (from.Rate(run.RatedQPS) + to.Rate(run.RatedQPS)) / 2 * (to.At - from.At).Seconds()
		from = to
	}
	clients := s.Clients.Count
	for _, f := range s.Floods() {
		scheduled, clients = scheduled+f.QPS*(f.To-f.From).Seconds(), clients+f.Clients
	}
	offered := t.Totals.Offered + t.Totals.LostWithZone
	cv := s.Workload.GapCV
	if chance := 6*cv*math.Sqrt(scheduled) + float64(clients)*(1+cv*cv); math.Abs(float64(offered)-scheduled) > chance {
		why = append(why, fmt.Sprintf("%d queries were offered, and the scenario calls for %.0f ± %.0f", offered, scheduled, chance))
	}
	if o := t.Offences[misfit]; o != nil {
		why = append(why, fmt.Sprintf("%d rows don't fit the scenario; the first has ID %016x", o.Count, o.First.ID))
	}
	return why
}
