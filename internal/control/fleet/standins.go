package fleet

import (
	"cmp"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/store"
)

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
		for _, m := range f.leastMissedFirst(endable) {
			if over > 0 {
				over, chosen = over-m.Price, append(chosen, m.CloudID())
			}
		}
	}
	f.ledger.SetStandIns(chosen)
}

// leastMissedFirst puts first the machines of a pool that will get a protected one back, and last those that are a pool's only one.
// Otherwise the cheap come first, so that little more is ended than must be.
func (f *Fleet) leastMissedFirst(machines []store.Machine) []store.Machine {
	regains := map[string]bool{} // by tag
	for _, m := range f.protectedEvicted() {
		regains[catalog.TagOf(m.Type)] = true
	}
	harm := func(m store.Machine) int {
		if tag := catalog.TagOf(m.Type); !regains[tag] {
			return 1 + sets.OneIf(f.state.RentedIn(tag) == 1)
		}
		return 0
	}
	machines = f.Victims(machines, f.state.Membership.CellCount())
	slices.SortStableFunc(machines, func(a, b store.Machine) int { return cmp.Or(harm(a)-harm(b), cmp.Compare(a.Price, b.Price)) })
	return machines
}

func (f *Fleet) protectedEvicted() (found []store.Machine) {
	for name := range f.state.Passing() {
		if m := f.state.Machine(name); m.Stage == store.Evicted && f.ledger.Protected(m.CloudID()) && !f.ended(m) {
			found = append(found, m)
		}
	}
	slices.SortFunc(found, func(a, b store.Machine) int { return cmp.Compare(a.Name, b.Name) })
	return found
}

// TakeBackProtected has those machines serve again once their stand-ins have left room, since they are billed anyway. setIn is as in
// store.State, and shows those that the operator has drained.
func (f *Fleet) TakeBackProtected(d *store.Draft, setIn map[string]uint64) {
	for name := range f.state.Passing() { // once that is saved
		if m := f.state.Machine(name); m.Stage == store.Booting && f.ledger.Protected(m.CloudID()) {
			f.ledger.Keep(m.CloudID())
		}
	}
	for _, m := range f.protectedEvicted() {
		if m.Price <= d.Free() && setIn[store.WorkerSetting+m.Name] == 0 && d.Settings().Catalog.Find(m.Type) != nil {
			m.Returned = true
			d.Move(m, store.Booting, "taken back, since the cloud won't end them")
		}
	}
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
