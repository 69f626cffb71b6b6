package dispatch

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/dispatch/health"
	"larkspur/internal/serve/match"
)

// A batch that is overdue is hedged: its parts go back to the policy, to run a second time elsewhere. Whichever scores
// come first are used, and what is still queued of the other attempt is dropped when the query ends.
const (
	// hedgeWithin is a share of the deadline. An overdue batch is hedged only once its first query has less than that
	// left, beyond a round trip. Most stalls end by themselves, and a hedge spends capacity that would otherwise be every
	// query's margin. Any later, a small pool has no time to run the batch again (journal/slowness.md).
	hedgeWithin = 0.23
	// hedgeShare is the hedge budget: hedges may add that share to the products that a cell scores, which bounds the extra
	// load on model servers. A burst may hedge as many products as the cell scores in hedgeWithin of a deadline.
	hedgeShare = 0.03
	// Hosts that are busier than hedgeBusy get no hedges. With so little time left, the copy of one long batch takes dozens of
	// short ones, whose CPU would make the next batches overdue (journal/bugs/hedge-storms.md).
	hedgeBusy = 0.5
)

// hedgeBudget counts the products that have been hedged, less what ordinary batches have earned back since.
type hedgeBudget struct{ spent float64 }

func (b *hedgeBudget) earn(products int) { b.spent = max(0, b.spent-hedgeShare*float64(products)) }

// hedgeAt returns when to hedge a batch that is predicted to finish at end, if it is still open by then.
func (w *worker) hedgeAt(b *batch, end time.Duration) time.Duration {
	if p, ok := b.holding.version.Policy.(match.Adaptive); !ok || !p.Hedges() {
		return node.Never
	}
	// On an erratic path it doesn't wait out the whole allowance, since that would leave no time.
	q, link := owner(b.parts[0]), &w.path.Link
	backBy := w.machine.BackBy(end, b.takes) - max(0, link.Out+link.Back-match.Scale(q.limit, health.MaxAllowance))
	return max(backBy, q.Deadline-match.Scale(q.limit, hedgeWithin)-2*link.Hop)
}

// hedgeOverdue hedges the machine's batches whose time has come. If the machine is silent, that is all of them, whatever
// the budget. Otherwise nothing is added to a cell whose hosts are short of CPU.
func (w *worker) hedgeOverdue(now time.Duration, silent bool) {
	d := w.d
	for i, b := range w.batches {
		if b.hedged || b.isProbe() || (!silent && now < b.hedgeAt) {
			continue
		}
		b.hedgeAt = node.Never
		if !silent && (!w.mayHedge(b) || d.lacksRoomToHedge()) {
			continue
		}
		b.hedged, b.uncopied = true, b.uncopied[:0]
		var copies []match.Part
		for _, p := range b.parts {
			if q := owner(p); !w.mayCopy(q) {
				b.uncopied = append(b.uncopied, q)
			} else if !q.Ended {
				q.hedged, q.held = true, q.held+p.Count
				if w.config.Model.Real {
					q.troubled().hedgedFrom = w
				}
				d.hedgeBudget.spent += float64(p.Count)
				d.tally.Hedged += uint64(p.Count)
				copies, d.rematch = append(copies, p), true
			}
		}
		if w.config.Model.Real {
			copies = w.sendCopies(now, b.holding.version, copies, i < w.machine.Type.Slots)
		}
		for _, p := range copies {
			d.policy.Retry(now, p)
		}
	}
}

func (d *Dispatcher) lacksRoomToHedge() bool {
	return d.congestion.busy > hedgeBusy || d.hedgeBudget.spent > d.share(hedgeWithin).Seconds()*d.readiness.capacity
}

// copied reports whether the batch's part of the query has been hedged.
func (b *batch) copied(q *query) bool { return b.hedged && !slices.Contains(b.uncopied, q) }

// countScored returns how many of a part's products had no score yet. A hedged query remembers which have.
func (q *query) countScored(p match.Part) (fresh int) {
	if !q.hedged {
		return p.Count
	}
	if len(q.hasScore) == 0 {
		q.hasScore = make([]bool, q.Listed())
	}
	for i, has := range q.hasScore[p.From:][:p.Count] {
		if !has {
			q.hasScore[p.From+i] = true
			fresh++
		}
	}
	return fresh
}

// mayHedge reports whether hedging an overdue batch is safe. A real server may be overdue because the batch is bringing it
// down. So its batch is hedged only once, and only if a third machine would survive both.
func (w *worker) mayHedge(b *batch) bool {
	hedged := func(p match.Part) bool { return owner(p).hedged }
	return !w.config.Model.Real || (w.d.servingLike(b.holding.version) > 2 && !slices.ContainsFunc(b.parts, hedged))
}

// mayCopy reports whether the query may be in the hedge of one of the machine's batches. A real model that is silent on a hedge
// too may be dying of that query, or just need that long, and it would take up one machine after another.
func (w *worker) mayCopy(q *query) bool {
	switch {
	case q.isCopy:
		return false
	case !w.config.Model.Real:
		return true
	case q.inLane() || q.confined(w.d.env.Now()):
		return false
	case q.hedged:
		return q.troubled().hedgedFrom == w
	}
	// Until some of it has been scored, every part may be fatal.
	return q.unscored < q.Size || w.d.machinesRunning(q) < q.mostExposed(w, len(q.version.machines)+1)
}

// sendCopies sends a real model's hedge, and returns the parts that no machine can take. The policy would split them, and
// merge them with others. A query's copies all go to one machine, and if the batch is running, one of its queries may be
// fatal. So they go apart, as far as there is time. That takes a batch's fixed time for each, so most machines must be idle.
func (w *worker) sendCopies(now time.Duration, v *version, parts []match.Part, running bool) (unsent []match.Part) {
	if len(v.machines) == 0 || w.machine.PrefersSizes() { // only the policy knows the sizes that such servers don't stall on
		return parts
	}
	peers := v.candidates(w)
	idle := len(slices.DeleteFunc(slices.Clone(peers), func(p *worker) bool { return len(p.batches) >= p.machine.Type.Slots }))
	queued := len(parts)
	if !running || 2*idle <= len(peers) {
		queued = math.MaxInt // so that groups are as large as they can be
	}
	for len(parts) > 0 {
		size, to := 1, peers
		if earlier := owner(parts[0]).setback.hedgedTo; earlier != nil {
			to = []*worker{earlier}
		} else {
			size = groupSize(now, parts, queued)
		}
		group := parts[:size]
		parts = parts[size:]
		if !w.d.sendToEarliest(now, group, to, merged) {
			unsent = append(unsent, group...)
			continue
		}
		for _, p := range group {
			owner(p).setback.hedgedTo, _ = owner(p).latest.Owner.(*worker)
		}
	}
	return unsent
}
