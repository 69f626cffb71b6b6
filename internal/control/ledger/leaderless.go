package ledger

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

// Releaser ends instances at a ledger's pace, for a controller that doesn't lead. It must be given only those that no later version
// can want, since no majority confirms it.
type Releaser struct{ ledger *Ledger }

// NewReleaser returns one that has nothing to release.
func NewReleaser(env node.Env, cloud provider.Provider) Releaser {
	l := New(env, nil, unconfirmed{}, 0)
	l.cloud, l.onlyReleases = cloud, true
	return Releaser{l}
}

// Release is as a Ledger's. It makes no call until Call.
func (r Releaser) Release(id, machineType string, price catalog.Money) {
	r.ledger.Release(id, machineType, price)
}

// Call makes the call that is due, if any.
func (r Releaser) Call() { r.ledger.Call() }

// Close stops it.
func (r Releaser) Close() { r.ledger.closed = true }

// unconfirmed is as much of a Keeper as releases need.
type unconfirmed struct{ Keeper }

func (unconfirmed) Confirm(done func(leads bool)) { done(true) }
func (unconfirmed) Changed(string) bool           { return false }
