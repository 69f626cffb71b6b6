package dispatch_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/uplink"
	"larkspur/internal/serve/worker"
	"larkspur/lab/cut"
	"larkspur/lab/long"
	"larkspur/lab/machine"
)

// drawModels gives the snapshot random models and types.
func (r *listedRig) drawModels(p *rapid.T, mid, small catalog.Type) {
	s := &r.snapshot
	s.Models, s.Catalog.Types = nil, []catalog.Type{mid}
	if rapid.Bool().Draw(p, "has the small type") {
		s.Catalog.Types = append(s.Catalog.Types, small)
	}
	tagged := func(id string) string {
		kind := mid
		kind.Name = catalog.Tagged(mid.Name, id)
		s.Catalog.Types = append(s.Catalog.Types, kind)
		return id
	}
	if rapid.Bool().Draw(p, "lists models") {
		m := config.Model{Name: "ranker", Aliases: []string{wire.SimulatedModel}, Workload: &s.Workload}
		first := config.WholeWeight / 4 * rapid.IntRange(0, 4).Draw(p, "quarters of version 1")
		if first > 0 || rapid.Bool().Draw(p, "keeps version 1") {
			m.Versions = append(m.Versions, config.ModelVersion{Version: "1", Weight: first})
		}
		if first < config.WholeWeight {
			m.Versions = append(m.Versions, config.ModelVersion{Version: "2", Tag: tagged("ranker/2"), Weight: config.WholeWeight - first})
		}
		s.Models = append(s.Models, m)
		if rapid.Bool().Draw(p, "has ads") {
			versions := []config.ModelVersion{{Version: "1", Tag: tagged("ads/1"), Weight: config.WholeWeight}}
			s.Models = append(s.Models, config.Model{Name: "ads", Workload: &s.Workload, Versions: versions})
		}
	}
}

func (r *listedRig) dial(name string) {
	r.client = r.start(node.Client, name)
	r.router = route.New(r.client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: r.ended})
}

// behaviour says which machines are attached, and how each kind of query ends.
func (r *listedRig) behaviour() (seen []string) {
	for _, id := range slices.Sorted(maps.Keys(r.byID)) {
		seen = append(seen, fmt.Sprint(id, " attached: ", r.byID[id][0].Dispatcher() != ""))
	}
	for _, name := range []string{"", "ranker", "/1", "ranker/2", "ads", "ads/1", "search"} {
		id := catalog.ParseModelID(name)
		first := r.stream(12, id.Model, id.Version, "")
		r.world.RunFor(1200 * ms)
		for _, a := range r.asks[first:] {
			if a.got != "ranker/2" && a.got != "two-tower/1" && a.got != "ads/1" {
				seen = append(seen, name+" fails")
			} else if r.snapshot.Models != nil || (id.Model == "ads") != (a.got == "ads/1") || id.Version != "" {
				seen = append(seen, name+" is scored by "+a.got)
			}
		}
	}
	return seen
}

func TestRunningNodesActOnAVersionAsNewOnesDo(t *testing.T) {
	long.Test(t)
	t.Parallel()
	rapid.Check(t, func(p *rapid.T) {
		r := &listedRig{rig: newCells(t, 1, "a", "b"), byID: map[string][]*machine.Machine{}}
		mid, small := *r.snapshot.Catalog.Type("mid"), *r.snapshot.Catalog.Type("small")
		for seat, spec := range []machine.Spec{
			{Name: "first", Type: mid}, {Name: "small", Type: small},
			{Name: "second", Type: mid, Runs: catalog.ParseModelID("ranker/2")}, {Name: "ads", Type: mid, Runs: catalog.ParseModelID("ads/1")},
		} {
			spec.Seat, spec.Membership = seat, r.snapshot.Membership
			r.byID[spec.Name] = []*machine.Machine{machine.New(r.start(node.Worker, spec.Name), spec)}
		}
		r.dial("old")
		for range rapid.IntRange(1, 3).Draw(p, "versions") {
			r.drawModels(p, mid, small)
			r.snapshot.Version += uint64(rapid.IntRange(0, 1).Draw(p, "skipped"))
			r.publish()
			r.world.RunFor(2 * time.Second)
		}
		running := r.behaviour()
		r.restart("a")
		r.world.RunFor(3 * time.Second)
		r.restart("b")
		r.world.RunFor(3 * time.Second)
		r.dial("new")
		r.world.RunFor(time.Second)
		if fresh := r.behaviour(); !slices.Equal(running, fresh) {
			p.Fatalf("running nodes: %q\nnew ones: %q", slices.Compact(running), slices.Compact(fresh))
		}
	})
}

