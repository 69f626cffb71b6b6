// Package record holds what a checker needs to know of one run, and reads and writes it as a stream.
//
// Every time is measured from the run's time 0, and may be negative. docs/record.md gives the format.
package record

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/scenario"
)

// Run is what is known before the first query. It survives a trip through JSON.
type Run struct {
	Scenario *scenario.Scenario `json:"scenario"` // already scaled
	Policy   string             `json:"policy"`
	// RatedQPS is the rating at time 0, which the scenario's rated load points multiply.
	RatedQPS  float64 `json:"rated_qps"`
	Simulated bool    `json:"simulated"`
	// SimulatedGateways says that a simulation had stock callers. Without it, its clients were native whatever the scenario's protocol.
	SimulatedGateways bool `json:"simulated_gateways,omitempty"`
	// ClockError bounds the disagreement between times that different processes noted. Latencies never suffer from it.
	ClockError time.Duration `json:"clock_error"`
	// ClientZones names the zone of each client, for readers of a record. It is empty if callers have no zones.
	ClientZones []string `json:"client_zones,omitempty"`
}

// The most that a row can tell apart.
const (
	MaxClients = 1 << 16
	MaxClasses = 1 << 8
)

// FloodClass is the class of a flood's rows. Their client tells which flood it is.
const FloodClass = MaxClasses - 1

// Check names what keeps the run from being played or judged, if anything.
func (r *Run) Check() error {
	switch s := r.Scenario; {
	case s == nil || len(s.Load) == 0 || r.End() <= 0:
		return errors.New("the run needs a scenario whose load lasts some time")
	case s.Clients.Count < 1 || s.Clients.Count > MaxClients:
		return fmt.Errorf("a run needs 1 to %d clients, and this one has %d", MaxClients, s.Clients.Count)
	}
	if err := r.Scenario.Check(); err != nil {
		return err
	}
	for _, p := range r.Phases() {
		if len(p.Classes) < 1 || len(p.Classes) > MaxClasses {
			return fmt.Errorf("a run needs 1 to %d classes, and at %v this one has %d", MaxClasses, p.At, len(p.Classes))
		}
	}
	return nil
}

// End is when the last query may be due.
func (r *Run) End() time.Duration { return r.Scenario.Load.End() }

// Phase is a stretch of the run with one list of classes. It lasts until the next.
type Phase struct {
	At      time.Duration
	Classes []catalog.Class
}

// Phases returns the scenario's classes and each change to them, in order.
func (r *Run) Phases() []Phase {
	phases := []Phase{{0, r.Scenario.Workload.Classes}}
	for _, e := range r.Scenario.Events {
		if e.Classes != nil {
			phases = append(phases, Phase{e.At, e.Classes})
		}
	}
	return phases
}

// ClassesAt returns the classes in force at t.
func (r *Run) ClassesAt(t time.Duration) (classes []catalog.Class) {
	for i, p := range r.Phases() {
		if i == 0 || p.At <= t {
			classes = p.Classes
		}
	}
	return classes
}

// LongestDeadline is that of any class at any time.
func (r *Run) LongestDeadline() (longest time.Duration) {
	for _, p := range r.Phases() {
		for _, c := range p.Classes {
			longest = max(longest, c.Deadline)
		}
	}
	return longest
}

// ShortestDeadline is that of any class at any time.
func (r *Run) ShortestDeadline() time.Duration {
	shortest := node.Never
	for _, p := range r.Phases() {
		shortest = min(shortest, (&catalog.Workload{Classes: p.Classes}).ShortestDeadline())
	}
	return shortest
}

// Facts are everything that happened off the queries' path. Each list may be in any order.
type Facts struct {
	// Versions holds each version's content. A version may appear many times: it must, if it had two hashes.
	Versions []Version `json:"versions,omitempty"`
	// Saved has an entry each time a controller learned that a majority had recorded a version.
	Saved []Sighting `json:"saved,omitempty"`
	// Used has an entry each time a dispatcher began to act on a version, in that dispatcher's own order.
	Used   []Sighting `json:"used,omitempty"`
	Ledger []Rental   `json:"ledger,omitempty"`
	Faults []Fault    `json:"faults,omitempty"`
	Moves  []Move     `json:"moves,omitempty"`
	// Replacements are of controllers and registrars.
	Replacements []Replacement `json:"replacements,omitempty"`
	// Stalls has those that could make the client library end a query: see Notable.
	Stalls []Stall `json:"stalls,omitempty"`
	Hosts  []Host  `json:"hosts,omitempty"`
	// Crossings are measured only if the catalog has zones.
	Crossings Crossings `json:"crossings,omitempty"`
}

