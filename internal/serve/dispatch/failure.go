package dispatch

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/blame"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/retry"
)

// This file follows a batch that has ended without scores. A failed batch of several queries is split until the query at
// fault is alone. Package retry then judges that query, and the lane (lane.go) runs it again.

// splitWays is how many batches a failed one is split into. More ways find the bad query in fewer rounds, and cost more
// batches. journal/rejections.md has the measurements.
const splitWays = 4

// setback is what has gone wrong with a query's batches. Most queries have none.
type setback struct {
	strikes   retry.Strikes
	suspicion retry.Suspicion
	// struckOn is the machine that last failed on it alone. It is nil if that was in another cell, if that machine has scored it
	// since, or if only a slice may have been at fault.
	struckOn *worker
	// accused says that its strikes would make it invalid, if its trial shows that its witnesses are well.
	accused bool
	trial   blame.Trial
	// repeatedOn has failed on it twice, which counted as once. The query then waits for another machine. See lone.go.
	repeatedOn *worker
	// failedOn is a machine that failed on it through a fault of its own.
	failedOn *worker
	// hedgedFrom is the machine whose batches of it were hedged, and hedgedTo the one that got the copies.
	hedgedFrom, hedgedTo *worker
	recalled             bool          // a slice of it failed, or can't be joined to another, so only the whole query counts
	hangUp               hangUp        // see hangups.go
	wasted               time.Duration // the slot time of the failed batches that it was in
	reason               []byte        // the model's, for its latest failure
}

// troubled returns the query's setback, which it has from now on.
func (q *query) troubled() *setback {
	if q.setback == nil {
		q.setback = new(setback)
	}
	return q.setback
}

// inherit gives a query the strike that it has had in the cell which passed it on.
func (q *query) inherit(s wire.Strike) {
	q.troubled().trial.Inherited = s
	if s == wire.StrikeCrashed {
		q.setback.suspicion = retry.SuspectOf(retry.Elsewhere)
	} else {
		q.setback.strikes, q.undivided = retry.Told(s), true
	}
}

// forgetStrikes is for a query that starts again on another version, of which its own version's word says nothing.
func (s *setback) forgetStrikes() {
	s.strikes, s.struckOn, s.accused, s.trial.Witnesses = retry.Strikes{}, nil, false, nil
}

// unscored handles the parts of a batch that has ended without scores.
func (w *worker) unscored(now time.Duration, b *batch, r *wire.Result) {
	if r.End != wire.Expired {
		w.noteWaste(b, r.Finished-r.Started)
	}
	switch r.End {
	case wire.Rejected, wire.Erred:
		if slices.ContainsFunc(b.parts, func(p match.Part) bool { return p.Query.Ended }) {
			w.check(now, b.holding.model) // no second try will show whose fault this was
		}
		switch {
		case len(b.parts) == 1:
			w.strike(now, b, r)
		case r.HungUp:
			w.scatter(now, b)
		default:
			w.split(now, b.parts)
		}
	case wire.Expired:
		for _, p := range b.parts {
			if now >= p.Query.Deadline-2*w.path.Link.Hop {
				giveUp(now, p, batchExpired)
			} else {
				w.retryOnce(now, p, batchFailed)
			}
		}
	case wire.Failed:
		w.retryElsewhere(now, b.parts, r.Body)
	default:
		w.serverLost(now, b, r)
	}
}

// retryOnce gives a part back to the policy, unless its query has had such a second chance.
func (w *worker) retryOnce(now time.Duration, p match.Part, otherwise cause) {
	q := owner(p)
	if q.retried || superseded(p) {
		giveUp(now, p, otherwise)
		return
	}
	q.retried = true
	w.d.policy.Retry(now, p)
}

// retryElsewhere handles a batch that has failed through the machine's own fault. The policy would choose a real server again,
// since one that fails at once is the first to be free. However many of a query's parts fail there, that is one failure.
func (w *worker) retryElsewhere(now time.Duration, parts []match.Part, reason []byte) {
	if !w.config.Model.Real {
		for _, p := range parts {
			w.retryOnce(now, p, batchFailed)
		}
		return
	}
	var again []match.Part
	for _, p := range parts {
		q := owner(p)
		s := q.troubled()
		s.reason = bytes.Clone(reason)
		beyondRetry := q.Ended || q.inLane() || superseded(p)
		failedElsewhere := s.failedOn != nil && s.failedOn != w
		if beyondRetry || failedElsewhere {
			w.retryOnce(now, p, modelFailed)
		} else {
			again = append(again, p)
		}
	}
	if len(again) == 0 {
		return
	}
	sent := w.d.sendToEarliest(now, again, owner(again[0]).version.candidates(w), merged)
	for _, p := range again {
		if q := owner(p); sent {
			q.retried, q.setback.failedOn = true, w
		} else {
			w.retryOnce(now, p, modelFailed)
		}
	}
}

// split sends the parts of a failed batch out again in smaller batches, side by side. These bypass the policy, which would
// merge them with other queries again. A confined sender's go back to it, since it keeps those apart.
func (w *worker) split(now time.Duration, parts []match.Part) {
	if sender := owner(parts[0]).party; !slices.ContainsFunc(parts, func(p match.Part) bool { return owner(p).party != sender }) {
		sender.Failures.BatchFailed()
	}
	parts = slices.DeleteFunc(parts, func(p match.Part) bool {
		over := p.Query.Ended || superseded(p)
		if over {
			owner(p).release(p.Count)
		}
		return over
	})
	for _, group := range bySender(parts) {
		free := slices.ContainsFunc(group, func(p match.Part) bool { return !owner(p).confined(now) })
		if !free || !w.d.sendToEarliest(now, group, append(owner(group[0]).version.candidates(w), w), merged) {
			for _, p := range group {
				w.d.policy.Retry(now, p)
			}
		}
	}
}

