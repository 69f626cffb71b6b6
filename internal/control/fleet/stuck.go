package fleet

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/store"
)

// An evicted machine that the cloud has agreed to end may still not end, as with a Pod on a lost node. It saves a cut nothing, so
// others must go in its place. Only time tells it from one that is slow. If the others won't end either, more evictions would only
// stop the service, so at most half of the budget is written off. standins.go has the machines that the cloud refuses to end.

// stuckAfter is how long, beyond the cloud's lag, a cut may make no progress before its machines are written off.
const stuckAfter = 20 * time.Second

// cutProgress follows the releases of evicted machines.
type cutProgress struct {
	lingering  int
	since      time.Duration // that has been so many
	writtenOff []string
}

// Stuck returns the price of the evicted machines that have been written off. Call it in each round.
func (f *Fleet) Stuck() catalog.Money {
	if f.state.InStage(store.Evicted) == 0 || f.ledger.Terms() == nil {
		f.cut = cutProgress{}
		return 0
	}
	var lingering []string
	for name := range f.state.Passing() {
		if m := f.state.Machine(name); m.Stage == store.Evicted && f.ledger.Lingers(m.CloudID()) {
			lingering = append(lingering, name)
		}
	}
	cut, now := &f.cut, f.env.Now()
	if len(lingering) != cut.lingering {
		cut.lingering, cut.since = len(lingering), now
	}
	stalled := now >= cut.since+stuckAfter+f.ledger.Terms().Lag
	if stalled && len(lingering) > len(cut.writtenOff) && f.priceOf(lingering) <= f.state.Settings.Budget/2 {
		cut.writtenOff = lingering
	}
	cut.writtenOff = slices.DeleteFunc(cut.writtenOff, func(name string) bool {
		m, listed := f.state.Lookup(name)
		return !listed || f.ended(m)
	})
	return f.priceOf(cut.writtenOff)
}

func (f *Fleet) priceOf(names []string) (price catalog.Money) {
	for _, name := range names {
		price += f.state.Machine(name).Price
	}
	return price
}
