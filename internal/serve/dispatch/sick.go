package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// A server that has lost a store or a device may fail callers' queries, and still score its trial batch. Such a machine is
// sick. The only proof is that it fails rows which another machine scores, which overrules it. That comes from a query's retry,
// or else from a copy: a probe with rows that another machine has just scored. See journal/bugs/one-sick-machine.md.
const (
	// overruledFor is how long retries go to other machines first.
	overruledFor = time.Minute
	// checkEvery bounds the copies that a machine in service gets.
	checkEvery = time.Second
	// copyWait is how long an ejected machine's probe waits for a query to copy.
	copyWait = 5 * time.Second
)

// sickness is what a dispatcher knows of a machine that has failed queries.
type sickness struct {
	overruledUntil, checkAfter time.Duration
}

// credible reports whether no other machine has lately scored a query that this one failed.
func (w *worker) credible(now time.Duration) bool { return now >= w.overruledUntil }

// overrule notes that another machine has scored a query that this one failed.
func (w *worker) overrule(now time.Duration) {
	if w.left {
		return
	}
	w.overruledUntil = now + overruledFor
	w.noteOutcome(now, false, true)
	if w.ejection.Ejected() {
		w.awaitCopy()
	}
	w.reconsider()
	w.watch()
}

// check has a copy sent to a machine whose failure has had no second try. The failed query itself can't be sent to another
// for that: its server may yet be dying of it.
func (w *worker) check(now time.Duration) {
	if w.config.Model.Real && now >= w.checkAfter {
		w.awaitCopy()
	}
}

func (w *worker) awaitCopy() {
	if l := &w.d.policy.lane; !slices.Contains(l.awaitingCopy, w) {
		l.awaitingCopy = append(l.awaitingCopy, w)
	}
}

// failedCopy ejects a machine that has failed a copy. Only another copy can show that it is cured.
func (w *worker) failedCopy(now time.Duration) {
	w.overruledUntil = now + overruledFor
	w.eject(now)
	w.awaitCopy()
}

// offerCopy sends a part that this machine has scored to those that are due for a copy.
func (w *worker) offerCopy(now time.Duration, p match.Part) {
	l := &w.d.policy.lane
	l.awaitingCopy = slices.DeleteFunc(l.awaitingCopy, func(other *worker) bool {
		if other.left {
			return true
		}
		suits := other != w && other.config.Model == w.config.Model && p.Count <= other.machine.Type.Curve.Max()
		due := !other.ejection.Ejected() || (len(other.batches) == 0 && now >= other.ejection.ProbeAt())
		if suits && due {
			other.sendCopy(now, p)
		}
		return suits && due
	})
}

func (w *worker) sendCopy(now time.Duration, p match.Part) {
	b := w.d.batches.get()
	b.copy, w.checkAfter = true, now+checkEvery
	w.sendProbe(now, b, p.Count, &wire.Batch{Unsplit: isWholeList(p), Parts: w.appendRows(nil, p)})
	if w.serving {
		w.d.policy.Freed(now, w.machine) // so that the policy looks again at when the machine is free
	}
	w.watch()
}

// trialAt returns when an ejected machine is probed with its trial batch.
func (w *worker) trialAt() time.Duration {
	if slices.Contains(w.d.policy.lane.awaitingCopy, w) && len(w.version.machines) > 0 {
		return w.ejection.ProbeAt() + copyWait
	}
	return w.ejection.ProbeAt()
}
