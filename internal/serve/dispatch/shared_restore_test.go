package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

func TestSharedMachinesServeThroughARestoreFromBeforeSharing(t *testing.T) {
	t.Parallel()
	r := newSharedRig(t, 1, 2, "a", "b")
	r.checked = true
	r.rent("mid", 4)
	r.holdEverywhere(0.5, 0.5)

	types := r.snapshot.Catalog.Types
	r.snapshot.SharesMachines, r.snapshot.Catalog.Types = false, nil
	for _, m := range r.snapshot.Models {
		m.Versions[0].Tag = m.Name + "/1"
		r.snapshot.Catalog.SetTypes(m.Versions[0].Tag, types)
	}
	r.publishToAll()
	r.world.RunFor(time.Second)
	r.offerShare(0.3, time.Second)
	for model, m := range r.tallies() {
		if m.share() < 0.99 {
			t.Errorf("model %d has %.2f%% in time", model, 100*m.share())
		}
	}

	r.snapshot.Catalog = catalog.Catalog{Types: types} // only for the rig, which finds the type there
	r.rent("gpu", 1)
	if at := r.boxes[4].Dispatcher(); at != "" {
		t.Errorf("dispatcher %s took a machine that will never hold anything", at)
	}
}
