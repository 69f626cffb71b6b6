package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
)

// stockLoad gives each dispatcher a router as its gateway has, and sends through those that callers reach. It returns a
// function that reports the share of predictions since its last call.
func (r *rig) stockLoad(qps int, reached func(name string, ready bool) bool) (share func() float64) {
	ended, predicted := 0, 0
	for _, d := range r.snapshot.Membership.Dispatchers {
		env := r.nodes[d.Name]
		router := route.New(env, route.Options{Seeds: []string{d.Addr}, Home: d.Addr, Done: func(res *route.Result) {
			if ended++; res.Outcome == wire.Predicted {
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
		needThree bool
	}{
		"registrars":                 {cuts: []cut.Rule{fromRegistrars}, cells: 1},
		"peers":                      {cuts: []cut.Rule{fromPeers}, cells: 1},
		"peers, behind a balancer":   {cuts: []cut.Rule{fromPeers}, cells: 1, balancer: true},
		"peers, with half the pool":  {cuts: []cut.Rule{fromPeers}, cells: 2},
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
				r.client.Kill()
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
				if r.world.RunFor(15 * time.Second); share() < 0.99 {
					t.Errorf("callers aren't served, and the dispatcher that is cut off has %d machines", r.working("a"))
				}
				r.nodes["a"].Heal(1)
				r.nodes["a"].Heal(2)
				if r.world.RunFor(10 * time.Second); r.working("a") != 10/c.cells {
					t.Errorf("after the partition it has %d machines", r.working("a"))
				}
			})
		}
	}
}
