package dispatch

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// A control is a probe with a caller's rows that the version has scored, which the worker changes slightly so that no cache has them.
// A witness that scores it is well (verdict.go). Neither a trial batch nor another caller's query shows that, since a sick server may
// answer those from a cache.
const (
	// A version keeps the rows of one part for controls. It takes newer ones every specimenEvery, and much smaller ones at once.
	specimenEvery = time.Second
	// specimenLasts is how long rows show that some machine of the version is well.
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

// awaitsControl reports whether one of the witnesses runs a control. It sends one to the first to be free of those that need it, if there is time.
func (q *query) awaitsControl(now time.Duration, witnesses []witness) bool {
	untested := slices.DeleteFunc(slices.Clone(witnesses), func(x witness) bool { return !x.h.serving || x.hasHadControl() })
	if slices.ContainsFunc(untested, witness.runsControl) {
		return true
	}
	slices.SortStableFunc(untested, func(a, b witness) int { return cmp.Compare(a.w.machine.FreeAt(now), b.w.machine.FreeAt(now)) })
	for _, x := range untested {
		if s := &x.h.version.specimen; s.rows.Count > 0 && max(now, x.w.machine.FreeAt(now))+x.w.predict(x.h, s.rows.Count) < q.Deadline {
			x.sendControl(now, s)
			return true
		}
	}
	return false
}

func (x witness) runsControl() bool {
	return slices.ContainsFunc(x.w.batches, func(b *batch) bool { return b.control && b.holding == x.h })
}

// sendControl needn't wait for a confined tenant's slot. The rejections that call for controls have waited, and a machine runs one at a time.
func (x witness) sendControl(now time.Duration, s *specimen) {
	b := x.w.sendProbe(now, x.h, s.rows.Count, &wire.Batch{Control: true, Unsplit: s.unsplit, Parts: []wire.Rows{s.rows}})
	b.control = true
	x.w.freed(now)
	x.w.watch()
}
