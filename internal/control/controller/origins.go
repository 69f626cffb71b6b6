package controller

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// A version that a restore's source lacks need not be later than the source: it may be of a branch that left the history before
// the budget was raised, or a token issued. So each version says where its limits come from, and only a cut or a revocation
// that was made off the source's history outlives a restore.

// origins says where a version's limits come from.
type origins struct {
	// Budget is the version that last changed the budget, and Revoked the one that last revoked the default tenant.
	Budget  origin `json:"budget,omitzero"`
	Revoked origin `json:"revoked,omitzero"`
	// Given is the version in which an operator last set the budget before the latest restore.
	Given uint64 `json:"given,omitempty"`
	// Void has the start of the hash of each token that was revoked or replaced after version Since.
	Void  []string `json:"void,omitempty"`
	Since uint64   `json:"since,omitempty"`
	// Valid has the start of each token's hash that a restore gave up and that wasn't revoked by then, if it raised Since.
	Valid []string `json:"valid,omitempty"`
	// Later and Inherits are those of Predecessors and of the restoration. Only a witness has them here.
	Later    []string `json:"later,omitempty"`
	Inherits []string `json:"inherits,omitempty"`
	// Lapsed has the budgets that restores have heard of from witnesses, until an operator sets the next. A later restore may be cut to them.
	Lapsed []lapsed `json:"lapsed,omitempty"`
}

type lapsed struct {
	Budget catalog.Money `json:"budget"`
	Origin origin        `json:"origin"`
}

type origin struct {
	Epoch   uint64 `json:"epoch,omitempty"`
	Version uint64 `json:"version"`
}

const (
	maxVoid    = 512
	voidDigits = 12
	maxLapsed  = 32
)

func voided(tokenHash string) string { return tokenHash[:min(len(tokenHash), voidDigits)] }

func defaultRevoked(list config.Tenants) bool { return len(list) > 0 && list[0].Revoked }

func honours(list config.Tenants, tokenHash string) bool {
	return slices.ContainsFunc(list, func(t config.Tenant) bool { return t.TokenHash == tokenHash })
}

// noteOrigins is told of the latest change, before its settings replace the previous ones. What a restore keeps has its witness's origin.
func (s *state) noteOrigins(ch *change) {
	o, here, next := &s.origins, origin{s.Epoch, s.Version.Number}, ch.Settings
	if cut, pending := s.keptCut(); pending && cut == next.Budget && len(o.Lapsed) < maxLapsed { // or a later cut may have been forgotten
		o.Budget = s.restoration.Cut
	} else if next.Budget != s.Settings.Budget || slices.Contains(ch.Set, budgetSetting) {
		o.Budget, o.Lapsed = here, nil
	}
	if defaultRevoked(next.Tenants) && !defaultRevoked(s.Settings.Tenants) && (ch.Witnessed == nil || ch.Witnessed.Revoked.Version == 0) {
		o.Revoked = here
	}
	for _, t := range s.Settings.Tenants {
		if t.TokenHash != "" && !honours(next.Tenants, t.TokenHash) {
			o.add(&origins{Void: []string{voided(t.TokenHash)}}, here.Version)
		}
	}
}

// add remembers more revocations and lapsed budgets, as of a version.
func (o *origins) add(more *origins, version uint64) {
	if more.Revoked.Version > o.Revoked.Version {
		o.Revoked = more.Revoked
	}
	if more.Since > o.Since {
		o.Since, o.Valid = more.Since, more.Valid
	}
	o.Void, o.Lapsed = slices.Concat(o.Void, more.Void), slices.Concat(o.Lapsed, more.Lapsed)
	o.Lapsed = o.Lapsed[max(0, len(o.Lapsed)-maxLapsed):]
	if len(o.Void) > maxVoid {
		o.Void, o.Since, o.Valid = o.Void[len(o.Void)-maxVoid:], version, nil
	}
}

// guessOrigins gives an earlier release's snapshot the latest origins that it can have.
func (s *state) guessOrigins() {
	s.origins = origins{Revoked: origin{Version: s.Version.Number}, Since: s.Version.Number}
	for _, v := range slices.Backward(s.history) {
		if v.Budget != s.Settings.Budget {
			break
		}
		s.origins.Budget.Version = v.Number
	}
}

// tooOld reports whether a version is from before all the eras, which only an earlier release can have left out.
func (s *state) tooOld(epoch, version uint64) bool {
	return epoch == 0 && len(s.eras) > 0 && version < s.eras[0].First
}

// binds reports whether a witness's cut or revocation still holds: the history lacks it, and no operator has given that setting since.
func (s *state) binds(o origin, setting string) bool {
	given := s.SetIn[setting]
	if setting == budgetSetting && given <= s.restored { // which the restore has set too
		given = s.origins.Given
	}
	return s.offHistory(o) && given <= min(s.restored, o.Version)
}

func (s *state) offHistory(o origin) bool {
	return !s.inEra(o.Epoch, o.Version) && !s.tooOld(o.Epoch, o.Version)
}
