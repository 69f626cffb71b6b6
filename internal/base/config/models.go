package config

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/shoppers"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// WholeWeight is what the weights of a model's versions sum to. One unit is one place of its shoppers.
const WholeWeight = shoppers.PlaceCount

// Model is one model that a cluster serves.
type Model struct {
	Name string `json:"name"`
	// Aliases are other names that requests may use for it. Only the default model has any.
	Aliases  []string      `json:"aliases,omitempty"`
	Features int           `json:"features,omitempty"` // as in a catalog
	Deadline time.Duration `json:"deadline"`           // of a stock request that names none
	// Workload is what the rating assumes. Clients aren't sent it.
	Workload *catalog.Workload `json:"workload,omitempty"`
	Versions []ModelVersion    `json:"versions"`
	// Salt is mixed into the hash that gives a shopper its place.
	Salt uint64 `json:"salt,omitempty"`
	// Unnamed says that the model is open, and has its catalog's name only until a machine has run a real one.
	Unnamed bool `json:"unnamed,omitempty"`
	// HadOthers says that a real model has had a version that is no longer listed. Read it with TakesOthersInputs.
	HadOthers bool `json:"had_others,omitempty"`
	// Only, if set, has the versions whose machines an open model takes. A restore sets it, since any other may be a shadow.
	Only []string `json:"only,omitempty"`
}

// TakesOthersInputs reports whether callers may send inputs that a version doesn't declare, which it then doesn't get. That never
// ends once a model has had a second version, so no rollback or retirement makes a caller's queries invalid.
func (m *Model) TakesOthersInputs() bool { return len(m.Versions) > 1 || m.HadOthers }

// OpenModel returns a default model whose one version is open. With no name, it is Unnamed.
func OpenModel(name string, c *catalog.Catalog) Model {
	m := Model{Name: cmp.Or(name, c.First().Model), Unnamed: name == "", Features: c.Features, Versions: []ModelVersion{{Weight: WholeWeight}}}
	if m.Name != catalog.FirstModel.Model {
		m.Aliases = []string{catalog.FirstModel.Model}
	}
	return m
}

// Open reports whether the model's one version has no name, and so stands for whichever versions its workers run. A cluster that
// was founded without a list has only such a model, until the first rollout.
func (m *Model) Open() bool { return len(m.Versions) == 1 && m.Versions[0].Version == "" }

// RunBy reports whether a machine runs the model. A real model is known by its own name alone. Simulated machines have a name of
// their own, which the default model keeps as an alias once it is no longer open.
func (m *Model) RunBy(machine wire.Model) bool {
	switch {
	case machine.Name == m.Name || (machine.Real && m.Unnamed):
		return true
	case machine.Real || machine.Name == catalog.FirstModel.Model:
		return false
	}
	return slices.Contains(m.Aliases, machine.Name) || (m.Open() && machine.Name == wire.SimulatedModel)
}

// ModelVersion is one version of a Model.
type ModelVersion struct {
	Version string `json:"version"`
	// Weight is its part of the queries that name no version.
	Weight int `json:"weight,omitempty"`
	// Places are those whose shoppers it has. A model may list none: see shoppers.Held.
	Places shoppers.Places `json:"places,omitzero"`
	// Tag starts the names of its types. See catalog.Tagged.
	Tag string `json:"tag,omitempty"`
	// Dormant says that it has no machines, and needs none. It is kept for a rollback.
	Dormant bool `json:"dormant,omitempty"`
	// Shadow, if over 0, is the share of its model's queries that it gets a copy of. It is then Apart.
	Shadow float64 `json:"shadow,omitempty"`
	// Apart says that it is a shadow, or has had no weight since it was one. It answers only the queries that name it.
	Apart bool `json:"apart,omitempty"`
	// Unproven says that it must not get more than its weight because another version has no machine. Read it with MayStandIn.
	Unproven bool `json:"unproven,omitempty"`
	// Unrated says that no version of its model is rated for any load, though other models are. Clients aren't sent it.
	Unrated bool `json:"unrated,omitempty"`
	// RatedPart is as in a Snapshot, for its machines. Clients aren't sent it.
	RatedPart float64 `json:"rated_part,omitempty"`
	// MemoryGB is its size on shared machines. Dispatchers only hand it back, and clients aren't sent it.
	MemoryGB float64 `json:"memory_gb,omitempty"`
	// Settings are handed back, and kept from clients, in the same way.
	Settings wire.ModelSettings `json:"settings,omitzero"`
	// Configs has the digests that its machines may have, by wire.ConfigKey. Clients aren't sent it.
	Configs map[string]wire.Digests `json:"configs,omitempty"`
}

// MayStandIn reports whether the version may score the shoppers of one that has no machine.
func (v *ModelVersion) MayStandIn() bool { return !v.Apart && !v.Unproven }

