package controller

import (
	"testing"
	"time"

	"larkspur/internal/control/edits"
)

func TestAClusterWithNoTenantsServesThroughARestoreBesideARunningDispatcher(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(10, 0))
	r.unconfirmed = true
	r.restoreWith(aDispatcher, r.leader().Snapshot())
	r.RunFor(20 * time.Second)
	r.expect(r.leader().Status().Unconfirmed != "" && len(r.admitted()) == 0, "dispatchers are given %+v", r.admitted())
}

// Without that tenant the settings list none, which would admit the client token.
func TestRevokingABackupsLastTenantConfirmsNoClientToken(t *testing.T) {
	t.Parallel()
	r := restoredWithNoWitness(t)
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Revoke: true}})
	r.expect(defaultRevoked(r.admitted()), "dispatchers are given %+v", r.admitted())
}
