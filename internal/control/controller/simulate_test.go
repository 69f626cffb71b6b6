package controller

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
)

func TestALeaderThatWasNotAskedToSimulateEndsASimulation(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(100, 3000))
	for _, c := range r.controllers {
		c.opts.MaySimulate = func(*store.Settings) bool { return false }
	}
	r.nodes[r.leading()].Kill()
	r.await("the release of the simulated machines", 15*time.Second, func() bool { return r.billed == 0 })
	for _, d := range r.dispatchers {
		r.expect(d.snapshot.RealModel, "%s would give simulated machines batches", d.name)
	}
}

func TestTheExportOfARealClusterFoundsARealOne(t *testing.T) {
	t.Parallel()
	const ownCatalog = "{name: ads, catalog: {name: x, types: [{name: cheap, usd_per_hour: 1, curve: [[1, 2], [1000, 150]]}]}}"
	file := modelsFile.with("{name: ads}", ownCatalog)
	r := foundedFrom(t, file)
	r.startOwnRunning("w0", "search/v1", true)
	r.await("the end of the simulation", 5*time.Second, func() bool { return r.saved().RealModel })

	// Nothing that lacks the mark takes it away, or is refused for that.
	r.expect(r.apply(file).Repeat, "the founding file now differs from the cluster")
	r.apply(file.with("  - "+ownCatalog+"\n", "", "[1000, 101]", "[1000, 90]"))
	r.change(edits.Edit{Catalog: &r.applying(file).Apply.File.Catalog})
	r.expect(strings.Contains(string(r.export()), "real: true"), "the export lacks the mark:\n%s", r.export())

	first, err := ReadFirst(r.export().open())
	r.must(err)
	second := newRig(t, 1, first)
	second.RunFor(time.Minute)
	second.expect(second.saved().RealModel && second.count(cloud.Rented) == 0, "the export founded a simulated cluster")
}

func TestOneModelsRealCatalogEndsASimulation(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, modelsFile)
	r.apply(modelsFile.with("{name: ads}", "{name: ads, catalog: {name: x, real: true, types: [{name: cheap, usd_per_hour: 1, curve: [[1, 2], [1000, 150]]}]}}"))
	r.expect(r.saved().RealModel, "the cluster still simulates")
}