func TestAClientDropsTheWeightsOfVersionsThatItsDispatcherMissed(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	before := r.outcomes("", "", "")
	r.nodes["b"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Controller, node.Dispatcher}})
	versions := r.snapshot.Models[0].Versions
	kept := slices.Clone(versions)
	versions[0].Weight, versions[1].Weight = 0, config.WholeWeight
	r.publish()
	r.world.RunFor(2 * time.Second)
	r.nodes["a"].Kill()
	copy(versions, kept)
	r.snapshot.Version++
	r.nodes["b"].Heal(1)
	r.world.RunFor(5 * time.Second)
	if after := r.outcomes("", "", ""); !slices.Equal(before, after) {
		t.Errorf("the canary scored %d of 400, and after its rollback %d", countOf(before, "ranker/2"), countOf(after, "ranker/2"))
	}
}

// realOne is a simulated backend that poses as a real model.
type realOne struct {
	*machine.Backend
}

func (n realOne) Model() wire.Model {
	m := n.Backend.Model()
	m.Real = true
	return m
}

// newRealModels starts two machines for each of some real models, and a client.
func newRealModels(t *testing.T, prepare func(*config.Snapshot), names ...string) *listedRig {
	t.Helper()
	r := &listedRig{rig: newCells(t, 1, "a", "b")}
	r.snapshot.RealModel = true
	prepare(&r.snapshot)
	r.publish()
	for i, name := range names {
		r.addBackends(map[string]int{"mid": 2}, 2*i, func(_ node.Env, b *machine.Backend) worker.Backend {
			b.Run(catalog.ModelID{Model: name, Version: "1"})
			return realOne{b}
		})
	}
	r.dial("client")
	r.world.RunFor(2 * time.Second)
	return r
}

func TestOnlyItsOwnModelScoresAQuery(t *testing.T) {
	listShop := func(s *config.Snapshot) {
		s.Models = []config.Model{{Name: "shop", Aliases: []string{"ranker"}, Workload: &s.Workload, Versions: []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}}}}
	}
	for name, c := range map[string]struct {
		prepare func(*config.Snapshot)
		workers []string
		want    map[string]string // by the name that a query gives
	}{
		"the sole model is saved":       {func(s *config.Snapshot) { s.Catalog.Model = "shop" }, []string{"ranker", "ads", "shop"}, map[string]string{"": "shop/1", "ranker": "shop/1", "shop": "shop/1", "ads": "overloaded"}},
		"it is about to be saved":       {func(s *config.Snapshot) { s.Cluster = "c" }, []string{"ads", "shop"}, map[string]string{"": "overloaded", "ads": "overloaded"}},
		"a worker is named as an alias": {listShop, []string{"ranker", "shop"}, map[string]string{"": "shop/1", "ranker": "shop/1", "shop": "shop/1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRealModels(t, c.prepare, c.workers...)
			for model, want := range c.want {
				first := r.stream(40, model, "", "")
				r.world.RunFor(1200 * ms)
				for _, a := range r.asks[first:] {
					if a.got != want {
						t.Fatalf("a query for %q got %s, not %s", model, a.got, want)
					}
				}
			}
		})
	}
}

