package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

// The budget never changes, and the rig fails at any rent that takes the cloud's own bill over it.
func TestRandomRestoresAndRestartsOnALaggingCloudNeverOverspend(t *testing.T) {
	long.Test(t)
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playEpochs(t, seed)
		})
	}
}

func playEpochs(t *testing.T, seed uint64) {
	habits := &cloud.Habits{ListLag: 20 * time.Second, LateShare: 0.1, LateBy: 10 * time.Second, MinimumBill: 30 * time.Second}
	r, draw := newRigOn(t, seed, quick(30, 1000), habits, func(r *rig) { r.givenTag = true }), rand.New(rand.NewPCG(seed, 2))
	r.await("the first pool", 2*time.Minute, r.steady)
	var backups [][]byte
	var copies [][3]consensus.MemoryDisk
	restore := func() {
		r.killControllers()
		r.restore(draw.IntN(3), backups[draw.IntN(len(backups))], time.UnixMilli(int64(r.latest().Number)+10*store.SkippedVersions+r.Now().Milliseconds()))
		r.startControllers()
	}
	for range 12 {
		r.await("a leader or a halt", time.Minute, func() bool { return r.leading() >= 0 || r.halted() })
		if r.leading() < 0 {
			restore()
			continue
		}
		backups = append(backups, r.leader().Snapshot())
		copies = append(copies, [3]consensus.MemoryDisk{*r.disks[0].Copy(), *r.disks[1].Copy(), *r.disks[2].Copy()})
		r.leader().Change(edits.Edit{DemandQPS: new([]float64{0, 300, 1500}[draw.IntN(3)])}, false, func(edits.Outcome, error) {})
		r.RunFor(time.Duration(draw.ExpFloat64() * float64(25*time.Second)))
		switch draw.IntN(4) {
		case 0:
			r.killControllers()
			r.startControllers()
		case 1:
			r.killControllers()
			r.restartDispatchers(r.dispatchers)
			for i, old := range copies[draw.IntN(len(copies))] {
				r.disks[i] = *old.Copy()
			}
			r.versions = r.versions[:1] // the rig expects rising numbers, and nothing is left that knows of the lost ones
			r.startControllers()
		case 2:
			serving := slices.DeleteFunc(sets.Sorted(r.live), func(name string) bool { return r.pool[name].Stage != store.Serving })
			restore()
			r.RunFor(25 * time.Second)
			r.expect(r.stillRented(serving) == len(serving), "a restore left %d of %d serving machines", r.stillRented(serving), len(serving))
		}
	}
	restore()
	r.await("a saved demand", time.Minute, func() bool { // a leader starts again once it lists a version that the restore gave up
		_, err := r.try(edits.Edit{DemandQPS: new(0.0)}, false)
		return err == nil
	})
	r.await("the whole budget's pool", 10*time.Minute, func() bool { return r.steady() && r.billed > 25*catalog.Dollar })
}
