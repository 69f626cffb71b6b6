package controller

import (
	"testing"
	"time"

	"larkspur/internal/control/edits"
)

// It may have been cut off before a first tenant was added, and the default revoked.
func TestARunningDispatcherConfirmsNoClientToken(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(10, 0))
	r.unconfirmed = true
	r.restoreWith(aDispatcher, r.leader().Snapshot())
	r.RunFor(20 * time.Second)
	r.expect(r.leader().Status().Unconfirmed != "" && defaultRevoked(r.admitted()), "dispatchers are given %+v", r.admitted())
	r.change(edits.Edit{ConfirmRestore: true})
	r.expect(len(r.admitted()) == 0, "after the word, dispatchers are given %+v", r.admitted())
}

// Without that tenant the settings list none, which would admit the client token.
func TestRevokingABackupsLastTenantConfirmsNoClientToken(t *testing.T) {
	t.Parallel()
	r := restoredWithNoWitness(t)
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Revoke: true}})
	r.expect(defaultRevoked(r.admitted()), "dispatchers are given %+v", r.admitted())
}
