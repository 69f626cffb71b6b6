package scenario

import (
	"math"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
)

// Event is one thing that happens during a run. Exactly one field after At is set.
type Event struct {
	At        time.Duration   `json:"at"`
	Reclaim   *Reclaim        `json:"reclaim,omitempty"`
	Slow      *Slow           `json:"slow,omitempty"`
	Kill      *Kill           `json:"kill,omitempty"`
	Pause     *Pause          `json:"pause,omitempty"`
	Partition *Partition      `json:"partition,omitempty"`
	Restart   *Restart        `json:"restart,omitempty"`
	Budget    *Budget         `json:"budget,omitempty"`
	Price     *Price          `json:"price,omitempty"`
	SpotPrice *Price          `json:"spot_price,omitempty"` // what the cloud really bills
	Classes   []catalog.Class `json:"classes,omitempty"`    // the traffic changes, unannounced
	Resend    *Resend         `json:"resend,omitempty"`
	Noise     *Noise          `json:"noise,omitempty"`
	Flood     *Flood          `json:"flood,omitempty"`
	Rollout   *admin.Rollout  `json:"rollout,omitempty"`
	Rollback  *admin.Rollback `json:"rollback,omitempty"`

	ClientZones *ZoneShift  `json:"client_zones,omitempty"`
	LoseZone    *LoseZone   `json:"lose_zone,omitempty"`
	SwapShares  *SwapShares `json:"swap_shares,omitempty"`
	Replace     *Replace    `json:"replace,omitempty"`
	SlowHost    *SlowHost   `json:"slow_host,omitempty"`
}

// Leader stands for the controller that leads when an event happens. Events name other nodes by their node.Role.
const Leader node.Role = "leader"

// Victims says which nodes an event hits. One of Count and Share is set.
type Victims struct {
	Role  node.Role `json:"role"`
	Type  string    `json:"type,omitempty"` // of workers; empty means any
	Count int       `json:"count,omitempty"`
	Share float64   `json:"share,omitempty"`
}

// Of returns how many of the nodes that are alive are hit: one at least, if there is one.
func (v Victims) Of(alive int) int {
	return min(alive, max(v.Count, ShareOf(v.Share, alive)))
}

// ShareOf returns a share of n nodes, rounded: one at least, if there is one.
func ShareOf(share float64, n int) int {
	return min(n, max(1, int(math.Round(share*float64(n)))))
}

// Reclaim warns a share of one type's machines, and kills them after Notice.
type Reclaim struct {
	Type       string        `json:"type"`
	Share      float64       `json:"share"`
	Notice     time.Duration `json:"notice"`
	SoldOutFor time.Duration `json:"sold_out_for,omitempty"`
}

// Slow multiplies the work of a share of one type's machines by Factor, unannounced.
type Slow struct {
	Type   string        `json:"type"`
	Share  float64       `json:"share"`
	Factor float64       `json:"factor"`
	For    time.Duration `json:"for"`
}

// SlowHost makes the victims' own code take Factor times as long, unannounced, as on a slower processor. A worker's model keeps
// its speed.
type SlowHost struct {
	Victims
	Factor float64       `json:"factor"`
	For    time.Duration `json:"for"`
}

// Disk says what a killed node finds when it starts again.
type Disk string

// The disks that a node can come back with.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old" // a copy taken at time 0
)

// Kill sends SIGKILL.
type Kill struct {
	Victims
	RestartAfter *time.Duration `json:"restart_after,omitempty"` // nil means that they stay dead
	Disk         Disk           `json:"disk"`
}

// Pause sends SIGSTOP, and SIGCONT after For.
type Pause struct {
	Victims
	For time.Duration `json:"for"`
}

// Partition drops traffic silently, both ways, between the victims and some roles.
type Partition struct {
	Victims
	From []node.Role   `json:"from,omitempty"` // may include Leader; empty means every other node and client
	For  time.Duration `json:"for"`
}

// Restart gracefully restarts each node of a role, one at a time.
type Restart struct {
	Role node.Role `json:"role"`
	Type string    `json:"type,omitempty"` // of workers; empty means any
}

// Budget has the operator set a new budget.
type Budget struct {
	Budget catalog.Money `json:"budget"`
}

// Price is a type's new price: the operator's for new rentals, or the market's.
type Price struct {
	Type  string        `json:"type"`
	Price catalog.Money `json:"price"`
}

// Resend has clients send a share of query IDs a second time, After the first, to any dispatcher.
type Resend struct {
	Share float64       `json:"share"`
	After time.Duration `json:"after"`
	For   time.Duration `json:"for"`
}

// Noise delays each frame to or from a victim, and freezes each victim now and then, unannounced.
type Noise struct {
	// Victims may have no Role. They are then drawn from every process but the load generators.
	Victims
	Delay  time.Duration  `json:"delay,omitempty"`
	Stalls []Stall        `json:"stalls,omitempty"`
	For    *time.Duration `json:"for,omitempty"` // nil means to the end of the run
}

// Everywhere reports whether the noise hits every process but the load generators, those that start later too.
func (n *Noise) Everywhere() bool { return n.Role == "" && n.Share == 1 }

// Frozen is the share of the time for which each victim is frozen, if no two freezes overlap.
func (n *Noise) Frozen() (share float64) {
	for _, s := range n.Stalls {
		share += float64(s.For) / float64(s.Every)
	}
	return share
}

// Stall freezes a process for For, at Poisson times whose mean gap is Every.
type Stall struct {
	Every time.Duration `json:"every"`
	For   time.Duration `json:"for"`
}
