package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// A control is a probe with a caller's rows that the version has lately scored. A witness that scores it is well (verdict.go). Its own
// trial batch can't show that, since a sick server may have that one product in its cache.
const (
	// A version keeps the rows of one part for controls. It takes newer ones every specimenEvery, and much smaller ones at once.
	specimenEvery = time.Second
	// specimenLasts is how long rows are taken to stay valid.
	specimenLasts = time.Minute
	// Rows of over usualSpecimenBytes are renewed as much more seldom, and all versions together keep at most mostLargeSpecimens of those.
	usualSpecimenBytes, mostLargeSpecimens = 1 << 20, 64 << 20
)

// specimen is the rows for a version's controls.
type specimen struct {
	rows    wire.Rows // with a Count of 0 if there are none
	bytes   int
	unsplit bool
	at      time.Duration
}

func (s *specimen) isFresh(now time.Duration) bool {
	return s.rows.Count > 0 && now-s.at <= specimenLasts
}

// noteSpecimen offers a part that has just been scored to its version.
func noteSpecimen(now time.Duration, p match.Part) {
	q := owner(p)
	s := &q.version.specimen
	if s.rows.Count > 0 && now-s.at < specimenEvery*time.Duration(1+s.bytes/usualSpecimenBytes) && 2*p.Count > s.rows.Count {
		return
	}
	rows := appendRows(nil, p)[0]
	if size := rows.PayloadBytes(); size <= usualSpecimenBytes || size+q.d.policy.largeSpecimens(q.version) <= mostLargeSpecimens {
		rows.MoveTo(make([]byte, size))
		*s = specimen{rows, size, isWholeList(p), now}
	}
}

func (vs *versions) largeSpecimens(except *version) (bytes int) {
	for _, v := range vs.list {
		if v != except && v.specimen.bytes > usualSpecimenBytes {
			bytes += v.specimen.bytes
		}
	}
	return bytes
}

// awaitsControl reports whether one of the witnesses runs a control, or what will do as one. It sends one to the latest that needs it, if there is time.
func (q *query) awaitsControl(now time.Duration, witnesses []witness) bool {
	for _, x := range slices.Backward(witnesses) {
		if !x.h.serving || x.h.lastFailedControl > x.batch {
			continue
		}
		if slices.ContainsFunc(x.w.batches, func(b *batch) bool { return b.control && b.holding == x.h }) {
			return true
		}
		s := &x.h.version.specimen
		if !s.isFresh(now) {
			continue
		}
		if now+x.w.predict(x.h, s.rows.Count) >= q.Deadline {
			continue
		}
		if !slices.ContainsFunc(witnesses, witness.runsLaterBatch) {
			q.sendControl(now, x, s)
		}
		return true
	}
	return false
}

// runsLaterBatch reports whether the witness has the first ordinary batch since it rejected the query, which may save a control.
func (x witness) runsLaterBatch() bool {
	return x.h.lastFailed <= x.batch && slices.ContainsFunc(x.w.batches, func(b *batch) bool {
		return b.id > x.batch && b.holding == x.h && len(b.parts) > 0 && !b.alone
	})
}

// sendControl sends a witness its control at the cost of the query's tenant, unless that must wait for a slot.
func (q *query) sendControl(now time.Duration, x witness, s *specimen) {
	if q.lacksSlot(now) {
		return
	}
	b := x.w.sendProbe(now, x.h, s.rows.Count, &wire.Batch{Unsplit: s.unsplit, Parts: []wire.Rows{s.rows}})
	b.control, q.setback.wasted = true, q.setback.wasted+b.takes
	if q.apart {
		q.d.policy.lane.hold(b, q.slotShare())
	}
	x.w.freed(now)
	x.w.watch()
}
