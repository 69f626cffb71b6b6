package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/outlier"
)

// machineBackoff sets how long a machine whose model fails is ejected. It starts at about one batch's time, so a hiccup
// costs little. Its cap has a machine back within seconds of being cured.
var machineBackoff = outlier.Rule{Base: 50 * time.Millisecond, Max: 2 * time.Second}

// A probe is a small batch that tests a machine, and whose scores nobody waits for. It is the worker's own trial batch
// (but see sick.go), so no caller's query can make it fail or take long. It has few products, so that it takes little of the machine's time.
const probeProducts = 16

// noteResult counts a batch's end for the machine, or against it.
func (w *worker) noteResult(now time.Duration, b *batch, end wire.BatchEnd) {
	probe, onContent := len(b.parts) == 0, end == wire.Rejected || end == wire.Erred
	switch {
	case b.control: // which ejects no machine, since the rows may have become invalid on all
		b.holding.record.EndControl(b.id, end)
	case b.copy && onContent:
		w.failedCopy(now, b.holding)
	case onContent && !probe: // whether this is the machine's fault shows only if another scores the query
	default:
		w.noteOutcome(now, b.holding, probe, end != wire.Scored && end != wire.Expired)
	}
}

// noteOutcome takes the outcome of a batch or a probe. It ejects a machine whose model keeps failing, and lets it back after a good probe.
func (w *worker) noteOutcome(now time.Duration, h *holding, probe, failed bool) {
	switch e := &h.ejection; {
	case !e.Ejected():
		if e.Note(failed) {
			w.eject(now, h)
		}
	case !probe: // it was sent before the ejection
	case failed:
		w.eject(now, h)
	default:
		e.Readmit(now)
	}
}

// eject takes one of the machine's versions out of service, or keeps it out for longer.
func (w *worker) eject(now time.Duration, h *holding) {
	if !h.ejection.Ejected() {
		w.d.tally.Ejections++
	}
	h.ejection.Eject(now, machineBackoff, w.d.env.Rand())
}

// ejected reports whether the machine holds some version, and fails the batches of every one.
func (w *worker) ejected() bool {
	return len(w.held) > 0 && !slices.ContainsFunc(w.held, func(h *holding) bool { return !h.ejection.Ejected() })
}

// probeDue returns the version that the machine needs a probe of, or nil. An ejected one does when its ejection ends. So does an idle
// machine that is thought slow, since that estimate may be what keeps batches from it; those probes back off.
func (w *worker) probeDue(now time.Duration) *holding {
	if w.machine.Throttled(now) || w.left {
		return nil
	}
	if h := w.trialDue(now); h != nil {
		return h
	}
	well := slices.IndexFunc(w.held, func(h *holding) bool { return !h.ejection.Ejected() })
	if well < 0 || len(w.batches) > 0 || !w.speedProbeDue(now) {
		return nil
	}
	return w.held[well]
}

// trialDue returns a version whose ejection has ended, and that has no open batch, or nil.
func (w *worker) trialDue(now time.Duration) *holding {
	for _, h := range w.held {
		if h.ejection.Ejected() && now >= w.trialAt(h) && !w.runsAs(h) {
			return h
		}
	}
	return nil
}

// runsAs reports whether one of the machine's open batches is of that holding.
func (w *worker) runsAs(h *holding) bool {
	return slices.ContainsFunc(w.batches, func(b *batch) bool { return b.holding == h })
}

func (w *worker) speedProbeDue(now time.Duration) bool {
	if w.config.TooSlow {
		return now-w.probedAt >= wire.HeartbeatEvery // in place of a heartbeat, so that it is back as soon as it is cured
	}
	return w.serving && w.machine.Suspect() && now-w.probedAt >= max(wire.HeartbeatEvery, min(w.probedAt-w.batchSentAt, machineBackoff.Max))
}

// probeBesideOthers probes an ejected version on a machine that its other versions keep so busy that its alarm never rings.
func (w *worker) probeBesideOthers(now time.Duration) {
	if h := w.trialDue(now); h != nil && w.serving && !w.ejected() {
		w.probe(now, h)
	}
}
