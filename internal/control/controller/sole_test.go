package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
)

func TestAClusterWithoutAListKeepsToItsFirstRealModel(t *testing.T) {
	r := ready(t, settings(100, 3000))
	start := func(model string) {
		r.startOwn(model, r.initial.Catalog.Types[0], true)
		m := r.running[model]
		m.Runs = &provider.Runs{ModelID: catalog.ModelID{Model: model, Version: "1"}}
		r.running[model] = m
	}
	sole := func() string { return r.dispatchers[0].snapshot.Models[0].Name }
	start("shop")
	r.await("its name", 2*time.Second, func() bool { return sole() == "shop" })
	r.Kill("shop")
	start("ranker")
	r.nodes[r.leading()].Kill()
	r.RunFor(time.Minute)
	r.expect(sole() == "shop", "in an outage, the model became %q", sole())

	c := r.initial.Catalog
	c.Model = "ranker"
	r.change(edits.Edit{Catalog: &c})
	r.await("the catalog's model", 2*time.Second, func() bool { return sole() == "ranker" })
}
