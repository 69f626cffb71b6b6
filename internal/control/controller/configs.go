package controller

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/configs"
	"larkspur/internal/control/rebuild"
	"larkspur/internal/control/store"
)

// followConfigs saves the digests of the machines' configurations, as far as package configs admits them.
func (l *leader) followConfigs(d *store.Draft) {
	for reports := l.holdings.UnsavedConfigs(d.Settings().ConfigsOf, l.env.Now()); len(reports) > 0; {
		id := reports[0].ModelID
		n := slices.IndexFunc(reports, func(r configs.Report) bool { return r.ModelID != id })
		if n < 0 {
			n = len(reports)
		}
		d.RecallConfigs(id)
		was, _ := d.Settings().ConfigsOf(id)
		if is := l.judgeOf(d.Settings(), id).Settle(was, reports[:n]); !maps.Equal(is, was) {
			is.ForgetOldest(func(version string) bool {
				return version == id.Version || l.holdings.RunsAlone(catalog.ModelID{Model: id.Model, Version: version})
			})
			d.SetConfigs(id, is)
			d.Note("%s keeps the configuration that it was first loaded with", id)
		}
		reports = reports[n:]
	}
}

func (l *leader) judgeOf(s *store.Settings, id catalog.ModelID) configs.Judge {
	history := historyOfConfigs(&l.state, l.presence.Watched(l.presence.Began()))
	return configs.Judge{Version: id.Version, Types: s.TypesRunning(id), Model: s.ConfigsOfModel(id.Model), History: history}
}

// historyOfConfigs says whether a state may have lost digests, once its leader has watched the cluster for so long. The state is
// unconfirmed after a restore, and also while the controllers may be on old disks.
func historyOfConfigs(s *store.State, watched time.Duration) configs.History {
	switch {
	case s.Unconfirmed():
		return configs.Awaited
	case s.Restored == 0 || s.KnowsWhatRan():
		return configs.Whole
	case s.Gathering && watched < rebuild.AdoptWithin:
		return configs.Awaited
	case !s.Restoration.Informed && len(s.Restoration.Billed) == 0:
		return configs.Untold
	}
	return configs.Lost
}

// orderConfigs has the orders name the digests that are saved already. It leaves out a draft's, since that may be thrown away.
func (l *leader) orderConfigs(d *store.Draft) {
	saved := map[string]configs.Saved{}
	d.Base.Settings.EachVersion(func(_ *store.Model, v *store.ModelVersion) {
		if len(v.Configs) > 0 {
			saved[v.Tag] = v.Configs
		}
	})
	l.holdings.SetConfigs(saved)
}

// OtherConfigs returns the configurations that wait for the operator's word. Only a leader knows any.
func (c *Controller) OtherConfigs() []configs.Report {
	l, s := c.leader, &c.state.Settings
	if l == nil {
		return nil
	}
	return slices.DeleteFunc(l.holdings.UnsavedConfigs(s.ConfigsOf, l.env.Now()), func(r configs.Report) bool {
		saved, _ := s.ConfigsOf(r.ModelID)
		return l.judgeOf(s, r.ModelID).Settle(saved, []configs.Report{r})[r.Key].Has(r.Digest) // the next round saves it
	})
}
