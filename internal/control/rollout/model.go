// Package rollout divides one model's shoppers among its versions, and moves them from one version to another.
//
// Its invariant is that the weights of a model that serves always sum to config.WholeWeight, and that a version gains weight only
// as far as its machines are rated for, unless those that lose it could carry even less. A rollout only sets each version's goal.
// The rest follows from two rules that hold in every round:
//
//   - Machines are wanted for the greater of a version's weight and its goal (Model.Planned).
//   - Weights move towards the goals as far as the ratings of the machines that serve allow (Driver.Advance).
//
// So the new version grows with the spare money, its weight follows, the old version's machines are released, and their
// money pays for the next wave. The weights and the rating are saved together, so a new leader simply carries on.
//
// The package knows a version's machines only as a Capacity, and nothing of how they are rented.
package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/shoppers"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/pool"
)

// Model is one model that the cluster serves. The first is the default one, for queries that name none.
type Model struct {
	Name string `json:"name"`
	// Aliases are as in config.Model.
	Aliases []string `json:"aliases,omitempty"`
	// Features and Bytes are as in a catalog.
	Features int           `json:"features,omitempty"`
	Bytes    catalog.Bytes `json:"bytes,omitzero"`
	// Traffic is nil for the first model, whose traffic is in the cluster's own settings, unless the models share machines.
	Traffic  *pool.Traffic `json:"traffic,omitempty"`
	Versions []Version     `json:"versions"`
	Rollout  Rollout       `json:"rollout,omitzero"` // the latest
	// TakenBack names the versions that were rolled back, or left for an earlier one, as of the latest rollout's start. The oldest is first.
	TakenBack []string `json:"taken_back,omitempty"`
	// Ended names the arms that were taken back in a step, and have since been ended. A restore can tell that from the step by nothing else.
	Ended []string `json:"ended,omitempty"`
	// Proven names the versions that have had all the queries and weren't taken back, as of then too. The oldest is first.
	Proven []string `json:"proven,omitempty"`
	// HadOthers is as in config.Model.
	HadOthers bool `json:"had_others,omitempty"`
	// Canary, a share of the shoppers, and Bake are how a file asks for its new versions to be rolled out. Nil stands for the default.
	Canary *float64       `json:"canary,omitempty"`
	Bake   *time.Duration `json:"bake,omitempty"`
	// LeastAgreement, if over 0, is what a canary's rank order must reach before it gets a shopper. See agreement.go.
	LeastAgreement float64 `json:"least_agreement,omitempty"`
	// Share is its declared part of a demand that several models have in common. It is 0 if its demand is its own.
	Share float64 `json:"share,omitempty"`
	// GivenShare is its Share as a file gave it, before the shares were scaled to sum to 1.
	GivenShare float64 `json:"given_share,omitempty"`
	// Unshared is the share of its queries that take a call each, though its others are merged.
	Unshared float64 `json:"unshared,omitempty"`
	// HeldFeatures takes the place of Features once shared machines hold the model, and have said how many it takes. It is 0 if
	// a restore has found that an open model's machines may take another number.
	HeldFeatures *int `json:"held_features,omitempty"`
	// MinZones is as in a Footprint.
	MinZones int `json:"min_zones,omitempty"`
	// HoldQPS is the rating to keep while versions share the model's queries, if it has no demand or isn't rated for it.
	HoldQPS float64 `json:"hold_qps,omitempty"`
	// Spread was last measured while it had several versions.
	Spread Spread `json:"spread,omitempty"`
	// Control names the version that experiments take their shoppers from. Read it with control.
	Control string `json:"control,omitempty"`
	// Seed is as in a shoppers.Split, and Salt as in a config.Model.
	Seed uint64 `json:"seed,omitempty"`
	Salt uint64 `json:"salt,omitempty"`
}

// Version is one version of a Model. Its weights are parts of config.WholeWeight.
type Version struct {
	Version string `json:"version"`
	Tag     string `json:"tag,omitempty"` // of its types
	// Weight is its part of the queries that name no version. Goal is where the leader is moving that, and Before is what
	// it was before the latest rollout.
	Weight int `json:"weight,omitempty"`
	Goal   int `json:"goal,omitempty"`
	Before int `json:"before,omitempty"`
	// Places and PlacesBefore go with Weight and Before, and PlacesSettled is as in shoppers.Split. Read them with Model.split, and move them with Model.setWeights.
	Places        shoppers.Places `json:"places,omitzero"`
	PlacesBefore  shoppers.Places `json:"places_before,omitzero"`
	PlacesSettled shoppers.Places `json:"places_settled,omitzero"`
	// Ahead is the weight that it gained, or lost if negative, only because the versions that lose were short of machines.
	// That move is undone if their machines come back.
	Ahead int `json:"ahead,omitempty"`
	// DemandQPS is the rate to rent for beyond its weight, for the queries that name it.
	DemandQPS float64 `json:"demand_qps,omitempty"`
	// Shadow is the share of the model's queries that a file has asked it to get a copy of. Read it with Model.ShadowOf.
	Shadow float64 `json:"shadow,omitempty"`
	// WasShadow says that it has had no weight since it was a shadow. Read it with Model.IsApart.
	WasShadow bool `json:"was_shadow,omitempty"`
	// Features takes the place of its model's, if its catalog has another number.
	Features *int `json:"features,omitempty"`
	// MemoryGB is as in a Footprint.
	MemoryGB float64 `json:"memory_gb,omitempty"`
	// Settings are its own, where it shares machines.
	Settings wire.ModelSettings `json:"settings,omitzero"`
	// Cost is how many times as long as the catalog says its queries take on shared machines. 0 stands for 1.
	Cost float64 `json:"cost,omitempty"`
	// Bytes is what its queries carry, if the model's versions differ in that. The model's Bytes is then the most of those in use.
	Bytes *catalog.Bytes `json:"bytes,omitempty"`
	// Configs has the digests of the server configurations that it may run with, by wire.ConfigKey. See package configs. The map is
	// replaced, and never changed in place.
	Configs map[string]wire.Digests `json:"configs,omitempty"`
	// Profiled says that its profiles came with a rollout, so a cloud's own catalog doesn't describe it.
	Profiled bool `json:"profiled,omitempty"`
	// Unconfirmed says that an earlier release may have saved it under another name than the one that its machines load.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// ByName marks a first version that its machines' own catalog may not describe, so that they must be told its name.
	ByName bool `json:"by_name,omitempty"`
	// Dark says that it was listed only for the queries that name it, and has had no rollout since.
	Dark bool `json:"dark,omitempty"`
	// Retired says that it leaves the list once its rented machines have gone.
	Retired bool `json:"retired,omitempty"`
}

