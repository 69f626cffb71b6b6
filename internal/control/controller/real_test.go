package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/control/edits"
	"larkspur/lab/cloud"
)

func TestARealModelsCatalogRentsNoSimulatedMachine(t *testing.T) {
	t.Parallel()
	s := settings(100, 3000)
	s.Catalog.Real = true
	r := newRig(t, 1, s)
	r.RunFor(2 * time.Minute)
	r.expect(r.count(cloud.Rented) == 0 && r.latest().RatedQPS == 0, "simulated machines were rented or rated")
	for _, d := range r.dispatchers {
		r.expect(d.snapshot.RealModel, "%s would give simulated machines batches", d.name)
	}
}

func TestARealModelsCatalogEndsASimulation(t *testing.T) {
	r := ready(t, settings(100, 3000))
	real := r.initial.Catalog
	real.Real = true
	r.change(edits.Edit{Catalog: &real})
	r.expect(r.leader().Config().Settings.RealModel, "the version with the catalog still simulates")
	r.await("the release of the simulated machines", 5*time.Second, func() bool { return r.billed == 0 })
}

func TestTheRatingFollowsWhetherTheWorkersTakeQueriesWhole(t *testing.T) {
	t.Parallel()
	s := settings(0, 3000)
	s.Catalog.Real, s.Workload.Classes[0].Sizes[0].Products = true, 10
	r, whole := newRig(t, 1, s), false
	r.startOwn("real", s.Catalog.Types[0], true)
	r.ailments = map[string]func(*config.Machine){
		"real": func(m *config.Machine) { m.Model.Signature = (&tensor.Signature{Whole: whole}).Encode() },
	}
	const alone = 850 // queries a second, at 1.18 ms each
	merged := func() bool { return len(r.versions) > 0 && r.latest().RatedQPS > 2*alone }
	r.await("a rating for merged queries", time.Minute, merged)
	whole = true
	r.await("a rating for whole queries", 2*time.Second, func() bool { return r.latest().RatedQPS > alone/2 && r.latest().RatedQPS < alone })
	whole = false
	r.await("the first rating again", 2*time.Second, merged)
}
