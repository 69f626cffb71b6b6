package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

// stockLoad gives each dispatcher a router as its gateway has, and sends through those that callers reach. It returns a
// function that reports the share of predictions since its last call.
func (r *rig) stockLoad(qps int, reached func(name string, ready bool) bool) (share func() float64) {
	ended, predicted := 0, 0
	for _, d := range r.snapshot.Membership.Dispatchers {
		env := r.nodes[d.Name]
		router := route.New(env, route.Options{Seeds: []string{d.Addr}, Home: d.Addr, Done: func(res *route.Result) {
			ended++
			if res.Outcome == wire.Predicted {
				predicted++
			}
		}})
		node.Every(env, time.Second/time.Duration(qps), func() {
			if reached(d.Name, router.Ready()) {
				router.Send(&route.Query{Due: env.Now(), Deadline: deadline, Reserved: true, Rows: wire.Rows{Count: 100}})
			}
		})
	}
	return func() float64 {
		share := float64(predicted) / float64(max(ended, 1))
		ended, predicted = 0, 0
		return share
	}
}

func TestStockCallersAreServedWhateverOneDispatcherIsCutFrom(t *testing.T) {
	fromPeers, fromRegistrars := cut.Rule{ID: 1, Roles: []node.Role{node.Dispatcher}}, cut.Rule{ID: 2, Roles: []node.Role{node.Registrar}}
	for name, c := range map[string]struct {
		cuts      []cut.Rule
		cells     int
		balancer  bool // callers go only to gateways that are ready
		goClient  bool
		needThree bool
	}{
		"registrars":                 {cuts: []cut.Rule{fromRegistrars}, cells: 1},
		"peers":                      {cuts: []cut.Rule{fromPeers}, cells: 1},
		"peers, behind a balancer":   {cuts: []cut.Rule{fromPeers}, cells: 1, balancer: true},
		"peers, with half the pool":  {cuts: []cut.Rule{fromPeers}, cells: 2},
		"peers and a Go client":      {cuts: []cut.Rule{{ID: 1, Roles: []node.Role{node.Dispatcher, node.Client}}}, cells: 1, goClient: true},
		"peers and registrars":       {cuts: []cut.Rule{fromPeers, fromRegistrars}, cells: 1},
		"one peer, but not the next": {cuts: []cut.Rule{{ID: 1, Peers: []node.Peer{{Role: node.Dispatcher, Name: "b"}}}}, cells: 1, needThree: true},
	} {
		for _, dispatchers := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
			if c.needThree && len(dispatchers) < 3 {
				continue
			}
			t.Run(fmt.Sprint(name, " of ", len(dispatchers)), func(t *testing.T) {
				t.Parallel()
				r := newLoneCell(t, 1, map[string]int{"small": 10}, dispatchers...)
				if !c.goClient {
					r.client.Kill()
				}
				r.snapshot.Membership.Cells = c.cells
				r.snapshot.Membership.Version++
				r.publishToAll()
				share := r.stockLoad(600/(len(dispatchers)-1), func(name string, ready bool) bool { return name != "a" && (ready || !c.balancer) })
				r.world.RunFor(4 * time.Second)
				for _, rule := range c.cuts {
					r.nodes["a"].Cut(rule)
				}
				r.world.RunFor(9 * time.Second)
				share()
				r.world.RunFor(15 * time.Second)
				if share() < 0.99 {
					t.Errorf("callers aren't served, and the dispatcher that is cut off has %d machines", r.working("a"))
				}
				r.nodes["a"].Heal(1)
				r.nodes["a"].Heal(2)
				r.world.RunFor(10 * time.Second)
				if r.working("a") != 10/c.cells {
					t.Errorf("after the partition it has %d machines", r.working("a"))
				}
			})
		}
	}
}

func TestDispatchersThatLoseTheLeaderTogetherSendTheirMachinesToOneThatHasIt(t *testing.T) {
	t.Parallel()
	r := newLoneCell(t, 1, map[string]int{"small": 10}, "a", "b", "c")
	r.stockLoad(100, func(string, bool) bool { return true })
	for _, name := range []string{"a", "b"} {
		r.nodes[name].Cut(cut.Rule{ID: 1, Peers: []node.Peer{r.nodes["c"].Self(), r.nodes["controller"].Self()}})
	}
	r.world.RunFor(5 * time.Second)
	for range 20 {
		r.world.RunFor(time.Second)
		if r.working("c") != 10 {
			t.Fatalf("at %v the leader hears of %d machines", r.world.Now(), r.working("c"))
		}
	}
}

