package controller

import (
	"fmt"

	"larkspur/internal/base/catalog"
)

// order adds machines to the pool, in the lowest free seats. They are queued until addRequests asks for them.
func (l *leader) order(d *draft, t *catalog.Type, n int) {
	// A machine that is to go gives up its seat, so that its replacement lands in the same cell.
	taken := map[int]bool{}
	for _, m := range d.find(func(m Machine) bool { return m.Type == t.Name && l.stays(m) }) {
		taken[m.Seat] = true
	}
	n = min(n, maxMachines-d.base.Version.Machines-d.rented)
	for seat := 0; n > 0; seat++ {
		if !taken[seat] {
			// A version is saved only once, so a name that holds its number is never used again. The last part keeps it
			// apart from the names of a cluster that was founded on the same cloud, whose machines may still run.
			name := fmt.Sprintf("m%d-%d-%.4s", d.change.Base+1, d.rented, d.base.Cluster)
			d.move(Machine{Name: name, Type: t.Name, Seat: seat, Price: t.Price}, Requested, "requested")
			d.rented++
			n--
		}
	}
}
