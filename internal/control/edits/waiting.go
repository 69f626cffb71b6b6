package edits

import (
	"fmt"
	"reflect"
	"slices"

	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// A state that waits to be confirmed (store/confirm.go) may lack changes that were acknowledged, and whatever it saves outranks them.
// So the leader refuses every edit meanwhile but those that this file lists. A new kind of edit is refused until it is listed.

var errWaiting = fmt.Errorf("%w: the controllers' state has yet to be confirmed, and may lack one (see 'larkspur status'). Until then they take only "+
	"a budget cut, a revocation, a new token, a rollback, a drain, a raised on-demand price, and the commands that status asks for", ErrConflict)

// checkWait refuses an edit that must wait for the state to be confirmed.
func (ed Editor) checkWait(d *store.Draft, e *Edit) error {
	if ed.saved.Unconfirmed() && (!setsOnly(d, e.takenInWait(d)...) || (e.Apply != nil && !fileOnlyTightens(d))) {
		return errWaiting
	}
	return nil
}

// takenInWait names the settings of those parts of an edit that an unconfirmed state takes, beside cuts and revocations.
func (e *Edit) takenInWait(d *store.Draft) []string {
	taken := Edit{ConfirmRestore: e.ConfirmRestore, Apply: e.Apply, Rollback: e.Rollback, Drain: e.Drain}
	if e.Tenant != nil && e.Tenant.TokenHash != "" && (e.Tenant.Add || e.Tenant.Weight == nil) {
		taken.Tenant = e.Tenant
	}
	if e.Members != nil && e.Members.Role == "" && !e.Members.Withdraw { // a word on stopped processes, which status may ask for meanwhile
		taken.Members = e.Members
	}
	if d.OnlyRaisesUncappedPrices() { // which the operator must be able to repeat before the cluster rents again
		taken.Prices = e.Prices
	}
	return taken.settings(d.Settings())
}

// fileOnlyTightens reports whether a file changes nothing but the budget and the tenants. Not all of its fields are named settings.
func fileOnlyTightens(d *store.Draft) bool {
	return reflect.DeepEqual(d.Base.Settings.Catalog.Types, d.Settings().Catalog.Types) && !slices.ContainsFunc(d.Report.Changed, func(f manifest.Difference) bool {
		return f.Path[0] != budgetField && f.Path[0] != "tenants"
	})
}
