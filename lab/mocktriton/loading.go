package mocktriton

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"
)

// unloadTakes is how long a version keeps its memory after it has been unloaded, by default.
const unloadTakes = 100 * time.Millisecond

// model is what a server has loaded of one model. Server.mu guards all but turn.
type model struct {
	turn      lock   // held through a load or an unload
	given     Config // as the file or the call had it, before the server completed it
	files     string // as they were at its latest load
	asStep    bool   // an ensemble was the first to load it
	downloads int
	calls     uint64 // since its configuration last changed
	ready     map[int]Weights
	unloading map[int]time.Time // until when
}

var errNoControl = errors.New("explicit model load / unload is not allowed")

func (s *Server) model(name string) *model {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.models[name] == nil {
		s.models[name] = &model{turn: newLock(), unloading: map[int]time.Time{}}
	}
	return s.models[name]
}

// Load loads a model as a client's call does. Unless override is empty, it takes the place of the whole configuration.
func (s *Server) Load(name, override string) error {
	if s.Blocks {
		s.thread.Lock()
		defer s.thread.Unlock()
	}
	return s.load(name, override, false)
}

func (s *Server) load(name, override string, asStep bool) error {
	m, config, files := s.model(name), Config{}, s.Repository.contents(name)
	m.turn.Lock()
	defer m.turn.Unlock()
	switch {
	case s.Dialect == MLServer:
		config.Policy.All = new(struct{})
	case override == "" && files == m.files && len(m.ready) > 0: // even if an override has taken the file's place since
		return nil
	case override == "":
		_ = s.Repository.read(&config, name, "config.json") // a model needs none
	case json.Unmarshal([]byte(override), &config) != nil || config.Backend == "":
		return errors.New("invalid config override")
	}
	for _, step := range config.steps() {
		if err := s.load(step, "", true); err != nil {
			return err
		}
	}
	ready, err := s.readVersions(name, m, config)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(m.ready) == 0 {
		m.asStep = asStep
	}
	m.files = files
	s.replace(m, config, ready)
	return nil
}

// readVersions reads the versions that a configuration picks, beside those that serve. It keeps one that is loaded already, if
// its configuration has changed only in its policy.
func (s *Server) readVersions(name string, m *model, config Config) (map[int]Weights, error) {
	ready, copies := map[int]Weights{}, 0
	for _, version := range s.Repository.pick(name, config.Policy) {
		w := Weights{}
		if err := s.Repository.read(&w, name, strconv.Itoa(version), "model.json"); err != nil {
			return nil, err
		}
		ready[version] = w
		if old, loaded := m.ready[version]; loaded && old == w && config.sameButForPolicy(m.given) && s.Dialect != MLServer {
			continue
		}
		copies++
		if err := s.bring(name, version, w, copies); err != nil {
			return nil, err
		}
	}
	if len(ready) == 0 {
		return nil, fmt.Errorf("at least one version must be available under the version policy of model '%s'", name)
	}
	return ready, nil
}

// bring reads one version into memory, as the latest of so many copies that its load has made.
func (s *Server) bring(name string, version int, w Weights, copies int) error {
	copies += len(s.Index())
	s.mu.Lock()
	s.peak = max(s.peak, copies)
	s.models[name].downloads++
	s.mu.Unlock()
	switch w.Fault {
	case CrashesInLoad:
		s.crash()
		<-s.closed
	case HangsInLoad:
		<-s.closed
	case FailsToLoad:
		return fmt.Errorf("version %d is at UNAVAILABLE state: its file is damaged", version)
	}
	if s.Download != nil {
		return s.Download(name, version)
	}
	return nil
}

// Peak returns the most copies of versions that have taken memory at once.
func (s *Server) Peak() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.peak
}

// Downloads returns how many times a version of a model has been read.
func (s *Server) Downloads(name string) int {
	m := s.model(name)
	s.mu.Lock()
	defer s.mu.Unlock()
	return m.downloads
}

// Running returns the configuration that a model was last given, without its policy.
func (s *Server) Running(name string) Config {
	m := s.model(name)
	s.mu.Lock()
	defer s.mu.Unlock()
	config := m.given
	config.Policy = Policy{}
	return config
}

// Unload unloads every version of a model, and the ensembles that have it as a step, as a client's call does.
func (s *Server) Unload(name string) { s.unload(name, false) }

// unload with steps also unloads those that came with an ensemble, and that no other needs.
func (s *Server) unload(name string, steps bool) {
	m := s.model(name)
	m.turn.Lock()
	s.mu.Lock()
	config := m.given
	s.replace(m, Config{}, nil)
	next := s.usersOf(name)
	for _, step := range config.steps() {
		if steps && s.models[step].asStep && len(s.usersOf(step)) == 0 {
			next = append(next, step)
		}
	}
	s.mu.Unlock()
	m.turn.Unlock()
	for _, other := range next {
		s.unload(other, steps)
	}
}

func (s *Server) usersOf(step string) (ensembles []string) {
	for name, m := range s.models {
		if slices.Contains(m.given.steps(), step) {
			ensembles = append(ensembles, name)
		}
	}
	return ensembles
}

func (s *Server) replace(m *model, config Config, ready map[int]Weights) {
	for version := range m.ready {
		if _, stays := ready[version]; !stays && s.Dialect == Triton {
			m.unloading[version] = time.Now().Add(cmp.Or(s.UnloadTakes, unloadTakes))
		}
	}
	if !config.sameButForPolicy(m.given) {
		m.calls = 0
	}
	m.given, m.ready = config, ready
}

// order is a client's load or unload.
type order struct {
	load           bool
	name, override string
	steps          bool // unload_dependents
}

func (s *Server) control(o order) error {
	switch {
	case s.Fixed && s.Dialect == KServe:
		return fmt.Errorf("Model with name %s is not ready.", o.name) //nolint:staticcheck // KServe's words
	case s.Fixed:
		return errNoControl
	case !o.load:
		s.unload(o.name, o.steps)
		return nil
	}
	err := s.Load(o.name, o.override)
	if err != nil && s.Dialect == KServe {
		return fmt.Errorf("Model with name %s is not ready. Error type: <class 'OSError'> error msg: %w", o.name, err) //nolint:staticcheck // the same
	}
	return err
}

// Entry is one line of the repository's index.
type Entry struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	State   string `json:"state"`
}

// Index lists the versions that take memory, in order.
func (s *Server) Index() (index []Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.models)) {
		for _, version := range slices.Sorted(maps.Keys(s.models[name].ready)) {
			index = append(index, Entry{name, strconv.Itoa(version), "READY"})
		}
		for version, until := range s.models[name].unloading {
			if time.Now().Before(until) {
				index = append(index, Entry{name, strconv.Itoa(version), "UNLOADING"})
			}
		}
	}
	return index
}
