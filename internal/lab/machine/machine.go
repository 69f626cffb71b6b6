// Package machine is a simulated machine: a worker, and a backend with its type's curve, noise and knee.
package machine

import (
	"time"

	"larkspur/internal/catalog"
	"larkspur/internal/config"
	"larkspur/internal/node"
	"larkspur/internal/worker"
)

// Spec is what a machine needs to boot. `larkspur worker --spec` takes it as JSON.
type Spec struct {
	Name   string        `json:"name"`
	Type   catalog.Type  `json:"type"`
	Seat   int           `json:"seat"`
	Roster config.Roster `json:"roster"`
	// Seed may be the same for every machine, because the name is mixed in.
	Seed uint64 `json:"seed"`
}

// Order is something that the world does to a machine. It is one JSON line on a worker process's control pipe.
type Order struct {
	Warn   *time.Duration `json:"warn,omitempty"` // the time left until it is reclaimed
	Slow   float64        `json:"slow,omitempty"` // multiplies its work from now on; 1 ends that
	Roster *config.Roster `json:"roster,omitempty"`

	// BootsIn tells a host that Boot is to come.
	BootsIn time.Duration `json:"boots_in,omitempty"`
	Boot    *Spec         `json:"boot,omitempty"`

	// The rest is for `larkspur worker --pack`, which runs many machines.
	Machine string `json:"machine,omitempty"` // which one the order is for
	Kill    bool   `json:"kill,omitempty"`
}

// Machine is a running machine. Its methods must be called on the node's goroutine.
type Machine struct {
	*worker.Worker
	*Backend
}

// New boots a machine on a node that has the spec's name.
func New(env node.Env, s Spec) *Machine {
	b := NewBackend(env, s.Type, s.Seed)
	return &Machine{worker.New(env, worker.Options{Type: s.Type.Name, LargestCall: s.Type.Curve.Max(), Seat: s.Seat, Roster: s.Roster, Backend: b}), b}
}

// Obey carries out an order's Warn, Slow and Roster.
func (m *Machine) Obey(o Order) {
	if o.Warn != nil {
		m.Warn(*o.Warn)
	}
	if o.Slow > 0 {
		m.Slow(o.Slow)
	}
	if o.Roster != nil {
		m.SetRoster(*o.Roster)
	}
}
