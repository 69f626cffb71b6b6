package store

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/limits"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/provider"
)

// Stage is where a machine is in its life.
type Stage string

// The stages. Package fleet says how a machine leaves each.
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
	// Name is the leader's own, and is never used twice. The machine's worker gives it to its dispatcher.
	Name string `json:"name"`
	// Type is a name in the saved catalog, with the tag of the machine's pool (catalog.Tagged).
	Type string `json:"type"`
	// Seat is the machine's number within its type. It decides which cell the machine prefers.
	Seat  int           `json:"seat"`
	Price catalog.Money `json:"price"` // the most that it can be billed
	Stage Stage         `json:"stage"`
	// Own marks an operator's machine. A version lists one only while it is draining.
	Own bool `json:"own,omitempty"`
	// ID is the cloud's name for a machine that it has launched, if that differs from Name.
	ID string `json:"id,omitempty"`
	// Stray marks one that a restore found running what it gave up, or that is from before the models shared machines.
	// It serves until it is replaced.
	Stray bool `json:"stray,omitempty"`
	// Outmoded marks a Stray that runs the right version, and whose instance type may have left the catalog.
	Outmoded bool `json:"outmoded,omitempty"`
	// Returned marks one that was evicted, and that the cloud wouldn't end. It is Booting until it serves again.
	Returned bool `json:"returned,omitempty"`
}

// CloudID returns the name by which the cloud and the ledger know the machine.
func (m Machine) CloudID() string { return cmp.Or(m.ID, m.Name) }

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
	// Number only rises. It jumps after a restore, and after a majority of controllers has restarted.
	Number uint64 `json:"version"`
	// Hash covers the previous version's hash and the change from it, and so the whole content.
	Hash string `json:"hash"`
	// Reason says what changed, for people. It is the draft's notes, and then its moves of machines.
	Reason   string        `json:"reason"`
	Budget   catalog.Money `json:"budget"`
	Spend    catalog.Money `json:"spend"` // the price of the whole pool
	Machines int           `json:"machines"`
	RatedQPS float64       `json:"rated_qps"`
}

// Config is the latest saved version. It changes in place, so read it on the node's goroutine and don't keep it.
type Config struct {
	Lineage
	Version  Version  `json:"version"`
	Settings Settings `json:"settings"`
	Rating   Rating   `json:"rating"`
	// Membership lists the dispatchers, and says which of them hold each pool's machines.
	Membership config.Membership `json:"roster"`
	// Retired names the dispatchers that were removed. One that reports joins again.
	Retired []string `json:"retired,omitempty"`
	Cutoff  Cutoff   `json:"cutoff,omitzero"`
	// CountedEpoch is the latest epoch in which the cloud was counted. See Counted.
	CountedEpoch uint64 `json:"counted_epoch,omitempty"`
	// Founding is as in ledger.Saved.
	Founding bool `json:"founding,omitempty"`
	// Tag is the provider's. A listing under another would lack the cluster's machines, and so prove nothing.
	Tag string `json:"tag,omitempty"`
	// OtherTags are those that the versions which a restore gave up had. Machines may run under them too.
	OtherTags []string `json:"other_tags,omitempty"`
	// Debts are the requests that those versions left open.
	Debts []ledger.Debt `json:"debts,omitempty"`
	// Orphaned says that the cloud bills for instances of the cluster's that the version lacks, which each leader must list.
	Orphaned bool `json:"orphaned,omitempty"`
	// Rebuilding is set by a restore, until the pool has taken in all that the cloud runs. See package rebuild.
	Rebuilding bool `json:"uncounted,omitempty"`
	// Gathering is set by a restore too, until the workers have had time to say which model versions they run.
	Gathering bool `json:"gathering,omitempty"`
	// CutUnmet says, while it is Rebuilding, that machines which the pool still lacks may be over a budget cut.
	// CutFrom is the most that they are known to have cost, so a budget that is raised to it ends the cut. 0 if that isn't known.
	CutFrom      catalog.Money       `json:"cut_from,omitempty"`
	CutUnmet     bool                `json:"cut_unmet,omitempty"`
	Predecessors ledger.Predecessors `json:"predecessors,omitzero"`
	Limits       limits.Limits       `json:"limits,omitzero"`
	// Requests are those whose outcome isn't saved yet, oldest first. See requests.go.
	Requests []provider.Request `json:"requests,omitempty"`

	format int // see format.go
	// These fields are saved through the snapshot's list of machines, and the rest follow from that and from Requests. Only
	// put, remove and setRequests change them, so they always agree.
	machines map[string]Machine
	names    map[string]string   // of the machines that have an ID, by that ID
	asked    map[string]struct{} // the names in Requests
	// passing names the machines in any stage but Serving, and tallies counts all of them by type and stage. With these
	// the leader's routine work skips the machines that simply serve.
	passing map[string]struct{}
	tallies map[Group]Tally
	strays  map[string]struct{}
	rented  map[string]int // the machines of each tag, in any stage
}

// Group is the rented machines of one type that are in one stage.
type Group struct {
	MachineType string
	Stage       Stage
}

// Tally is a number of machines, and the sum of their prices.
type Tally struct {
	Count int
	Price catalog.Money
}

// NewConfig returns version 0, which has no settings and no machines.
func NewConfig() Config {
	return Config{
		machines: map[string]Machine{}, names: map[string]string{}, asked: map[string]struct{}{},
		passing: map[string]struct{}{}, tallies: map[Group]Tally{}, strays: map[string]struct{}{}, rented: map[string]int{},
	}
}

// Pool returns the rented and requested machines, in order of name. Their prices sum to Version.Spend.
func (c *Config) Pool() []Machine {
	return slices.DeleteFunc(c.All(), func(m Machine) bool { return !m.InPool() })
}