// Append adds more facts.
func (f *Facts) Append(more *Facts) {
	f.Versions = append(f.Versions, more.Versions...)
	f.Saved = append(f.Saved, more.Saved...)
	f.Used = append(f.Used, more.Used...)
	f.Ledger = append(f.Ledger, more.Ledger...)
	f.Faults = append(f.Faults, more.Faults...)
	f.Moves = append(f.Moves, more.Moves...)
	f.Replacements = append(f.Replacements, more.Replacements...)
	f.Stalls = append(f.Stalls, more.Stalls...)
	f.Hosts = append(f.Hosts, more.Hosts...)
	f.Crossings = append(f.Crossings, more.Crossings...)
}

// Version is one saved configuration.
type Version struct {
	At       time.Duration    `json:"at"` // when it was first known to be saved
	Version  uint64           `json:"version"`
	Hash     string           `json:"hash"`
	Reason   string           `json:"reason,omitempty"`
	Budget   catalog.Money    `json:"budget"`
	RatedQPS float64          `json:"rated_qps"`
	Workload catalog.Workload `json:"workload"` // that the rating assumes
	Pool     []Group          `json:"pool"`     // every machine, whatever its state
	// Prices has each type's price for new rentals. Records of release ea6c255 lack it.
	Prices map[string]catalog.Money `json:"prices,omitempty"`
	// Requests are those that may be sent to the cloud, and whose outcome isn't saved yet.
	Requests []Request `json:"requests,omitempty"`
	// CutPending says that the operator is being told that the cloud may still bill more than Budget.
	CutPending bool `json:"cut_pending,omitempty"`
	// Rollout is the default model's latest, if it has had one.
	Rollout Rollout `json:"rollout,omitzero"`
	// Models has each model, by its name. Records of release 0.4.0 and earlier lack it.
	Models map[string]Model `json:"models,omitempty"`
}

// Model is what a saved version has for one model.
type Model struct {
	RatedQPS float64 `json:"rated_qps"`
	// Zones lists, in alphabetical order, those in which a machine serves it.
	Zones []string `json:"zones,omitempty"`
	// Rollout is its latest, if it has had one.
	Rollout Rollout `json:"rollout,omitzero"`
}

// RolloutOf returns a model's latest rollout. The empty name stands for the default model.
func (v *Version) RolloutOf(model string) Rollout {
	if model == "" {
		return v.Rollout
	}
	return v.Models[model].Rollout
}

// Machines counts the pool by the catalog's types, whichever model versions they run.
func (v *Version) Machines() map[string]int {
	counts := map[string]int{}
	for _, g := range v.Pool {
		plain, _ := catalog.Untagged(g.Type)
		counts[plain] += len(g.Machines)
	}
	return counts
}

// Rollout is where a saved version is taking a model version. Its numbers are shares of the shoppers.
type Rollout struct {
	Version string `json:"version"`
	Phase   string `json:"phase"`
	// Before is its share before the rollout, Goal the one that it is moving to now, and To the one that it was to end with.
	Before float64 `json:"before"`
	Goal   float64 `json:"goal"`
	To     float64 `json:"to"`
	// Cause says why the leader rolled it back, unless an operator did.
	Cause string `json:"cause,omitempty"`
}

// Move is an operator's rollout or rollback. It is no fault, and excuses nothing.
type Move struct {
	// At is just before the operator asked, and Until when they were told that it was saved. That may be node.Never.
	At    time.Duration `json:"at"`
	Until time.Duration `json:"until"`
	// Model is empty for the default one.
	Model string `json:"model,omitempty"`
	// Version is to be rolled out to the share To. It is empty for a rollback.
	Version string  `json:"version,omitempty"`
	To      float64 `json:"to,omitempty"`
}

// Request is a saved request for machines.
type Request struct {
	Token    string        `json:"token"`
	Price    catalog.Money `json:"price"` // the cap of each
	Machines []string      `json:"machines"`
}

// Group lists a version's machines of one type, price and state.
type Group struct {
	Type  string        `json:"type"`
	Price catalog.Money `json:"price"` // of each
	// State is the controller's word for it. The checker knows only Draining: it learns the rest from the ledger.
	State    string   `json:"state"`
	Machines []string `json:"machines"`
}

// Draining is the state of machines that are on their way out, and take no more batches.
const Draining = "draining"

// Add puts a machine in the version's pool.
func (v *Version) Add(name, machineType string, price catalog.Money, state string) {
	i := slices.IndexFunc(v.Pool, func(g Group) bool { return g.Type == machineType && g.Price == price && g.State == state })
	if i < 0 {
		i, v.Pool = len(v.Pool), append(v.Pool, Group{Type: machineType, Price: price, State: state})
	}
	v.Pool[i].Machines = append(v.Pool[i].Machines, name)
}

