package fleet

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/store"
)

// An evicted machine that won't end, such as a Pod on a lost node, saves a cut nothing, so others must go in its place.
// If those won't end either, more evictions would only stop the service. So each budget writes machines off once.

// stuckAfter is how long a cut may make no progress before its machines are written off.
const stuckAfter = 20 * time.Second

// cutProgress follows the releases for one budget.
type cutProgress struct {
	budget     catalog.Money
	resisting  int           // machines that the cloud was asked to end, and hasn't
	since      time.Duration // that has been so many
	writtenOff []string
}

// Stuck returns the price of the evicted machines that have been written off. Call it in each round.
func (f *Fleet) Stuck() (price catalog.Money) {
	if f.state.InStage(store.Evicted) == 0 {
		f.cut = cutProgress{}
		return 0
	}
	var resisting []string
	for name := range f.state.Passing() {
		if m := f.state.Machine(name); m.Stage == store.Evicted && f.ledger.Resisted(m.CloudID()) {
			resisting = append(resisting, name)
		}
	}
	cut, now := &f.cut, f.env.Now()
	if len(resisting) != cut.resisting {
		cut.resisting, cut.since = len(resisting), now
	}
	if len(resisting) > 0 && now >= cut.since+stuckAfter && (cut.writtenOff == nil || cut.budget != f.state.Settings.Budget) {
		cut.budget, cut.writtenOff = f.state.Settings.Budget, resisting
	}
	cut.writtenOff = slices.DeleteFunc(cut.writtenOff, func(name string) bool {
		m, listed := f.state.Lookup(name)
		return !listed || f.ended(m)
	})
	for _, name := range cut.writtenOff {
		price += f.state.Machine(name).Price
	}
	return price
}
