package controller

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/provider"
)

// A cluster that is founded or restored may find another's machines under its tag. Those may be all that is left of the cluster
// that it replaces, so they count against its budget. Or that cluster may live on, which looks the same, so they are never
// ended. A cluster that first appears later has come by choice, and counts this one's.

// Predecessors are the clusters whose machines count against this one's budget.
type Predecessors struct {
	// Sought is set by a founding or a restore, until the listings must have shown all that ran then.
	Sought   bool     `json:"sought,omitempty"`
	Clusters []string `json:"clusters,omitempty"`
	// Later are the clusters that first appeared while this one ran, so a restore doesn't take them for predecessors.
	Later []string `json:"later,omitempty"`
	// Bill is the most that their machines can be billed for an hour.
	Bill catalog.Money `json:"bill,omitempty"`
}

// foreigners is what a leader's listings have shown of other clusters.
type foreigners struct {
	predecessors map[string]struct{}
	prices       map[string]catalog.Money // of those clusters' instances, by ID
	later        []string
	nameless     bool // an earlier release left instances, which are released as orphans
}

func clusterOf(token string) string {
	cluster, _, _ := strings.Cut(token, ":")
	return cluster
}

// readForeign learns from an instance of another cluster's.
func (a *account) readForeign(got provider.Instance) {
	f, saved, cluster := &a.foreigners, &a.leader.state.Predecessors, clusterOf(got.Token)
	if _, known := f.predecessors[cluster]; known || slices.Contains(saved.Clusters, cluster) ||
		(saved.Sought && !a.counted() && !slices.Contains(saved.Later, cluster)) {
		f.predecessors[cluster], f.prices[got.ID] = struct{}{}, got.MaxPrice
		a.learn(got)
	} else if !got.Ended && !slices.Contains(f.later, cluster) {
		f.later = append(f.later, cluster)
		a.leader.env.Log().Warn("a later cluster has instances under this one's tag; they are neither counted nor ended", "instance", got.ID)
	}
}

// hearOfLater writes into a draft the later clusters that a restore's witness knows, and its source doesn't.
func (d *draft) hearOfLater(clusters []string) {
	for _, cluster := range clusters {
		if p := *cmp.Or(d.change.Predecessors, &d.base.Predecessors); !slices.Contains(p.Later, cluster) {
			p.Later = slices.Sorted(slices.Values(append(slices.Clone(p.Later), cluster)))
			p.Clusters = slices.DeleteFunc(slices.Clone(p.Clusters), func(other string) bool { return other == cluster })
			d.change.Predecessors = &p
			d.note("cluster %s came later under this one's tag, and isn't counted", cluster)
		}
	}
}

// predecessors returns what the next version should say of them.
func (a *account) predecessors() Predecessors {
	saved := a.leader.state.Predecessors
	p := Predecessors{Sought: saved.Sought && !a.counted()}
	p.Clusters = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(saved.Clusters), maps.Keys(a.foreigners.predecessors)))))
	p.Later = slices.Compact(slices.Sorted(slices.Values(slices.Concat(saved.Later, a.foreigners.later))))
	live := a.predecessorsRun()
	for id, price := range a.foreigners.prices {
		p.Bill += price * money(count(a.billed(id)))
	}
	if a.leader.state.Version.Machines > 0 { // a new leader may take a minimum bill that is over for one that runs
		p.Bill = min(p.Bill, max(live, saved.Bill))
	}
	if a.listedFrom < 0 {
		p.Bill = max(p.Bill, saved.Bill)
	}
	return p
}

// predecessorsRun returns the price of their machines that haven't ended.
func (a *account) predecessorsRun() (sum catalog.Money) {
	for id, price := range a.foreigners.prices {
		sum += price * money(count(!a.instances[id].ended))
	}
	return sum
}

// awaitsPredecessors reports whether a listing has shown some of their machines, and may yet show more.
func (a *account) awaitsPredecessors() bool {
	saved := &a.leader.state.Predecessors
	return saved.Sought && !a.counted() && (a.foreigners.nameless || len(a.foreigners.predecessors)+len(saved.Clusters) > 0)
}

// countPredecessors writes their bill into a draft, and reports whether it has risen, which is as urgent as a cut.
func (l *leader) countPredecessors(d *draft) bool {
	was, is := d.base.Predecessors, l.account.predecessors()
	switch {
	case !slices.Equal(is.Later, was.Later):
		d.note("cluster %s came later under this one's tag, and isn't counted", strings.Join(is.Later, ", "))
	case is.Bill == was.Bill && is.Sought == was.Sought && slices.Equal(is.Clusters, was.Clusters):
		return false
	case is.Bill > 0 && is.Bill != was.Bill:
		d.note("machines that cluster %s left under this one's tag take $%.2f an hour of the budget", strings.Join(is.Clusters, ", "), is.Bill.USD())
	case is.Bill != was.Bill:
		d.note("the machines of cluster %s have ended", strings.Join(is.Clusters, ", "))
	}
	d.change.Predecessors = &is // without a note, it waits for a version that is saved anyway
	return is.Bill > was.Bill
}

// spendable returns the part of the whole budget that the predecessors leave.
func (d *draft) spendable() catalog.Money {
	settings, bill := d.settings(), d.base.Predecessors.Bill
	if in := d.scope; in != nil {
		settings = in.whole.Settings
		if settings == nil {
			settings = &in.whole.base.Settings
		}
	}
	if p := d.change.Predecessors; p != nil {
		bill = p.Bill
	}
	return max(0, settings.Budget-bill)
}