// Price is the hourly price of the whole pool.
func (v *Version) Price() (sum catalog.Money) {
	for _, g := range v.Pool {
		sum += g.Price * catalog.Money(len(g.Machines))
	}
	return sum
}

// Sighting says that a node had a version.
type Sighting struct {
	At      time.Duration `json:"at"`
	Node    string        `json:"node"`
	Version uint64        `json:"version"`
	Hash    string        `json:"hash"`
}

// Rental is one machine's line in the cloud's ledger.
type Rental struct {
	Machine string        `json:"machine"` // as versions and faults name it
	Type    string        `json:"type"`
	Price   catalog.Money `json:"price"`
	Rented  time.Duration `json:"rented"`
	Booted  time.Duration `json:"booted"` // node.Never if it never was
	Ended   time.Duration `json:"ended"`  // released or reclaimed; node.Never if it is still rented
	// Cap is the most that the cloud may bill for it, if that is above Price, which it billed at first.
	Cap      catalog.Money `json:"cap,omitempty"`
	Repriced []Repricing   `json:"repriced,omitempty"` // in order
	// Overrun is how long after its end a minimum bill went on.
	Overrun time.Duration `json:"overrun,omitempty"`
}

// Repricing says that a machine was billed another price from some time on.
type Repricing struct {
	At    time.Duration `json:"at"`
	Price catalog.Money `json:"price"`
}

// MaxPrice returns the most that the machine could be billed, or was.
func (r *Rental) MaxPrice() catalog.Money {
	most := max(r.Price, r.Cap)
	for _, p := range r.Repriced {
		most = max(most, p.Price)
	}
	return most
}

// BilledUntil returns when the bill ended, or node.Never.
func (r *Rental) BilledUntil() time.Duration { return r.Ended + r.Overrun }

// Kind is a scenario event's name.
type Kind string

// The kinds of fault. Changes of classes and resends need none: the load generator plays them as the scenario says.
const (
	Kill      Kind = "kill"
	Pause     Kind = "pause"
	Partition Kind = "partition"
	Slow      Kind = "slow"
	SlowHost  Kind = "slow_host"
	Reclaim   Kind = "reclaim"
	Restart   Kind = "restart"
	Budget    Kind = "budget"
	Price     Kind = "price"
	SpotPrice Kind = "spot_price" // with a Reclaim of the machines whose cap it passed, if any
	Noise     Kind = "noise"
)

// Fault is an event as it really happened.
type Fault struct {
	Kind Kind `json:"kind"`
	// At is just before the first victim was hit, or the operator asked.
	At time.Duration `json:"at"`
	// Until is when the last victim listened again, resumed, was healed or was back to speed. For a reclaim it is when
	// the notice ran out, and for a budget or price when the operator was told that it was saved. It may be node.Never.
	Until time.Duration `json:"until"`
	// Restarted is when a kill's victims were started again, or 0. Each is back at some time between then and Until.
	Restarted time.Duration `json:"restarted,omitempty"`
	// Role is that of the victims, which Nodes names. A leader is a controller. Noise with neither hits every
	// process but the load generators, later ones too.
	Role  node.Role `json:"role,omitempty"`
	Nodes []string  `json:"nodes,omitempty"`
	// Zone is set if the victims were lost with their zone. That makes one kill or partition for each role, all with the same At.
	Zone string `json:"zone,omitempty"`
	// From lists the roles that a partition cut the victims off from. Empty means all.
	From []node.Role `json:"from,omitempty"`
	// Leader, if set, is the only controller that the victims were cut off from.
	Leader string        `json:"leader,omitempty"`
	Factor float64       `json:"factor,omitempty"` // of a slowdown
	Amount catalog.Money `json:"amount,omitempty"` // the new budget or price
	Type   string        `json:"type,omitempty"`   // of machine, whose price was set
	// Delay is what noise adds to each frame to or from a victim, and Frozen the share of the time for which it freezes
	// each victim: the sum of for/every over its stalls.
	Delay  time.Duration `json:"delay,omitempty"`
	Frozen float64       `json:"frozen,omitempty"`
}

// SetsAmount reports whether the fault sets a budget or a price, and so has no victims.
func (f *Fault) SetsAmount() bool { return f.Kind == Budget || f.Kind == Price || f.Kind == SpotPrice }

// Cuts reports whether the fault keeps its victims from talking to nodes of a role.
func (f *Fault) Cuts(role node.Role) bool {
	if f.Kind == Kill || f.Kind == Pause {
		return true
	}
	return f.Kind == Partition && (len(f.From) == 0 || slices.Contains(f.From, role))
}
