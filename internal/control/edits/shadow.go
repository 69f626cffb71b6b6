package edits

import (
	"slices"

	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// Only a file starts a shadow. It ends when a file leaves it out, or when its version is given shoppers or retired.

// setShadow gives a listed version its share of copies. That must come before a later version is added, which unlists those that nothing wants.
func (a *applier) setShadow(model string, want manifest.Version) {
	if a.err != nil {
		return
	}
	m := a.d.Settings().Model(model)
	switch v := m.Version(want.Name); {
	case v.Shadow == want.Shadow:
		return
	case want.Shadow == 0:
		a.noteSet(store.ModelSetting+m.Name, "%s is no longer a shadow", m.ID(v))
	case v.Retired:
		a.failf("%s is being retired: apply the file again once its machines have gone", m.ID(v))
	case m.Aims()[v.Version] > 0:
		a.failf("%s has been given shoppers, so it can't be a shadow: roll it back first", m.ID(v))
	default:
		if a.d.Base.Dormant(m, v) {
			a.d.GiveSlot(m, v.Version)
		}
		a.noteSet(store.ModelSetting+m.Name, "%s to get copies of %.4g%% of the queries", m.ID(v), 100*want.Shadow)
	}
	m = a.d.EditModel(model)
	m.KeepApart()
	m.Version(want.Name).Shadow = want.Shadow
}

// setShadows ends the shadows of versions that the target doesn't name, and saves what canaries are held to.
func (a *applier) setShadows(want *manifest.Model, m *store.Model) {
	for _, v := range m.Versions {
		if !slices.ContainsFunc(want.Versions, func(named manifest.Version) bool { return named.Name == v.Version }) {
			a.setShadow(m.Name, manifest.Version{Name: v.Version})
		}
	}
	if m.LeastAgreement != want.LeastAgreement {
		a.d.EditModel(m.Name).LeastAgreement = want.LeastAgreement
		a.noteSet(store.ModelSetting+m.Name, "%s's least agreement set to %g", m.Name, want.LeastAgreement)
	}
}
