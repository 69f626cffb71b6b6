package judge

import (
	"slices"
	"testing"
	"time"
)

func TestAFurtherCutGivesAnEarlierOneNoMoreTime(t *testing.T) {
	const s = time.Second
	// The budget of 3 is cut to 2 at 1 s, and to 1 at 8 s. Three machines of 1 are running, and two of them end.
	for _, c := range []struct {
		first, second time.Duration
		late          bool
	}{{11 * s, 18 * s, false}, {12 * s, 18 * s, true}, {11 * s, 19 * s, true}} {
		e, r := &Evidence{Controllers: 3, End: 30 * s}, new(Report)
		for i, at := range []time.Duration{0, s, 8 * s} {
			e.Versions = append(e.Versions, Version{Sighting: Sighting{At: at, Version: uint64(i + 1)}, Budget: int64(3 - i)})
			e.Ledger = append(e.Ledger, Rental{Machine: at.String(), Price: 1, Ended: []time.Duration{c.first, c.second, Never}[i]})
		}
		e.money(r)
		if late := slices.ContainsFunc(r.Findings, func(f *Finding) bool { return f.Clause == "4.cut" }); late != c.late {
			t.Errorf("with releases at %v and %v, a cut is called late: %v", c.first, c.second, late)
		}
	}
}
