package play

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/store"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// checkModels says why a cluster can't play the scenario's models, if it can't.
func checkModels(s *scenario.Scenario, simulated, idle bool) error {
	real := !simulated && slices.ContainsFunc(s.Actual.Types, func(t catalog.Type) bool { return t.HasServer() })
	switch {
	case idle && s.Pipeline() != nil:
	case real && s.TopK > 0:
		return errors.New("top_k: only a simulated model's best products can be checked, and the catalog starts a real model's server")
	case s.ModelCount() == 1 && (s.Models == nil || s.Models.RefreshEvery == 0) && s.Pipeline() == nil:
	case real:
		return errors.New("models: the scenario's models are simulated ones, and its catalog starts a real model's server")
	case s.Demand().QPS == 0 || s.Pool != nil:
		return errors.New("models: a cluster rents machines for each model and version by its demand, so it needs demand_qps as a rate or auto, and no fixed pool")
	}
	return nil
}

// missingModel says which model keeps the first pool from being ready, or nothing.
func (p *Player) missingModel() string {
	for _, m := range p.scenario.FirstModels {
		if p.latest().Models[m.Model].RatedQPS == 0 {
			return fmt.Sprintf("model %s is rated for no load, and each model needs machines of its own", m.Model)
		}
	}
	return ""
}

// patience is how long the pool may take to be ready.
func (p *Player) patience() time.Duration {
	var count time.Duration // a new cluster rents nothing until the listings must have caught up
	if h := p.scenario.Cloud; h != nil {
		count = h.ListLag + h.LateBy
	}
	return startLimit + count
}

// refresh rolls out a model's next version.
func (p *Player) refresh(id catalog.ModelID) {
	m := record.Move{Model: id.Model, Version: id.Version, To: 1}
	if id.Model == p.scenario.ModelID(0).Model {
		m.Model = ""
	}
	p.move("refresh of "+record.Kind(id.Model), m, admin.Change{Rollout: &admin.Rollout{Model: id.Model, Version: id.Version, Canary: new(0.0)}})
}

// describeModels adds each model's rating, zones and rollout to a version that has its pool.
func describeModels(v *record.Version, c *store.Config) {
	first := c.Settings.Catalog.First().Model
	v.Models = map[string]record.Model{}
	for i := range c.Settings.Models {
		m := &c.Settings.Models[i]
		if m.Open() {
			v.Models[first] = record.Model{RatedQPS: v.RatedQPS}
			continue
		}
		v.Models[m.Name] = record.Model{RatedQPS: c.ModelRating(m), Rollout: describeRollout(m), Zones: zonesOfCopies(c, m)}
		if i == 0 {
			first, v.Rollout = m.Name, v.Models[m.Name].Rollout
		}
	}
	if c.Settings.SharesMachines {
		return
	}
	for _, g := range v.Pool {
		t, name := c.Settings.Catalog.Type(g.Type), first
		if _, tag := catalog.Untagged(g.Type); tag != "" {
			name = catalog.ParseModelID(tag).Model
		}
		serves := g.State == string(store.Serving) || g.State == string(store.Warned)
		zoned := t != nil && t.Zone != ""
		if m := v.Models[name]; serves && zoned && !slices.Contains(m.Zones, t.Zone) {
			m.Zones = append(m.Zones, t.Zone)
			slices.Sort(m.Zones)
			v.Models[name] = m
		}
	}
}

// zonesOfCopies lists the zones in which shared machines hold a model. Of its versions with weight, it takes the one in fewest.
func zonesOfCopies(c *store.Config, m *store.Model) (fewest []string) {
	for _, v := range m.Versions {
		var zones []string
		for name := range c.Rating.Versions[v.Tag].Healthy {
			if t := c.Settings.Catalog.Type(name); t != nil && t.Zone != "" && !slices.Contains(zones, t.Zone) {
				zones = append(zones, t.Zone)
			}
		}
		if v.Weight > 0 && (fewest == nil || len(zones) < len(fewest)) {
			fewest = zones
		}
	}
	slices.Sort(fewest)
	return fewest
}

func describeRollout(m *store.Model) record.Rollout {
	r, rolled := m.Rollout, m.Version(m.Rollout.Version)
	if rolled == nil {
		return record.Rollout{}
	}
	share := func(weight int) float64 { return float64(weight) / config.WholeWeight }
	return record.Rollout{Version: r.Version, Phase: string(r.Phase), Before: share(rolled.Before), Goal: share(rolled.Goal), To: share(r.Weight), Cause: r.Cause}
}

// Unplayed says what a scenario allows that the cluster makes no use of.
func Unplayed(s *scenario.Scenario) (notes []string) {
	if s.Models != nil && !store.CanShare(&s.Catalog, s.FirstModels) {
		notes = append(notes, "each machine holds one version of one model, so memory_gb and models.load play no part, and a new version needs a boot")
	}
	return notes
}
