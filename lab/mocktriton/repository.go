// Package mocktriton stands in for Triton's model repository in tests, by REST and gRPC.
//
// Its invariant is that it is no kinder than Triton. A call names a model and never a version, the version_policy picks only the newest
// version unless it says otherwise, one version that fails makes the whole load fail, calls on one model wait for each other, and
// an unload is answered before the memory is free.
//
// A repository is a folder with MODEL/VERSION/model.json for each version, and perhaps MODEL/config.json. So a server in a
// process of its own can serve it too.
package mocktriton

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"
)

// unloadTakes is how long a version keeps its memory after it has been unloaded.
const unloadTakes = 100 * time.Millisecond

// Weights is one version's file.
type Weights struct {
	Offset float32 // a product's score is its first feature plus this
	// Input names the FP32 input, and Width is its second dimension. They default to "features" and 2.
	Input string
	Width int
	// A batch takes PerCall, and PerProduct for each of its rows.
	PerCall, PerProduct time.Duration
	Fault               Fault
}

// Fault is what is wrong with a version.
type Fault string

// The faults. A real query is one with a first feature over 100, which no probe or trial has.
const (
	FailsToLoad      Fault = "fails to load"
	HangsInLoad      Fault = "hangs in its load"
	CrashesInLoad    Fault = "crashes in its load"
	CrashesOnQueries Fault = "crashes on real queries"
	HangsOnQueries   Fault = "hangs on real queries"
)

// Policy is a model's version_policy. With neither field it picks the newest version.
type Policy struct {
	All      *struct{} `json:"all,omitempty"`
	Specific *struct {
		Versions []int `json:"versions"`
	} `json:"specific,omitempty"`
}

// Config is a model's configuration.
type Config struct {
	Backend string `json:"backend"`
	Policy  Policy `json:"version_policy"`
	// Bias is added to each score. It stands for the settings that change a model's answers, and that a client may know nothing of.
	Bias float32 `json:"bias,omitempty"`
}

// Repository is the path of a repository's folder.
type Repository string

// Put writes one version of a model.
func (r Repository) Put(model string, version int, w Weights) error {
	return write(filepath.Join(string(r), model, strconv.Itoa(version), "model.json"), w)
}

// Configure writes a model's configuration.
func (r Repository) Configure(model string, c Config) error {
	return write(filepath.Join(string(r), model, "config.json"), c)
}

func write(path string, v any) error {
	text, err := json.Marshal(v)
	return errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, text, 0o600))
}

func (r Repository) read(v any, path ...string) error {
	text, err := os.ReadFile(filepath.Join(string(r), filepath.Join(path...)))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, v)
}

// pick returns the versions in a model's folder that a policy picks.
func (r Repository) pick(model string, p Policy) (versions []int) {
	entries, _ := os.ReadDir(filepath.Join(string(r), model)) // a model without a folder has none
	for _, entry := range entries {
		if v, err := strconv.Atoi(entry.Name()); err == nil && (p.Specific == nil || slices.Contains(p.Specific.Versions, v)) {
			versions = append(versions, v)
		}
	}
	if p == (Policy{}) && len(versions) > 0 {
		return []int{slices.Max(versions)}
	}
	return versions
}

// model is what a server has loaded of one model.
type model struct {
	turn      sync.Mutex // held through a load or an unload
	config    Config
	ready     map[int]Weights
	unloading map[int]time.Time // until when
}

var errNoControl = errors.New("explicit model load / unload is not allowed")

func (s *Server) model(name string) *model {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.models[name] == nil {
		s.models[name] = &model{unloading: map[int]time.Time{}}
	}
	return s.models[name]
}

// Load loads a model as a client's call does. Unless override is empty, it takes the place of the whole configuration.
func (s *Server) Load(name, override string) error {
	m, config := s.model(name), Config{}
	m.turn.Lock()
	defer m.turn.Unlock()
	if override == "" {
		_ = s.Repository.read(&config, name, "config.json") // a model needs none
		config.Backend = "mock"
	} else if json.Unmarshal([]byte(override), &config) != nil || config.Backend == "" {
		return errors.New("invalid config override")
	}
	ready := map[int]Weights{}
	for _, version := range s.Repository.pick(name, config.Policy) {
		w := Weights{}
		if err := s.Repository.read(&w, name, strconv.Itoa(version), "model.json"); err != nil {
			return err
		}
		if w.Fault == CrashesInLoad {
			s.crash()
		}
		if w.Fault == HangsInLoad || w.Fault == CrashesInLoad {
			<-s.closed
		}
		if w.Fault == FailsToLoad {
			return fmt.Errorf("version %d is at UNAVAILABLE state: its file is damaged", version)
		}
		ready[version] = w
	}
	if len(ready) == 0 {
		return fmt.Errorf("at least one version must be available under the version policy of model '%s'", name)
	}
	s.replace(m, config, ready)
	return nil
}

// Unload unloads every version of a model, as a client's call does.
func (s *Server) Unload(name string) {
	m := s.model(name)
	m.turn.Lock()
	defer m.turn.Unlock()
	s.replace(m, Config{}, nil)
}

func (s *Server) replace(m *model, config Config, ready map[int]Weights) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for version := range m.ready {
		if _, stays := ready[version]; !stays {
			m.unloading[version] = time.Now().Add(unloadTakes)
		}
	}
	m.config, m.ready = config, ready
}

// control carries out a client's load or unload.
func (s *Server) control(load bool, name, override string) error {
	switch {
	case s.Fixed:
		return errNoControl
	case load:
		return s.Load(name, override)
	}
	s.Unload(name)
	return nil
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
