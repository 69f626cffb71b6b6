package budget

import (
	"math/rand/v2"
	"testing"

	"larkspur/internal/base/catalog"
)

func TestEntitlementsStayWithinTheBudgetAndUseIt(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		all, budget, most := make([]*Stake, 1+random.IntN(6)), catalog.Money(random.IntN(1e7)), catalog.Money(0)
		for i := range all {
			k := &Stake{Work: 1 + 1000*random.Float64(), Ceiling: catalog.Money(random.IntN(1e7)), Rank: random.IntN(3)}
			k.Floor, all[i], most = min(k.Ceiling, catalog.Money(random.IntN(1e6))), k, most+k.Ceiling
		}
		entitle(all, budget)
		sum := catalog.Money(0)
		for _, k := range all {
			sum += k.entitled
			if k.entitled < k.Floor || k.entitled > k.Ceiling {
				t.Fatalf("%+v is out of its bounds", k)
			}
		}
		if sum > budget || sum < min(budget, most)-catalog.Money(len(all)) {
			t.Fatalf("%d of %d is given out, and %d could be spent", sum, budget, most)
		}
	}
}

func TestOneDivisionMeetsAnyCut(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	for range 5000 {
		all, spent := make([]*Stake, 1+random.IntN(12)), catalog.Money(0)
		for i := range all {
			each := catalog.Money(1 + random.IntN(1000))
			kept := each * catalog.Money(random.IntN(20))
			all[i] = &Stake{
				Work: 1e4 * random.Float64(), Cost: catalog.Money(random.IntN(3e4)), Unsure: random.IntN(4) == 0, Auto: random.IntN(3) == 0,
				Kept: kept, Spent: kept + each*catalog.Money(1+random.IntN(3)), Each: each, Unit: each,
				Floor: each, Ceiling: kept + each*catalog.Money(random.IntN(50)), Rank: random.IntN(3),
			}
			spent += all[i].Spent
		}
		budget, left := catalog.Money(random.Int64N(int64(spent))), catalog.Money(0)
		for i, allowance := range Divide(all, budget) {
			left += min(all[i].Spent, allowance)
		}
		if left > budget {
			t.Fatalf("within their allowances the pools cost %d, on a budget of %d", left, budget)
		}
	}
}
