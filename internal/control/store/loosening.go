package store

import (
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/limits"
)

// LoosensLimits reports whether a draft raises the budget, or lets a revoked tenant in again.
func (d *Draft) LoosensLimits() bool {
	was, is := d.Base.Settings.Budget, d.Settings().Budget
	if slices.Contains(d.Change.Set, BudgetSetting) && d.Base.OwesCut() { // a restore has heard of a cut, and has yet to make it
		was = d.Base.Limits.Budget.Amount
	}
	return (d.Base.Version.Number > 0 && is > was) || slices.ContainsFunc(d.Change.Set, func(setting string) bool {
		name, isTenant := strings.CutPrefix(setting, TenantSetting)
		return isTenant && d.Base.Limits.Tenants[name].Revoked
	})
}

// Tightens reports whether a draft, which sets a setting, thereby revokes a tenant or leaves the budget no higher.
func (d *Draft) Tightens(setting string) bool {
	if name, isTenant := strings.CutPrefix(setting, TenantSetting); isTenant {
		return limits.AccessIn(d.Settings().Tenants, name, limits.Stamp{}).Revoked
	}
	return setting == BudgetSetting && d.Settings().Budget <= d.Base.Settings.Budget
}

// OnlyRaisesUncappedPrices reports whether each price that a draft changes rises, and is one that the cloud doesn't enforce.
// The budget then buys fewer machines.
func (d *Draft) OnlyRaisesUncappedPrices() bool {
	uncapped := uncappedPrices(d.Settings().Catalog.Types)
	return slices.EqualFunc(d.Base.Settings.Catalog.Types, d.Settings().Catalog.Types, func(was, is catalog.Type) bool {
		return is.Price == was.Price || uncapped[is.Offer()] > was.Price
	})
}

// MayLackChangesBefore returns the latest version that followed a restore, or a restart on disks that may be old. A change with an
// earlier base may have been overtaken by one that this history lacks.
func (s *State) MayLackChangesBefore() uint64 { return max(s.Restored, s.Restoration.Restarted) }

// MayLackChanges reports whether an informant may yet tell of a change that this history lacks.
func (s *State) MayLackChanges() bool { return s.Restored > 0 || s.Unconfirmed() }

// nextWord returns the operator's word on the budget that a version saves.
func (s *State) nextWord(amount catalog.Money, at limits.Stamp, undated bool) limits.Budget {
	last, next := s.Limits.Budget, limits.Budget{Amount: amount, Stamp: at, Undated: undated}
	switch {
	case !undated:
	case last.Undated && (s.setSinceRestore(last.Stamp) || s.Unconfirmed()): // what the last one may predate is still unheard
		next.Follows = last.Follows
	default:
		next.Follows = last.Stamp
	}
	return next
}
