package config

import (
	"math/bits"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

// MaxUnlisted bounds Summary.Unlisted, since workers name their own versions.
const MaxUnlisted = 1024

// Summary is what one dispatcher saw since its previous summary.
type Summary struct {
	Version uint64        `json:"version"` // in use
	Span    time.Duration `json:"span"`
	// Full says that Machines lists the whole cell. Otherwise it lists only the machines whose state changed.
	Full     bool      `json:"full,omitempty"`
	Machines []Machine `json:"machines,omitempty"`
	Types    []Usage   `json:"types,omitempty"`
	// Holdings has the reports of the shared machines that have attached or changed, or with Full, of all.
	Holdings []Holdings `json:"holdings,omitempty"`
	// Unlisted has the versions of listed models whose workers were turned away, since the configuration lacks those versions.
	Unlisted []catalog.ModelID `json:"unlisted,omitempty"`
	// Unfit counts, as rejected, the queries that the gateway called invalid because a version doesn't take their inputs. They are only
	// shown to the operator. No version was given them, so they are no load, and say nothing of a canary.
	Unfit []VersionUsage `json:"unfit,omitempty"`
	// Described is the default model's version that one of those workers took from its own catalog, as in wire.Hello.
	Described string `json:"described,omitempty"`
	// Offered counts valid queries as they end, refused ones too, but not duplicates.
	Offered  []Offered      `json:"offered,omitempty"`
	Lent     Lent           `json:"lent,omitzero"`
	Tenants  []TenantUsage  `json:"tenants,omitempty"`
	Versions []VersionUsage `json:"versions,omitempty"`
	// Pipelines has those that were named. The counts above and below are of calls to models, of which a pipeline's query makes several.
	Pipelines []PipelineUsage `json:"pipelines,omitempty"`
	// Zones counts the queries that arrived, by their origin.
	Zones []ZoneLoad `json:"zones,omitempty"`
	// Places has, by model, the products offered at each shopper's place. It is sent while machines run several versions.
	Places map[string][]uint32 `json:"places,omitempty"`
	// Outcomes counts replies, indexed by wire.Outcome. Late counts the predictions among them that missed the deadline.
	Outcomes [wire.Outcomes]uint64 `json:"outcomes"`
	Late     uint64                `json:"late,omitempty"`
	// Short counts the predictions that were in time, and short.
	Short Short `json:"short,omitzero"`
	// Misses counts the queries that weren't in time by wire.Miss, as far as the dispatcher can tell: it allows for the
	// usual way back, and can't see a reply that is held up. Duplicates and invalid queries are not misses.
	// A query that expired on a machine is counted once that machine has answered or is lost, so maybe a summary later.
	Misses [wire.Misses]uint64 `json:"misses,omitzero"`
	// WorstMachines has the machines that are charged with the most of them, the worst first.
	WorstMachines []MachineMisses `json:"worst_machines,omitempty"`
	// Hops has the times of the queries that are wire.Timed.
	Hops HopTimes `json:"hops,omitzero"`
	// Slowest has the queries that took longest, the slowest first.
	Slowest []SlowQuery `json:"slowest,omitempty"`
	// Workers describes the cell's next few workers. LastWorkers says that they end a round of the whole cell.
	Workers     []WorkerReport    `json:"workers,omitempty"`
	LastWorkers bool              `json:"last_workers,omitempty"`
	Registrars  []RegistrarReport `json:"registrars,omitempty"`
	// Latency counts predictions by LatencyBucket, without trailing zeros.
	Latency []uint32 `json:"latency,omitempty"`
	// Delay is what the cell has measured lately. It is zero until there are enough samples.
	Delay catalog.Delay `json:"delay,omitzero"`
	// NoRegistrars says that it can't reach a majority of the registrars, and so accepts no query.
	NoRegistrars bool `json:"no_registrars,omitempty"`
	// Hedged counts the products that were sent a second time because a batch was overdue. Ejections counts machines.
	Hedged    uint64 `json:"hedged,omitempty"`
	Ejections uint64 `json:"ejections,omitempty"`
	// Logged counts the rows of the prediction log.
	Logged Logged `json:"logged,omitzero"`
	// BatchLimit is the cell's concurrency limit: the share of its machines that may work now.
	BatchLimit float64 `json:"call_limit,omitempty"`
	// Busy is how near the process came to running out of CPU, from 0 to 1: see node.BusyMeter.
	Busy float64 `json:"busy,omitempty"`
	CPU  CPU     `json:"cpu,omitzero"`
	// Waiting and InFlight are the queries and batches that are open now. Both are 0 when it is idle.
	Waiting  int `json:"waiting"`
	InFlight int `json:"in_flight"`
}

// CPU is what a dispatcher has measured of its own work.
type CPU struct {
	// Capacity is the queries a second, of the mix that it now gets, that it would answer with its main loop, a front or its cores full.
	// It is 0 while the dispatcher is too idle to tell.
	Capacity float64 `json:"capacity,omitempty"`
	// Cores is what the whole process has used during the summary's span.
	Cores float64 `json:"cores,omitempty"`
}

// Short counts short answers, and the products that they left out.
type Short struct {
	Queries  uint64 `json:"queries"`
	Unscored uint64 `json:"unscored"`
}

// MaxWorstMachines bounds Summary.WorstMachines, so that a summary doesn't grow with the pool.
const MaxWorstMachines = 5

// MachineMisses counts the misses that are charged to one machine, by wire.Miss.
type MachineMisses struct {
	Name   string              `json:"name"`
	Misses [wire.Misses]uint64 `json:"misses"`
}

// Total is the number of misses.
func (m *MachineMisses) Total() (total uint64) {
	for _, n := range m.Misses {
		total += n
	}
	return total
}

// MachineState is a machine's state, as one dispatcher reports it to the controllers.
type MachineState string

// The states that a dispatcher reports.
const (
	Serving MachineState = "serving"
	Silent  MachineState = "silent"  // attached, but it has stopped answering, or its model fails its batches
	Drained MachineState = "drained" // it gets no more batches, and has none left
	Gone    MachineState = "gone"    // it died, or moved to another dispatcher
)

// Machine is one machine's state.
type Machine struct {
	Name  string       `json:"name"`
	Type  string       `json:"type"`
	Own   bool         `json:"own,omitempty"`
	State MachineState `json:"state"`
	// Model is what the machine has declared that it runs. Model.Real tells a model server from a simulated machine.
	Model wire.Model `json:"model,omitzero"`
	// Config and Shared are as in wire.Hello.
	Config wire.SoleConfig `json:"config,omitzero"`
	Shared bool            `json:"shared,omitempty"`
	// CallForEach says that most of its queries share no call to the model, though they may be merged.
	CallForEach bool `json:"-"`
	// Unshared is otherwise the share of them that share none.
	Unshared float64 `json:"-"`
	// Lost says that it has Gone through a fault: its worker said no farewell, or its model's server has failed.
	Lost bool `json:"lost,omitempty"`
	// Slow says that it runs well under its profile, so it should be the first of its type to be released.
	Slow bool `json:"slow,omitempty"`
	// Degraded says that it has lost over half of its speed, or is TooSlow: none of its batches would be back by any
	// deadline. Outlier says that its round trips are long far more often than the other machines'. The controllers
	// replace it if any of these lasts.
	Degraded bool `json:"degraded,omitempty"`
	TooSlow  bool `json:"too_slow,omitempty"`
	Outlier  bool `json:"outlier,omitempty"`
	// Notice is how much longer a machine that is to be reclaimed gets batches. Every summary lists such a machine.
	Notice time.Duration `json:"notice,omitempty"`
}

// DegradedSpeed is the share of its profile's capacity under which a machine that was once well is degraded.
const DegradedSpeed = 0.5

// Usage describes the serving machines of one type.
type Usage struct {
	Type     string `json:"type"`
	Machines int    `json:"machines"`
	// Speed is their mean learned capacity, as a multiple of the profile's. It covers both speed and knee.
	Speed     float64 `json:"speed"`
	Throttled int     `json:"throttled,omitempty"` // found to be throttled, and cooling down
	Warned    int     `json:"warned,omitempty"`
	Parked    int     `json:"parked,omitempty"` // not counted in Machines: kept idle by the concurrency limit
	Batches   uint64  `json:"calls"`
	Products  uint64  `json:"products"`
	// Degraded counts the degraded ones among Machines, and DegradedSpeed is their mean speed. They are given apart
	// because a newly rented machine wouldn't be as slow.
	Degraded      int     `json:"degraded,omitempty"`
	DegradedSpeed float64 `json:"degraded_speed,omitempty"`
	// Shown is the most products a second that one of them has been seen to score.
	Shown float64 `json:"shown,omitempty"`
	// Correction is set if their batches have just shown that the type's profile has the wrong shape.
	Correction *catalog.Correction `json:"correction,omitempty"`
}

// Offered counts the queries with one deadline and about one size: those whose sizes have the same number of bits.
type Offered struct {
	Model    string        `json:"model,omitempty"`
	Deadline time.Duration `json:"deadline"`
	Queries  uint64        `json:"queries"`
	Products uint64        `json:"products"`
	Missed   uint64        `json:"missed,omitempty"` // of the queries, for any cause
}

// latencyUnit and latencyBits give buckets that are at most 1/16 of their value wide, from 4 ms up.
const (
	latencyUnit = 250 * time.Microsecond
	latencyBits = 4
)

// LatencyBucket returns the index in Summary.Latency that counts d.
func LatencyBucket(d time.Duration) int {
	v := uint64(max(d, 0) / latencyUnit)
	shift := max(0, bits.Len64(v)-latencyBits-1)
	return shift<<latencyBits + int(v>>shift)
}

// LatencyBound returns the upper edge of a bucket.
func LatencyBound(bucket int) time.Duration {
	shift := max(0, bucket>>latencyBits-1)
	return time.Duration(bucket-shift<<latencyBits+1) << shift * latencyUnit
}
