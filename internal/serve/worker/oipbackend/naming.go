package oipbackend

import (
	"context"
	"sync/atomic"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/oip/codec"
)

// Basis says where the name of a version comes from, if its server names none.
type Basis int

// The bases.
const (
	OperatorsWord Basis = iota // the operator says which weights the server has
	LoadedByName               // the server was started, or told, to load that version
	Assumption                 // nobody says
	Unproven                   // a command was given that version, but may have printed the URL of a server that it didn't start
)

// namesake is the weights that a version's name was first given to, as far as their answer to a fixed request shows them.
// A server may load others at any time and say nothing. It lasts for all of a machine's stays in the pool.
type namesake struct {
	first     atomic.Pointer[codec.Weights] // nil while the model has given no answer twice alike
	replaced  atomic.Bool
	examples  examples
	contested atomic.Bool // see announce.go
}

// meetNamesake notes the weights of a server that names no version, or at a later stay, checks them.
func (m *Model) meetNamesake(ctx context.Context, infer codec.Infer) {
	m.unnamed = m.names.Basis != LoadedByName
	m.namesake.replaced.CompareAndSwap(false, m.names.Basis == Unproven)
	if m.unnamed && m.namesake.first.Load() == nil {
		m.namesake.first.Store(m.Fingerprint(infer))
	} else {
		m.checkName(ctx)
	}
}

func (m *Model) hasNameToLose() bool {
	return m.unnamed && m.namesake.first.Load() != nil && !m.namesake.replaced.Load()
}

// checkName asks the server for the fixed request, if its answer could take the name away, and returns what is known then.
func (m *Model) checkName(ctx context.Context) wire.Naming {
	if m.hasNameToLose() {
		same, err := m.namesake.first.Load().Hold(func(r *oip.Request) (*oip.Response, error) { return m.persist(ctx, r) })
		if err != nil {
			return wire.Doubted
		}
		m.namesake.replaced.CompareAndSwap(false, !same)
	}
	return m.naming()
}

// naming returns what is known without a call.
func (m *Model) naming() wire.Naming {
	switch {
	case m.unnamed && (m.namesake.replaced.Load() || m.namesake.examples.inDoubt.Load()), m.mayBeContested && m.namesake.contested.Load():
		return wire.Doubted
	case m.unnamed && (m.names.Basis == Assumption || m.names.Version == ""):
		return wire.Assumed
	}
	return wire.Named
}
