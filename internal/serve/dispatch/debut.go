package dispatch

import (
	"encoding/json"
	"errors"
	"maps"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/partition"
)

// A version may pass its trial batches, and crash on its first real query. Where a machine's versions share one server, it would
// then take every server that holds it, and the other models with them. So until it is proven, which takes wire.ProvenAfter
// scored queries, it runs on one machine at a time, and on none once a server has gone down under it. That time is its debut.
// The leader picks the one cell for it (wire.Debut). See journal/debuts.md.
const (
	// barredFor is how long a cell itself holds back a version that has crashed in its debut. The leader may do so for longer.
	barredFor = time.Minute
	// hungAfter is how long a batch keeps its version from other machines. By then a worker has reported a server that hangs, so
	// it is the worker that has frozen.
	hungAfter = 6 * time.Second
)

// debut is what a cell knows of whether a version is safe for the servers that it shares. The nil debut is of one that shares none.
type debut struct {
	scored      int     // parts of queries
	latest      *worker // that was sent a batch
	barredUntil time.Duration
	relapse
}

func (b *debut) proven() bool { return b == nil || b.scored >= wire.ProvenAfter }
func (b *debut) prove()       { *b = debut{scored: wire.ProvenAfter} }

// followDebut takes what a machine's order says of one of its versions.
func (w *worker) followDebut(h *holding, ordered wire.Debut) {
	if !w.reported.OneServer {
		return
	}
	l := &w.d.policy.lane
	if l.debuts == nil {
		l.debuts = map[uint64]*debut{}
	}
	if l.debuts[h.key] == nil {
		l.debuts[h.key] = new(debut)
	}
	h.debut, h.orderedDebut = l.debuts[h.key], ordered
	if ordered == wire.Proven && !h.debut.relapsed() {
		h.debut.prove()
	}
}

// withholds reports whether the cell may send a version no query at all. Only a leader can move a debut from a cell that is lost,
// so without one each cell has its own.
func (d *Dispatcher) withholds(h *holding) bool {
	switch {
	case h.debut.proven():
		return false
	case h.orderedDebut == wire.Barred || d.env.Now() < h.debut.barredUntil:
		return true
	}
	return h.orderedDebut == wire.Elsewhere && !h.debut.relapsed() && d.uplink.Leaderless() < partition.LeaderlessAfter
}

// debutsOn returns the machine that runs an unproven version now, or nil. No other may be sent its batches.
func (v *version) debutsOn(now time.Duration) *worker {
	if v.debut.proven() || v.debut.latest == nil {
		return nil
	}
	for _, b := range v.debut.latest.batches {
		if b.holding.model == v.model && len(b.parts) > 0 && now < b.sent+hungAfter {
			return v.debut.latest
		}
	}
	return nil
}

// noteDebut notes that the machine is being sent a version's queries.
func (w *worker) noteDebut(v *version) {
	if !v.debut.proven() {
		v.debut.latest = w
	}
}

// survived counts a scored batch towards its version's proof.
func (w *worker) survived(now time.Duration, b *batch) {
	debut := b.holding.version.debut
	if debut.proven() || b.sent < debut.since {
		return
	}
	debut.scored += len(b.parts)
	switch {
	case debut.relapsed():
		if calm := len(b.parts) > 0 && now > debut.since+calmAfter; calm || debut.proven() {
			debut.prove()
		}
	case debut.proven():
		w.untold = true
		w.d.endDebut(now, b.holding.key, wire.Proven)
	}
}

// endDebut acts on a debut's outcome, and tells the other cells. By way of the leader that takes up to half a second, in which this
// cell would get all of a busy model's load.
func (d *Dispatcher) endDebut(now time.Duration, key uint64, outcome wire.Debut) {
	l, news := &d.policy.lane, wire.Debuts{key: outcome}
	d.applyDebuts(now, news)
	maps.Copy(news, l.untoldDebuts)
	l.untoldDebuts = news
	d.tellPeersSoon(now)
}

func (d *Dispatcher) applyDebuts(now time.Duration, news wire.Debuts) {
	for key, outcome := range news {
		switch debut := d.policy.lane.debuts[key]; {
		case debut == nil:
		case outcome != wire.Proven:
			debut.takeVerdict(now, outcome)
		case !debut.relapsed():
			debut.prove()
		}
	}
	for _, w := range d.workers {
		w.reconsider()
	}
}

// proofs lists the machine's versions that are proven, though its order doesn't say so.
func (w *worker) proofs() (ids []string) {
	for _, h := range w.held {
		if h.debut != nil && !h.debut.isNew() && h.orderedDebut != wire.Proven {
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
	c.d.applyDebuts(now, news)
	return nil
}

// reviewDebuts forgets the versions that no machine holds.
func (d *Dispatcher) reviewDebuts(now time.Duration) {
	debuts := d.policy.lane.debuts
	if len(debuts) == 0 {
		return
	}
	held := make(map[*debut]bool, len(debuts))
	for _, w := range d.workers {
		for _, h := range w.held {
			held[h.debut] = true
		}
	}
	maps.DeleteFunc(debuts, func(_ uint64, b *debut) bool { return !held[b] && now >= b.barredUntil })
}
