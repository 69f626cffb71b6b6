package dispatch

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/blame"
	"larkspur/internal/serve/dispatch/partition"
)

// This file keeps a version that may crash shared servers to one machine at a time. See blame.Debut.

// hungAfter is how long a batch keeps its version from other machines. By then a worker has reported a server that hangs, so
// it is the worker that has frozen.
const hungAfter = 6 * time.Second

// followDebut takes what a machine's order says of one of its versions.
func (w *worker) followDebut(h *holding, ordered wire.Debut) {
	if !w.reported.OneServer {
		return
	}
	h.debut, h.orderedDebut = w.d.blame.Debut(h.key), ordered
	if ordered == wire.Proven {
		h.debut.HearProven()
	}
}

// withholds reports whether the cell may send a version no query at all.
func (d *Dispatcher) withholds(h *holding) bool {
	return h.debut != nil && h.debut.Withheld(d.env.Now(), h.orderedDebut, d.uplink.Leaderless() < partition.LeaderlessAfter)
}

// debutsOn returns the machine that runs an unproven version now, or nil. No other may be sent its batches.
func (v *version) debutsOn(now time.Duration) *worker {
	if v.debut.Proven() || v.debut.Latest == nil {
		return nil
	}
	latest := v.debut.Latest.(*worker)
	for _, b := range latest.batches {
		if b.holding.model == v.model && len(b.parts) > 0 && now < b.sent+hungAfter {
			return latest
		}
	}
	return nil
}

// noteDebut notes that the machine is being sent a version's queries.
func (w *worker) noteDebut(v *version) {
	if !v.debut.Proven() {
		v.debut.Latest = w
	}
}

// survived counts a scored batch towards its version's proof.
func (w *worker) survived(now time.Duration, b *batch) {
	if b.holding.version.debut.Scored(now, b.sent, len(b.parts)) {
		w.untold = true
		w.d.blame.EndDebut(now, b.holding.key, wire.Proven)
		w.d.reconsiderAll()
	}
}

// blameVersion takes a batch that the machine's server has just gone down under.
func (w *worker) blameVersion(now time.Duration, b *batch) {
	d, h := w.d, b.holding
	if h.debut == nil {
		return
	}
	explained := w.downfall.Note(now, h.debut) || w.runsAnotherRelapse(h.debut)
	verdict, counts := h.debut.Crashed(b.sent, explained)
	if !counts {
		return
	}
	if verdict == wire.Barred {
		d.env.Log().Warn("a version gets no queries for a while, since a shared server went down under it", "version", h.model)
	}
	d.blame.EndDebut(now, h.key, verdict)
	d.reconsiderAll()
}

// runsAnotherRelapse reports whether a version that has relapsed must keep off the machine. Two that were caught in one crash would
// otherwise be tried side by side, and both be blamed for the next.
func (w *worker) runsAnotherRelapse(own *blame.Debut) bool {
	return own.Relapsed() && slices.ContainsFunc(w.batches, func(b *batch) bool {
		return len(b.parts) > 0 && b.holding.debut != own && b.holding.debut.Relapsed()
	})
}

// proofs lists the machine's versions that are proven, though its order doesn't say so.
func (w *worker) proofs() (ids []string) {
	for _, h := range w.held {
		if h.debut != nil && !h.debut.IsNew() && h.orderedDebut != wire.Proven {
			ids = append(ids, h.model.String())
		}
	}
	return ids
}

// hearDebuts takes what another dispatcher tells.
func (c *client) hearDebuts(now time.Duration, body []byte) error {
	if !c.gateway {
		return errors.New("only a dispatcher may tell of debuts")
	}
	var news wire.Debuts
	if err := json.Unmarshal(body, &news); err != nil {
		return err
	}
	c.d.blame.HearDebuts(now, news)
	c.d.reconsiderAll()
	return nil
}

// reviewDebuts forgets the versions that no machine holds.
func (d *Dispatcher) reviewDebuts(now time.Duration) {
	if !d.blame.HasDebuts() {
		return
	}
	held := map[*blame.Debut]bool{}
	for _, w := range d.workers {
		for _, h := range w.held {
			held[h.debut] = true
		}
	}
	d.blame.KeepDebuts(now, held)
}
