package fleet

import (
	"fmt"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/store"
)

// SettleRequests writes into a draft the outcomes that the cloud has given.
func (f *Fleet) SettleRequests(d *store.Draft) {
	for _, r := range d.Base.Requests {
		if outcome, givenUp := f.ledger.Outcome(r); outcome != nil {
			d.Settle(r, outcome, givenUp)
		} else if givenUp && d.Base.Wants(r) {
			d.GiveUp(r)
		}
	}
}

// Order adds machines to the pool, in the lowest free seats. They are queued until addRequests asks for them.
func (f *Fleet) Order(d *store.Draft, t *catalog.Type, n int) {
	// A machine that is to go gives up its seat, so that its replacement lands in the same cell.
	taken := map[int]bool{}
	for _, m := range d.FindIn(catalog.TagOf(t.Name), func(m store.Machine) bool { return m.Type == t.Name && f.Stays(m) }) {
		taken[m.Seat] = true
	}
	n = min(n, MaxMachines-d.Base.Version.Machines-d.Ordered)
	for seat := 0; n > 0; seat++ {
		if !taken[seat] {
			// A version is saved only once, so a name that holds its number is never used again. The last part keeps it
			// apart from the names of a cluster that was founded on the same cloud, whose machines may still run.
			name := fmt.Sprintf("m%d-%d-%.4s", d.Change.Base+1, d.Ordered, d.Base.Cluster)
			d.Move(store.Machine{Name: name, Type: t.Name, Seat: seat, Price: t.Price}, store.Requested, "requested")
			d.Ordered++
			n--
		}
	}
}