func TestAQueryThatAnotherVersionIsGivenCountsAgainstItsOwn(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	for seat := range 4 {
		r.nodes[fmt.Sprint("ranker/2-", seat)].Kill()
	}
	r.stream(400, "", "", "")
	r.world.RunFor(900 * ms)
	usage := map[string]config.VersionUsage{}
	for _, u := range r.summaries["a"].Versions {
		usage[u.Version] = u
	}
	if old, canary := usage["1"], usage["2"]; old.Diverted > 0 || canary.Queries > 0 || canary.Diverted < old.Queries/8 || canary.Diverted > old.Queries/2 {
		t.Errorf("version 1 has %+v, and version 2 %+v", old, canary)
	}
	var timed uint64
	for _, n := range usage["1"].Latency.Counts {
		timed += n
	}
	if timed < usage["1"].InTime || timed > usage["1"].Queries || usage["2"].Latency.Counts != nil {
		t.Errorf("the latencies aren't those of the version that scored: %+v", usage)
	}
}

func TestAClientThatReachesOnlyAStandbyLearnsWhatTheModelTakes(t *testing.T) {
	t.Parallel()
	r := newLoneCell(t, 1, map[string]int{"small": 2}, "a", "b")
	late := r.start(node.Client, "late")
	late.Cut(cut.Rule{ID: 1, Peers: []node.Peer{r.nodes["a"].Self()}})
	router := route.New(late, route.Options{Seeds: []string{r.dispatchers["b"].Addr()}})
	r.world.RunFor(2 * time.Second)
	if len(router.Models()["b"]) != 1 {
		t.Errorf("it knows of %v", router.Models())
	}
}

func TestAClientThatIsCutOffFromAModelsCellLearnsWhatItTakes(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	route.New(r.start(node.Client, "other"), route.Options{Seeds: []string{r.dispatchers["b"].Addr()}})
	r.client.Cut(cut.Rule{ID: 1, Peers: []node.Peer{r.nodes["b"].Self()}})
	knowsAds := func() bool {
		ads := r.router.Routes().Model("ads")
		return ads != nil && len(route.Candidates(r.router.Models()["a"], ads, "")) > 0
	}
	r.world.RunFor(2 * time.Second)
	if !knowsAds() {
		t.Errorf("it knows of %v", r.router.Models())
	}
	for seat := range 4 {
		r.nodes[fmt.Sprint("ads/1-", seat)].Kill()
	}
	r.world.RunFor(time.Second)
	if knowsAds() {
		t.Error("it is told of a model that no machine runs")
	}
}

func TestANamedVersionIsFoundInAnotherCellWithoutAList(t *testing.T) {
	t.Parallel()
	r := &listedRig{rig: newCells(t, 1, "a", "b", "c")}
	kind := *r.snapshot.Catalog.Type("mid")
	for seat := range 7 {
		spec := machine.Spec{Name: fmt.Sprint("mid-", seat), Type: kind, Seat: seat, Membership: r.snapshot.Membership}
		if seat == 6 {
			spec.Runs = catalog.ModelID{Model: "ranker", Version: "2"}
		}
		machine.New(r.start(node.Worker, spec.Name), spec)
	}
	r.dial("client")
	r.world.RunFor(2 * time.Second)
	r.stream(40, "", "2", "")
	r.world.RunFor(1200 * ms)
	for _, a := range r.asks {
		if a.got != "ranker/2" {
			t.Fatalf("a query got %s", a.got)
		}
	}
}

