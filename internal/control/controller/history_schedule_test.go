package controller

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
)

var histories = flag.Int("histories", 6, "how many random schedules of lost disks and restores to play")

// One dispatcher runs throughout, so whatever happens to the disks, no cut or revocation may be undone.
func TestCutsAndRevocationsOutliveRandomLossesAndRestores(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playHistory(t, seed)
		})
	}
}

func playHistory(t *testing.T, seed uint64) {
	const steps = 10
	r, draw := newRig(t, seed, settings(40, 0)), rand.New(rand.NewPCG(seed, 1))
	r.await("the first pool", 10*time.Second, r.steady)
	for i := range steps + 1 {
		r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: fmt.Sprint("t", i), Add: true, TokenHash: tokenHash(i)}})
	}
	var backups [][]byte
	var copies [3][]consensus.MemoryDisk
	restore := func() {
		r.killControllers()
		now := time.UnixMilli(int64(r.latest().Number) + 10*store.SkippedVersions + r.Now().Milliseconds())
		r.restore(draw.IntN(3), backups[draw.IntN(len(backups))], now)
		r.startControllers()
	}
	for step := range steps {
		backups = append(backups, r.leader().Snapshot())
		for i := range copies {
			copies[i] = append(copies[i], *r.disks[i].Copy())
		}
		budget := catalog.Money(38-2*step) * catalog.Dollar
		r.change(edits.Edit{Budget: &budget, Tenant: &edits.TenantEdit{Name: fmt.Sprint("t", step), Revoke: true}})
		r.RunFor(time.Duration(100+draw.IntN(3000)) * time.Millisecond)

		losses := draw.IntN(4)
		r.restartDispatchers(r.dispatchers[1+draw.IntN(3):])
		for n, i := range draw.Perm(3)[:max(losses, draw.IntN(4))] {
			r.nodes[i].Kill()
			if n < losses && draw.IntN(3) == 0 {
				r.disks[i] = consensus.MemoryDisk{}
			} else if n < losses {
				r.disks[i] = *copies[i][draw.IntN(step+1)].Copy()
			}
		}
		for i, n := range r.nodes {
			if !n.Alive() {
				r.start(i)
			}
		}
		r.RunFor(10 * time.Second)
		stuck := r.leading() < 0
		r.expect(!stuck || losses > 1, "step %d: one lost disk left no leader: %q", step, r.controllers[0].Status().Recovering)
		if stuck || draw.IntN(4) == 0 {
			restore()
			r.RunFor(10 * time.Second)
		}
		r.expect(r.leading() >= 0, "step %d: no leader after a restore: %q", step, r.controllers[0].Status().Recovering)
		s := r.leader().Config().Settings
		revived := slices.ContainsFunc(s.Tenants, func(x config.Tenant) bool { return x.TokenHash != "" && x.TokenHash <= tokenHash(step) })
		r.expect(s.Budget == budget && r.billed <= budget && !revived && len(s.Tenants) == 1+steps-step, "step %d: the settings are %+v", step, s)
	}
}
