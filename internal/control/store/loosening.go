package store

import (
	"slices"
	"strings"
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
