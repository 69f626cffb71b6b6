package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/control/edits"
)

// The backup has no tenants, so the cluster's client token is the only one that it admits.
func TestARestoreWithholdsAClientTokenThatMayHaveBeenRevokedSince(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(10, 0))
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: config.DefaultTenant, Revoke: true}})
	r.unconfirmed = true
	r.restoreWith(noInformant, backup)
	r.RunFor(20 * time.Second)
	r.expect(defaultRevoked(r.admitted()) && r.admitted().AnyWithheld(), "dispatchers are given %+v", r.admitted())
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "app", Add: true, TokenHash: tokenHash(2)}})
	r.expect(defaultRevoked(r.admitted()) && honours(r.admitted(), tokenHash(2)), "with a new tenant, they are given %+v", r.admitted())
	r.change(edits.Edit{ConfirmRestore: true})
	r.expect(!defaultRevoked(r.admitted()) && !r.admitted().AnyWithheld(), "after the operator's word, they are given %+v", r.admitted())
}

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
