package plan

import (
	"errors"
	"fmt"
	"math"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan/rehearsal"
)

// ErrNoPool is wrapped by every error which says that a request leaves no pool to serve on.
var ErrNoPool = errors.New("no pool can serve")

// CheckDeadline fails if no type has a batch that is short enough for the deadline, even on a quiet network.
func CheckDeadline(c *catalog.Catalog, deadline time.Duration) error {
	return CheckDelayed(c, deadline, catalog.Delay{})
}

// CheckDelayed fails if no type has a batch that is short enough for what a delay leaves of the deadline.
func CheckDelayed(c *catalog.Catalog, deadline time.Duration, delay catalog.Delay) error {
	best := &c.Types[0]
	for i := range c.Types {
		if t := &c.Types[i]; t.Quickest() < best.Quickest() {
			best = t
		}
	}
	if !meets(best, deadline, delay) {
		return fmt.Errorf("no type can meet a deadline of %v: the quickest batch takes %v, on %s, and the network is allowed %v",
			deadline, best.Quickest(), best.Name, rehearsal.Overhead(delay))
	}
	return nil
}

// CheckDelay fails if the workload's delay is out of range, or leaves no type the time for its shortest deadline.
func CheckDelay(c *catalog.Catalog, w *catalog.Workload) error {
	if d := w.Delay; min(d.Path, d.Jitter) < 0 || max(d.Path, d.Jitter) > catalog.MaxDelay {
		return fmt.Errorf("the expected delay and jitter must be from 0s to %v, and are %v and %v", catalog.MaxDelay, d.Path, d.Jitter)
	}
	return CheckDelayed(c, w.ShortestDeadline(), w.Delay)
}

// CheckBudget fails if the budget buys no machine that can meet the shortest deadline.
func CheckBudget(c *catalog.Catalog, w *catalog.Workload, budget catalog.Money) error {
	deadline := w.ShortestDeadline()
	var cheapest *catalog.Type
	for i := range c.Types {
		if t := &c.Types[i]; meets(t, deadline, w.Delay) && (cheapest == nil || t.Price < cheapest.Price) {
			cheapest = t
		}
	}
	if cheapest == nil {
		return CheckDelayed(c, deadline, w.Delay)
	}
	if cheapest.Price > budget {
		return fmt.Errorf("a budget of $%g an hour buys nothing: the cheapest type that meets a deadline of %v is %s, at $%g",
			budget.USD(), deadline, cheapest.Name, cheapest.Price.USD())
	}
	return nil
}

// CheckPool fails if a fixed pool is over the budget or a quota, or has no machine that can meet the shortest deadline.
func CheckPool(c *catalog.Catalog, w *catalog.Workload, budget catalog.Money, pool Pool) error {
	deadline, known, useful := w.ShortestDeadline(), 0, false
	for i := range c.Types {
		t := &c.Types[i]
		n := pool[t.Name]
		if n < 0 || (t.MaxCount > 0 && n > t.MaxCount) {
			return fmt.Errorf("the pool has %d of %s, whose max_count is %d", n, t.Name, t.MaxCount)
		}
		known += n
		useful = useful || (n > 0 && meets(t, deadline, w.Delay))
	}
	switch price := pool.Price(c); {
	case known != pool.Machines():
		return errors.New("the pool has a type that is not in the catalog")
	case !useful:
		return fmt.Errorf("the pool has no machine that can meet a deadline of %v", deadline)
	case price > budget:
		return fmt.Errorf("the pool costs $%g an hour, which is over the budget of $%g", price.USD(), budget.USD())
	}
	return nil
}

// meets reports whether any batch on the type is quick enough for the deadline.
func meets(t *catalog.Type, deadline time.Duration, delay catalog.Delay) bool {
	return t.Quickest()+rehearsal.Overhead(delay) <= deadline
}

// CheckZoneInsurance fails if there is nothing that Request.InsureZone could do.
func CheckZoneInsurance(c *catalog.Catalog, demandQPS float64) error {
	if zones := len(c.Zones()); zones < 2 {
		return fmt.Errorf("insurance against a lost zone needs a catalog with two zones or more, and %s has %d", c.Name, zones)
	}
	if demandQPS == 0 {
		return errors.New("insurance against a lost zone needs a demand: a fixed pool, or one that spends the whole budget, can't be made larger")
	}
	return nil
}

// FewestMachines returns how many machines of a type score any one query of a workload with time to spare, or 0 if no number would.
// It is only arithmetic, so it errs on the side of more.
func FewestMachines(t *catalog.Type, w *catalog.Workload) (n int) {
	const usedShare = 0.7 // of the time that the network leaves
	for _, class := range w.Classes {
		usable := time.Duration(usedShare * float64(class.Deadline-rehearsal.Overhead(w.Delay)))
		each := t.Limit(usable, w.MeanSize()) * usable.Seconds()
		for _, size := range class.Sizes {
			if each <= 0 || (t.Whole && t.Time(size.Products, 1) > usable) {
				return 0
			}
			n = max(n, int(math.Ceil(float64(size.Products)/each)))
		}
	}
	return n
}
