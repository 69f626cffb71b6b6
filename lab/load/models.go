package load

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/sample"
	"larkspur/lab/scenario"
	"larkspur/lab/twotower"
)

// modelMix draws a query's model.
type modelMix struct {
	upTo  []float64 // the sum of the first shares up to each model
	swaps []scenario.Swap
}

// newModelMix returns nil if there is only one model.
func newModelMix(s *scenario.Scenario) *modelMix {
	if s.ModelCount() == 1 {
		return nil
	}
	m := &modelMix{s.FirstModelShares(), s.Swaps()}
	for i := 1; i < len(m.upTo); i++ {
		m.upTo[i] += m.upTo[i-1]
	}
	return m
}

// pick returns the index of the model for a query that is due at t. It follows from the draw alone.
func (m *modelMix) pick(draw uint64, t time.Duration) uint16 {
	next := func() float64 {
		draw = sample.Scramble(draw)
		return float64(draw>>11) / (1 << 53)
	}
	model, _ := slices.BinarySearch(m.upTo[:len(m.upTo)-1], next())
	for i := range m.swaps {
		swap := &m.swaps[i]
		if side := slices.Index(swap.Models[:], model); side >= 0 && next() < swap.Progress(t) {
			model = swap.Models[1-side]
		}
	}
	return uint16(model)
}

// targetsOf returns the wire.Query.ModelVersion that asks for each model. The first is the cluster's default, or its pipeline.
func targetsOf(s *scenario.Scenario) []uint64 {
	targets := make([]uint64, s.ModelCount())
	for i := range targets {
		if i > 0 || s.Pipeline() != nil {
			targets[i] = wire.Target(s.Callee(i), "")
		}
	}
	return targets
}

// versionsOf maps each simulated model version that a scenario ever has to the index of its model.
func versionsOf(s *scenario.Scenario) map[wire.Model]uint16 {
	versions, indexes := map[wire.Model]uint16{twotower.Model: 0}, map[string]uint16{}
	for i, id := range s.FirstModels {
		indexes[id.Model] = uint16(i)
		versions[wire.Model{Name: id.Model, Version: id.Version}] = uint16(i)
	}
	for r := range s.Refreshes() {
		versions[wire.Model{Name: r.Model, Version: r.Version}] = indexes[r.Model]
	}
	for _, e := range s.Events {
		if r := e.Rollout; r != nil && s.Pipeline() != nil {
			versions[wire.Model{Name: s.ModelID(0).Model, Version: r.Version}] = 0
		} else if r != nil {
			versions[wire.Model{Name: r.Model, Version: r.Version}] = 0
		}
	}
	return versions
}

// scoresFor reports whether a model version may score the queries for the model with that index.
func (p *playing) scoresFor(version *wire.Model, model uint16) bool {
	if model == 0 && *version == twotower.Model { // nearly every answer, which needs no look-up
		return true
	}
	owner, known := p.versions[*version]
	return known && owner == model
}

// modelOf returns the name of a version's model, or nothing if the scenario never has that version.
func (p *playing) modelOf(version wire.Model) string {
	if _, known := p.versions[wire.Model{Name: version.Name, Version: version.Version}]; known {
		return version.Name
	}
	return ""
}

// splits reports whether more than one model version may score the run's queries.
func (p *playing) splits() bool { return len(p.versions) > 1 }
