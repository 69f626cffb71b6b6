package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
)

func TestSeveralDrainedMachinesAreReplacedInTurn(t *testing.T) {
	t.Parallel()
	for room, least := range map[catalog.Money]float64{catalog.Dollar: 800, 0: 700} {
		s := withoutReserve(settings(100, 800))
		s.Catalog.Types = s.Catalog.Types[1:]
		r := ready(t, s)
		r.change(edits.Edit{Budget: new(r.latest().Spend + room)})
		began, all := r.Now(), r.rented("cheap")
		for _, name := range all {
			r.change(edits.Edit{Drain: name})
		}
		r.await("their replacements", time.Duration(len(all))*35*time.Second, func() bool {
			return r.steady() && !slices.ContainsFunc(all, func(name string) bool { return r.live[name] != "" })
		})
		r.expect(r.lowestRating(began) >= least, "with room for %v, the rating fell to %.0f", room, r.lowestRating(began))
	}
}
