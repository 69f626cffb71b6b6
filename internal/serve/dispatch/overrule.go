package dispatch

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// A server that has lost a store or a device may fail callers' queries, and still score its trial batch. That shows only when
// another machine scores a query that it has failed, which overrules it. A trial batch can't show that it is cured either, so
// once it is ejected, it is probed with copies of queries that others have just scored. See journal/one-sick-machine.md.
const (
	// overruledFor is how long an overruled machine is no witness.
	overruledFor = time.Minute
	// lateVerdictEvery bounds what it costs to check verdicts that come too late for their queries. Unless the machine has
	// been overruled, the next is checked only after that many times as long as the last one took it.
	lateVerdictEvery = 20
	// copyWait is how long an ejected machine's probe waits for a query to copy.
	copyWait = 5 * time.Second
)

// verdicts is what a dispatcher knows of the machines that fail queries.
type verdicts struct {
	overruledUntil map[string]time.Duration // by machine
	checkAfter     map[string]time.Duration // likewise. See lateVerdictEvery.
	awaitingCopy   []*worker
}

func setUntil(m *map[string]time.Duration, w *worker, now, until time.Duration) {
	maps.DeleteFunc(*m, func(_ string, until time.Duration) bool { return now >= until })
	if *m == nil {
		*m = map[string]time.Duration{}
	}
	(*m)[w.config.Name] = until
}

// credible reports whether no other machine has lately scored a query that this one failed.
func (w *worker) credible(now time.Duration) bool {
	return now >= w.d.batches.overruledUntil[w.config.Name]
}

// overrule notes that another machine has scored a query that this one failed.
func (w *worker) overrule(now time.Duration) {
	v := &w.d.batches.verdicts
	setUntil(&v.overruledUntil, w, now, now+overruledFor)
	if w.left {
		return
	}
	w.noteOutcome(now, false, true)
	if w.ejection.Ejected() && !slices.Contains(v.awaitingCopy, w) {
		v.awaitingCopy = append(v.awaitingCopy, w)
	}
	w.reconsider()
	w.watch()
}

// checkLateVerdict finds out whether a peer scores a query that the machine has failed alone, if it is too late for a second try.
// Unless the server has rejected it, it may yet be dying of it, so the copy goes to no third server, nor to the last.
func (w *worker) checkLateVerdict(now time.Duration, b *batch, r *wire.Result) {
	if len(b.parts) != 1 || b.id&wire.SecondOpinion != 0 {
		return
	}
	q, v := owner(b.parts[0]), &w.d.batches.verdicts
	switch {
	case (!q.Ended && now < q.Deadline-2*w.path.link.Hop) || q.crashed != nil || q.cause == rejected:
	case q.unscored == 0: // by its hedge
		w.overrule(now)
	case q.hedged:
		q.failedOn = w
	case w.credible(now) && now < v.checkAfter[w.config.Name]:
	default:
		peers := w.peers()
		if peer := earliest(now, b.parts, peers); peer != nil && (r.End == wire.Rejected || (q.machines == 1 && len(peers) > 1)) {
			setUntil(&v.checkAfter, w, now, now+lateVerdictEvery*(r.Finished-r.Started))
			peer.probeWith(now, b.parts[0], w)
		}
	}
}

// offerCopy probes the ejected machines that are due for it with a part that this one has scored.
func (w *worker) offerCopy(now time.Duration, p match.Part) {
	v := &w.d.batches.verdicts
	v.awaitingCopy = slices.DeleteFunc(v.awaitingCopy, func(other *worker) bool { return other.left || !other.ejection.Ejected() })
	for _, other := range v.awaitingCopy {
		if len(other.batches) == 0 && now >= other.ejection.ProbeAt() && other.config.Model == w.config.Model && p.Count <= other.machine.Type.Curve.Max() {
			other.probeWith(now, p, nil)
		}
	}
}

// trialAt returns when an ejected machine is probed with its trial batch.
func (w *worker) trialAt() time.Duration {
	if slices.Contains(w.d.batches.awaitingCopy, w) && len(w.version.machines) > 0 {
		return w.ejection.ProbeAt() + copyWait
	}
	return w.ejection.ProbeAt()
}

// probeWith sends a copy of a part as a probe. Its scores overrule the machine that has failed on it, if any.
func (w *worker) probeWith(now time.Duration, p match.Part, failedOn *worker) {
	b := w.d.batches.get()
	b.id, b.failedOn = b.id|wire.SecondOpinion, failedOn
	if p.Count == p.Query.Size {
		b.id |= wire.Unsplit
	}
	w.sendProbe(now, b, p.Count, w.rowsOf(p))
	w.watch()
}
