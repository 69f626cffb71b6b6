package store

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

// A version's per_row, per_query and repeat can change its scores. They are fixed when it is first listed on shared machines, and
// are kept beside its digests once it has left the list. No version ever takes another's.

// own is what a version on shared machines was last listed with.
type own struct {
	MemoryGB float64            `json:"memory_gb,omitempty"`
	Settings wire.ModelSettings `json:"settings,omitzero"`
}

// rememberOwn keeps that of a version which is leaving the list.
func (s *Settings) rememberOwn(model string, v *ModelVersion) {
	if s.SharesMachines {
		u := s.takeUnlisted(catalog.ModelID{Model: model, Version: v.Version})
		u.Own = &own{v.MemoryGB, v.Settings}
		s.addUnlisted(u)
	}
}

// Returning returns the entry of a version that its model's list lacks. On shared machines it has the size and the settings that it
// had, or if none are kept, the stand-in for unknown ones.
func (s *Settings) Returning(id catalog.ModelID) ModelVersion {
	v := ModelVersion{Version: id.Version, Tag: id.String()}
	if !s.SharesMachines {
		return v
	}
	v.Settings.PerRow = wire.UnknownRows
	if i := s.indexOfUnlisted(id); i >= 0 && s.UnlistedConfigs[i].Own != nil {
		v.MemoryGB, v.Settings = s.UnlistedConfigs[i].Own.MemoryGB, s.UnlistedConfigs[i].Own.Settings
	}
	return v
}

// Remembers reports whether a version that the list lacks is known to have been on it.
func (s *Settings) Remembers(id catalog.ModelID) bool { return s.indexOfUnlisted(id) >= 0 }

// HasOwnSettings reports whether any version of a model that is still known has had settings other than those in the machines' URL.
func (s *Settings) HasOwnSettings(m *Model) bool {
	areOwn := func(settings wire.ModelSettings) bool {
		return settings.Known() && settings.Tensors() != wire.ModelSettings{}
	}
	return slices.ContainsFunc(m.Versions, func(v ModelVersion) bool { return areOwn(v.Settings) }) ||
		slices.ContainsFunc(s.UnlistedConfigs, func(u unlistedConfigs) bool { return u.Model == m.Name && u.Own != nil && areOwn(u.Own.Settings) })
}
