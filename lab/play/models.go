package play

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/controller"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

const (
	// setupPatience is how long a change before time 0 is tried again. An election is over well within it, so an error that
	// outlasts it is the cluster's last word.
	setupPatience = 10 * time.Second
	// settleTime is how long no version must be saved for a pool that is being divided among models to count as final.
	settleTime = 10 * time.Second
	// setupBoots is how many boots in a row that division may take, when the budget is too tight to rent all at once.
	setupBoots = 4
)

// checkModels says why a cluster can't play the scenario's models, if it can't.
func checkModels(s *scenario.Scenario, simulated bool) error {
	switch {
	case s.ModelCount() == 1 && (s.Models == nil || s.Models.RefreshEvery == 0):
		return nil
	case !simulated && slices.ContainsFunc(s.Actual.Types, func(t catalog.Type) bool { return len(t.Start) > 0 }):
		return errors.New("models: the scenario's models are simulated ones, and its catalog starts a real model's server")
	case s.DemandQPS == 0:
		return errors.New("models: a cluster rents machines for each model and version by its demand, so it needs demand_qps as a rate or auto, and no fixed pool")
	}
	return nil
}

// setupChange is one thing that the operator does before time 0.
type setupChange struct {
	what   string
	change admin.Change
}

// addModels gives a new cluster the scenario's other models, as an operator would, and each model its share of the demand.
// The demands stay fixed until the machines have booted, since no load comes meanwhile.
func (p *Player) addModels(next func()) {
	s := p.scenario
	var changes []setupChange
	for index, share := range s.FirstModelShares() {
		id, c := s.ModelID(index), admin.Change{DemandQPS: new(share * s.DemandQPS)}
		if index > 0 {
			c.Rollout = &admin.Rollout{Model: id.Model, Version: id.Version}
		}
		changes = append(changes, setupChange{fmt.Sprintf("model %d of the scenario's %d", index+1, s.ModelCount()), c})
	}
	p.Say("adding %d models, whose machines must boot", s.ModelCount()-1)
	p.setUp(changes, p.env.Now()+setupPatience, next)
}

// followLoads undoes addModels' fixed demands, if the scenario's is automatic.
func (p *Player) followLoads(next func()) {
	s := p.scenario
	var changes []setupChange
	for index := 0; s.AutoDemand && s.ModelCount() > 1 && index < s.ModelCount(); index++ {
		name := s.ModelID(index).Model
		changes = append(changes, setupChange{"an automatic demand for " + name, admin.Change{Model: name, AutoDemand: true}})
	}
	p.setUp(changes, p.env.Now()+setupPatience, next)
}

// setUp saves changes one after another. The first may be tried until giveUp.
func (p *Player) setUp(changes []setupChange, giveUp time.Duration, next func()) {
	if len(changes) == 0 {
		next()
		return
	}
	p.stage.Change(changes[0].change, func(err error) {
		switch {
		case err == nil:
			p.setUp(changes[1:], p.env.Now()+setupPatience, next)
		case p.env.Now() < giveUp:
			p.after(retryEvery, func() { p.setUp(changes, giveUp, next) })
		default:
			p.Fail(fmt.Errorf("the cluster won't take %s: %w", changes[0].what, err))
		}
	})
}

// missingModel says what keeps a pool that is being divided among models from being final, or nothing.
func (p *Player) missingModel() string {
	if !p.modelsAdded {
		return ""
	}
	v := p.latest()
	for index := range p.scenario.ModelCount() {
		if name := p.scenario.ModelID(index).Model; v.Models[name].RatedQPS == 0 {
			return fmt.Sprintf("model %s is rated for no load, and each model needs machines of its own", name)
		}
	}
	if p.env.Now()-v.At < settleTime {
		return "the pool is still being divided among the models"
	}
	return ""
}

// patience is how long the pool may take to be ready.
func (p *Player) patience() time.Duration {
	var boot time.Duration
	for _, t := range p.scenario.Actual.Types {
		if p.modelsAdded {
			boot = max(boot, t.Boot)
		}
	}
	var count time.Duration // a new cluster rents nothing until the listings must have caught up
	if h := p.scenario.Cloud; h != nil {
		count = h.ListLag + h.LateBy
	}
	return startLimit + count + setupBoots*boot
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
func describeModels(v *record.Version, c *controller.Config) {
	first := c.Settings.Catalog.First().Model
	v.Models = map[string]record.Model{}
	for i := range c.Settings.Models {
		m := &c.Settings.Models[i]
		if m.Open() {
			v.Models[first] = record.Model{RatedQPS: v.RatedQPS}
			continue
		}
		v.Models[m.Name] = record.Model{RatedQPS: c.ModelRating(m), Rollout: describeRollout(m)}
		if i == 0 {
			first, v.Rollout = m.Name, v.Models[m.Name].Rollout
		}
	}
	for _, g := range v.Pool {
		t, name := c.Settings.Catalog.Type(g.Type), first
		if _, tag := catalog.Untagged(g.Type); tag != "" {
			name = catalog.ParseModelID(tag).Model
		}
		serves := g.State == string(controller.Serving) || g.State == string(controller.Warned)
		if m := v.Models[name]; serves && t != nil && t.Zone != "" && !slices.Contains(m.Zones, t.Zone) {
			m.Zones = append(m.Zones, t.Zone)
			slices.Sort(m.Zones)
			v.Models[name] = m
		}
	}
}

func describeRollout(m *controller.Model) record.Rollout {
	r, rolled := m.Rollout, m.Version(m.Rollout.Version)
	if rolled == nil {
		return record.Rollout{}
	}
	share := func(weight int) float64 { return float64(weight) / config.WholeWeight }
	return record.Rollout{Version: r.Version, Phase: string(r.Phase), Before: share(rolled.Before), Goal: share(rolled.Goal), To: share(r.Weight), Cause: r.Cause}
}

// Unplayed says what a scenario allows that the cluster makes no use of.
func Unplayed(s *scenario.Scenario) (notes []string) {
	if s.Models != nil {
		notes = append(notes, "each machine holds one version of one model, so memory_gb and models.load play no part, and a new version needs a boot")
	}
	return notes
}
