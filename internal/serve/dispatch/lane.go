package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// A query that has failed alone, or that a server has gone down under, runs again only in the retry lane. The lane's batches
// hold no other query, go to a machine that the lane picks, and count against their sender's share of the slots (confine.go).

const (
	// lanePoll is how often waiting parts are looked at, since nothing signals that another cell has machines.
	lanePoll = 5 * time.Millisecond
	// maxCandidates is how many machines are compared for a batch that bypasses the policy. It bounds what a flood of bad
	// queries costs a large cell's dispatcher.
	maxCandidates = 64
)

// lane is the work that failures of a cell's models have left.
type lane struct {
	waiting      []match.Part
	confined     map[slotShare]int // open batches
	awaitingCopy []patient         // see sick.go
}

func (q *query) inLane() bool {
	return q.setback != nil && (q.setback.strikes.Any() || q.setback.suspicion.Holds())
}

// admitToLane takes a query that has come with a strike, and reports whether any version may score it.
func (vs *versions) admitToLane(now time.Duration, q *query) bool {
	v := vs.choose(now, q, nil)
	if v == nil {
		return false
	}
	v.take(q)
	most := v.machines[0].machine.Type.Curve.Max()
	if v.takesWhole(q) {
		most = q.Size
	}
	for from := 0; from < q.Size; from += most {
		vs.lane.waiting = append(vs.lane.waiting, match.Part{Query: &q.Query, From: from, Count: min(most, q.Size-from)})
	}
	return true
}

// runLane sends the waiting parts that may go now.
func (vs *versions) runLane(now time.Duration) {
	all := vs.lane.waiting
	vs.lane.waiting = nil
	var suspects []match.Part
	for _, p := range all {
		switch q := owner(p); {
		case q.Ended || now >= q.Deadline || superseded(p):
			giveUp(now, p, notRetried)
		case q.passedOn:
			q.release(p.Count)
		case !q.inLane():
			vs.Retry(now, p)
		case len(q.version.machines) == 0: // it starts again on another version, or in another cell
			q.version.stranded = append(q.version.stranded, p)
			vs.wake(q.version)
		case q.suspected():
			suspects = append(suspects, p)
		case !q.sendRetry(now, p):
			vs.lane.waiting = append(vs.lane.waiting, p)
		}
	}
	vs.lane.waiting = append(vs.lane.waiting, vs.d.trySuspects(now, suspects)...)
}

// next returns when the lane should run again, if no result comes first.
func (l *lane) next(now time.Duration) time.Duration {
	if len(l.waiting) == 0 {
		return node.Never
	}
	return now + lanePoll
}

// sendRetry sends a part that has failed alone to another machine of its version, and reports whether it could. That is one in
// this cell, or else in another. If there is none in reach, the same machine tries again. See lone.go.
func (q *query) sendRetry(now time.Duration, p match.Part) bool {
	d, v, s := q.d, q.version, q.setback
	if s.accused {
		return q.tryAccused(now, p)
	}
	if q.lacksSlot(now) {
		return false
	}
	if found, sent := q.sendToAnother(now, p); found {
		return sent
	}
	// A slice's failure ends nothing, and nor does the word of a version that only stands in for the query's own.
	if s.strikes.Last() != wire.NoStrike && !q.hasStandIn() {
		if to, ok := d.cellWith(now, v, d.env.Rand().Uint64()); ok {
			q.passWith(to, q.rows(), v.target(), q.strikeToPass(now))
			q.release(p.Count)
			return true
		}
		if d.mayHaveAnother(now, v) || (s.repeatedOn != nil && !s.repeatedOn.knownAlone(now, v.model)) {
			return false
		}
	}
	return d.sendToEarliest(now, []match.Part{p}, v.machines, alone)
}

// lacksSlot notes whether the query's tenant is confined, and reports whether it must wait for that.
func (q *query) lacksSlot(now time.Duration) bool {
	q.apart = q.confined(now)
	return q.apart && q.freeSlots() <= 0
}

// cellWith reports whether another cell has machines of a version, and names its dispatcher unless the relay may pick any.
func (d *Dispatcher) cellWith(now time.Duration, v *version, key uint64) (name string, ok bool) {
	if !d.servedElsewhere(now, v) {
		return "", false
	}
	if !d.listing.open() {
		return "", true
	}
	return d.relay.router.CellFor(v.target(), key)
}

// servedElsewhere reports whether another cell is known to have machines that could serve a version's queries.
func (d *Dispatcher) servedElsewhere(now time.Duration, v *version) bool {
	return d.relayReady(now) && (!d.listing.split || d.relay.router.Serves(v.target()))
}

// mayHaveAnother reports whether a second machine of a version may be about to show: a silent one, or one in a cell that the
// relay has yet to hear from.
func (d *Dispatcher) mayHaveAnother(now time.Duration, v *version) bool {
	silent := func(w *worker) bool {
		h := w.holdingNamed(v.model)
		hasServed := h != nil && h.version != nil && !h.ejection.Ejected()
		outOfService := hasServed && !w.serving && !w.left
		return outOfService && now >= w.silentAt()
	}
	return (d.relay.router != nil && d.relay.connecting(now)) || slices.ContainsFunc(d.workers, silent)
}

// hasFewServers reports whether some real version has so few machines here that its retries need the relay.
func (vs *versions) hasFewServers() bool {
	return slices.ContainsFunc(vs.list, (*version).hasFewServers)
}

// candidates returns up to maxCandidates of the version's machines, but for one, which may have attached again since.
func (v *version) candidates(except *worker) []*worker {
	some, first := make([]*worker, 0, 1+maxCandidates), 0
	if len(v.machines) > 0 {
		first = v.machines[0].d.env.Rand().IntN(len(v.machines) + 1)
	}
	for i := range min(len(v.machines), maxCandidates) {
		if w := v.machines[(first+i)%len(v.machines)]; except == nil || w.config.Name != except.config.Name {
			some = append(some, w)
		}
	}
	return some
}

// earliest returns the candidate that should finish parts first, as one batch, or nil if none can take them.
func earliest(now time.Duration, parts []match.Part, candidates []*worker) (best *worker) {
	products, q := 0, owner(parts[0])
	whole := len(parts) == 1 && q.version.takesWhole(q)
	for _, p := range parts {
		products += p.Count
	}
	var bestEnd time.Duration
	for _, c := range candidates {
		m := c.machine
		fits := whole || products <= m.Type.Curve.Max()
		if !c.serves(q.version) || !fits || slices.ContainsFunc(parts, func(p match.Part) bool { return c.isSpared(now, owner(p)) }) {
			continue
		}
		if end := max(m.FreeAt(now), m.CooldownUntil()) + c.predict(c.servingAs(q.version), products); best == nil || end < bestEnd {
			best, bestEnd = c, end
		}
	}
	return best
}

// sendToEarliest sends parts as one batch to the earliest candidate, and reports whether there is one.
func (d *Dispatcher) sendToEarliest(now time.Duration, parts []match.Part, candidates []*worker, how company) bool {
	w := earliest(now, parts, candidates)
	if w == nil {
		return false
	}
	(*sink)(d).send(w.machine, parts, how)
	for _, p := range parts {
		owner(p).ranOn(w.machine)
	}
	w.freed(now) // so that the policy looks again at when the machine is free
	return true
}
