package dispatch

import "time"

// drain reconsiders every machine, given those that a new version holds back.
func (d *Dispatcher) drain(names []string) {
	was, served := d.draining, d.standing.serving > 0
	d.draining = make(map[string]bool, len(names))
	for _, name := range names {
		d.draining[name] = true
	}
	// A rented machine leaves the list only once it has been released, and its connection outlives that by some
	// milliseconds. It would take queries then, and die with them. An operator's machine does return to service.
	for _, w := range d.workers {
		if was[w.config.Name] && !w.config.Own {
			d.draining[w.config.Name] = true
		}
	}
	for _, w := range d.workers {
		w.reconsider()
	}
	if served && d.standing.serving == 0 {
		d.refuseWaiting(d.env.Now())
	}
}

// refuseWaiting ends the queries that still need a machine. Those that are wholly in calls get their scores.
func (d *Dispatcher) refuseWaiting(now time.Duration) {
	inCalls := map[*query]int{}
	for _, w := range d.workers {
		for _, c := range w.calls {
			for _, p := range c.parts {
				inCalls[owner(p)] += p.Count
			}
		}
	}
	for _, q := range d.queries.all {
		if !q.Ended && !q.passedOn && q.unscored > inCalls[q] {
			q.end(now, noMachines)
		}
	}
}
