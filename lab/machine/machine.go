// Package machine is a simulated machine: a worker, and a backend with its type's curve, noise and knee.
package machine

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/worker"
)

// Machine is a running machine. Its methods must be called on the node's goroutine.
type Machine struct {
	*worker.Worker
	*Backend
}

// New boots a machine on a node that has the spec's name.
func New(env node.Env, s Spec) *Machine {
	b := NewBackend(env, s.Type, s.Seed)
	b.Run(s.Runs)
	b.counters = s.Counters
	o := worker.Options{Type: s.Type.Name, LargestBatch: s.Type.Curve.Max(), Seat: s.Seat, Membership: s.Membership, Backend: b}
	if s.Runs == catalog.SharedModels {
		b.Share(s.Loading, s.Preloaded)
		o.Loader, o.MemoryGB = b, s.Type.MemoryGB
	}
	return &Machine{worker.New(env, o), b}
}

// Obey carries out an order's Warn, Slow and Membership.
func (m *Machine) Obey(o Order) {
	if o.Warn != nil {
		m.Warn(*o.Warn)
	}
	if o.Slow > 0 {
		m.Slow(o.Slow)
	}
	if o.Membership != nil {
		m.SetMembership(*o.Membership)
	}
}