// bySender divides a failed batch's parts, so that one sender's query has no other's run again and again. If all are one
// sender's, or there are too many, they are only cut into splitWays.
func bySender(parts []match.Part) (groups [][]match.Part) {
	for _, p := range parts {
		i := slices.IndexFunc(groups, func(g []match.Part) bool { return owner(g[0]).party == owner(p).party })
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
			if len(groups) > splitWays {
				break
			}
		}
		groups[i] = append(groups[i], p)
	}
	if len(groups) < 2 || len(groups) > splitWays {
		return slices.Collect(slices.Chunk(parts, max(1, (len(parts)+splitWays-1)/splitWays)))
	}
	return groups
}

// strike handles a batch of one part that has failed on a server which is well.
func (w *worker) strike(now time.Duration, b *batch, r *wire.Result) {
	p := b.parts[0]
	q, model := owner(p), &b.holding.version.model
	if !model.Real || (q.isCopy && r.End == wire.Rejected) { // a simulated machine rejects only what any other would, and a copy has no caller to wrong
		q.reject(now, model, r.Body)
	}
	if q.Ended || superseded(p) {
		if q.cause != scored {
			q.billSender(now)
		}
		q.release(p.Count)
		return
	}
	s := q.troubled()
	f := retry.Failure{Strike: wire.StrikeErred, AsSent: isWholeList(p) && !r.Reshaped, Retry: b.alone, Reason: r.Body}
	if r.End == wire.Rejected {
		f.Strike = wire.StrikeRejected
	}
	if f.Retry && w.repeatsItself(now, s, *model) {
		f.Retry, s.repeatedOn = false, w
	}
	if f.AsSent {
		s.suspicion.Clear() // the server has survived it
	}
	step := s.strikes.Judge(f)
	if step != retry.Stale && f.AsSent && f.Strike == wire.StrikeRejected {
		s.trial.Witnesses = append(s.trial.Witnesses, blame.Witness{
			Name: w.config.Name, Record: &b.holding.record, Since: w.d.batches.last, Unfit: r.Unfit, Owner: patient{w, b.holding},
		})
	}
	if r.HungUp && w.endsAtHangUp(now, b, q) {
		step = retry.ModelError
	}
	switch step {
	case retry.Again:
		s.struckOn, s.reason = w, bytes.Clone(r.Body)
		q.undivided = q.undivided || f.AsSent
		q.party.Failures.Struck()
		if r.HungUp && q.hasCopyUnderWay(p) { // a further try could crash a third server
			q.release(p.Count)
		} else {
			w.d.policy.Retry(now, p)
		}
	case retry.Whole:
		s.struckOn, s.reason = nil, bytes.Clone(r.Body)
		w.d.policy.Retry(now, q.recall(p))
	case retry.Stale:
		w.retryUnlessCopied(now, p)
	case retry.Invalid:
		if len(q.version.machines) >= blame.LeastWitnesses {
			s.wasted += max(0, r.Finished-r.Started) // for the third
		}
		q.billSender(now) // at once, or its sender's next queries would be let in meanwhile
		s.struckOn, s.reason, s.accused = w, s.strikes.Explain(r.Body), true
		w.d.policy.Retry(now, p)
	case retry.ModelError:
		s.reason = s.strikes.Explain(r.Body)
		q.end(now, modelFailed)
		q.release(p.Count)
	}
}

// retryUnlessCopied tries a part again, unless other copies of the query's rows are under way.
func (w *worker) retryUnlessCopied(now time.Duration, p match.Part) {
	if q := owner(p); q.hasCopyUnderWay(p) {
		q.release(p.Count)
	} else {
		w.d.policy.Retry(now, p)
	}
}

// hasCopyUnderWay reports whether the query can be scored without that part.
func (q *query) hasCopyUnderWay(p match.Part) bool { return q.held-p.Count >= q.unscored }

// recall returns the whole query in place of a part that the model has failed on. What its other parts bring is ignored.
func (q *query) recall(p match.Part) match.Part {
	q.undivided, q.setback.recalled = true, true
	q.forgetScores()
	q.uncut()   // only the query as it was sent can be called invalid
	q.Least = 0 // and the rest of it that still waits mustn't be trimmed
	q.held += q.Size - p.Count
	return match.Part{Query: &q.Query, Count: q.Size}
}

// settleStrikes draws the conclusions from a struck query that has just ended.
func (q *query) settleStrikes(now time.Duration) {
	struckOn := q.setback.struckOn
	if q.cause == scored && struckOn != nil {
		struckOn.overrule(now, q.version.model)
		for _, x := range q.setback.trial.Witnesses {
			if w := x.Owner.(patient).w; w != struckOn {
				w.overrule(now, q.version.model)
			}
		}
		return
	}
	q.billSender(now)
	if struckOn != nil && q.cause != rejected && q.cause != modelFailed {
		struckOn.check(now, q.version.model)
	}
}

// errorText returns what the caller of a query without scores is told.
func (q *query) errorText() []byte {
	why := &causes[q.cause]
	switch {
	case q.setback == nil || q.setback.reason == nil:
		return why.text
	case q.cause == modelFailed:
		return q.setback.reason
	}
	return fmt.Appendf(nil, "%s, after this failure: %s", why.text, q.setback.reason)
}
