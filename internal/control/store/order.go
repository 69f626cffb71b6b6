package store

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/sets"
)

// The names of what operators set. They are saved, and never depend on how an edit spelt a model, a version or a type.
const (
	BudgetSetting   = "budget"
	DemandSetting   = "demand"
	InTimeSetting   = "target"
	ProtocolSetting = "protocol"
	CatalogSetting  = "catalog"
	ProfilesSetting = "profiles"
	MembersSetting  = "members"
	// Each of these is followed by a name.
	FloorSetting      = "floor "
	PriceSetting      = "price of "
	repricedSetting   = "stated price of "
	chosenSetting     = "choice of versions of "
	WorkerSetting     = "state of worker "
	DispatcherSetting = "membership of dispatcher "
	// ForModel and a model's or a version's name follow the name of a setting that is not the default model's.
	ForModel = " of "
	// AnySetting stands for the names that have been forgotten.
	AnySetting = "settings"
	// EditID and an edit's ID are noted like a setting, so that a repeat of the edit can be told from a conflict.
	EditID = "change "
)

// MaxEditIDs and MaxSettings bound the names that are remembered. Drains and tenants bring new ones without end.
const MaxEditIDs, MaxSettings = 256, 2048

// Replaces reports whether setting a discards what an operator gave for b. A catalog holds every price.
func Replaces(a, b string) bool {
	holdsPrice := a == CatalogSetting && strings.HasPrefix(b, PriceSetting)
	return a == b || a == AnySetting || holdsPrice
}

// noteSet records that an operator gave these settings in the latest version.
func (s *State) noteSet(names []string) {
	if len(names) == 0 {
		return
	}
	if s.SetIn == nil {
		s.SetIn = map[string]uint64{}
	}
	for _, name := range names {
		if name == AnySetting || name == CatalogSetting { // no other replaces more than itself
			maps.DeleteFunc(s.SetIn, func(old string, _ uint64) bool { return Replaces(name, old) })
		}
		s.SetIn[name] = s.Version.Number
	}
	oldestFirst := sets.Sorted(s.SetIn)
	slices.SortStableFunc(oldestFirst, func(a, b string) int { return cmp.Compare(s.SetIn[a], s.SetIn[b]) })
	ids, settings := 0, 0
	for _, name := range slices.Backward(oldestFirst) {
		if strings.HasPrefix(name, EditID) {
			ids++
			if ids > MaxEditIDs {
				delete(s.SetIn, name)
			}
		} else {
			settings++
			if settings > MaxSettings && name != AnySetting {
				s.SetIn[AnySetting] = max(s.SetIn[AnySetting], s.SetIn[name])
				delete(s.SetIn, name)
			}
		}
	}
}

// FileSetting names that file among the settings that an edit can set, so that a delayed apply can't follow a later one.
const FileSetting = "applied file"

// ModelSetting, with a model's name, names its versions and weights among the settings that an edit can set.
const ModelSetting = "rollout of "

// TenantSetting, followed by a tenant's name, names the setting that an edit of that tenant sets.
const TenantSetting = "tenant "

// WorkloadSetting names the declared workload among the settings that an edit can set.
const WorkloadSetting = "declared workload"

const InsureZoneSetting = "insurance against a lost zone"
