package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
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

func TestADrainOutlastsARestartOfItsWorker(t *testing.T) {
	t.Parallel()
	r := sharing(t, 20, 300)
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.startOwn("w0", r.saved().Catalog.Types[1], false)
	worker := r.running["w0"]
	worker.Runs = &provider.Runs{ModelID: catalog.SharedModels}
	r.running["w0"] = worker
	r.RunFor(30 * time.Second)
	r.change(edits.Edit{Drain: "w0"})
	r.RunFor(time.Second)
	r.expect(len(r.saved().Vacating) == 1, "it has the only copies, and doesn't wait for them to move")
	delete(r.running, "w0")
	r.RunFor(time.Minute)
	r.running["w0"] = worker
	r.await("its drain", 5*time.Minute, func() bool { return r.leader().Config().Machine("w0").Leaving() })
}