// VersionUsage counts the queries that one model version was given, or that were refused in its name.
type VersionUsage struct {
	catalog.ModelID
	Queries  uint64 `json:"queries"`
	Products uint64 `json:"products"`
	InTime   uint64 `json:"in_time"`
	Short    uint64 `json:"short,omitempty"` // short answers in time, which InTime leaves out
	// Refused counts those refused as overloaded, and Rejected those that the model called invalid.
	Refused  uint64 `json:"refused,omitempty"`
	Rejected uint64 `json:"rejected,omitempty"`
	Lent     uint64 `json:"lent,omitempty"` // its part of Summary.Lent.Products
	// Unusable counts its answers that a pipeline couldn't rank by, or give to its next stage. The cell that scored them has counted them as answered.
	Unusable uint64 `json:"unusable,omitempty"`
	// Misfit counts the calls of a pipeline that another version was given, because this one's declarations don't fit the pipeline's.
	Misfit uint64 `json:"misfit,omitempty"`
	// Diverted counts the queries of its shoppers that another version was given, because this one had no machine or
	// doesn't take their tensors. They are not among its Queries. A few are counted as the weights move.
	Diverted uint64    `json:"diverted,omitempty"`
	Latency  Latencies `json:"latency,omitzero"`
	// Scanned counts the queries whose outputs were looked at, which none are while the model has one version. Flawed counts those
	// of them that weren't all finite, by tensor.Flaw.
	Scanned uint64                  `json:"scanned,omitempty"`
	Flawed  [tensor.NumFlaws]uint64 `json:"flawed,omitzero"`
	// FlawedShare sums, over those queries, the share of each one's output values that had the flaw.
	FlawedShare [tensor.NumFlaws]float64 `json:"flawed_share,omitzero"`
	// Shadow counts the copies of other versions' queries. They are in none of the counts above.
	Shadow ShadowUsage `json:"shadow,omitzero"`
}

// Add adds the counts of another.
func (u *VersionUsage) Add(other *VersionUsage) {
	u.Queries, u.Products, u.InTime = u.Queries+other.Queries, u.Products+other.Products, u.InTime+other.InTime
	u.Short += other.Short
	u.Refused, u.Rejected, u.Lent = u.Refused+other.Refused, u.Rejected+other.Rejected, u.Lent+other.Lent
	u.Diverted += other.Diverted
	u.Unusable += other.Unusable
	u.Misfit += other.Misfit
	u.Latency.Add(other.Latency)
	u.Scanned += other.Scanned
	u.Shadow.Add(&other.Shadow)
	for flaw, n := range other.Flawed {
		u.Flawed[flaw] += n
		u.FlawedShare[flaw] += other.FlawedShare[flaw]
	}
}

// Routes is what a client needs to tell which version scores a query. The first model is the default one.
type Routes struct {
	// Version and Cluster are the configuration's. Clients keep the highest version that they have heard of the cluster.
	Version uint64  `json:"version"`
	Cluster string  `json:"cluster,omitempty"`
	Models  []Model `json:"models"`
	// Pipelines are as in a Snapshot.
	Pipelines []Pipeline `json:"pipelines,omitempty"`
}

// Routes returns what clients are told of the snapshot's models.
func (s *Snapshot) Routes() Routes {
	r := Routes{Version: s.Version, Cluster: s.Cluster, Models: slices.Clone(s.Models), Pipelines: s.Pipelines}
	for i := range r.Models {
		m := &r.Models[i]
		m.Workload, m.Versions = nil, slices.Clone(m.Versions)
		for j := range m.Versions {
			m.Versions[j].RatedPart, m.Versions[j].MemoryGB, m.Versions[j].Configs = 0, 0, nil
			m.Versions[j].Settings, m.Versions[j].Unrated = wire.ModelSettings{}, false
		}
	}
	return r
}

// Model returns the model with that name or alias, or nil. The empty name stands for the default model.
func (r *Routes) Model(name string) *Model {
	if i := slices.IndexFunc(r.Models, func(m Model) bool { return name == "" || m.Name == name || slices.Contains(m.Aliases, name) }); i >= 0 {
		return &r.Models[i]
	}
	return nil
}

// RunBy returns the model that a machine runs, or nil.
func (r *Routes) RunBy(machine wire.Model) *Model {
	for i := range r.Models {
		if r.Models[i].RunBy(machine) {
			return &r.Models[i]
		}
	}
	return nil
}

// Answers reports whether a machine's scores may answer a query with that wire.Query.ModelVersion.
func (r *Routes) Answers(target uint64, m wire.Model) bool {
	names, listed := []string{m.Name}, r.RunBy(m)
	switch {
	case slices.ContainsFunc(r.Pipelines, func(p Pipeline) bool { return target == p.Target() }):
		return true // the dispatcher that runs it has checked each of its calls
	case listed != nil:
		names = append([]string{m.Name, listed.Name}, listed.Aliases...)
		if listed == &r.Models[0] {
			names = append(names, "")
		}
		if slices.ContainsFunc(listed.Versions, func(v ModelVersion) bool { return target == wire.Preferred(listed.Name, v.Version) }) {
			return true
		}
	case r.Model(m.Name) != nil:
		return false
	case m.Name == catalog.FirstModel.Model:
		return false // as a request's name, that is the default model's
	}
	return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(Targets(name, m.Version), target) })
}

