package ledger

import (
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/provider"
)

// A cluster that counts the cloud may find another's machines under its tag. Those may be all that is left of the cluster
// that it replaces, so they count against its budget. Or that cluster may live on, which looks the same, so they are never
// ended. A cluster that first appears later has come by choice, and counts this one's.

// Predecessors are the clusters whose machines count against this one's budget.
type Predecessors struct {
	Clusters []string `json:"clusters,omitempty"`
	// Later are the clusters that first appeared while this one ran, so no later count takes them for predecessors.
	Later []string `json:"later,omitempty"`
	// Bill is the most that their machines can be billed for an hour.
	Bill catalog.Money `json:"bill,omitempty"`
}

// foreigners is what a leader's listings have shown of other clusters.
type foreigners struct {
	// predecessors names the clusters whose machines count, and later those whose machines don't.
	predecessors map[string]struct{}
	prices       map[string]catalog.Money // of those clusters' instances, by ID
	later        []string
}

// ClusterOf returns the name of the cluster that a token is of.
func ClusterOf(token string) string {
	cluster, _, _ := strings.Cut(token, ":")
	return cluster
}

// readForeign learns from an instance of another cluster's.
func (l *Ledger) readForeign(saved *Saved, got provider.Instance) {
	f, cluster := &l.foreigners, ClusterOf(got.Token)
	_, known := f.predecessors[cluster]
	counting := (!saved.Counted || saved.Founding) && !l.Waited() && !slices.Contains(saved.Predecessors.Later, cluster)
	if known || counting || slices.Contains(saved.Predecessors.Clusters, cluster) {
		f.predecessors[cluster], f.prices[got.ID] = struct{}{}, got.MaxPrice
		l.learn(got)
	} else if !got.Ended && !slices.Contains(f.later, cluster) {
		f.later = append(f.later, cluster)
		l.env.Log().Warn("a later cluster has instances under this one's tag; they are neither counted nor ended", "instance", got.ID)
	}
}

// Predecessors returns what the next version should say of them.
func (l *Ledger) Predecessors() Predecessors {
	saved := l.keeper.Saved()
	was := saved.Predecessors
	p := Predecessors{Clusters: union(was.Clusters, slices.Collect(maps.Keys(l.foreigners.predecessors))), Later: union(was.Later, l.foreigners.later)}
	var running catalog.Money
	for id, price := range l.foreigners.prices {
		if l.Billed(id) {
			p.Bill += price
		}
		if !l.Ended(id) {
			running += price
		}
	}
	if !saved.Empty { // a new leader may take a minimum bill that is over for one that runs
		p.Bill = min(p.Bill, max(running, was.Bill))
	}
	if l.listedFrom < 0 {
		p.Bill = max(p.Bill, was.Bill)
	}
	return p
}

// WithLater returns the predecessors, now that some clusters are known to have come later.
func (p Predecessors) WithLater(clusters []string) Predecessors {
	p.Later = union(p.Later, clusters)
	p.Clusters = slices.DeleteFunc(slices.Clone(p.Clusters), func(name string) bool { return slices.Contains(clusters, name) })
	return p
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
