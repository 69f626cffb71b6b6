package controller

import (
	"fmt"
	"time"
)

// Lineage says which history a version belongs to. It is zero until the state is Upgraded.
type Lineage struct {
	// Cluster is 12 hex digits, drawn at random when the cluster is founded or upgraded. A restore keeps it.
	Cluster string `json:"cluster,omitempty"`
	// Adopted says that the cluster had no name at first, so that what has none may be its own.
	Adopted bool `json:"adopted,omitempty"`
	// Epoch rises at each restore.
	Epoch uint64 `json:"epoch,omitempty"`
}

// name gives the cluster its name, in the first change of the latest format.
func (l *leader) name(d *draft) {
	d.change.Format = latestFormat
	d.change.Lineage = Lineage{Cluster: clusterName(l.env.Rand().Uint64()), Adopted: d.base.Version.Number > 0, Epoch: max(1, millis(l.opts.Clock()))}
}

func clusterName(random uint64) string { return fmt.Sprintf("%012x", random>>16) }

func millis(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }
