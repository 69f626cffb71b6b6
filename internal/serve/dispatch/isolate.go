package dispatch

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

const (
	// splitWays is how many batches a rejected one is split into. More ways find the bad query in fewer rounds, and cost
	// more batches. journal/rejections.md has the measurements.
	splitWays = 4
	// maxCandidates is how many machines are compared for each of those batches. It bounds what a flood of bad queries
	// costs a large cell's dispatcher.
	maxCandidates = 64
)

// isolate handles a batch that the model has rejected. If it held one query, all of it and as it was sent, that query is
// invalid, once a second server agrees. If it held less, the query is tried whole. Otherwise nobody knows which is at fault, so its parts go out again
// in smaller batches, side by side, until the bad one is alone. These batches bypass the policy, which would merge them
// with other queries again.
func (w *worker) isolate(now time.Duration, b *batch, reason []byte) {
	parts := b.parts
	if len(parts) == 1 && !parts[0].Query.Ended && !superseded(parts[0]) {
		q := owner(parts[0])
		reason, divided := bytes.CutPrefix(reason, []byte(wire.NotAsSent+": "))
		asSent := q.undivided || (!divided && parts[0].Count == q.Size)
		stale := divided && q.recalled && b.id&^(wire.Unsplit|wire.SecondOpinion) <= q.recalledAfter // a hedge's copy, from before it was sent whole
		if asSent && !stale && w.askAnother(now, parts, reason) {
			return
		}
		w.d.batches.wastes.charge(now, q)
		if stale {
			q.release(parts[0].Count)
			return
		}
		if w.config.Model.Real && !asSent {
			parts[0] = q.recall(parts[0], reason)
		} else if q.recalled && !bytes.Equal(q.reason, reason) {
			q.reject(now, &w.version.model, fmt.Appendf(nil, "%s; and %s, %s", reason, wire.NotAsSent, q.reason))
		} else {
			q.reject(now, &w.version.model, reason)
		}
	}
	if len(parts) > 1 {
		if sender := owner(parts[0]).party; !slices.ContainsFunc(parts, func(p match.Part) bool { return owner(p).party != sender }) {
			sender.Failing++
		}
		w.d.batches.wastes.presume(now, parts)
	}
	parts = slices.DeleteFunc(parts, func(p match.Part) bool {
		over := p.Query.Ended || superseded(p)
		if over {
			owner(p).release(p.Count)
		}
		return over
	})
	for _, group := range bySender(parts) {
		trusted := slices.ContainsFunc(group, func(p match.Part) bool { return !owner(p).doubted(now) })
		if !trusted || !w.d.sendToEarliest(now, group, append(w.peers(), w)) {
			for _, p := range group {
				w.d.policy.Retry(now, p)
			}
		}
	}
}

// askAnother sends a query that one real server has rejected to a second, and reports whether it has. A server that has lost a
// store or a device may reject good queries, and still score its trial batch.
func (w *worker) askAnother(now time.Duration, parts []match.Part, reason []byte) bool {
	q := owner(parts[0])
	if !w.config.Model.Real || (q.rejectedOn != nil && q.rejectedOn != w) || len(w.peers()) == 0 {
		return false
	}
	q.verdict = bytes.Clone(reason)
	q.rejectedOn, q.failedOn, q.party.Failing = w, w, failingEnough
	if held := &w.d.policy.screen.held; q.doubted(now) {
		*held = slices.Insert(*held, 0, parts[0]) // until its tenant has a slot
		return true
	}
	return q.sendForSecondOpinion(now, parts[0])
}

func (q *query) sendForSecondOpinion(now time.Duration, p match.Part) bool {
	q.apart = q.doubted(now)
	peers := q.rejectedOn.peers()
	credible := slices.DeleteFunc(slices.Clone(peers), func(w *worker) bool { return !w.credible(now) })
	return q.d.sendToEarliest(now, []match.Part{p}, credible) || q.d.sendToEarliest(now, []match.Part{p}, peers)
}

// endUnconfirmed ends a query that one machine has rejected, if any has, for want of a second opinion. One machine's word doesn't
// make it invalid, but its caller is told the reason.
func (q *query) endUnconfirmed(now time.Duration) {
	if q.rejectedOn != nil && !q.Ended {
		q.d.batches.wastes.charge(now, q)
		q.reason = fmt.Appendf(nil, "there was no time to ask a second machine after %s", q.verdict)
		q.end(now, batchFailed)
	}
}

