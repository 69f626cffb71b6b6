// Package mocktriton stands in for Triton's model repository in tests, by REST and gRPC.
//
// Its invariant is that it is no kinder than Triton. A call names a model and never a version, the version_policy picks only the newest
// version unless it says otherwise, one version that fails makes the whole load fail, calls on one model wait for each other, and
// an unload is answered before the memory is free. A model's versions share its configuration. A load does nothing unless a file
// has changed since the last one, or it brings a configuration. An ensemble loads its steps, and is unloaded with any of them.
// Options.Dialect gives it KServe's or MLServer's habits instead.
//
// A repository is a folder with MODEL/VERSION/model.json for each version, and perhaps MODEL/config.json. So a server in a
// process of its own can serve it too.
package mocktriton

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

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
	// AssertsOnBadQueries has a first feature under -100 set Server.Poisoned.
	AssertsOnBadQueries Fault = "trips a device-side assert on bad queries"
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
	// Instances stands for the settings that change no answer.
	Instances int       `json:"instance_group,omitempty"`
	Ensemble  *Ensemble `json:"ensemble_scheduling,omitempty"`
}

// Ensemble lists the models that an ensemble needs. Its scores come from its own Weights.
type Ensemble struct {
	Steps []Step `json:"step"`
}

// Step is one of those.
type Step struct {
	Model string `json:"model_name"`
}

func (c Config) steps() (models []string) {
	if c.Ensemble != nil {
		for _, step := range c.Ensemble.Steps {
			models = append(models, step.Model)
		}
	}
	return models
}

func (c Config) sameButForPolicy(other Config) bool {
	return c.Backend == other.Backend && c.Bias == other.Bias && slices.Equal(c.steps(), other.steps())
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

// contents returns all of a model's files as one text, which stands for the times at which they were changed.
func (r Repository) contents(model string) (all string) {
	for _, pattern := range []string{"config.json", "*/model.json"} {
		paths, _ := filepath.Glob(filepath.Join(string(r), model, pattern)) // the patterns are well formed
		for _, path := range paths {
			text, _ := os.ReadFile(path) // a load reports that
			all += path + string(text)
		}
	}
	return all
}
