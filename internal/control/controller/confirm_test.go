package controller

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
	"larkspur/lab/cloud"
)

// restoredWithNoWitness returns a rig on a backup from before a cut and a revocation, of which nothing else knows.
func restoredWithNoWitness(t *testing.T) *rig {
	r := ready(t, quick(10, 0))
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(3 * catalog.Dollar)})
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Revoke: true}})
	r.await("the cut", 20*time.Second, r.steady)
	r.unconfirmed = true
	r.restoreWith(noInformant, backup)
	return r
}

// admitted returns the tenants as dispatchers get them.
func (r *rig) admitted() config.Tenants { return r.leader().state.Published().Tenants }

func TestSilenceConfirmsNoRestore(t *testing.T) {
	t.Parallel()
	r := restoredWithNoWitness(t)
	rented, billed := r.count(cloud.Rented), r.billed
	for _, step := range []struct {
		name string
		do   func()
	}{
		{"the restore", func() {}},
		{"a change of leader", func() { r.leader().Member().Yield() }},
		{"a restart", func() { r.killControllers(); r.startControllers() }},
		{"a restore of a backup from the wait", func() { r.restoreWith(noInformant, r.leader().Snapshot()) }},
	} {
		step.do()
		r.RunFor(time.Minute)
		status := r.leader().Status()
		r.expect(strings.Contains(status.Unconfirmed, "larkspur confirm-restore") && status.CountsIn == nil, "after %s, the status is %+v", step.name, status)
		r.expect(r.count(cloud.Rented) == rented, "after %s, machines were rented", step.name)
		r.expect(r.billed == billed && r.latest().RatedQPS > 0, "after %s, the machines that ran don't all serve", step.name)
		r.expect(!honours(r.admitted(), tokenHash(1)) && defaultRevoked(r.admitted()), "after %s, the backup's tokens are good", step.name)
	}
	r.change(edits.Edit{ConfirmRestore: true})
	r.expect(honours(r.admitted(), tokenHash(1)) && !defaultRevoked(r.admitted()), "the operator's word lets nobody in")
	r.await("the backup's pool", 30*time.Second, func() bool { return r.steady() && r.billed > billed })
	r.change(edits.Edit{ConfirmRestore: true}) // which does no harm
}

func TestARestoreWithNoInformantShowsItsCutBeforeTheListing(t *testing.T) {
	t.Parallel()
	r := newRigOn(t, 1, quick(5, 0), &cloud.Habits{ListLag: 20 * time.Second})
	r.await("the first pool", time.Minute, r.steady)
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Budget: new(10 * catalog.Dollar)})
	r.RunFor(5 * time.Second)
	r.restoresCuts = true
	r.restoreWith(noInformant, backup)
	r.await("the cut to be shown as met", 2*time.Minute, func() bool { return !r.leader().CutPending() })
	r.expect(r.billed <= 5*catalog.Dollar, "the cloud still bills %d", r.billed)
}

func TestTheOperatorCanRepeatLostChangesBeforeConfirmingARestore(t *testing.T) {
	t.Parallel()
	r := restoredWithNoWitness(t)
	rented := r.count(cloud.Rented)
	r.change(edits.Edit{Budget: new(3 * catalog.Dollar)})
	_, err := r.try(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Weight: new(2.0)}}, false)
	r.expect(err != nil && !honours(r.admitted(), tokenHash(1)), "a new weight was taken, or has confirmed the token")
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", TokenHash: tokenHash(2)}})
	r.expect(honours(r.admitted(), tokenHash(2)), "a new token must wait too")
	_, err = r.try(edits.Edit{ConfirmRestore: true}, true)
	r.expect(err == nil && r.leader().Status().Unconfirmed != "", "a dry run has failed, or confirmed the restore: %v", err)
	r.change(edits.Edit{ConfirmRestore: true})
	r.RunFor(time.Minute)
	r.expect(r.steady() && r.count(cloud.Rented) == rented && !honours(r.admitted(), tokenHash(1)), "a change was lost after all")
}
