package gateway

import (
	"cmp"
	"fmt"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

// divide gives each model a State of its own, which has only that model's defaults and machines.
func (s *State) divide(old *State) {
	if s.Routes == nil || s.Routes.Model("") == nil { // so the default model can only be known by its machines
		s.Routes = &config.Routes{Models: []config.Model{s.openModel("")}}
	}
	routes := s.Routes
	s.byName = map[string]*State{}
	for i := range routes.Models {
		s.addPart(&routes.Models[i], i == 0)
	}
	first := s.byName[routes.Models[0].Name]
	for _, m := range s.known {
		if first.listed.Unnamed && s.byName[m.Name] == nil { // it goes by its machines' names too
			s.addPart(new(s.openModel(m.Name)), true)
		}
	}
	for dispatcher, served := range s.Models {
		for _, m := range served {
			first.addIfRun(dispatcher, m)
			if part := s.byName[m.Name]; part != nil && part != first {
				part.addIfRun(dispatcher, m)
			}
		}
	}
	for name, part := range s.byName {
		if name == part.listed.Name {
			part.remember(cmp.Or(old, new(State)).byName[name])
		}
	}
	for i := range routes.Pipelines {
		s.addPipeline(&routes.Pipelines[i])
	}
}

func (s *State) openModel(name string) config.Model {
	m := config.OpenModel(name, &catalog.Catalog{Features: s.Features})
	m.Deadline, m.Aliases = s.Deadline, nil
	return m
}

func (s *State) addPart(m *config.Model, isDefault bool) {
	part := &State{Features: m.Features, Deadline: m.Deadline, Models: map[string][]wire.Model{}, listed: m}
	if !isDefault {
		part.key = m.Name
	}
	for _, name := range append([]string{m.Name}, m.Aliases...) {
		s.byName[name] = part
	}
}

func (s *State) addIfRun(dispatcher string, m wire.Model) {
	if s.listed.RunBy(m) {
		s.Models[dispatcher] = append(s.Models[dispatcher], m)
	}
}

// model returns the name of a part's model. It is empty for a default model whose name only the cells know.
func (s *State) model() string {
	if s.listed.Unnamed {
		return ""
	}
	return s.listed.Name
}

// of returns the state of a model, or an empty one if there is no such model.
func (s *State) of(name string) *State {
	if part := s.byName[name]; part != nil {
		return part
	}
	return new(State)
}

// checkListed checks a version of a listed model, if one is given.
func (s *State) checkListed(name, version string) *failure {
	for _, v := range s.listed.Versions {
		if version == "" {
			return nil
		}
		if v.Version == version && (!v.Dormant || s.runs(version)) {
			return nil
		}
	}
	return notFound.because(fmt.Sprintf("no machine runs version %.64q of %q; the versions are %q", version, name, s.versions()))
}

// runs reports whether some machine runs a version, or with "", any that answers callers.
func (s *State) runs(version string) bool {
	return len(route.ForCallers(s.served(), s.listed, version)) > 0
}

// checkDescribed fails for a listed model or version whose tensors no machine has stated. Any description would be made up.
func (s *State) checkDescribed(version string) *failure {
	if s.listed != nil && !s.listed.Open() && len(s.candidates(version)) == 0 {
		return unavailable.because(route.ErrNotServing.Error())
	}
	return nil
}

// hasMachines reports false for a listed model or version that no machine runs.
func (g *Gateway) hasMachines(name, version string) bool {
	s := g.state.Load().of(name)
	return s.listed == nil || s.listed.Open() || s.runs(version)
}
