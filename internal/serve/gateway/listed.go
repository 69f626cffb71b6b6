package gateway

import (
	"fmt"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

// divide gives each model a State of its own, which has only that model's defaults and machines.
func (s *State) divide(old *State) {
	s.byName = map[string]*State{}
	if s.Routes == nil || len(s.Routes.Models) == 0 {
		s.divideUnlisted()
		return
	}
	for i := range s.Routes.Models {
		m := &s.Routes.Models[i]
		part := s.part(m.Name)
		part.Features, part.Deadline, part.listed = m.Features, m.Deadline, m
		if i > 0 {
			part.key = m.Name
		}
		part.remember(nil)
		if len(part.known) == 0 && old != nil && old.byName[m.Name] != nil {
			part.known = old.byName[m.Name].known
		}
		for _, name := range append([]string{m.Name}, m.Aliases...) {
			s.byName[name] = part
		}
	}
}

// divideUnlisted is divide where no models are listed. Machines then run one model, or several only until the
// controllers have saved which. Until then the default one is that with the default name, or else the only one.
func (s *State) divideUnlisted() {
	var names []string
	for _, m := range s.known {
		if m.Real || m.Name != Model { // simulated machines are all of the default model
			names = append(names, m.Name)
		}
	}
	names = slices.Compact(names)
	several := len(names) > 1 && slices.ContainsFunc(s.known, func(m wire.Model) bool { return m.Real })
	if s.Routes != nil && s.Routes.Sole != "" {
		names, several = []string{s.Routes.Sole}, false
	}
	for _, name := range names {
		part := s.part(name)
		part.known, s.byName[name] = route.Candidates(s.known, s.Routes, name, ""), part
	}
	switch {
	case several:
	case s.Routes != nil && s.Routes.Sole != "":
		s.byName[Model] = s.byName[s.Routes.Sole]
	default:
		part := s.part("")
		part.known, s.byName[Model] = s.known, part
	}
}

// part returns a state with one sole model, and its machines.
func (s *State) part(name string) *State {
	part := &State{Features: s.Features, Deadline: s.Deadline, Models: map[string][]wire.Model{}, Routes: &config.Routes{Sole: name}}
	for dispatcher, served := range s.Models {
		part.Models[dispatcher] = route.Candidates(served, s.Routes, name, "")
	}
	return part
}

// model returns the name of a part's model. It is empty for a default model whose name only the cells know.
func (s *State) model() string { return s.Routes.Sole }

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
		if version == "" || (v.Version == version && (!v.Dormant || s.runs(version))) {
			return nil
		}
	}
	return notFound.because(fmt.Sprintf("no machine runs version %.64q of %q; the versions are %q", version, name, s.versions()))
}

// runs reports whether some machine runs a version, or with "", any.
func (s *State) runs(version string) bool {
	return slices.ContainsFunc(s.served(), func(m wire.Model) bool { return version == "" || m.Version == version })
}

// hasMachines reports false for a listed model or version that no machine runs.
func (g *Gateway) hasMachines(name, version string) bool {
	s := g.state.Load().of(name)
	return s.listed == nil || s.runs(version)
}
