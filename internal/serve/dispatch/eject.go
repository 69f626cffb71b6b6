package dispatch

import (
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
	case b.copy && onContent:
		w.failedCopy(now)
	case onContent && !probe: // whether this is the machine's fault shows only if another scores the query
	default:
		w.noteOutcome(now, probe, end != wire.Scored && end != wire.Expired)
	}
}

// noteOutcome takes the outcome of a batch or a probe. It ejects a machine whose model keeps failing, and lets it back after a good probe.
func (w *worker) noteOutcome(now time.Duration, probe, failed bool) {
	switch e := &w.ejection; {
	case !e.Ejected():
		if e.Note(failed) {
			w.eject(now)
		}
	case !probe: // it was sent before the ejection
	case failed:
		w.eject(now)
	default:
		e.Readmit(now)
	}
}

// eject takes the machine out of service, or keeps it out for longer.
func (w *worker) eject(now time.Duration) {
	if !w.ejection.Ejected() {
		w.d.tally.ejections++
	}
	w.ejection.Eject(now, machineBackoff, w.d.env.Rand())
}

// probeDue reports whether the machine needs a probe. An ejected machine does when its ejection ends. So does an idle
// machine that is thought slow, since that estimate may be what keeps batches from it; those probes back off.
func (w *worker) probeDue(now time.Duration) bool {
	switch {
	case len(w.batches) > 0 || w.machine.Throttled(now) || w.left:
		return false
	case w.ejection.Ejected():
		return now >= w.trialAt()
	case w.config.TooSlow:
		return now-w.probedAt >= wire.HeartbeatEvery // in place of a heartbeat, so that it is back as soon as it is cured
	}
	return w.serving && w.machine.Suspect() && now-w.probedAt >= max(wire.HeartbeatEvery, min(w.probedAt-w.batchSentAt, machineBackoff.Max))
}
