package controller

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/limits"
	"larkspur/internal/control/members"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/provider"
)

// Stage is where a machine is in its life.
type Stage string

// The stages. requests.go, stages.go and draining.go say how a machine leaves each.
const (
	Requested Stage = "requested" // saved, and not known to be rented
	Booting   Stage = "booting"
	Serving   Stage = "serving"
	Warned    Stage = "warned"   // serving until the cloud reclaims it
	Draining  Stage = "draining" // finishing its batches, before it is released
	// Evicted is Draining for a machine that a budget cut has put out of the pool. It is released within seconds.
	Evicted Stage = "evicted"
)

// Machine is one machine of a version.
type Machine struct {
	Name  string        `json:"name"`
	Type  string        `json:"type"`
	Seat  int           `json:"seat"`
	Price catalog.Money `json:"price"` // the most that it can be billed
	Stage Stage         `json:"stage"`
	// Own marks an operator's machine. A version lists one only while it is draining.
	Own bool `json:"own,omitempty"`
	// ID is the cloud's name for a machine that it has launched, if that differs from Name.
	ID string `json:"id,omitempty"`
	// Stray marks one that a restore found running a version that it gave up. It serves until it is replaced.
	Stray bool `json:"stray,omitempty"`
}

func (m Machine) id() string { return cmp.Or(m.ID, m.Name) }

// Settings are what a cluster is asked to do. Their slices and maps are never changed in place.
type Settings struct {
	Budget  catalog.Money   `json:"budget"`
	Catalog catalog.Catalog `json:"catalog"`
	// Traffic is the default model's, or the one pool's if the models share machines.
	Traffic
	Policy string `json:"policy"`
	// Protocol is how most queries arrive, which decides what a dispatcher is assumed to carry.
	Protocol catalog.Protocol `json:"protocol,omitempty"`
	// InTime is the share of queries in time to aim for, or 0 for the default. Read it with InTimeTarget.
	InTime float64 `json:"in_time,omitempty"`
	// Pool, if set, is rented instead of the planner's choice.
	Pool       plan.Pool     `json:"pool,omitempty"`
	Registrars []string      `json:"registrars"` // addresses
	Members    members.State `json:"members,omitzero"`
	// Speeds holds the measured capacity of each type that differs from its profile, as a multiple of it.
	Speeds map[string]float64 `json:"speeds,omitempty"`
	// ClientZones has the share of the load that each zone is rented for. It starts as declared, and then follows what the leader measures.
	ClientZones catalog.ZoneShares `json:"client_zones,omitempty"`
	// InsureZone is as in plan.Request.
	InsureZone bool `json:"insure_zone,omitempty"`
	// Retiring names the types that the operator's catalog lacks, and that Catalog keeps until their machines have gone.
	Retiring []string `json:"retiring,omitempty"`
	// RealModel says that a real model has joined or been described, so no simulated machine is rented, rated or given batches.
	RealModel bool           `json:"real_model,omitempty"`
	Tenants   config.Tenants `json:"tenants,omitempty"`
	// SharedQPS is the demand that the models with a Share have in common. See shares.go.
	SharedQPS float64 `json:"shared_qps,omitempty"`
	// SharesMachines says that all the models are on one pool. It is set when the cluster is founded. See sharing.go.
	SharesMachines bool `json:"shares_machines,omitempty"`
	// Models has the default model first. First settings may list none, and then get an open one. See models.go.
	Models []Model `json:"models,omitempty"`
}

// Rating is the load that a version promises to answer in time.
type Rating struct {
	// Its QPS is the sum over the models of the load at which the first of a model's versions is full.
	pool.Rating
	// Pools has the rating of each pool's machines, by tag.
	Pools map[string]pool.Rating `json:"pools,omitempty"`
	// Versions has each version's part of a shared pool's rating, by tag, with the machines that hold it.
	Versions map[string]pool.Rating `json:"parts,omitempty"`
}

// Version sums up one saved version.
type Version struct {
	Number uint64 `json:"version"`
	// Hash covers the previous version's hash and the change from it, and so the whole content.
	Hash     string        `json:"hash"`
	Reason   string        `json:"reason"`
	Budget   catalog.Money `json:"budget"`
	Spend    catalog.Money `json:"spend"` // the price of the whole pool
	Machines int           `json:"machines"`
	RatedQPS float64       `json:"rated_qps"`
}

// Config is the latest saved version. It changes in place, so read it on the node's goroutine and don't keep it.
type Config struct {
	Lineage
	Version    Version           `json:"version"`
	Settings   Settings          `json:"settings"`
	Rating     Rating            `json:"rating"`
	Membership config.Membership `json:"roster"`
	// Retired names the dispatchers that were removed. One that reports joins again.
	Retired []string `json:"retired,omitempty"`
	Cutoff  Cutoff   `json:"cutoff,omitzero"`
	// CountedEpoch is the latest epoch in which the cloud was counted. See Counted.
	CountedEpoch uint64 `json:"counted_epoch,omitempty"`
	// Tag is the provider's. A listing under another would lack the cluster's machines, and so prove nothing.
	Tag string `json:"tag,omitempty"`
	// Orphaned says that the cloud bills for instances of the cluster's that the version lacks, which each leader must list.
	Orphaned bool `json:"orphaned,omitempty"`
	// Rebuilding is set by a restore, until the pool has taken in all that the cloud runs. See rebuild.go.
	Rebuilding bool `json:"uncounted,omitempty"`
	// CutUnmet says, for as long, that machines which the pool still lacks may be over a budget cut.
	CutUnmet     bool                `json:"cut_unmet,omitempty"`
	Predecessors ledger.Predecessors `json:"predecessors,omitzero"`
	Limits       limits.Limits       `json:"limits,omitzero"`
	// Requests are those whose outcome isn't saved yet, oldest first. See requests.go.
	Requests []provider.Request `json:"requests,omitempty"`

	format   int // see format.go
	machines map[string]Machine
	names    map[string]string   // of the machines that have an ID, by that ID
	asked    map[string]struct{} // the names in Requests
	// passing names the machines in any stage but Serving, and tallies counts all of them by type and stage. With these
	// the leader's routine work skips the machines that simply serve.
	passing map[string]struct{}
	tallies map[group]tally
	strays  map[string]struct{}
	rented  map[string]int // the machines of each tag, in any stage
}

