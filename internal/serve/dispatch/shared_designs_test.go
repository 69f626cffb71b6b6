package dispatch_test

import (
	"cmp"
	"flag"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/long"
)

// These reproduce the tables of journal/sharing-machines.md.
var (
	hundredLoad   = flag.Float64("hundred.load", 0.85, "the load, as a share of the pool's limit")
	hundredFlood  = flag.Float64("hundred.flood", 3000, "the queries a second that flood model 79")
	hundredCells  = flag.Int("hundred.cells", 2, "cells, up to 3")
	hundredGPUs   = flag.Int("hundred.gpus", 7, "accelerators")
	hundredMids   = flag.Int("hundred.mids", 43, "machines with four slots")
	hundredFixed  = flag.Bool("hundred.fixed", false, "give each slot to one model, which is the design that lost")
	hundredModels = flag.Int("hundred.models", 100, "models, whose sizes shrink as they grow in number")
	hundredSeed   = flag.Uint64("hundred.seed", 1, "the seed")
)

const floodedModel = 79

func (b *sharedBox) limit() float64 { return b.kind.Limit(deadline, 1) }

func (b *sharedBox) planned() (share, gigabytes float64) {
	for _, v := range b.order.Versions {
		share, gigabytes = share+v.Share, gigabytes+v.MemoryGB
	}
	return share, gigabytes
}

// place gives a model two copies, or enough that each has at most copyShare of a machine. Each goes to the emptiest machine, in
// a cell that has none yet if it is the second.
func (r *sharedRig) place(model int, productsPerSecond float64) {
	const copyShare = 0.35
	want := wire.Wanted{Name: modelName(model), Version: "1", MemoryGB: []float64{4, 1, 8, 0.5, 2}[model%5] * 100 / float64(*hundredModels)}
	copies, firstCell := min(len(r.boxes), max(2, int(productsPerSecond/copyShare/r.boxes[len(r.boxes)-1].limit())+1)), ""
	fullness := func(b *sharedBox) float64 {
		share, gigabytes := b.planned()
		if b.order.Find(want.Key()) != nil || gigabytes+want.MemoryGB > b.kind.MemoryGB {
			return 100
		} else if b.Dispatcher() == firstCell {
			share += 10
		}
		return share + 0.3*gigabytes/b.kind.MemoryGB
	}
	for i := range copies {
		b := slices.MinFunc(r.boxes, func(a, b *sharedBox) int { return cmp.Compare(fullness(a), fullness(b)) })
		if fullness(b) == 100 {
			r.t.Fatalf("no machine has room for %v", want)
		}
		want.Share, firstCell = productsPerSecond/float64(copies)/b.limit(), ""
		b.order.Versions = append(b.order.Versions, want)
		if i == 0 {
			firstCell = b.Dispatcher()
		}
	}
}

// separateSlots makes each slot of a family a machine by itself, and returns how many there were.
func (r *sharedRig) separateSlots(family string) (slots int) {
	c := &r.snapshot.Catalog
	c.Types = slices.Clone(c.Types)
	kind := c.Find(c.Named(family)[0])
	slots, kind.Slots = kind.Slots, 1
	r.publishToAll()
	return slots
}

// dedicateSlots gives each machine one model: one to every model, and each of the rest to the model that is busiest.
func (r *sharedRig) dedicateSlots() {
	capacity := make([]float64, len(r.snapshot.Models)) // over the model's load
	for i, b := range r.boxes {
		model := slices.Index(capacity, slices.Min(capacity))
		if i < *hundredGPUs && *hundredMids > 0 {
			model = i % 2 // only the two largest models fill an accelerator
		}
		capacity[model] += b.limit() * float64(model+1)
		b.order.Versions = []wire.Wanted{{Name: modelName(model), Version: "1"}}
	}
}

func TestAHundredModelsKeepTheirShareThroughAFlood(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const length = 20 * time.Second
	r := newSharedRig(t, *hundredSeed, *hundredModels, []string{"a", "b", "c"}[:*hundredCells]...)
	mids := *hundredMids
	if *hundredFixed {
		mids *= r.separateSlots("mid")
	}
	r.rent("gpu-spot", *hundredGPUs)
	r.rent("mid", mids)
	var limit, harmonic float64
	for _, b := range r.boxes {
		limit += b.limit()
	}
	for model := range *hundredModels {
		harmonic += 1 / float64(model+1)
	}
	if *hundredFixed {
		r.dedicateSlots()
	}
	for model := range *hundredModels {
		const ratedOver = 1.05
		products := *hundredLoad * limit / float64(model+1) / harmonic
		if !*hundredFixed {
			r.place(model, ratedOver*products)
		}
		r.offer(stream{model: model, qps: products / r.snapshot.Workload.MeanSize(), from: time.Second, until: time.Second + length})
	}
	if *hundredFlood > 0 {
		r.offer(stream{model: floodedModel, qps: *hundredFlood, products: 200, from: 2 * time.Second, until: length})
	}
	r.sendOrders(r.boxes...)
	r.world.RunFor(length + 2*time.Second)
	var all modelTally
	tallies, worst := r.tallies(), 0
	for model, m := range tallies {
		if model != floodedModel {
			all.queries, all.inTime, all.refused = all.queries+m.queries, all.inTime+m.inTime, all.refused+m.refused
			if m.share() < tallies[worst].share() {
				worst = model
			}
		}
	}
	flooded := tallies[floodedModel]
	t.Logf("%.0f qps: %.5f in time, %.5f refused; the worst is model %d with %.4f; the flooded one has %.3f in time and %.3f refused",
		all.queries/length.Seconds(), all.share(), all.refused/all.queries, worst, tallies[worst].share(), flooded.share(), flooded.refused/flooded.queries)
	if tallies[worst].share() < 0.99 {
		t.Error("every model but the flooded one should have 99% in time")
	}
}
