package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// This file sends copies to machines that may be sick. See blame.Record.

// copyWait is how long an ejected machine's probe waits for a query to copy.
const copyWait = 5 * time.Second

// patient is a machine that may be sick in one of its versions.
type patient struct {
	w *worker
	h *holding
}

// overrule notes that another machine has scored a query of that version which this one failed.
func (w *worker) overrule(now time.Duration, m wire.Model) {
	h := w.holdingNamed(m)
	if w.left || h == nil {
		return
	}
	h.record.Overrule(now)
	w.noteOutcome(now, h, false, true)
	if h.ejection.Ejected() {
		w.awaitCopy(h)
	}
	w.reconsider()
	w.watch()
}

// check has a copy sent to a machine whose failure has had no second try. The failed query itself can't be sent to another
// for that: its server may yet be dying of it.
func (w *worker) check(now time.Duration, m wire.Model) {
	if h := w.holdingNamed(m); m.Real && h != nil && h.record.MayCheck(now) {
		w.awaitCopy(h)
	}
}

func (w *worker) awaitCopy(h *holding) {
	if l := &w.d.policy.lane; !slices.Contains(l.awaitingCopy, patient{w, h}) {
		l.awaitingCopy = append(l.awaitingCopy, patient{w, h})
	}
}

// failedCopy ejects a version that has failed a copy. Only another copy can show that it is cured.
func (w *worker) failedCopy(now time.Duration, h *holding) {
	h.record.Overrule(now)
	w.eject(now, h)
	w.awaitCopy(h)
}

// offerCopy sends a part that this machine has scored to those that are due for a copy.
func (w *worker) offerCopy(now time.Duration, scoredBy *holding, p match.Part) {
	l := &w.d.policy.lane
	l.awaitingCopy = slices.DeleteFunc(l.awaitingCopy, func(waiting patient) bool {
		other, h := waiting.w, waiting.h
		if other.left || !slices.Contains(other.held, h) {
			return true
		}
		takes := h.model == scoredBy.model || (sameName(h.model, scoredBy.model) && isWholeList(p))
		suits := other != w && takes && p.Count <= other.machine.Type.Curve.Max()
		due := !h.ejection.Ejected() || (!other.runsAs(h) && now >= h.ejection.ProbeAt())
		if suits && due {
			other.sendCopy(now, h, p)
		}
		return suits && due
	})
}

func (w *worker) sendCopy(now time.Duration, h *holding, p match.Part) {
	rows := appendRows(nil, p)
	if h.model != owner(p).version.model && rows[0].Format.IsColumnar() { // a namesake may need it whole
		rows[0] = tensor.Undivided(rows[0])
	}
	b := w.sendProbe(now, h, p.Count, &wire.Batch{Unsplit: isWholeList(p), Parts: rows})
	b.copy = true
	h.record.SentCopy(now)
	w.freed(now)
	w.watch()
}

// trialAt returns when an ejected version is probed with its trial batch.
func (w *worker) trialAt(h *holding) time.Duration {
	if slices.Contains(w.d.policy.lane.awaitingCopy, patient{w, h}) && w.d.policy.servesNamed(h.model) {
		return h.ejection.ProbeAt() + copyWait
	}
	return h.ejection.ProbeAt()
}
