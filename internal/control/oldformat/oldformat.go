// Package oldformat reads what the controllers' changes and snapshots of formats 1 to 5 say in other ways than today's.
// Every other field of theirs has kept its name and meaning, so the controller reads it as it is.
package oldformat

import (
	"encoding/json"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/limits"
)

// Latest is the last of the formats that this package reads.
const Latest = 5

// origins is where format 5 says that a version's limits come from.
type origins struct {
	Budget, Revoked limits.Stamp
	Void            []string
	// Lapsed has the budgets that restores had heard of.
	Lapsed []struct {
		Budget catalog.Money
		Origin limits.Stamp
	}
}

// keptCut is the budget that a restore of format 5 had to cut to, if any.
type keptCut struct {
	Budget *catalog.Money
	Cut    limits.Stamp
}

// addTo merges what the origins know into some limits. Revoked says that the default tenant is.
func (o *origins) addTo(l *limits.Limits, revoked bool) {
	known := limits.Limits{Void: o.Void}
	if revoked {
		known.Tenants = map[string]limits.Access{config.DefaultTenant: {Revoked: true, Stamp: o.Revoked}}
	}
	l.Merge(known)
	for _, b := range o.Lapsed {
		l.Merge(limits.Limits{Budget: limits.Budget{Amount: b.Budget, Stamp: b.Origin}})
	}
}

// HeardIn returns the limits that a change has from a restore's informants. The change has been decoded before.
func HeardIn(change []byte) (l limits.Limits) {
	var ch struct {
		Witnessed   origins
		Restoration keptCut
	}
	_ = json.Unmarshal(change, &ch)
	ch.Witnessed.addTo(&l, ch.Witnessed.Revoked.Version > 0)
	if r := ch.Restoration; r.Budget != nil {
		l.Budget = limits.Budget{Amount: *r.Budget, Stamp: r.Cut}
	}
	return l
}

// LimitsOf returns the limits of a snapshot, which has been decoded before.
func LimitsOf(snapshot []byte) (l limits.Limits) {
	var s struct {
		Config struct {
			Settings struct {
				Budget  catalog.Money
				Tenants config.Tenants
			}
		}
		History []struct {
			Version uint64
			Budget  catalog.Money
		}
		Eras        []struct{ Epoch, First uint64 }
		SetIn       map[string]uint64 `json:"set_in"`
		Restored    uint64
		Origins     *origins
		Restoration keptCut
	}
	_ = json.Unmarshal(snapshot, &s)
	stamp := func(version uint64) limits.Stamp {
		at := limits.Stamp{Version: version}
		for _, era := range s.Eras {
			if era.First <= version {
				at.Epoch = era.Epoch
			}
		}
		return at
	}
	settings := s.Config.Settings
	l.NoteTenants(nil, settings.Tenants, limits.Stamp{})
	for setting, version := range s.SetIn {
		if name, ok := strings.CutPrefix(setting, "tenant "); ok {
			l.Merge(limits.Limits{Tenants: map[string]limits.Access{name: limits.AccessIn(settings.Tenants, name, stamp(version))}})
		}
	}
	l.Budget.Amount = settings.Budget
	if s.Origins == nil { // so the budget is as old as the history shows it to be
		for _, v := range slices.Backward(s.History) {
			if v.Budget != settings.Budget {
				break
			}
			l.Budget.Version = max(v.Version, s.SetIn["budget"])
		}
		return l
	}
	l.Budget.Stamp = s.Origins.Budget
	s.Origins.addTo(&l, l.Tenants[config.DefaultTenant].Revoked)
	if r := s.Restoration; r.Budget != nil && *r.Budget < settings.Budget && s.SetIn["budget"] <= s.Restored {
		l.Budget = limits.Budget{Amount: *r.Budget, Stamp: r.Cut}
	}
	return l
}

// LimitsOfLoss returns the limits of the lost version for which a folder of format 5 has halted.
func LimitsOfLoss(at limits.Stamp, budget *catalog.Money, tenants config.Tenants, encoded []byte) (l limits.Limits) {
	o := origins{Budget: at, Revoked: at}
	_ = json.Unmarshal(encoded, &o) // a version of format 4 has none
	l.NoteTenants(nil, tenants, at)
	if budget != nil {
		l.Budget = limits.Budget{Amount: *budget, Stamp: o.Budget}
	}
	o.addTo(&l, false)
	return l
}
