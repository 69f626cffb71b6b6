package controller

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

// Whatever is asked of two models, each edit is saved or called invalid, each cut is met, and the pool then comes to rest.
func TestRandomEditsOfASharedBudgetAreSavedAndComeToRest(t *testing.T) {
	long.Test(t)
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			editAtRandom(t, seed)
		})
	}
}

func editAtRandom(t *testing.T, seed uint64) {
	r, draw := ready(t, twoSizes(200, 600)), rand.New(rand.NewPCG(seed, 0))
	r.must(errors.Join(r.cloud.SetPrice("cheap", cent), r.cloud.SetPrice("dear", cent)))
	ads := shareOf("ads/1", 100)
	ads.DemandQPS = new(300.0)
	r.change(ads)
	r.odd = []config.Offered{{Model: "ranker", Deadline: 200 * time.Millisecond, Queries: 40, Products: 40 * 50}}
	for step := range 8 {
		model, e := []string{"ranker", "ads"}[draw.IntN(2)], edits.Edit{}
		switch draw.IntN(8) {
		case 0, 1, 2:
			e.Budget = new(catalog.Money(20+draw.IntN(250)) * cent)
		case 3:
			e.Model, e.DemandQPS = model, new(float64(100+100*draw.IntN(20)))
		case 4:
			e.Auto = true
		case 5:
			e.Prices = map[string]catalog.Money{[]string{"cheap", "dear"}[draw.IntN(2)]: catalog.Money(5+draw.IntN(40)) * cent}
		case 6:
			e = shareOf(fmt.Sprint(model, "/v", step), []int{10, 50, 100}[draw.IntN(3)])
		case 7:
			e.Rollback = &edits.RollbackEdit{Model: model, Now: draw.IntN(2) == 0}
		}
		_, err := r.try(e, false)
		r.expect(err == nil || errors.Is(err, edits.ErrInvalid), "%s gave %v", store.Encode(e), err)
		r.await("the cut", 10*time.Second, func() bool { return !r.cutPending })
		r.RunFor(time.Duration(draw.IntN(6000)) * time.Millisecond)
	}
	r.RunFor(time.Minute)
	rented := r.count(cloud.Rented)
	r.RunFor(20 * time.Second)
	r.expect(r.count(cloud.Rented) <= rented+1, "%d machines were rented after a quiet minute", r.count(cloud.Rented)-rented)
	s := r.saved()
	r.expect(s.Budget < 100*cent || (r.runningOf("ranker") > 0 && r.runningOf("ads") > 0), "a model has no machine")
}

func (r *rig) runningOf(model string) (n int) {
	for _, m := range r.running {
		n += sets.OneIf(runs(m).Model == model)
	}
	return n
}
