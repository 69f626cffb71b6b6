package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/match"
)

// A copy is a query that package shadow sends to a shadow version. It comes on a connection of its own, whose party it counts against.
// It is in none of the cell's counts, waits for no machine, is never hedged, and stays in this cell.

// The hosts have CPU to spare while the loop is at work for under spareLoop of the time, and no more than spareMisses of the queries are lost.
// Copies never take the loop as far as busyLoop, at which callers' batches grow longer.
const spareLoop, spareMisses = 0.9 * busyLoop, 0.001

// A version that callers name too takes copies only while its queue is under sparePressure full.
const sparePressure = 0.25

var errNoSpare error = ingress.NotNow("nothing is spare for a shadow version")

// reviewShadows says whether there was room for copies since the last review.
func (d *Dispatcher) reviewShadows() {
	c, r := &d.congestion, &d.recent
	hasCPU := max(c.own, c.latestOwn) < spareLoop && !c.queued && !c.Engaged()
	d.shadows.Review(hasCPU && float64(r.missed+r.shed) <= spareMisses*float64(r.queries))
}

// openCopy is Open for a copy.
func (c *client) openCopy(now, due time.Duration, in *wire.Query) (_ ingress.ConnCall, shed []byte, _ error) {
	d := c.d
	if d.snapshot == nil || !d.hasMemory(c.copies) || !d.shadows.Admits(c.copies.Bytes) {
		return nil, nil, errNoSpare
	}
	t, _, _ := d.listing.table.Find(in.ModelVersion, 0)
	if t == nil || t.Shadow == 0 || d.policy.machinesOf(t) == 0 {
		return nil, nil, errNoSpare
	}
	if err := in.Check(); err != nil {
		return nil, nil, err
	}
	counted := d.recent
	q := d.open(now, c, c.copies, in, assignment{track: t, named: true, isCopy: true}, due)
	d.recent = counted
	return (*call)(q), nil, nil
}

// placeCopy is place for a copy.
func (q *query) placeCopy(now time.Duration) bool {
	crowded := func(v *version) bool {
		p, adapts := v.Policy.(match.Adaptive)
		return adapts && p.Pressure() > sparePressure
	}
	q.Standing, q.Shortens = match.Borrowing, false
	hasCallers := q.track.offered.demand >= 1 || q.track.queries > 0
	if (hasCallers && slices.ContainsFunc(q.track.versions, crowded)) || !q.d.policy.Admit(now, &q.Query) {
		q.end(now, backlog)
		return false
	}
	q.held, q.d.rematch = q.held+q.Size, true
	return true
}

// adoptShadows follows a new config snapshot, after adoptModels.
func (d *Dispatcher) adoptShadows() {
	d.shadows.Use(d.snapshot)
	for _, t := range d.listing.tracks {
		t.model.mirror = d.shadows.Of(t.model.Name)
	}
}
