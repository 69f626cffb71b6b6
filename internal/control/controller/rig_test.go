package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/reserve"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/virtual"
)

// tester is what the rig needs of both testing.T and rapid.T.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

// settings describes a cheap type that can be reclaimed, and a dear one that does five times the work.
func settings(budget catalog.Money, demand float64) store.Settings {
	line := func(perHundred time.Duration) catalog.Curve {
		return catalog.Curve{{Products: 1, Time: time.Millisecond}, {Products: 1000, Time: time.Millisecond + 10*perHundred}}
	}
	return store.Settings{
		Budget: budget * catalog.Dollar, Policy: "pack",
		Catalog: catalog.Catalog{Name: "test", Types: []catalog.Type{
			{Name: "dear", Price: 8 * catalog.Dollar, Boot: 40 * time.Second, Slots: 1, Curve: line(2 * time.Millisecond)},
			{
				Name: "cheap", Price: catalog.Dollar, Boot: 30 * time.Second, Slots: 1, Curve: line(10 * time.Millisecond),
				Preemptible: true, MaxCount: 60,
			},
		}},
		Traffic: store.Traffic{DemandQPS: demand, Workload: catalog.Workload{GapCV: 1, Classes: []catalog.Class{
			{Name: "only", Share: 1, Deadline: 100 * time.Millisecond, Sizes: []catalog.Size{{Products: 100, Weight: 1}}},
		}}},
	}
}

// withoutReserve is for tests that expect no new version. A cluster that misses nothing gives its first reserve back,
// and saves a version for each step.
func withoutReserve(s store.Settings) store.Settings {
	s.Reserve = &reserve.State{Phase: reserve.Holding}
	return s
}

// rig is three real controllers and the real cloud in virtual time, with a fleet that stands in for dispatchers and
// workers. Whatever the test does, it checks promises 3 and 4 at each version and each ledger entry.
type rig struct {
	*virtual.World
	*fakeFleet
	t       tester
	initial store.Settings

	nodes       [3]*virtual.Node
	controllers [3]*Controller
	disks       [3]consensus.MemoryDisk
	// givenTag makes the first founding wait for the listings. Otherwise its tag is new, and the operator says that it is the first.
	givenTag bool
	newTag   bool // the controllers say so, whatever the cloud has seen
	// saysFirst has the operator say so of any founding.
	saysFirst bool
	secret    string // see Options.Secret
	// restoresCuts says that a backup may have a lower budget than the pool costs. With no informant, only a listing can show that.
	restoresCuts bool
	// unconfirmed says that the operator restores without --confirm.
	unconfirmed bool
	// dawn is what the controllers' clocks read at the start, in milliseconds.
	dawn int64
	// slowness is added to the planner's time.
	slowness time.Duration
	// around, if set, is put around every rent call.
	around func(controller int, rent rentCall, done rentDone)
	// wrap, if set, is put around the provider of each controller that starts.
	wrap func(node.Env, provider.Provider) provider.Provider

	cloudNode *virtual.Node
	cloud     *cloud.Cloud
	habits    *cloud.Habits
	sold      *catalog.Catalog // the cloud's, if the first settings have tagged their types
	store     cloud.Memory
	billed    catalog.Money
	live      map[string]string // types, by name

	versions []savedAt
	pool     map[string]store.Machine // of the latest version
	// While the controllers say that a cut is pending on a cloud with habits, ceiling is the old budget. Otherwise it is the latest.
	ceiling    catalog.Money
	cutPending bool
	asked      map[string]bool // the names in every saved request
}

type savedAt struct {
	store.Version
	at time.Duration
}

func newRig(t tester, seed uint64, s store.Settings) *rig { return newRigOn(t, seed, s, nil) }

func newRigOn(t tester, seed uint64, s store.Settings, habits *cloud.Habits, prepare ...func(*rig)) *rig {
	r := &rig{World: virtual.NewWorld(seed), t: t, initial: s, habits: habits, live: map[string]string{}, asked: map[string]bool{}}
	for _, change := range prepare {
		change(r)
	}
	r.fakeFleet = newFakeFleet(r.World, 3)
	r.startCloud()
	for i := range r.nodes {
		r.start(i)
	}
	return r
}

