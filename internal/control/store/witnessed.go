package store

import (
	"cmp"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/limits"
)

// A version tightens the limits if it sets the budget, ends a token, or raises a price that the cloud doesn't enforce. It is saved and
// takes effect like any other, whether or not a registrar runs. But its command succeeds only once most registrars have synced a keepsake
// of it, or of a later version. That is what makes their keepsakes a proof for a state that may be behind (confirm.go).

// HasRegistrars reports whether registrars are known to have run, in this history or in one that a restore gave up. Queries with no ID
// need none, so a cluster can do without.
func (s *State) HasRegistrars() bool {
	return len(s.Settings.Registrars) > 0 && (s.Witnessed > 0 || len(s.Settings.Members.Handover.Identities) > 0 || s.Restoration.RegistrarsRan)
}

// hearWhetherRegistrarsRan is for a backup from before they first did.
func (s *State) hearWhetherRegistrarsRan(d *Draft, left *legacy) {
	if left.RegistrarsRan && !s.restorationIn(d).RegistrarsRan {
		s.EditRestoration(d).RegistrarsRan = true
		d.Note("registrars have run since the backup")
	}
}

// noteWitnessed takes the latest change, before its settings replace the previous ones. A keepsake of an unconfirmed state may count
// for nothing, so that it was synced doesn't raise what a later wait expects of the registrars.
func (s *State) noteWitnessed(ch *Change) {
	if !s.Unconfirmed() {
		s.Witnessed = max(s.Witnessed, ch.Witnessed)
	}
	if ch.Format >= witnessedFormat && len(ch.Set) > 0 && tightens(&s.Settings, cmp.Or(ch.Settings, &s.Settings), ch.Set) {
		s.Tightened = s.Version.Number
	}
}

// witnessedFormat is the first whose commands wait for the registrars.
const witnessedFormat = 9

// tightens reports whether an operator's change of those settings does. Any budget may be a cut of one that this history has lost,
// and that a backup still has.
func tightens(was, is *Settings, set []string) bool {
	if is.Budget < was.Budget || slices.Contains(set, BudgetSetting) {
		return true
	}
	losesAccess := func(t config.Tenant) bool {
		before := limits.AccessIn(was.Tenants, t.Name, limits.Stamp{})
		return !before.Revoked && before != limits.AccessIn(is.Tenants, t.Name, limits.Stamp{})
	}
	before, after := uncappedPrices(was.Catalog.Types), uncappedPrices(is.Catalog.Types)
	rises := func(offer string) bool {
		return after[offer] > cmp.Or(before[offer], was.DroppedPrices[offer], after[offer])
	}
	return losesAccess(config.Tenant{Name: config.DefaultTenant}) || slices.ContainsFunc(was.Tenants, losesAccess) || slices.ContainsFunc(sets.Sorted(after), rises)
}
