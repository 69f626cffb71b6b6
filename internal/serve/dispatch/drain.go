package dispatch

import (
	"slices"
	"time"
)

// drain takes the machines that a new config snapshot lists as draining, and reconsiders which machines may serve.
func (d *Dispatcher) drain(names []string) {
	was := d.draining
	d.draining = make(map[string]bool, len(names))
	for _, name := range names {
		d.draining[name] = true
	}
	// A rented machine leaves the list only once it has been released, and its connection outlives that by some
	// milliseconds. It would take queries then, and die with them. An operator's machine does return to service.
	for _, w := range d.workers {
		if was[w.config.Name] && !w.config.Own && !slices.Contains(d.snapshot.Returning, w.config.Name) {
			d.draining[w.config.Name] = true
		}
	}
	d.reconsiderAll()
}

func (d *Dispatcher) reconsiderAll() {
	for _, w := range d.workers {
		w.reconsider()
	}
}

// reviewWaiting saves the queries of a cell that has no machine at work, by passing them to another cell. If there is
// none, and the last machine was retired and so won't be back, they are refused.
func (d *Dispatcher) reviewWaiting(now time.Duration) {
	s := &d.readiness
	if retired := s.lastRetired; s.serving == 0 && d.queries.open > 0 {
		ready := d.relayReady(now)
		if !ready && (!retired || d.relay.connecting(now)) {
			return
		}
		s.lastRetired = false
		for _, q := range d.waiting() {
			switch {
			case !ready:
				q.end(now, noMachines)
			case retired || q.elsewhere(now): // or else its machine may only be slow, and another cell's refusal would beat the scores
				q.passOn(q.rows())
			}
		}
	}
}

// inBatches counts each query's products in the open batches of some machines.
func (d *Dispatcher) inBatches(of func(*worker) bool) map[*query]int {
	products := map[*query]int{}
	for _, w := range d.workers {
		if len(w.batches) == 0 || !of(w) {
			continue
		}
		for _, b := range w.batches {
			for _, p := range b.parts {
				products[owner(p)] += p.Count
			}
		}
	}
	return products
}

// waiting returns the queries that still need a machine. Those that are wholly in batches will get their scores,
// unless the machine is silent.
func (d *Dispatcher) waiting() (queries []*query) {
	inBatches := d.inBatches(func(w *worker) bool { return d.env.Now() < w.silentAt() })
	for _, q := range d.queries.all {
		openHere := !q.Ended && !q.passedOn && !q.suspectedElsewhere()
		if openHere && !q.deferred && q.unscored > inBatches[q] {
			queries = append(queries, q)
		}
	}
	return queries
}
