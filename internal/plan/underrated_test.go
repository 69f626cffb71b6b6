package plan

import (
	"testing"
	"time"

	"larkspur/internal/catalog"
)

func TestMoreMachinesAvoidAnUnderRatedPool(t *testing.T) {
	t.Parallel()
	c, err := catalog.Read("larkspur")
	if err != nil {
		t.Fatal(err)
	}
	c.Types = []catalog.Type{*c.Type("small")} // so that fewer and stronger machines are no way out
	sizes := []catalog.Size{{Products: 100, Weight: 0.97}, {Products: 4000, Weight: 0.03}}
	w := &catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: 60 * time.Millisecond, Sizes: sizes}}}
	r, n := Request{Catalog: c, Workload: w, Budget: 10 * catalog.Dollar}, counts{31}
	small := candidate{mix: mix{counts: n, estimate: r.practical(0.85).estimate(n)}, method: r.firstMethod(), rated: r.rating(n)}
	if r.DemandQPS = small.rated; !r.underRated(small) {
		t.Fatalf("31 boxes are rated at %.0f, which leaves nothing to avoid", small.rated)
	}
	got := r.avoidUnderRating(small)
	if r.underRated(got) || got.rated < r.DemandQPS || got.machines() > 2*31 || got.premium != r.price(got.counts)-r.price(n) {
		t.Errorf("got %v, rated at %.0f, for a premium of %d", got.counts, got.rated, got.premium)
	}
}