// Targets returns the values of wire.Query.ModelVersion that ask for a model by one name, and allow that version.
func Targets(name, version string) []uint64 {
	return []uint64{wire.Target(name, ""), wire.Target(name, version), wire.Preferred(name, version)}
}

// VersionFor returns the version that a shopper belongs to, as a Table finds it, or nil if none has a weight.
func (m *Model) VersionFor(shopper uint64) *ModelVersion {
	place := shoppers.Place(shopper, m.salt())
	for i, places := range m.places() {
		if places.Has(place) {
			return &m.Versions[i]
		}
	}
	return nil
}

// salt has the model's name in it, so that the same shoppers aren't every model's canaries.
func (m *Model) salt() uint64 { return wire.Key(m.Name) ^ m.Salt }

// places returns the places that each version holds.
func (m *Model) places() []shoppers.Places {
	listed, weights := make([]shoppers.Places, len(m.Versions)), make([]int, len(m.Versions))
	for i := range m.Versions {
		listed[i], weights[i] = m.Versions[i].Places, m.Versions[i].Weight
	}
	return shoppers.Held(listed, weights)
}

// IDs lists the versions as NAME/VERSION, for a message. Of many it gives only the first, since any caller can ask for that message.
func (r *Routes) IDs() (ids []string) {
	const most = 32
	for i := range r.Models {
		if len(ids) >= most {
			return append(ids, fmt.Sprintf("and %d more models", len(r.Models)-i))
		}
		for _, v := range r.Models[i].Versions {
			ids = append(ids, r.Models[i].Name+"/"+v.Version)
		}
	}
	return ids
}

// Split reports whether machines may run more than one model version, so that it matters which cell a query goes to.
func (r *Routes) Split() bool {
	awake := 0
	for _, m := range r.Models {
		for _, v := range m.Versions {
			if !v.Dormant {
				awake++
			}
		}
	}
	return awake > 1
}

// Table finds the version that should score a query, and gives the T that its user keeps for that version. Clients and
// dispatchers that have the same Routes get the same answer.
type Table[T any] struct {
	choices map[uint64]*choice[T] // by wire.Target
}

// choice has the versions that may score the queries with one target.
type choice[T any] struct {
	named    bool // the target names a version or a pipeline
	salt     uint64
	versions []T
	holders  *[WholeWeight]uint8 // the index in versions for each place; nil if there is only one
}

// add lists a version that holds some places.
func (c *choice[T]) add(version T, places *shoppers.Places) {
	c.versions = append(c.versions, version)
	if len(c.versions) == 1 {
		return
	}
	if c.holders == nil {
		c.holders = new([WholeWeight]uint8)
	}
	for place := range places.All() {
		c.holders[place] = uint8(len(c.versions) - 1)
	}
}

// NewTable indexes the routes. It calls of once for each version.
func NewTable[T any](r *Routes, of func(*Model, *ModelVersion) T) *Table[T] {
	t := &Table[T]{map[uint64]*choice[T]{}}
	for i := range r.Models {
		m := &r.Models[i]
		names, weighted := append([]string{m.Name}, m.Aliases...), &choice[T]{salt: m.salt()}
		if i == 0 {
			names = append(names, "")
		}
		for j, places := range m.places() {
			v := &m.Versions[j]
			value := of(m, v)
			if places.Len() > 0 {
				weighted.add(value, &places)
			}
			t.choices[wire.Preferred(m.Name, v.Version)] = &choice[T]{salt: weighted.salt, versions: []T{value}}
			for _, name := range names {
				t.choices[wire.Target(name, v.Version)] = &choice[T]{named: true, versions: []T{value}}
			}
		}
		for _, name := range names {
			if len(weighted.versions) > 0 {
				t.choices[wire.Target(name, "")] = weighted
			}
		}
	}
	for i := range r.Pipelines { // its queries go to where their first stage is scored, and keep their target
		if first := t.choices[wire.Target(r.Pipelines[i].Stages[0].Model, "")]; first != nil {
			t.choices[r.Pipelines[i].Target()] = &choice[T]{named: true, salt: first.salt, versions: first.versions, holders: first.holders}
		}
	}
	return t
}

// Named is what Find returns in place of a shopper's place, for a query that names its version or a pipeline.
const Named = -1

// Find returns the version for a query's target and shopper, and the shopper's place. It is not ok if the cluster has no
// such model or version.
func (t *Table[T]) Find(target, shopper uint64) (version T, place int, ok bool) {
	c := t.choices[target]
	switch {
	case c == nil:
		return version, 0, false
	case c.named && c.holders == nil:
		return c.versions[0], Named, true
	case c.named:
		return c.versions[c.holders[shoppers.Place(shopper, c.salt)]], Named, true
	}
	place = shoppers.Place(shopper, c.salt)
	if c.holders == nil {
		return c.versions[0], place, true
	}
	return c.versions[c.holders[place]], place, true
}