// Counts returns how many machines each type has in each stage.
func (c *Config) Counts() map[string]map[Stage]int {
	counts := map[string]map[Stage]int{}
	for g, t := range c.tallies {
		if counts[g.MachineType] == nil {
			counts[g.MachineType] = map[Stage]int{}
		}
		counts[g.MachineType][g.Stage] = t.Count
	}
	return counts
}

// Ready reports whether the whole pool is up, and in the rating.
func (c *Config) Ready() bool {
	for g, t := range c.tallies {
		coming := g.Stage == Requested || g.Stage == Booting
		if coming || (g.Stage == Serving && c.Rating.Healthy[g.MachineType] < t.Count) {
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
		SharesMachines: c.Settings.SharesMachines,
		RealModel:      c.Settings.RealModel || c.Settings.Catalog.Real, Deadline: config.DefaultDeadline(c.Settings.DirectWorkload()),
	}
	v.Catalog.Types = c.Settings.CorrectedTypes(v.Catalog.Types)
	v.Tenants, v.RatedPart = c.Settings.Tenants, c.ratedPart(c.Rating.Rating)
	v.Models, v.Pipelines = c.listModels(), c.Settings.listPipelines()
	if only := c.Settings.onlyServed(); only != nil {
		v.Models[0].Only = only
	}
	v.Handover, v.Controllers = c.Settings.Members.Handover, c.Settings.Members.ControllerAddrs()
	for name := range c.passing {
		if m := c.machines[name]; m.Leaving() {
			v.Draining = append(v.Draining, name)
		} else if m.Returned {
			v.Returning = append(v.Returning, name)
		}
	}
	slices.Sort(v.Draining)
	slices.Sort(v.Returning)
	return v
}

// All returns every listed machine, in order of name.
func (c *Config) All() []Machine {
	all := make([]Machine, 0, len(c.machines))
	for _, name := range slices.Sorted(maps.Keys(c.machines)) {
		all = append(all, c.machines[name])
	}
	return all
}

// WithID returns the machine that the cloud knows by an ID.
func (c *Config) WithID(id string) (Machine, bool) {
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
		sets.Discard(&c.passing, name)
		sets.Discard(&c.strays, name)
		c.count(m, -1)
	}
}

func (c *Config) count(m Machine, n int) {
	if m.Own {
		return
	}
	g := Group{m.Type, m.Stage}
	t := Tally{c.tallies[g].Count + n, c.tallies[g].Price + catalog.Money(n)*m.Price}
	c.tallies[g] = t
	if t.Count == 0 {
		delete(c.tallies, g)
	}
	tag := catalog.TagOf(m.Type)
	c.rented[tag] += n
	if c.rented[tag] == 0 {
		delete(c.rented, tag)
	}
}

// InPool reports whether the machine's price counts in Version.Spend. An evicted one's doesn't, or no version could
// hold a budget cut until the cloud had stopped billing. Config.Liability still counts it.
func (m Machine) InPool() bool { return m.Stage != "" && m.Stage != Evicted && !m.Own }

// Leaving reports whether dispatchers are told to send the machine no more batches.
func (m Machine) Leaving() bool { return m.Stage == Draining || m.Stage == Evicted }

// Coming reports whether the machine has been ordered, and has yet to serve.
func (m Machine) Coming() bool { return m.Stage == Requested || m.Stage == Booting }

// Lasting reports whether the machine is meant to stay.
func (m Machine) Lasting() bool { return m.Coming() || m.Stage == Serving }

// InStage returns how many rented machines are in a stage.
func (c *Config) InStage(stage Stage) (n int) {
	for g, t := range c.tallies {
		n += t.Count * sets.OneIf(g.Stage == stage)
	}
	return n
}

// Clone returns a copy that later versions leave as it is, for a dry run. It shares the strays, which no dry run reads.
func (c *Config) Clone() Config {
	own := *c
	own.machines, own.names, own.asked = maps.Clone(c.machines), maps.Clone(c.names), maps.Clone(c.asked)
	own.passing, own.tallies, own.rented = maps.Clone(c.passing), maps.Clone(c.tallies), maps.Clone(c.rented)
	own.Requests = slices.Clone(c.Requests)
	return own
}

// Cutoff says what the leader of one term can't reach. It means nothing in a later term.
type Cutoff struct {
	Term uint64 `json:"term"`
	// Cloud says that the cloud doesn't answer it, or that it was started without one. Dispatchers says that none is heard.
	Cloud       bool `json:"cloud,omitempty"`
	Dispatchers bool `json:"dispatchers,omitempty"`
	// Controllers goes with Cloud. It has a bit for each controller that can't be told so by this leader.
	Controllers uint64 `json:"controllers,omitempty"`
}

// In returns the cutoff as it stands in a term.
func (c Cutoff) In(term uint64) Cutoff {
	if c.Term != term {
		return Cutoff{Term: term}
	}
	return c
}

// HeldPlan describes the saved pool as a plan.
func (c *Config) HeldPlan() plan.Plan {
	p := plan.Plan{Policy: c.Settings.Policy, Pool: plan.Pool{}, RatedQPS: c.Rating.QPS, LimitQPS: c.Rating.LimitQPS}
	for g, t := range c.tallies {
		if (Machine{Stage: g.Stage}).Lasting() {
			p.Pool[g.MachineType] += t.Count
			p.Price += t.Price
		}
	}
	return p
}

// AddIf adds n machines of some total price, if is holds.
func (t *Tally) AddIf(is bool, n int, price catalog.Money) {
	if is {
		t.Count, t.Price = t.Count+n, t.Price+price
	}
}
