package dispatch

import (
	"bytes"
	"math"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// Some inputs crash any model server that gets them. The queries that a server was running when it went down are
// therefore suspects. A suspect is tried again apart from ordinary queries, on a machine that runs no other suspect, and
// only while some other machine would be left if this one went down too. It goes alone, unless too many suspects wait for
// that. A cell that has lost its last machine passes its suspects on, marked as such.
// A suspect under which a second server goes down is the culprit: it ends, and its fellow suspects are cleared.
// What kills a server may kill its worker too, as in a container that runs out of memory, so a lost worker counts the same.
// See journal/fatal-queries.md.

const (
	// suspectPoll is how often waiting suspects are looked at, since nothing signals that another cell has machines.
	suspectPoll = 5 * time.Millisecond
	// spareRounds is the batches' worth of time that suspects keep in hand: one for the culprit's crash to be noticed, and
	// two for the rest, once cleared, to wait for a slot and be scored together.
	spareRounds = 3
)

// suspicion is the crash that a query is suspected of.
type suspicion struct {
	crashed *worker // nil if there has been none
	cleared bool
	culprit bool
	content uint64 // a hash of its rows, for a real model. See fatal.go.
	// failedOn is a machine that failed on it alone, and seemed well.
	failedOn *worker
	// rejectedOn is the first machine that rejected it alone, if another has been asked.
	rejectedOn *worker
	verdict    []byte // its reason
	// failedFirstOn is a machine that failed on it, and seemed unwell.
	failedFirstOn *worker
	// refusedBy is the first machine whose server went away with a status of 503 for it.
	refusedBy *worker
	// hedgedFrom is the machine whose batches of it were hedged, and hedgedTo the one that got the copies.
	hedgedFrom, hedgedTo *worker
	// wasted is the slot time of the failed batches that it was in, and risk what its sender's queries have lately wasted. See bill.go.
	wasted, risk time.Duration
	apart        bool // its tenant was doubted when it was last to be sent. See doubted.go.
	exposure
	form
}

// loss is what is known of a machine that has gone under a query.
type loss int

const (
	workerLost loss = iota
	serverCrashed
	perhapsCrashed // or it is only draining, or busy
)

// inAnotherCell stands for the machine that crashed under a suspect which another cell has passed on.
var inAnotherCell = new(worker)

func (q *query) suspected() bool { return q.crashed != nil && !q.cleared }

// serverLost handles a failed batch if its model server has gone down, and reports whether that is so.
func (w *worker) serverLost(now time.Duration, b *batch, reason []byte) bool {
	d, during := w.d, bytes.HasPrefix(reason, []byte(wire.LostDuring))
	if !during && !bytes.HasPrefix(reason, []byte(wire.LostBefore)) {
		return false
	}
	refusing, busy := bytes.HasPrefix(reason, []byte(wire.LostRefusing)), bytes.HasPrefix(reason, []byte(wire.LostBusy))
	w.left = true // even the cell's last machine, which would otherwise take batches for a moment longer
	w.reconsider()
	for _, p := range b.parts {
		q := owner(p)
		switch {
		case refusing && !q.suspected() && (q.refusedBy == nil || q.refusedBy == w): // a drain must cost no query
			q.refusedBy = w
		case refusing && !q.suspected():
			q.crashed = q.refusedBy
			fallthrough
		case refusing || busy:
			q.suspect(w, perhapsCrashed)
		case during:
			q.suspect(w, serverCrashed)
		}
		if b.copied(q) && q.held-p.Count >= q.unscored { // its hedge is its second try
			q.release(p.Count)
		} else {
			d.policy.Retry(now, p)
		}
	}
	return true
}

// lostWith notes that a worker has gone with an open batch of the query.
func (q *query) lostWith(w *worker) { q.suspect(w, workerLost) }

// suspect notes that a server, or its worker, has gone down with an open batch of the query.
func (q *query) suspect(w *worker, how loss) {
	if !w.config.Model.Real || q.crashed == w {
		return
	}
	d, first := q.d, q.crashed
	q.crashed, q.cleared, q.culprit = w, false, first != nil
	d.noteCrash(d.env.Now(), q, w, first, how)
	if q.culprit {
		q.end(d.env.Now(), batchFailed)
		d.clearSuspects(first, w)
		d.batches.records.forget(q, first, w)
	}
}

// clearSuspects clears the queries that are suspected of the crashes which a culprit explains.
func (d *Dispatcher) clearSuspects(explained ...*worker) {
	for _, q := range d.queries.all {
		q.cleared = q.cleared || (!q.culprit && slices.Contains(explained, q.crashed))
	}
}

// admitSuspect takes a suspect from another cell, and reports whether any version may score it.
func (vs *versions) admitSuspect(now time.Duration, q *query) bool {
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
		vs.suspects = append(vs.suspects, match.Part{Query: &q.Query, From: from, Count: min(most, q.Size-from)})
	}
	return true
}

// trySuspects sends the suspects that may go now, and returns when to look again.
func (vs *versions) trySuspects(now time.Duration) time.Duration {
	all := vs.suspects
	vs.suspects = nil
	var waiting []match.Part
	for _, p := range all {
		switch q := owner(p); {
		case q.Ended || q.culprit || now >= q.Deadline || superseded(p):
			giveUp(now, p, batchFailed)
		case q.passedOn:
			q.release(p.Count)
		case q.cleared:
			vs.Retry(now, p)
		case len(q.version.machines) == 0: // it starts again on another version, or in another cell
			q.version.stranded = append(q.version.stranded, p)
			if !slices.Contains(vs.list, q.version) {
				vs.list = append(vs.list, q.version)
			}
		default:
			waiting = append(waiting, p)
		}
	}
	for queued := len(waiting); len(waiting) > 0; {
		group := waiting[:groupSize(now, waiting, queued)]
		waiting = waiting[len(group):]
		if !vs.d.sendSuspects(now, group) {
			vs.suspects = append(vs.suspects, group...)
		}
	}
	if len(vs.suspects) == 0 {
		return node.Never
	}
	return now + suspectPoll
}

