package dispatch

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/serve/dispatch/blame"
	"larkspur/internal/serve/match"
)

// noteSpecimen offers a part that has just been scored to its version, for its controls. See blame.Specimen.
func noteSpecimen(now time.Duration, p match.Part) {
	q := owner(p)
	if !q.version.specimen.Wants(now, p.Count) {
		return
	}
	q.version.specimen.Keep(now, appendRows(nil, p)[0], isWholeList(p), func() (others int) {
		for _, v := range q.d.policy.list {
			if v != q.version {
				others += v.specimen.LargeBytes()
			}
		}
		return others
	})
}

// Control sends a control to the first to be free of the witnesses that need one. It needn't wait for a confined tenant's slot: the
// rejections that call for controls have waited, and a machine runs one at a time.
func (a accused) Control(witnesses []blame.Witness) bool {
	var untested []patient
	for _, x := range witnesses {
		if p := x.Owner.(patient); p.h.serving && !x.HasHadControl() {
			untested = append(untested, p)
		}
	}
	if slices.ContainsFunc(untested, patient.runsControl) {
		return true
	}
	freeAt := func(p patient) time.Duration { return p.w.machine.FreeAt(a.now) }
	slices.SortStableFunc(untested, func(x, y patient) int { return cmp.Compare(freeAt(x), freeAt(y)) })
	for _, p := range untested {
		if s := &p.h.version.specimen; s.Products() > 0 && max(a.now, freeAt(p))+p.w.predict(p.h, s.Products()) < a.q.Deadline {
			p.w.sendProbe(a.now, p.h, s.Products(), s.Control()).control = true
			p.w.freed(a.now)
			p.w.watch()
			return true
		}
	}
	return false
}

func (p patient) runsControl() bool {
	return slices.ContainsFunc(p.w.batches, func(b *batch) bool { return b.control && b.holding == p.h })
}