// ready returns a rig whose first pool is up.
func ready(t tester, s store.Settings) *rig {
	t.Helper()
	r := newRig(t, 1, s)
	r.await("the first pool", 10*time.Second, r.steady)
	return r
}

var peers = []string{"c0", "c1", "c2"}

func (r *rig) start(i int) {
	n := r.world.Start(node.Peer{Role: node.Controller, Name: peers[i]})
	var p provider.Provider = tapped{provider.NewClient(n, "cloud"), r, i}
	if r.wrap != nil {
		p = r.wrap(n, p)
	}
	isFirst := len(r.store.Entries) == 0 && !r.givenTag
	c, err := New(slowed{n, r}, Options{
		Consensus: consensus.Options{Peers: peers, Index: i, Disk: &r.disks[i], NewCluster: true},
		Provider:  p,
		Initial:   r.initial, Dispatchers: len(r.dispatchers), OnSaved: r.onSaved, NewTag: r.newTag || isFirst, FirstCluster: r.saysFirst || isFirst,
		Secret: r.secret, Clock: func() time.Time { return time.UnixMilli(r.dawn).Add(r.Now()) },
	})
	r.must(err)
	r.nodes[i], r.controllers[i] = n, c
}

type slowed struct {
	*virtual.Node
	rig *rig
}

func (n slowed) Go(work, done func()) {
	n.Node.Go(work, func() { n.NewTimer(done).Set(n.Now() + n.rig.slowness) })
}

// stranger returns a client of the cloud that belongs to no controller.
func (r *rig) stranger() *provider.Client {
	return provider.NewClient(r.world.Start(node.Peer{Role: node.Controller, Name: "stranger"}), "cloud")
}

func (r *rig) startCloud() {
	r.cloudNode = r.world.Start(node.Peer{Role: node.Cloud, Name: "cloud"})
	var err error
	r.cloud, err = cloud.New(r.cloudNode, cloud.Options{
		Listen: "cloud", Catalog: *cmp.Or(r.sold, &r.initial.Catalog), Store: &r.store, Launcher: r.fakeFleet, Clock: r.Now, OnEntry: r.onEntry,
		Habits: r.habits,
	})
	r.must(err)
}

func (r *rig) onSaved(c *store.Config) {
	v := c.Version
	byNumber := func(s savedAt, number uint64) int { return cmp.Compare(s.Number, number) }
	if i, seen := slices.BinarySearchFunc(r.versions, v.Number, byNumber); seen {
		if first := r.versions[i].Version; first != v {
			r.t.Fatalf("version %d has two contents: %+v and %+v", v.Number, first, v)
		}
		return
	}
	r.versions, r.pool = append(r.versions, savedAt{v, r.Now()}), map[string]store.Machine{}
	sum := catalog.Money(0)
	for _, m := range c.Pool() {
		r.pool[m.Name] = m
		sum += m.Price
		r.expect(m.Own || c.Settings.Catalog.Type(m.Type) != nil, "the catalog lacks %s, which is the type of %s", m.Type, m.Name)
	}
	if sum != v.Spend || sum > c.Settings.Budget {
		r.t.Fatalf("version %d: the pool costs %d, the version says %d, and the budget is %d", v.Number, sum, v.Spend, c.Settings.Budget)
	}
	for _, request := range c.Requests {
		for _, m := range request.Machines {
			r.asked[m.Name] = true
		}
	}
	r.cutPending = c.CutPending()
	if !r.cutPending || r.habits == nil {
		r.ceiling = v.Budget
	}
	unlisted := r.restoresCuts && (c.Orphaned || (c.Rebuilding && !c.Counted())) // and the status then goes by the ledger
	r.expect(r.cutPending || unlisted || r.maxBill() <= v.Budget, "no cut is pending, and the cloud can bill %d", r.maxBill())
}

// maxBill returns the most that the cloud can be billing the cluster for an hour just now.
func (r *rig) maxBill() (sum catalog.Money) {
	for _, e := range r.store.Entries {
		if e.Event == cloud.Rented && e.Cluster == "" && (r.live[e.Name] != "" || (r.habits != nil && r.Now() < e.At+r.habits.MinimumBill)) {
			sum += e.MaxPrice()
		}
	}
	return sum
}

