package route

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/long"
)

var twoModels = config.Routes{Version: 1, Models: []config.Model{
	{Name: "shop", Versions: []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}}},
	{Name: "ads", Versions: []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}}},
}}

// splitStub is a stub with half of its weight for each of twoModels.
type splitStub struct {
	*stub
	work [2]time.Duration
}

func (s *splitStub) target(model int) uint64 { return wire.Target(twoModels.Models[model].Name, "1") }

func (s *splitStub) Opened(c node.Conn) {
	s.stub.Opened(c)
	node.SendJSON(c, wire.KindRoutes, twoModels)
	half := s.status.Weight / 2
	(&wire.Shares{Whole: true, List: []wire.Share{{Target: wire.OtherVersions}, {Target: s.target(0), Weight: half}, {Target: s.target(1), Weight: half}}}).Send(c)
}

func (s *splitStub) Frame(c node.Conn, kind byte, b []byte) {
	var p wire.Ping
	var q wire.Query
	if kind == wire.KindPing && p.Parse(b) == nil {
		(&wire.Load{Echo: p.Now, Versions: []wire.VersionWork{{Target: s.target(0), Work: s.work[0]}, {Target: s.target(1), Work: s.work[1]}}}).Send(c)
	}
	if kind == wire.KindQuery && q.Parse(b) == nil {
		model := slices.Index([]uint64{s.target(0), s.target(1)}, q.ModelVersion)
		s.work[model] += time.Duration(float64(q.Rows.Count) / (s.status.Weight / 2) * float64(time.Second))
	}
	s.stub.Frame(c, kind, b)
}

// Each model has 300 clients of its own, which together send 90% of the capacity of its 30 cells.
func TestSmallClientsLevelTheCellsOfEachVersion(t *testing.T) {
	long.Test(t)
	const cells, clients, weight, size, step = 30, 600, 2e5, 50, 10 * ms
	r := newRig(Options{}, slices.Repeat([]float64{weight}, cells)...)
	var stubs []*splitStub
	for i, s := range r.stubs {
		split, addr := &splitStub{stub: s}, fmt.Sprint("split", i)
		if _, err := s.Listen(addr, func(node.Conn) node.Handler { return split }); err != nil {
			t.Fatal(err)
		}
		stubs, r.membership.Dispatchers[i].Addr = append(stubs, split), addr
	}
	var routers []*Router
	for i := range clients {
		env := r.Start(node.Peer{Role: node.Client, Name: fmt.Sprint("client", i)})
		router, owed := New(env, Options{Seeds: []string{"split0"}, Done: func(*Result) {}}), env.Rand().Float64()*size
		routers = append(routers, router)
		node.Every(env, step, func() {
			for owed += 0.9 * cells * weight / clients * step.Seconds(); owed >= size; owed -= size {
				router.Send(&Query{Generated: true, Due: env.Now(), Deadline: deadline, ModelVersion: stubs[0].target(i % 2), Rows: wire.Rows{Count: size}})
			}
		})
	}
	r.RunFor(1500 * ms)
	for _, s := range stubs {
		clear(s.work[:])
	}
	r.RunFor(3 * time.Second)
	for i, s := range stubs {
		for model, work := range s.work {
			if got := work.Seconds() / (3 * 0.9); got > 1.025 || got < 0.975 {
				t.Errorf("cell %d got %.3f of its share of model %d", i, got, model)
			}
		}
	}
	if i := slices.IndexFunc(routers, func(r *Router) bool { return r.Live() > cells*2/3 }); i >= 0 {
		t.Errorf("client %d has %d connections", i, routers[i].Live())
	}
}
