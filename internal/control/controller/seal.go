package controller

import (
	"strings"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
)

// A dispatcher's word for a version that the controllers lack can halt them, or after a restore cut the budget and revoke tokens.
// The history's own key proves most such words, but the wrong disks, empty ones or an early backup don't have that key. So the
// leader also seals each version with its certificate, which no disk changes. The seal follows the proof, after a space.

// sealed returns a version that is about to be published, with its seal.
func (l *leader) sealed(v *config.Snapshot) *config.Snapshot {
	if l.opts.Credentials == nil {
		return v
	}
	seal, err := l.opts.Credentials.Seal(store.Encode(l.describer.UsedOf(v)))
	if err != nil {
		l.env.Log().Warn("can't seal a version", "err", err)
	}
	v.Proof += " " + seal
	return v
}

// vetClaim is vet for what a dispatcher says. A version that no controller is known to have published counts for nothing.
func (c *Controller) vetClaim(dispatcher string, used uplink.Used) bool {
	s, credentials := &c.state, c.opts.Credentials
	var seal string
	used.Proof, seal, _ = strings.Cut(used.Proof, " ")
	if credentials == nil || s.Has(&used) || s.Proven(&used) || credentials.Sealed(node.Controller, store.Encode(used), seal) {
		return c.vet(dispatcher, &used)
	}
	return !config.OtherCluster(used.Cluster, s.Cluster) && s.GivenUp(&used) && used.Version < s.Version.Number
}
