package controller

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/plan"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

// edited returns a copy of the rig's first catalog, with a change.
func (r *rig) edited(change func(c *catalog.Catalog)) edits.Edit {
	c := r.initial.Catalog
	c.Types = slices.Clone(c.Types)
	change(&c)
	return edits.Edit{Catalog: &c}
}

func withoutCheap(c *catalog.Catalog) { c.Types = c.Types[:1] }

func renamed(c *catalog.Catalog) { c.Types[0].Name, c.Types[1].Name = "large", "small" }

func (r *rig) expectRefusal(e edits.Edit, cause string) {
	r.t.Helper()
	before := r.latest()
	_, err := r.try(e, false)
	r.expect(errors.Is(err, edits.ErrInvalid) && strings.Contains(err.Error(), cause), "got %v, and wanted %q", err, cause)
	r.expect(r.latest() == before, "it saved a version")
}

func (r *rig) retired() bool {
	return r.steady() && len(r.leader().Config().Settings.Catalog.Types) == 1
}

func TestACatalogThatLeavesNothingAbleToServeIsRefused(t *testing.T) {
	t.Parallel()
	r := ready(t, settings(100, 3000))
	for cause, change := range map[string]func(c *catalog.Catalog){
		"no cloud is known to rent": renamed,
		"from 0 to 5":               func(c *catalog.Catalog) { c.Features = 5 },
		"could no longer serve":     func(c *catalog.Catalog) { c.Types[1].Curve = catalog.Curve{{Products: 1000, Time: time.Second}} },
		"buys nothing": func(c *catalog.Catalog) {
			c.Types[0].Price, c.Types[1].Name = 200*catalog.Dollar, "unknown to the cloud"
		},
	} {
		r.expectRefusal(r.edited(change), cause)
	}

	s := settings(100, 0)
	s.Pool = plan.Pool{"cheap": 5}
	r = ready(t, s)
	r.expectRefusal(r.edited(withoutCheap), "the fixed pool has cheap")
}

func TestFeaturesChangeOnceNoMachineIsLeft(t *testing.T) {
	r := ready(t, settings(100, 3000))
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.await("an empty pool", 3*time.Second, func() bool { return len(r.leader().Config().Counts()) == 0 })
	r.change(r.edited(func(c *catalog.Catalog) { c.Features = 5 }))
}

func TestADroppedTypeIsReplacedBeforeItIsDrained(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, budget := range []catalog.Money{150, 72} { // with room for both pools, and for a part of the overlap
		r := ready(t, settings(budget, 3000))
		began := r.Now()
		r.change(r.edited(withoutCheap))
		r.RunFor(time.Second)
		r.nodes[r.leading()].Kill()
		r.await("the new pool", 5*time.Minute, r.retired)
		r.expect(r.lowestRating(began) >= 3000, "the rating fell to %.0f", r.lowestRating(began))
		r.expect(len(r.rented("cheap")) == 0 && len(r.undrained) == 0, "machines are left, or went before they had drained")
	}
}

func TestADroppedTypeIsSwappedInWavesOnAFullBudget(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := ready(t, settings(48, 0))
	began := r.Now()
	r.change(r.edited(withoutCheap))
	r.await("the new pool", 10*time.Minute, r.retired)
	r.expect(r.lowestRating(began) > 0.75*r.latest().RatedQPS, "the rating fell to %.0f", r.lowestRating(began))
}

func TestADroppedTypeStaysWhileItsSuccessorIsSoldOut(t *testing.T) {
	r := ready(t, settings(150, 3000))
	began := r.Now()
	_, err := r.cloud.Reclaim(cloud.Reclaim{Type: "dear", SoldOutFor: 3 * time.Minute})
	r.must(err)
	r.change(r.edited(withoutCheap))
	r.await("the new pool", 5*time.Minute, r.retired)
	r.expect(r.lowestRating(began) >= 3000, "the rating fell to %.0f", r.lowestRating(began))
}

func TestTheOperatorsMachinesAreRenamedInTwoSteps(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := ready(t, settings(100, 3000))
	r.startOwn("old", r.initial.Catalog.Types[0], true)
	r.await("a real pool", 5*time.Second, r.steady)
	r.RunFor(5 * time.Second)
	began, one := r.Now(), r.latest().RatedQPS
	r.expectRefusal(r.edited(renamed), "List the old types beside the new")

	final := r.edited(renamed).Catalog
	r.change(r.edited(func(c *catalog.Catalog) { c.Types = append(c.Types, final.Types...) }))
	r.startOwn("new", final.Types[0], true)
	r.RunFor(time.Second)
	r.change(edits.Edit{Catalog: final})
	r.RunFor(time.Minute)
	r.expect(r.latest().RatedQPS > 1.5*one, "the old machine left the rating while it served")
	delete(r.running, "old")
	r.await("the old type's end", 5*time.Second, func() bool { return len(r.leader().Config().Settings.Catalog.Types) == 2 })
	r.expect(r.lowestRating(began) == one, "the rating fell to %.0f", r.lowestRating(began))
}
