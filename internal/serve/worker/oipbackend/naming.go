package oipbackend

import (
	"context"
	"fmt"
	"sync/atomic"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/oip/codec"
)

// An answer names a version only if the server named it, the server was made to load it by that name, or the operator named it for
// this worker. Any other answer says "(unknown)". No test of the weights can earn a name. See journal/names-of-versions.md.

// Basis says where the name of a version comes from, if its server names none.
type Basis int

// The bases.
const (
	OperatorsWord Basis = iota // the operator has given this worker the version, unless Names.Version is empty
	LoadedByName               // the server was started, or told, to load that version
	Unproven                   // a catalog or an order has that version, and nothing shows that the server loaded it
)

// namesake is the weights that the operator's word was given for, as far as their answer to a fixed request shows them. A server may
// load others later and say nothing, and that word then no longer holds. It lasts for all of a machine's stays in the pool.
type namesake struct {
	first     atomic.Pointer[codec.Weights] // nil unless the operator named the version, and the model has given an answer twice alike
	replaced  atomic.Bool
	contested atomic.Bool // see announce.go
	// silenced says that the server has named a version, and then none. It has been reloaded, so no earlier word holds for it.
	silenced atomic.Bool
	doubt    doubt
}

var errSilenced = fmt.Errorf("%w: its answers no longer name one", errChanged)

// meetNamesake notes the weights of a server that names no version, or at a later stay, checks them.
func (m *Model) meetNamesake(ctx context.Context, infer codec.Infer) {
	m.unnamed = m.names.Basis != LoadedByName
	if m.names.byOperator() && m.namesake.first.Load() == nil {
		m.namesake.first.Store(m.Fingerprint(infer))
	} else {
		m.checkName(ctx)
	}
}

func (n *Names) byOperator() bool { return n.Basis == OperatorsWord && n.Version != "" }

// vouched reports whether the operator or a load by name says which weights the server has.
func (n *Names) vouched() bool { return n.Version != "" && n.Basis != Unproven }

func (m *Model) hasNameToLose() bool {
	return m.unnamed && m.namesake.first.Load() != nil && !m.namesake.replaced.Load()
}

// checkName asks the server for the fixed request, if its answer could take the name away, and returns what is known then.
func (m *Model) checkName(ctx context.Context) wire.Naming {
	if m.hasNameToLose() {
		same, err := m.namesake.first.Load().Hold(func(r *oip.Request) (*oip.Response, error) { return m.persist(ctx, r) })
		if err != nil {
			return wire.Unnamed
		}
		m.namesake.replaced.CompareAndSwap(false, !same)
	}
	return m.naming()
}

// naming returns what is known without a call.
func (m *Model) naming() wire.Naming {
	if m.whyUnnamed() != "" {
		return wire.Unnamed
	}
	return wire.Named
}

// whyUnnamed says why the model's answers name no version, or is empty if they name one.
func (m *Model) whyUnnamed() string {
	switch {
	case !m.namedByServer && m.namesake.silenced.Load():
		return "the server has stopped naming one"
	case m.isDisputed():
		return errDisputed.Error() + ": give each the right weights, settings and --model-version"
	case m.mayBeContested && m.namesake.contested.Load():
		return "another version's start command has the same URL"
	case !m.unnamed:
		return ""
	case !m.names.byOperator():
		return "the server names none, isn't known to have loaded one by name, and no --model-version names it"
	case m.namesake.replaced.Load():
		return "the server names none, and its answer to a fixed request has changed"
	}
	return ""
}

// noteDoubt takes the version's name away if the weights have changed, and logs once why answers have none.
func (b *backend) noteDoubt(changed bool) {
	b.model.namesake.replaced.CompareAndSwap(false, changed)
	why := b.model.whyUnnamed()
	if why != "" && !b.doubted {
		b.env.Log().Warn("answers name the model's version as "+wire.UnknownVersion+": "+nameAdvice, "model", b.Model(), "cause", why)
	}
	b.doubted = why != ""
}
