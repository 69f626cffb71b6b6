package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/lab/long"
)

func TestARestoreFromBeforeSharingKeepsTheSharedMachines(t *testing.T) {
	long.Test(t)
	t.Parallel()
	openShared := plainFile + "models: [{name: ranker, memory_gb: 2}]\n"
	busy := []string{"demand_qps: 500", "demand_qps: 3000"}
	for name, c := range map[string]struct {
		before, after settingsFile
		tight         bool // the budget has no room for a replacement
	}{
		"two models":     {modelsFile, sharedFile, false},
		"an open model":  {plainFile, openShared, false},
		"a tight budget": {modelsFile.with(busy...), sharedFile.with(busy...), true},
	} {
		t.Run(name, func(t *testing.T) {
			r := foundedFrom(t, c.before)
			backup := r.leader().Snapshot()
			r.change(r.applying(c.after))
			r.await("the shared pool", 2*time.Minute, r.allShared)
			if c.tight {
				r.RunFor(time.Minute)
				r.change(edits.Edit{Budget: new(r.latest().Spend)})
				r.RunFor(time.Second)
			}
			ran := sets.Sorted(r.live)
			r.killControllers()
			r.restore(0, backup, time.UnixMilli(1<<40))
			r.startControllers()
			r.RunFor(2500 * time.Millisecond) // which is too short for any boot
			least := len(ran)
			if c.tight {
				least = len(ran) * 3 / 4
			}
			r.expect(r.stillRented(ran) >= least, "%d of %d machines are left", r.stillRented(ran), len(ran))
			r.await("machines for each model", 5*time.Minute, func() bool {
				saved := r.leader().Config()
				for _, m := range saved.Settings.Models {
					r.expect(saved.ModelRating(&m) > 0, "%s is rated at 0", m.Name)
				}
				return r.stillRented(ran) == 0
			})
			r.expect(len(r.undrained) == 0, "%v were released while they served", r.undrained)
		})
	}
}