// groupSize returns how many of the first suspects should share a batch, so that all that are queued get a turn by the
// deadline. Those that share one with the culprit are lost with it, which costs less than running out of time.
func groupSize(now time.Duration, waiting []match.Part, queued int) int {
	q := owner(waiting[0])
	m := q.version.machines[0].machine
	rounds := max(1, int((q.Deadline-now)/(m.Predict(waiting[0].Count)+m.Link.Transit()+1))-spareRounds)
	turns, products := rounds*max(1, len(q.version.machines)-1), 0
	for i, p := range waiting {
		products += p.Count
		if i*turns >= queued || p.Count < p.Query.Size || owner(p).version != q.version || q.version.takesWhole(owner(p)) || products > m.Type.Curve.Max() {
			return max(i, 1)
		}
	}
	return len(waiting)
}

// sendSuspects sends suspects' parts as a batch of their own, and reports whether it could.
func (d *Dispatcher) sendSuspects(now time.Duration, parts []match.Part) bool {
	q, atRisk := owner(parts[0]), 1 // the machine that gets them
	var free []*worker
	// One query's parts go one by one, so that it can't take two servers down at once. One that is dying has stopped serving.
	if slices.ContainsFunc(parts, func(p match.Part) bool { return d.machinesRunning(owner(p)) > 0 }) {
		return false
	}
	for _, w := range q.version.machines {
		if w.runs((*query).suspected) {
			atRisk++
		} else {
			free = append(free, w)
		}
	}
	// The cell that passed a suspect on has no machine, though the relay may not have heard that yet.
	survivor := atRisk < d.servingLike(q.version) || (q.crashed != inAnotherCell && d.servedElsewhere(now, q.version))
	return survivor && d.sendToEarliest(now, parts, free)
}

// servedElsewhere reports whether another cell is known to have machines that could serve a version's queries.
func (d *Dispatcher) servedElsewhere(now time.Duration, v *version) bool {
	return d.relayReady(now) && (!d.listing.split || d.relay.router.Serves(v.target()))
}

// servingLike counts the machines that would be left to serve a version's queries.
func (d *Dispatcher) servingLike(v *version) int {
	if d.listing.split && v != nil {
		return len(v.machines)
	}
	return d.readiness.serving
}

// runs reports whether any of the machine's open batches holds such a query.
func (w *worker) runs(is func(*query) bool) bool {
	return slices.ContainsFunc(w.batches, func(b *batch) bool {
		return slices.ContainsFunc(b.parts, func(p match.Part) bool { return is(owner(p)) })
	})
}

func (w *worker) runsQuery(q *query) bool {
	return w.runs(func(other *query) bool { return other == q })
}

// machinesRunning counts those that have an open batch of the query, whether or not they still serve.
func (d *Dispatcher) machinesRunning(q *query) (n int) {
	for _, w := range d.workers {
		if !w.left && w.runsQuery(q) {
			n++
		}
	}
	return n
}

// mayHedge reports whether hedging an overdue batch is safe. A real server may be overdue because the batch is bringing it
// down. So its batch is hedged only once, and only if a third machine would survive both.
func (w *worker) mayHedge(b *batch) bool {
	hedged := func(p match.Part) bool { return owner(p).hedged }
	return !w.config.Model.Real || (w.d.servingLike(w.version) > 2 && !slices.ContainsFunc(b.parts, hedged))
}

// mayCopy reports whether the query may be in the hedge of one of the machine's batches. A real model that is silent on a hedge
// too may be dying of that query, or just need that long, and it would take up one machine after another.
func (w *worker) mayCopy(q *query) bool {
	switch {
	case !w.config.Model.Real:
		return true
	case q.suspected() || q.doubted(w.d.env.Now()):
		return false
	case q.hedged:
		return q.hedgedFrom == w
	}
	// Until some of it has been scored, every part may be fatal.
	return q.unscored < q.Size || w.d.machinesRunning(q) < q.mostExposed(w, len(w.version.machines)+1)
}

// sendCopies sends a real model's hedge, and returns the parts that no machine can take. The policy would split them, and
// merge them with others. A query's copies all go to one machine, and if the batch is running, one of its queries may be
// fatal. So they go apart, as far as there is time. That takes a batch's fixed time for each, so most machines must be idle.
func (w *worker) sendCopies(now time.Duration, parts []match.Part, running bool) (unsent []match.Part) {
	if len(w.version.machines) == 0 || w.machine.PrefersSizes() { // only the policy knows the sizes that such servers don't stall on
		return parts
	}
	peers := w.peers()
	idle := len(slices.DeleteFunc(slices.Clone(peers), func(p *worker) bool { return len(p.batches) >= p.machine.Type.Slots }))
	queued := len(parts)
	if !running || 2*idle <= len(peers) {
		queued = math.MaxInt // so that groups are as large as they can be
	}
	for len(parts) > 0 {
		size, to := 1, peers
		if earlier := owner(parts[0]).hedgedTo; earlier != nil {
			to = []*worker{earlier}
		} else {
			size = groupSize(now, parts, queued)
		}
		group := parts[:size]
		parts = parts[size:]
		if !w.d.sendToEarliest(now, group, to) {
			unsent = append(unsent, group...)
			continue
		}
		for _, p := range group {
			owner(p).hedgedTo, _ = owner(p).latest.Owner.(*worker)
		}
	}
	return unsent
}