func TestACellThatHasMissedARolloutKeepsItsVersionsQueries(t *testing.T) {
	t.Parallel()
	r := &listedRig{rig: newCells(t, 1, "a", "b")}
	s, kind := &r.snapshot, *r.snapshot.Catalog.Type("mid")
	s.Membership.Version, s.Membership.Cells = 2, 1
	s.Membership.Layouts = map[string]config.Layout{"ranker/2": {Slot: 1, Cells: 1}}
	r.publish()
	for seat, runs := range []catalog.ModelID{{}, {}, {Model: "ranker", Version: "2"}} {
		if seat == 2 {
			r.world.RunFor(time.Second)
			s.Models = []config.Model{{Name: "ranker", Aliases: []string{wire.SimulatedModel}, Workload: &s.Workload, Versions: []config.ModelVersion{
				{Version: "1", Weight: config.WholeWeight - 10}, {Version: "2", Weight: 10},
			}}}
			s.Version++
			r.nodes["controller"].Post(func() { uplink.SendSnapshot(r.links["b"], s) })
		}
		name := fmt.Sprint("mid-", seat)
		machine.New(r.start(node.Worker, name), machine.Spec{Name: name, Type: kind, Seat: seat, Membership: s.Membership, Runs: runs})
	}
	r.dial("client")
	r.world.RunFor(time.Second)
	r.stream(100, "", "", "")
	r.world.RunFor(1200 * ms)
	got := map[string]int{}
	for _, a := range r.asks {
		got[a.got]++
	}
	if len(got) != 2 || got["two-tower/1"] < 85 || got["ranker/2"] == 0 {
		t.Errorf("at weights of 95 to 5, the queries got %v", got)
	}
}

func TestANewTenantIsServedByACellThatIsBehind(t *testing.T) {
	t.Parallel()
	r := newRig(t, map[string]int{"mid": 2})
	r.snapshot.Tenants = config.Tenants{{Name: config.DefaultTenant, Weight: 1, Revoked: true}}
	r.publish()
	var got []wire.Outcome
	gateway := r.start(node.Dispatcher, "gateway")
	router := route.New(gateway, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) { got = append(got, res.Outcome) }})
	r.world.RunFor(time.Second)
	gateway.Post(func() {
		router.Send(&route.Query{Due: gateway.Now(), Deadline: deadline, Reserved: true, Sender: 7, Rows: wire.Rows{Count: 1}})
	})
	r.world.RunFor(time.Second)
	if !slices.Equal(got, []wire.Outcome{wire.Predicted}) {
		t.Errorf("it ended %v", got)
	}
}

func TestAMachineIsJudgedByItsOwnModelsDeadlines(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	urgent := r.snapshot.Workload
	urgent.Classes = slices.Clone(urgent.Classes)
	urgent.Classes[0].Deadline = 5 * ms
	r.snapshot.Models[1].Workload = &urgent
	r.publish()
	r.stutter(8*ms, 23*ms, "ranker/1-0")
	for range 40 {
		r.stream(50, "ranker", "1", "")
		r.world.RunFor(250 * ms)
		for _, m := range r.summaries["a"].Machines {
			if m.State != config.Serving || m.Outlier {
				t.Fatalf("after stalls of 8 ms in a deadline of 60, a machine is reported as %+v", m)
			}
		}
	}
}

func TestAVersionThatOnlyStandsInCannotCallAQueryInvalid(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	for _, version := range []string{"1", "2"} {
		for seat := range 4 {
			r.nodes[fmt.Sprint("ranker/", version, "-", seat)].Kill()
		}
	}
	env, kind := r.start(node.Worker, "picky"), r.snapshot.Catalog.Types[0]
	b := machine.NewBackend(env, kind, 1)
	b.Run(catalog.ParseModelID("ranker/2"))
	worker.New(env, worker.Options{Type: "mid", Membership: r.snapshot.Membership, Backend: picky{b, env, 0, func(uint64) bool { return true }}})
	r.world.RunFor(time.Second)
	r.stream(40, "", "", "")
	r.world.RunFor(1200 * ms)
	for _, a := range r.asks {
		if own := r.snapshot.Models[0].VersionFor(a.shopper).Version; (a.got == "invalid") != (own == "2") {
			t.Errorf("a shopper of version %s got %s", own, a.got)
		}
	}
}