func TestNoMachineMovesForAnOutageOfTheControllersAndADeadStandby(t *testing.T) {
	t.Parallel()
	r := newLoneCell(t, 1, map[string]int{"small": 10}, "a", "b", "c")
	r.stockLoad(100, func(string, bool) bool { return true })
	r.nodes["c"].Kill()
	r.nodes["controller"].Pause()
	r.world.At(r.world.Now()+10*time.Second, r.nodes["controller"].Resume)
	moved := map[int]bool{}
	for range 400 {
		r.world.RunFor(50 * ms)
		for i, m := range r.machines {
			if m.Dispatcher() != "a" {
				moved[i] = true
			}
		}
	}
	if len(moved) > 0 {
		t.Errorf("%d machines have moved", len(moved))
	}
}

// crowd leaves the client only cell a, while another keeps b's machines there.
func (r *rig) crowd() {
	route.New(r.start(node.Client, "other"), route.Options{Seeds: []string{r.dispatchers["a"].Addr()}})
	r.client.Cut(cut.Rule{ID: 1, Peers: []node.Peer{r.nodes["b"].Self()}})
}

func (r *rig) crowdAmongTenants() {
	r.snapshot.Tenants, r.snapshot.RatedPart = config.Tenants{{Name: config.DefaultTenant, Weight: 1}}, 0.85
	r.publish()
	r.crowd()
}

// missesAtMost offers a pool of two cells three quarters of what it carries, after some harm.
func missesAtMost(t *testing.T, share float64, harm func(*rig)) {
	t.Helper()
	r := newRig(t, map[string]int{"small": 40})
	harm(r)
	r.world.RunFor(3 * time.Second)
	random := r.client.Rand()
	for at := time.Duration(0); at < 8*time.Second; at += time.Duration(random.ExpFloat64() / 700 * 1e9) {
		r.send(at, fmt.Sprint("q", len(r.sent)), []int{20, 100, 200, 1200}[random.IntN(4)], deadline, "")
	}
	r.world.RunFor(9 * time.Second)
	r.sent = r.sent[len(r.sent)/4:]
	if all, causes := r.missed(deadline); float64(all) > share*float64(len(r.sent)) {
		t.Errorf("of %d queries, missed %v", len(r.sent), causes)
	}
}

func TestACellPassesItsExcessToOneWithRoom(t *testing.T) {
	long.Test(t)
	t.Parallel()
	t.Run("most clients reach only one", func(t *testing.T) { missesAtMost(t, 0.005, (*rig).crowd) })
	t.Run("and there are tenants", func(t *testing.T) { missesAtMost(t, 0.01, (*rig).crowdAmongTenants) })
	t.Run("a machine is alone at a standby", func(t *testing.T) {
		missesAtMost(t, 0.005, func(r *rig) {
			r.oneCell()
			r.nodes["small-0"].Cut(cut.Rule{ID: 1, Peers: []node.Peer{r.nodes["a"].Self()}})
		})
	})
}

func TestMachinesLeaveACutOffDispatcherOnlyIfItsGoClientsCanFollow(t *testing.T) {
	for name, c := range map[string]struct {
		dispatchers             []string
		stock, balancer, pinned bool // pinned: the Go client reaches only the dispatcher that is cut off
		ends                    string
	}{
		"stock callers are refused":  {dispatchers: []string{"a", "b", "c"}, stock: true, ends: "b"},
		"a balancer holds them back": {dispatchers: []string{"a", "b", "c"}, stock: true, balancer: true, ends: "b"},
		"at the only other":          {dispatchers: []string{"a", "b"}, stock: true, ends: "b"},
		"nobody would gain":          {dispatchers: []string{"a", "b"}, ends: "a"},
		"the client can't follow":    {dispatchers: []string{"a", "b", "c"}, pinned: true, ends: "a"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newLoneCell(t, 1, map[string]int{"small": 10}, c.dispatchers...)
			r.stockLoad(30, func(name string, ready bool) bool { return c.stock && name != "a" && (ready || !c.balancer) })
			for i := range 1500 {
				r.send(time.Duration(i)*20*ms, fmt.Sprint("q", i), 50, deadline, "")
			}
			r.world.RunFor(2 * time.Second)
			r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Dispatcher}})
			if c.pinned {
				r.client.Cut(cut.Rule{ID: 1, Peers: []node.Peer{r.nodes["b"].Self(), r.nodes["c"].Self()}})
			}
			r.world.RunFor(9 * time.Second)
			for range 18 {
				r.world.RunFor(time.Second)
				if r.working(c.ends) != 10 {
					t.Fatalf("at %v, %s has %d machines", r.world.Now(), c.ends, r.working(c.ends))
				}
			}
		})
	}
}
