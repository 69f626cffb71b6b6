package edits

import (
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/store"
)

// A late edit may pass a later one only if the two lead to the same settings in either order. What an edit writes doesn't show
// that: a fixed demand voids a floor without touching it, and the common demand rewrites every model's. So the settings that shape
// one model's pool all conflict, and the common ones conflict with every model's, unless their kinds are listed as commuting.
// commute_test.go tries every pair of edits in both orders.

// poolKinds are the kinds of setting that shape a pool. Each other setting conflicts only with itself.
var poolKinds = []string{
	store.DemandSetting, store.FloorSetting, store.InsureZoneSetting, store.WorkloadSetting,
	store.CatalogSetting, store.ProfilesSetting, store.PriceSetting, store.ModelSetting,
}

// commuting has each pair of those kinds that may pass each other, under one of the two.
var commuting = map[string][]string{
	store.PriceSetting:    {store.PriceSetting, store.DemandSetting, store.FloorSetting, store.InsureZoneSetting, store.WorkloadSetting, store.ProfilesSetting, store.ModelSetting},
	store.WorkloadSetting: {store.DemandSetting, store.FloorSetting, store.InsureZoneSetting, store.CatalogSetting, store.ProfilesSetting},
	store.DemandSetting:   {store.CatalogSetting, store.ProfilesSetting, store.ModelSetting},
	store.FloorSetting:    {store.FloorSetting, store.CatalogSetting, store.ProfilesSetting, store.ModelSetting},
}

// conflicts reports whether the order of two settings, by their names, can matter.
func conflicts(s *store.Settings, a, b string) bool {
	if store.Replaces(a, b) || store.Replaces(b, a) {
		return true
	}
	kindA, modelA := parseSetting(s, a)
	kindB, modelB := parseSetting(s, b)
	samePool := kindA != "" && kindB != "" && (modelA == modelB || modelA == "" || modelB == "")
	return samePool && !slices.Contains(commuting[kindA], kindB) && !slices.Contains(commuting[kindB], kindA)
}

// parseSetting returns a name's kind, if that is one of poolKinds, and the model that it is for. A common setting has none, and nor
// do the default model's catalog and workload, since other models start from those.
func parseSetting(s *store.Settings, name string) (kind, model string) {
	i := slices.IndexFunc(poolKinds, func(kind string) bool { return strings.HasPrefix(name, kind) })
	if i < 0 {
		return "", ""
	}
	if _, id, found := strings.Cut(name, store.ForModel); found && poolKinds[i] != store.PriceSetting {
		model = catalog.ParseModelID(strings.TrimPrefix(id, "of ")).Model // a floor may be named "of"
	}
	isDemand := poolKinds[i] == store.DemandSetting || poolKinds[i] == store.FloorSetting
	inCommon := s.SharesMachines || slices.ContainsFunc(s.Models, func(m store.Model) bool { return m.Share > 0 })
	if model == "" && isDemand && !inCommon {
		model = s.Model("").Name
	}
	return poolKinds[i], model
}
