package host

import (
	"encoding/json"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cloud"
	"larkspur/lab/machine"
	"larkspur/lab/noise"
	"larkspur/lab/proc"
	"larkspur/lab/scenario"
	"larkspur/lab/witness"
)

// Request is one thing that a bench asks of an agent. One field after ID is set.
// None of them holds a command or a path: an agent runs only its own binary's roles, in its own folder.
type Request struct {
	ID uint64 `json:"id,omitempty"` // if set, a Reply follows

	Reserve   int          `json:"reserve,omitempty"` // that many addresses
	Start     *Start       `json:"start,omitempty"`
	Act       *Act         `json:"act,omitempty"`
	Carry     *Carry       `json:"carry,omitempty"`
	Noise     *noise.Rules `json:"noise,omitempty"` // all that is in force, on the host's Clock
	CopyDisks bool         `json:"copy_disks,omitempty"`
	Measure   bool         `json:"measure,omitempty"`
	Ledger    string       `json:"ledger,omitempty"` // the name of the cloud whose ledger to read
	Rows      *Extract     `json:"rows,omitempty"`
	End       bool         `json:"end,omitempty"` // the run is over

	Witness *witness.Order `json:"witness,omitempty"`
}

// Carry has a host join a cloud, and run the workers that it places there.
type Carry struct {
	Cloud string  `json:"cloud"`
	Cores float64 `json:"cores"` // that workers may use
	// Pack is the most machines in one process. With 0 or 1, each has its own.
	Pack int `json:"pack,omitempty"`
	// PackCores, if set, also ends a pack before its machines, all working flat out, would need more cores than this.
	PackCores float64 `json:"pack_cores,omitempty"`
}

// Start starts a role. A worker can only be started again, as the cloud last started it.
type Start struct {
	Node  node.Peer `json:"node"`
	Index int       `json:"index,omitempty"` // among those of its role, from 0
	// Addrs are where it listens, from Reserve. Ports says how many a role takes.
	Addrs []string `json:"addrs,omitempty"`
	// First says that the cluster is new. Otherwise the role starts on Disk.
	First   bool          `json:"first,omitempty"`
	Disk    scenario.Disk `json:"disk,omitempty"`
	Cluster *Cluster      `json:"cluster,omitempty"`
}

// Cluster is what every role of one cluster is told.
type Cluster struct {
	Scenario    *scenario.Scenario `json:"scenario"`
	Policy      string             `json:"policy"`
	Cloud       string             `json:"cloud"`
	Controllers []string           `json:"controllers"`
	Registrars  []string           `json:"registrars"`
	Dispatchers []string           `json:"dispatchers"`
	Gateways    map[string]string  `json:"gateways,omitempty"` // each dispatcher's address for the scenario's stock protocol, by name
	Generators  int                `json:"generators"`
	Scatter     bool               `json:"scatter,omitempty"`
	ByID        bool               `json:"by_id,omitempty"`
	// Plain, if set, makes it a plain stack in place of a larkspur cluster.
	Plain *Plain `json:"plain,omitempty"`
}

// Act signals a node's process, or writes a line to its control pipe.
type Act struct {
	Node   string          `json:"node"`
	Signal Signal          `json:"signal,omitempty"`
	Line   json.RawMessage `json:"line,omitempty"`
}

// Signal names what to do to a process.
type Signal string

// The signals that an agent sends.
const (
	Kill   Signal = "kill"
	Stop   Signal = "stop" // gracefully
	Pause  Signal = "pause"
	Resume Signal = "resume"
)

// Extract asks for the next piece of the rows that a load generator recorded.
type Extract struct {
	Node   string `json:"node"`
	Offset int64  `json:"offset"`
}

// Reply answers a Request.
type Reply struct {
	ID     uint64              `json:"id"`
	At     time.Duration       `json:"-"` // when it was given, on the bench's clock
	Error  string              `json:"error,omitempty"`
	Addrs  []string            `json:"addrs,omitempty"`
	Usage  map[node.Role]Usage `json:"usage,omitempty"`
	Busy   time.Duration       `json:"busy,omitempty"` // see proc.HostTime
	Stolen time.Duration       `json:"stolen,omitempty"`
	Ledger []cloud.Entry       `json:"ledger,omitempty"`
	Now    time.Duration       `json:"now,omitempty"` // on the ledger's clock
	Rows   []byte              `json:"-"`             // the event's cargo; empty at the end
}

// Usage is what the operating system has charged to one role's processes.
type Usage struct {
	Processes  int           `json:"processes"`
	CPU        time.Duration `json:"cpu"`               // since the run began, ended processes included
	Main       Loops         `json:"main"`              // the processes' first event loops, since the agent started
	Fronts     Loops         `json:"fronts"`            // the same for their gateways' loops
	Machines   machine.Use   `json:"machines,omitzero"` // the same for simulated machines' batches
	Detail     proc.Detail   `json:"detail"`            // since the run began, with ended processes as they were last measured
	Resident   int64         `json:"resident"`          // bytes, of them all
	Largest    int64         `json:"largest"`           // bytes, of one
	LargestOwn int64         `json:"largest_own"`       // the same, without shared pages
}

// Event is one thing that an agent tells its bench.
type Event struct {
	// At is on the host's Clock when sent, and on the bench's own when delivered.
	At    time.Duration `json:"at"`
	Reply *Reply        `json:"reply,omitempty"`
	// Carrying says that the host has joined the cloud.
	Carrying bool `json:"carrying,omitempty"`

	Node    node.Peer       `json:"node,omitzero"`
	Started bool            `json:"started,omitempty"`
	Type    string          `json:"type,omitempty"` // of a worker that started
	Line    json.RawMessage `json:"line,omitempty"` // of its standard output
	Exited  bool            `json:"exited,omitempty"`
	// Crash says why it exited, unless it was asked to.
	Crash string `json:"crash,omitempty"`
}

func (e *Event) cargo() *[]byte {
	if e.Reply == nil {
		return nil
	}
	return &e.Reply.Rows
}

func (e *Event) bulk() int {
	if e.Reply == nil {
		return len(e.Line)
	}
	return len(e.Reply.Rows)
}
