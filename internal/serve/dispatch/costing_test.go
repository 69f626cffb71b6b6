package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

// dearLoader takes as long over a batch of model 1 as over four times the products.
type dearLoader struct{ *machine.Backend }

func (l dearLoader) Start(j *worker.Job) {
	products := j.Products
	if j.Model.Name == modelName(1) {
		j.Products *= 4
	}
	l.Backend.Start(j)
	j.Products = products
}

func TestADearModelIsBatchedByItsOwnCurve(t *testing.T) {
	t.Parallel()
	const length = 5 * time.Second
	r := newSharedRig(t, 1, 2, "a")
	r.wrap = func(_ int, _ node.Env, b *machine.Backend) worker.Loader { return dearLoader{b} }
	r.rent("mid", 4)
	r.holdEverywhere(0.4, 0.6)
	for _, b := range r.boxes {
		b.order.Versions[1].Cost, b.order.Versions[1].Tilt = 3.9, 0.33
	}
	r.sendOrders(r.boxes...)
	r.offer(stream{model: 0, qps: 800, until: length})
	r.offer(stream{model: 1, qps: 280, until: length})
	r.world.RunFor(length + time.Second)
	for model, m := range r.tallies() {
		if m.share() < 0.995 {
			t.Errorf("model %d has %.4f in time", model, m.share())
		}
	}
}

func TestASlowModelsFloodLeavesAQuietOneItsTime(t *testing.T) {
	t.Parallel()
	const length = time.Minute
	r := newSharedRig(t, 1, 2, "a")
	c := &r.snapshot.Catalog
	c.Types = slices.Clone(c.Types)
	kind := c.Find(c.Named("gpu")[0])
	kind.Curve = catalog.Curve{{Products: 1, Time: 2 * ms}, {Products: 1000, Time: 900 * ms}}
	r.snapshot.Workload.Classes = []catalog.Class{{Name: "all", Share: 1, Deadline: time.Second, Sizes: []catalog.Size{{Products: 20, Weight: 0.9}, {Products: 600, Weight: 0.1}}}}
	r.publishToAll()
	r.rent("gpu", 1)
	r.holdEverywhere(0.4, 0.4)
	r.offer(stream{model: 0, qps: 10, products: 20, within: time.Second, until: length})
	r.offer(stream{model: 1, qps: 40, products: 500, within: time.Second, until: length})
	r.world.RunFor(length + 3*time.Second)
	if quiet := r.tallies()[0]; quiet.share() < 0.99 {
		t.Errorf("the quiet model has %.4f in time: %+v", quiet.share(), quiet)
	}
}
