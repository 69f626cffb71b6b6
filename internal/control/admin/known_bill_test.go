package admin

import (
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
	"larkspur/lab/known"
	"larkspur/lab/virtual"
)

func TestKnownIssueASharedModelPaysForTheTimeThatItTakes(t *testing.T) {
	known.Issue(t, "the bill is divided by products, whatever each model's products cost")
	env := virtual.NewWorld(1).Start(node.Peer{Role: node.Controller, Name: "c0"})
	s := must(NewService(env, controller.Options{
		Consensus: consensus.Options{Peers: []string{"c0"}, Disk: new(consensus.MemoryDisk), NewCluster: true}, Initial: firstSettings(),
	}))
	c := s.Config()
	c.Settings, c.Rating.Versions = firstSettings(), map[string]pool.Rating{}
	c.Settings.Catalog.Types[0].MemoryGB = 8
	share := func(id string) store.ModelShare {
		return store.ModelShare{ModelID: catalog.ParseModelID(id), Share: 1, Footprint: store.Footprint{MemoryGB: 1}}
	}
	c.Settings.ListModels([]store.ModelShare{share("quick/1"), share("slow/1")})
	for i, cost := range []float64{1, 9} {
		v := &c.Settings.Models[i].Versions[0]
		v.Cost, c.Rating.Versions[v.Tag] = cost, pool.Rating{QPS: 100}
	}
	s.meter.Advance(env.Now())
	slow := s.models([]telemetry.Type{{Name: "box", Own: 2, PriceUSD: 1}}, nil)[1]
	if got := slow.Versions[0].BillShare; got < 0.85 {
		t.Errorf("%s takes 90%% of the machines' time, and has %.0f%% of the bill", slow.Name, 100*got)
	}
}
