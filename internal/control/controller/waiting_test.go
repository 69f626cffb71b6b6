package controller

import (
	"errors"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
)

func priceOf(machineType string, usd catalog.Money) edits.Edit {
	return edits.Edit{Prices: map[string]catalog.Money{machineType: usd * catalog.Dollar}}
}

func TestARestoreThatWaitsTakesOnlyTheChangesThatAreListed(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(100, 100))
	r.rollOut("ranker/2")
	r.change(edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Add: true, TokenHash: tokenHash(1)}})
	r.unconfirmed = true
	r.restoreWith(noInformant, r.leader().Snapshot())
	r.RunFor(10 * time.Second)
	refused := []edits.Edit{
		{Budget: new(101 * catalog.Dollar)},
		{Budget: new(99 * catalog.Dollar), DemandQPS: new(200.0)},
		{DemandQPS: new(200.0)},
		{Auto: true},
		{InTime: new(0.995)},
		{Catalog: &r.initial.Catalog},
		priceOf("dear", 7),
		canaryOf("ranker/3", 0, 0),
		{Tenant: &edits.TenantEdit{Name: "web", Weight: new(2.0)}},
		{Tenant: &edits.TenantEdit{Name: "web", Weight: new(2.0), TokenHash: tokenHash(2)}},
		{ConfirmRestore: true, DemandQPS: new(200.0)},
	}
	for _, e := range refused {
		_, err := r.try(e, false)
		r.expect(errors.Is(err, edits.ErrConflict) && strings.Contains(err.Error(), "has yet to be confirmed"), "%+v gave %v", e, err)
	}
	for _, e := range []edits.Edit{
		{Budget: new(90 * catalog.Dollar)},
		priceOf("dear", 9),
		{Rollback: &edits.RollbackEdit{}},
		{Tenant: &edits.TenantEdit{Name: "web", TokenHash: tokenHash(2)}},
		{Tenant: &edits.TenantEdit{Name: "app", Add: true, TokenHash: tokenHash(3)}},
		{Tenant: &edits.TenantEdit{Name: "web", Revoke: true}},
		{ConfirmRestore: true},
	} {
		r.change(e)
	}
	for _, e := range refused[:7] {
		r.change(e)
	}
}

func TestACatalogAfterARestoreDropsNoRaisedPrice(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(100, 100))
	backup := r.leader().Snapshot()
	r.change(priceOf("dear", 16))
	keepsake := r.leader().state.Keepsake()
	r.restoreWith(noInformant, backup)
	r.RunFor(10 * time.Second)
	r.change(edits.Edit{Catalog: &r.initial.Catalog})
	r.leader().leader.vetKeepsake("r0", keepsake)
	r.RunFor(10 * time.Second)
	r.expect(r.saved().Catalog.Type("dear").Price == 16*catalog.Dollar, "the types are %+v", r.saved().Catalog.Types)
}

func TestARolloutOrARollbackOfAnyAgeIsRefused(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	r.rollOut("search/v2")
	for _, e := range []edits.Edit{canaryOf("search/v3", 0, 0), {Rollback: &edits.RollbackEdit{}}, r.applying(modelsFile.with("qps: 500", "qps: 400"))} {
		e.Unordered = true
		_, err := r.try(e, false)
		r.expect(errors.Is(err, edits.ErrInvalid) && strings.Contains(err.Error(), "base_version"), "%+v gave %v", e, err)
	}
}

func TestALatePriceUndoesNoFileThatListsItsModels(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	late := priceOf("dear", 7)
	late.Base = new(r.latest().Number)
	r.apply(modelsFile.with("usd_per_hour: 8", "usd_per_hour: 9"))
	_, err := r.try(late, false)
	r.expect(errors.Is(err, edits.ErrConflict), "it gave %v", err)
}

func TestTheBackupsOwnPriceDuringTheWaitDropsNoRaise(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(100, 100))
	backup := r.leader().Snapshot()
	r.change(priceOf("dear", 16))
	keepsake := r.leader().state.Keepsake()
	r.unconfirmed = true
	r.restoreWith(noInformant, backup)
	r.RunFor(10 * time.Second)
	r.change(priceOf("dear", 8))
	r.leader().leader.vetKeepsake("r0", keepsake)
	r.RunFor(10 * time.Second)
	r.expect(r.saved().Catalog.Type("dear").Price == 16*catalog.Dollar, "the types are %+v", r.saved().Catalog.Types)
}

func TestALateRaisedPriceTakesItsMoneyFromQueuedMachinesFirst(t *testing.T) {
	t.Parallel()
	s := quick(10, 0)
	s.Catalog.Types = s.Catalog.Types[1:]
	s.Catalog.Types[0].Preemptible = false
	r := onEC2(t, s)
	backup := r.leader().Snapshot()
	r.change(edits.Edit{DemandQPS: new(10.0)})
	r.RunFor(time.Minute)
	r.change(priceOf("cheap", 2))
	keepsake, ran := r.leader().state.Keepsake(), sets.Sorted(r.live)
	r.unconfirmed = true
	r.restoreWith(noInformant, backup)
	r.RunFor(20 * time.Second)
	r.leader().leader.vetKeepsake("r0", keepsake)
	r.RunFor(20 * time.Second)
	r.expect(len(ran) > 0 && r.stillRented(ran) == len(ran), "%d of %d machines are left", r.stillRented(ran), len(ran))
}
