package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/machine"
)

// placed is some machines of a model, in the cells from a slot on.
type placed struct {
	name     string
	layout   config.Layout
	machines int
	curve    catalog.Curve // nil for the catalog's
}

func (p placed) on(kind catalog.Type) catalog.Type {
	if p.curve != nil {
		kind.Curve = p.curve
	}
	return kind
}

func newModels(t *testing.T, dispatchers []string, models ...placed) *listedRig {
	r := &listedRig{rig: newCells(t, 1, dispatchers...)}
	s, kind := &r.snapshot, *r.snapshot.Catalog.Type("mid")
	s.Membership.Version, s.Membership.Layouts, s.Catalog.Types, s.RatedQPS = 2, map[string]config.Layout{}, nil, 1
	for _, m := range models {
		tag, tagged := m.name+"/1", m.on(kind)
		tagged.Name = catalog.Tagged(kind.Name, tag)
		s.Catalog.Types, s.Membership.Layouts[tag] = append(s.Catalog.Types, tagged), m.layout
		s.Models = append(s.Models, config.Model{Name: m.name, Workload: &s.Workload, Versions: []config.ModelVersion{{Version: "1", Tag: tag, Weight: config.WholeWeight}}})
	}
	r.publishToAll()
	for _, m := range models {
		for seat := range m.machines {
			name := fmt.Sprint(m.name, "-", seat)
			machine.New(r.start(node.Worker, name), machine.Spec{Name: name, Type: m.on(kind), Seat: seat, Membership: s.Membership, Runs: catalog.ModelID{Model: m.name, Version: "1"}})
		}
	}
	r.client = r.start(node.Client, "client")
	r.router = route.New(r.client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: r.ended})
	r.world.RunFor(3 * time.Second)
	return r
}

func TestAnotherModelsIdleMachinesAreNoReasonToEjectOne(t *testing.T) {
	t.Parallel()
	for machines := 1; machines <= 3; machines++ {
		oneCell := config.Layout{Cells: 1}
		r := newModels(t, []string{"a"}, placed{"ranker", oneCell, 24, nil}, placed{"ads", oneCell, machines, nil})
		for seat := range machines {
			r.stutter(20*ms, 70*ms, fmt.Sprint("ads-", seat))
		}
		for range 15 {
			r.stream(40*machines, "ads", "", "")
			r.world.RunFor(time.Second)
		}
		late := r.asks[len(r.asks)/2:]
		refused := slices.DeleteFunc(slices.Clone(late), func(a ask) bool { return a.got != wire.Overloaded.String() })
		if len(refused) > len(late)/100 {
			t.Errorf("%d machines: %d of %d queries are refused", machines, len(refused), len(late))
		}
	}
}

func TestAFrozenMachinesQueriesGoToAnotherCellThoughOtherModelsServeInItsOwn(t *testing.T) {
	t.Parallel()
	r := newModels(t, []string{"a", "b"}, placed{"ranker", config.Layout{Cells: 2}, 4, nil}, placed{"ads", config.Layout{Cells: 2}, 2, nil})
	frozen := r.snapshot.Membership.For("ads/1").Preference("mid", 0)[0].Name
	q, err := route.Pack("q", 1, []uint64{7}, nil, time.Second)
	must(t, err)
	q.To, q.ModelVersion = frozen, wire.Target("ads", "")
	r.asks = append(r.asks, ask{rows: q.Rows})
	r.nodes["ads-0"].Pause()
	r.client.Post(func() {
		q.Due = r.client.Now()
		r.router.Send(&q)
	})
	r.world.RunFor(2 * time.Second)
	if got := r.asks[0].got; got != "ads/1" {
		t.Errorf("it ended as %s", got)
	}
}

func TestEveryModelIsServedThoughItsDispatcherIsCutFromTheOthers(t *testing.T) {
	t.Parallel()
	for _, keepsCallers := range []bool{false, true} {
		r := newModels(t, []string{"a", "b", "c"}, placed{"ranker", config.Layout{Slot: 1, Cells: 1}, 6, nil}, placed{"ads", config.Layout{Cells: 1}, 2, nil})
		r.client.Kill()
		cutOff := r.snapshot.Membership.For("ads/1").Preference("mid", 0)[0].Name
		var ended, predicted [2]int
		for _, d := range r.snapshot.Membership.Dispatchers {
			env := r.nodes[d.Name]
			router := route.New(env, route.Options{Seeds: []string{d.Addr}, Home: d.Addr, Done: func(res *route.Result) {
				ended[res.Handle]++
				if res.Outcome == wire.Predicted {
					predicted[res.Handle]++
				}
			}})
			for i, gap := range []time.Duration{10 * ms, 400 * ms} {
				node.Every(env, gap, func() {
					ready := router.Ready() && !r.dispatchers[d.Name].Ejected() // as a balancer is told
					if ready && (keepsCallers || d.Name != cutOff) {
						target := wire.Target(r.snapshot.Models[i].Name, "")
						router.Send(&route.Query{Handle: uint64(i), ModelVersion: target, Due: env.Now(), Deadline: deadline, Reserved: true, Rows: wire.Rows{Count: 100}})
					}
				})
			}
		}
		check := func(when string) {
			r.world.RunFor(9 * time.Second)
			ended, predicted = [2]int{}, [2]int{}
			r.world.RunFor(15 * time.Second)
			if predicted != ended || ended[1] == 0 {
				t.Errorf("it keeps its callers: %v. %s, %v of %v queries are predicted", keepsCallers, when, predicted, ended)
			}
		}
		r.world.RunFor(2 * time.Second)
		r.nodes[cutOff].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Dispatcher}})
		check("In the partition")
		r.nodes[cutOff].Heal(1)
		check("Afterwards")
		if r.dispatchers[cutOff].Ejected() {
			t.Error("its gateway still isn't ready")
		}
	}
}

func TestParkingLeavesASmallModelTheMachinesThatItsLoadNeeds(t *testing.T) {
	t.Parallel()
	oneCell := config.Layout{Cells: 1}
	slow := catalog.Curve{{Products: 1, Time: 20 * ms}, {Products: 60, Time: 30 * ms}}
	r := newModels(t, []string{"a"}, placed{"ranker", oneCell, 60, nil}, placed{"ads", oneCell, 2, slow})
	for range 3 {
		r.stream(20, "ads", "", "")
		r.world.RunFor(time.Second)
	}
	var parked []string
	r.nodes["a"].Post(func() { parked = r.dispatchers["a"].Congest() })
	r.world.RunFor(10 * ms)
	if len(parked) < 25 || slices.Contains(parked, "ads-0") || slices.Contains(parked, "ads-1") {
		t.Errorf("parked: %v", parked)
	}
}