func (r *rig) onEntry(e cloud.Entry) {
	switch e.Event {
	case cloud.Rented:
		if e.Cluster != "" {
			return
		}
		r.billed += e.Price
		r.live[e.Name] = e.Type
		_, pooled := r.pool[e.Name]
		if saved := r.asked[e.Name] && (pooled || r.habits != nil); !saved || r.maxBill() > r.ceiling {
			r.t.Fatalf("%s was rented (saved: %v), which makes %d on a budget of %d\n%s", e.Name, saved, r.maxBill(), r.ceiling, r.story())
		}
	case cloud.Released, cloud.Reclaimed:
		r.billed -= e.Price
		delete(r.live, e.Name)
	default:
	}
}

func (r *rig) latest() store.Version { return r.versions[len(r.versions)-1].Version }

// leading returns the index of the live controller that leads the highest term, or -1.
func (r *rig) leading() int {
	best := -1
	for i, c := range r.controllers {
		if r.nodes[i].Alive() && c.leader != nil && (best < 0 || c.leader.term > r.controllers[best].leader.term) {
			best = i
		}
	}
	return best
}

func (r *rig) leader() *Controller {
	r.t.Helper()
	r.await("a leader", 20*time.Second, func() bool { return r.leading() >= 0 })
	return r.controllers[r.leading()]
}

// steady reports whether every machine is simply serving, and the ledger holds just those.
func (r *rig) steady() bool {
	if r.leading() < 0 {
		return false
	}
	c := r.controllers[r.leading()]
	return c.Status().Ready && c.state.AllServing() && len(r.live) == len(r.pool) && r.billed == r.latest().Spend
}

func (r *rig) await(what string, within time.Duration, done func() bool) {
	r.t.Helper()
	for end := r.Now() + within; !done(); r.RunFor(50 * time.Millisecond) {
		if r.Now() >= end {
			r.t.Fatalf("%s: not within %v, at %v\n%s", what, within, r.Now(), r.story())
		}
	}
}

func (r *rig) expect(ok bool, format string, args ...any) {
	r.t.Helper()
	if !ok {
		r.t.Fatalf("%s, at %v\n%s", fmt.Sprintf(format, args...), r.Now(), r.story())
	}
}

func (r *rig) must(err error) {
	r.t.Helper()
	r.expect(err == nil, "%v", err)
}

func (r *rig) story() (s string) {
	for _, v := range r.versions[max(0, len(r.versions)-40):] {
		s += fmt.Sprintf("%7.2fs v%d $%.0f/%.0f %.0f qps: %s\n", v.at.Seconds(), v.Number, v.Spend.USD(), v.Budget.USD(), v.RatedQPS, v.Reason)
	}
	return s
}

func (r *rig) try(e edits.Edit, dryRun bool) (out edits.Outcome, err error) {
	r.t.Helper()
	answered := false
	r.leader().Change(e, dryRun, func(o edits.Outcome, e error) { out, err, answered = o, e, true })
	r.await("an answer to the edit", 10*time.Second, func() bool { return answered })
	return out, err
}

func (r *rig) change(e edits.Edit) edits.Outcome {
	r.t.Helper()
	out, err := r.try(e, false)
	r.must(err)
	return out
}

func (r *rig) reclaim(share float64, notice, soldOutFor time.Duration) []string {
	r.t.Helper()
	names, err := r.cloud.Reclaim(cloud.Reclaim{Type: "cheap", Share: share, Notice: notice, SoldOutFor: soldOutFor})
	r.must(err)
	return names
}

// lowestRating returns the lowest rating in force since a time.
func (r *rig) lowestRating(since time.Duration) float64 {
	lowest := r.latest().RatedQPS
	for i, v := range r.versions[1:] {
		if v.at > since {
			lowest = min(lowest, r.versions[i].RatedQPS)
		}
	}
	return lowest
}

// count returns how many ledger entries there have been of one kind.
func (r *rig) count(event cloud.Event) int {
	return len(slices.DeleteFunc(slices.Clone(r.store.Entries), func(e cloud.Entry) bool { return e.Event != event }))
}

// rented returns the names on the ledger of one type.
func (r *rig) rented(machineType string) []string {
	return slices.DeleteFunc(sets.Sorted(r.live), func(name string) bool { return r.live[name] != machineType })
}