// recall returns the whole query in place of a part that the model has rejected. What its other parts bring is ignored.
func (q *query) recall(p match.Part, reason []byte) match.Part {
	q.undivided, q.recalled, q.reason, q.held = true, true, bytes.Clone(reason), q.held+q.Size-p.Count
	q.recalledAfter = q.d.batches.last
	q.forgetScores()
	return match.Part{Query: &q.Query, Count: q.Size}
}

// failedAlone handles a batch of one part that has failed on a server which is well, and reports whether that is so. The
// part gets one more try, alone again, and on another machine if there is one.
func (w *worker) failedAlone(now time.Duration, parts []match.Part, reason []byte) bool {
	if len(parts) != 1 || !bytes.HasPrefix(reason, []byte(wire.FailedAlone)) {
		return false
	}
	q := owner(parts[0])
	w.d.batches.wastes.charge(now, q)
	again := !q.retried && !q.Ended && !superseded(parts[0])
	if !q.recalled {
		q.reason = bytes.Clone(reason)
	}
	q.retried, q.failedOn = true, w
	if !again {
		giveUp(now, parts[0], batchFailed)
	} else if !w.d.sendToEarliest(now, parts, w.peers()) && !w.d.sendToEarliest(now, parts, []*worker{w}) {
		w.d.policy.Retry(now, parts[0])
	}
	return true
}

// retryElsewhere handles a batch that a real server has failed through no fault of its queries, and reports whether it could. The
// policy would choose that machine again, since one that fails at once is the first to be free. However many of a query's
// parts fail there, that counts as one failure.
func (w *worker) retryElsewhere(now time.Duration, parts []match.Part) bool {
	if !w.config.Model.Real {
		return false
	}
	var again []match.Part
	for _, p := range parts {
		if q := owner(p); !q.Ended && !q.suspected() && !superseded(p) && (!q.retried || q.failedFirstOn == w) {
			again = append(again, p)
		}
	}
	if len(again) == 0 || !w.d.sendToEarliest(now, again, w.peers()) {
		return false
	}
	for _, p := range parts {
		switch q := owner(p); {
		case slices.Contains(again, p):
			q.retried, q.failedFirstOn = true, w
		case q.suspected() && !q.retried:
			q.retried = true
			w.d.policy.Retry(now, p)
		default:
			giveUp(now, p, batchFailed)
		}
	}
	return true
}

// vindicate notes that the machine has scored a query, so that one which failed on it was at fault after all.
func (w *worker) vindicate(now time.Duration, q *query) {
	w.d.batches.records.noteScored(now, w, q)
	w.d.batches.wastes.credit(q.party)
	if other := q.failedOn; other != nil && other != w {
		other.overrule(now)
	}
}

// peers returns some of the other machines of the worker's version.
func (w *worker) peers() []*worker {
	machines := w.version.machines
	peers, first := make([]*worker, 0, 1+maxCandidates), w.d.env.Rand().IntN(len(machines)+1)
	for i := range min(len(machines), maxCandidates) {
		if other := machines[(first+i)%len(machines)]; other != w {
			peers = append(peers, other)
		}
	}
	return peers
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
		if m := c.machine; c.serving && (whole || products <= m.Type.Curve.Max()) && !slices.ContainsFunc(parts, func(p match.Part) bool { return c.isLastSpared(now, owner(p)) }) {
			if end := max(m.FreeAt(now), m.CooldownUntil()) + m.Predict(products); best == nil || end < bestEnd {
				best, bestEnd = c, end
			}
		}
	}
	return best
}

// sendToEarliest sends parts as one batch to the earliest candidate, and reports whether there is one.
func (d *Dispatcher) sendToEarliest(now time.Duration, parts []match.Part, candidates []*worker) bool {
	w := earliest(now, parts, candidates)
	if w == nil {
		return false
	}
	best := w.machine
	(*sink)(d).Send(best, parts)
	for _, p := range parts {
		owner(p).ranOn(best)
	}
	d.policy.Freed(now, best) // so that the policy looks again at when the machine is free
	return true
}