type group struct {
	machineType string
	stage       Stage
}

type tally struct {
	count int
	price catalog.Money
}

func newConfig() Config {
	return Config{
		machines: map[string]Machine{}, names: map[string]string{}, asked: map[string]struct{}{},
		passing: map[string]struct{}{}, tallies: map[group]tally{}, strays: map[string]struct{}{}, rented: map[string]int{},
	}
}

// Pool returns the rented and requested machines, in order of name. Their prices sum to Version.Spend.
func (c *Config) Pool() []Machine {
	return slices.DeleteFunc(c.all(), func(m Machine) bool { return !m.inPool() })
}

// Counts returns how many machines each type has in each stage.
func (c *Config) Counts() map[string]map[Stage]int {
	counts := map[string]map[Stage]int{}
	for g, t := range c.tallies {
		if counts[g.machineType] == nil {
			counts[g.machineType] = map[Stage]int{}
		}
		counts[g.machineType][g.stage] = t.count
	}
	return counts
}

// Ready reports whether the whole pool is up, and in the rating.
func (c *Config) Ready() bool {
	for g, t := range c.tallies {
		if g.stage == Requested || g.stage == Booting || (g.stage == Serving && c.Rating.Healthy[g.machineType] < t.count) {
			return false
		}
	}
	return c.Rating.QPS > 0 && !c.Rating.Provisional
}

// ConfigSnapshot returns what dispatchers get of this version.
func (c *Config) ConfigSnapshot() *config.Snapshot {
	v := &config.Snapshot{
		Cluster: c.Cluster, Epoch: c.Epoch,
		Version: c.Version.Number, Hash: c.Version.Hash, RatedQPS: c.Rating.QPS, Membership: c.Membership,
		Policy: c.Settings.Policy, Catalog: c.Settings.Catalog, Workload: c.Settings.Workload, Registrars: c.Settings.Registrars,
		RealModel: c.Settings.RealModel || c.Settings.Catalog.Real, Deadline: config.DefaultDeadline(c.Settings.DeclaredWorkload()),
	}
	v.Tenants, v.RatedPart = c.Settings.Tenants, c.Settings.asPool().RatedPart(c.Rating.Rating)
	v.Models = c.listModels()
	v.Handover, v.Controllers = c.Settings.Members.Handover, c.Settings.Members.ControllerAddrs()
	for name := range c.passing {
		if c.machines[name].leaving() {
			v.Draining = append(v.Draining, name)
		}
	}
	slices.Sort(v.Draining)
	return v
}

func (c *Config) all() []Machine {
	all := make([]Machine, 0, len(c.machines))
	for _, name := range slices.Sorted(maps.Keys(c.machines)) {
		all = append(all, c.machines[name])
	}
	return all
}

// withID returns the machine that the cloud knows by an ID.
func (c *Config) withID(id string) (Machine, bool) {
	m, ok := c.machines[cmp.Or(c.names[id], id)]
	return m, ok && !m.Own
}

func (c *Config) put(m Machine) {
	c.remove(m.Name)
	c.machines[m.Name] = m
	if m.ID != "" {
		c.names[m.ID] = m.Name
	}
	if m.Stage != Serving {
		c.passing[m.Name] = struct{}{}
	} else if m.Stray {
		c.strays[m.Name] = struct{}{}
	}
	c.count(m, 1)
}

func (c *Config) remove(name string) {
	if m, ok := c.machines[name]; ok {
		delete(c.machines, name)
		delete(c.names, m.ID)
		discard(&c.passing, name)
		discard(&c.strays, name)
		c.count(m, -1)
	}
}

func (c *Config) count(m Machine, n int) {
	if m.Own {
		return
	}
	g := group{m.Type, m.Stage}
	t := tally{c.tallies[g].count + n, c.tallies[g].price + catalog.Money(n)*m.Price}
	c.tallies[g] = t
	if t.count == 0 {
		delete(c.tallies, g)
	}
	tag := tagOf(m.Type)
	c.rented[tag] += n
	if c.rented[tag] == 0 {
		delete(c.rented, tag)
	}
}

func (m Machine) inPool() bool  { return m.Stage != "" && m.Stage != Evicted && !m.Own }
func (m Machine) leaving() bool { return m.Stage == Draining || m.Stage == Evicted }
func (m Machine) coming() bool  { return m.Stage == Requested || m.Stage == Booting }

// lasting reports whether the machine is meant to stay.
func (m Machine) lasting() bool { return m.coming() || m.Stage == Serving }

// inStage returns how many rented machines are in a stage.
func (c *Config) inStage(stage Stage) (n int) {
	for g, t := range c.tallies {
		n += t.count * count(g.stage == stage)
	}
	return n
}
