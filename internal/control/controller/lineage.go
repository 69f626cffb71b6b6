package controller

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Lineage says which history a version belongs to. It is zero until the state is Upgraded.
type Lineage struct {
	// Cluster is 12 hex digits, made from the nanosecond and the place of its founding. A restore keeps it.
	Cluster string `json:"cluster,omitempty"`
	// Adopted says that the cluster had no name at first, so that what has none may be its own.
	Adopted bool `json:"adopted,omitempty"`
	// Epoch rises at each restore.
	Epoch uint64 `json:"epoch,omitempty"`
}

// name gives the cluster its name, in the first change of the latest format.
func (l *leader) name(d *draft) {
	lineage := d.base.adopt()
	if d.base.Version.Number == 0 {
		lineage = Lineage{Cluster: clusterName(l.opts.Clock().UnixNano(), l.env.Now(), l.opts.Consensus.Peers)}
	}
	lineage.Epoch = max(1, millis(l.opts.Clock()))
	d.change.Format, d.change.Lineage = latestFormat, lineage
}

// adopt returns the lineage, with a name if an earlier release left it without. That name comes from the registrars, which
// those releases never change, so that a backup from before the upgrade is restored under the name that the upgrade gave.
func (c *Config) adopt() Lineage {
	if c.Cluster != "" {
		return c.Lineage
	}
	return Lineage{Cluster: clusterName(c.Settings.Registrars), Adopted: true}
}

func clusterName(from ...any) string { return fmt.Sprintf("%012x", xxhash.Sum64(encode(from))>>16) }

func millis(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }
