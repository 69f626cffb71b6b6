package fleet

import "larkspur/internal/control/store"

// ReleaseStandIns meets a cut beside evicted machines that the cloud refuses to end, by releasing others in their place.
//
// Those aren't evicted first, since the cloud may refuse them too, and they would then be billed without serving. One that does end
// leaves the pool as if it had been reclaimed.
func (f *Fleet) ReleaseStandIns() {
	var chosen []string
	if f.cutIsRefused() {
		over := f.state.Predecessors.Bill - f.state.Settings.Budget
		var endable []store.Machine
		for _, m := range f.state.All() {
			switch {
			case m.Own, m.Stage == store.Requested, f.ended(m):
			case f.ledger.Protected(m.CloudID()):
				over += m.Price
			case m.Stage != store.Evicted && m.Stage != store.Draining:
				over, endable = over+m.Price, append(endable, m)
			}
		}
		for _, m := range f.Victims(endable, f.state.Membership.CellCount()) {
			if over > 0 {
				over, chosen = over-m.Price, append(chosen, m.CloudID())
			}
		}
	}
	f.ledger.SetStandIns(chosen)
}

func (f *Fleet) cutIsRefused() bool {
	if f.state.Spare() >= 0 {
		return false
	}
	for name := range f.state.Passing() {
		if f.ledger.Protected(f.state.Machine(name).CloudID()) {
			return true
		}
	}
	return false
}