// Footprint is what a model takes of machines that it shares with others.
type Footprint struct {
	// MemoryGB is the size of one copy of a version.
	MemoryGB float64 `json:"memory_gb,omitempty"`
	// MinZones is the fewest zones that the model must serve from. 0 stands for 1.
	MinZones int `json:"min_zones,omitempty"`
}

// Phase is how far a rollout has come.
type Phase string

// The phases.
const (
	Canary      Phase = "canary" // the version has a small weight, and is compared with the others
	Shifting    Phase = "shifting"
	Done        Phase = "done"
	RollingBack Phase = "rolling back"
	RolledBack  Phase = "rolled back"
)

// Rollout is the move of a model's weights to one version.
type Rollout struct {
	Version string        `json:"version"`
	Weight  int           `json:"weight"` // that the version has at the end
	Bake    time.Duration `json:"bake,omitempty"`
	Phase   Phase         `json:"phase"`
	// Baked is how much of Bake the canary is known to have served well. Passed is its goal when it passed.
	Baked  time.Duration `json:"baked,omitempty"`
	Passed int           `json:"passed,omitempty"`
	// Agreed says that the canary has reached its model's LeastAgreement.
	Agreed bool `json:"agreed,omitempty"`
	// Untried says that it has had no canary, and has yet to show that it takes the callers' queries. See firstwave.go.
	Untried bool `json:"untried,omitempty"`
	// Standard is what a new leader compares the canary's outputs with, beside the others' later answers.
	Standard Standard `json:"standard,omitzero"`
	// Now says that a rollback gives a version all its weight as soon as it has a machine.
	Now bool `json:"now,omitempty"`
	// Cause says why the leader rolled it back, unless an operator did.
	Cause string `json:"cause,omitempty"`
}

// Active reports whether the weights are still on their way.
func (r *Rollout) Active() bool {
	return r.Phase == Canary || r.Phase == Shifting || r.Phase == RollingBack
}

// ID returns the version's NAME/VERSION.
func (m *Model) ID(v *Version) string { return m.Name + "/" + v.Version }

// Version returns the version with that name, or nil.
func (m *Model) Version(name string) *Version {
	if i := slices.IndexFunc(m.Versions, func(v Version) bool { return v.Version == name }); i >= 0 {
		return &m.Versions[i]
	}
	return nil
}

// Tags returns its versions' tags.
func (m *Model) Tags() (tags []string) {
	for _, v := range m.Versions {
		tags = append(tags, v.Tag)
	}
	return tags
}

// Heaviest returns the version with the highest goal.
func (m *Model) Heaviest() *Version {
	heaviest := slices.MaxFunc(m.Versions, func(a, b Version) int { return cmp.Or(a.Goal-b.Goal, a.Weight-b.Weight) })
	return m.Version(heaviest.Version)
}

// Percent writes a weight as a share of the queries.
func Percent(weight int) string { return fmt.Sprintf("%g%%", float64(weight)*100/config.WholeWeight) }

// NewOpen returns a model whose one version is open. Its name may be empty, until a machine has run a real model.
func NewOpen(name string, c *catalog.Catalog) Model {
	return Model{Name: name, Features: c.Features, Bytes: c.Bytes, Versions: []Version{{Weight: config.WholeWeight, Goal: config.WholeWeight}}}
}

// Open reports whether the model's one version has no name, and so stands for whichever versions its workers run. The default
// model of a cluster that was founded without a list is open until the first rollout.
func (m *Model) Open() bool { return len(m.Versions) == 1 && m.Versions[0].Version == "" }

// Clone returns a copy that may be changed.
func (m *Model) Clone() *Model {
	c := *m
	c.Versions = slices.Clone(m.Versions)
	return &c
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

// New returns a model whose one version has all its queries, and a tag of its own.
func New(id catalog.ModelID, c *catalog.Catalog, t *pool.Traffic) Model {
	const all = config.WholeWeight
	return Model{
		Name: id.Model, Features: c.Features, Bytes: c.Bytes, Traffic: t, Rollout: Rollout{Version: id.Version, Weight: all, Phase: Done},
		Versions: []Version{{Version: id.Version, Tag: id.String(), Weight: all, Goal: all, Before: all}},
	}
}
