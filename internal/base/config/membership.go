// Package config holds what controllers tell dispatchers, a Snapshot of the configuration, and what dispatchers tell them
// back, a Summary of their traffic and machines.
package config

import (
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/catalog"
)

// Dispatcher says where one dispatcher listens.
type Dispatcher struct {
	Name string `json:"name"`
	Addr string `json:"addr"` // for workers and the client library
	HTTP string `json:"http,omitempty"`
	GRPC string `json:"grpc,omitempty"`
	Zone string `json:"zone,omitempty"`
}

// Membership lists the dispatchers. Workers and clients keep the one that Supersedes the others that they have heard.
type Membership struct {
	// Cluster is as in Snapshot. Dispatchers set it as they pass the membership on.
	Cluster     string       `json:"cluster,omitempty"`
	Version     uint64       `json:"version"` // of the configuration that last changed it
	Dispatchers []Dispatcher `json:"dispatchers"`
	// Cells is how many of the first dispatchers hold machines while all is well. The others stand by, because a pool
	// cut into cells that are too small can't absorb bursts. 0 means all.
	Cells int   `json:"cells,omitempty"`
	Homes Homes `json:"homes,omitempty"`
	// Layouts takes the place of Cells and Homes for the machines of each listed model version, by NAME/VERSION.
	Layouts map[string]Layout `json:"layouts,omitempty"`
}

// Supersedes reports whether the membership should replace an older one. One from another cluster does, whatever its
// number, since the cluster has been founded anew.
func (r *Membership) Supersedes(old *Membership) bool {
	adds := old.Cluster == "" && r.Cluster != ""
	for id := range r.Layouts { // a worker is sent only that of the version which it runs, and may have run another
		_, had := old.Layouts[id]
		adds = adds || !had
	}
	extends := r.Version == old.Version && adds
	return r.Version > old.Version || OtherCluster(r.Cluster, old.Cluster) || extends
}

// Layout says which dispatchers hold one model version's machines. A small version keeps to a few, since its machines
// couldn't absorb bursts one or two to a cell.
type Layout struct {
	// Slot picks the order in which the version takes dispatchers, so that versions with different slots share few.
	Slot  int   `json:"slot,omitempty"`
	Cells int   `json:"cells,omitempty"`
	Homes Homes `json:"homes,omitempty"` // by plain type, with indexes into that order
}

// For returns the membership as the machines of a model version see it: with its own cells first. Slot 0 takes the
// dispatchers from the first on, and slot 1 from the last back. Each further pair of slots starts where the gap is widest.
func (r *Membership) For(id string) *Membership {
	layout, ok := r.Layouts[id]
	if !ok {
		return r
	}
	start := int(uint64(bits.Reverse32(uint32(layout.Slot/2))) * uint64(len(r.Dispatchers)) >> 32)
	order := slices.Concat(r.Dispatchers[start:], r.Dispatchers[:start])
	if layout.Slot%2 == 1 {
		slices.Reverse(order)
	}
	if layout.Slot > 0 { // the list may end with the further dispatchers of the busiest zones alone
		catalog.TakeTurns(order, func(d Dispatcher) string { return d.Zone })
	}
	return &Membership{Version: r.Version, Dispatchers: order, Cells: layout.Cells, Homes: layout.Homes}
}

// Homes says, by type, which dispatchers its machines belong to while all is well. A list has indexes into
// Membership.Dispatchers, and may repeat them. Seats take its entries in turn. A type without a list is spread over all cells.
type Homes map[string][]int

// CellCount is how many of the first dispatchers hold machines while all is well.
func (r *Membership) CellCount() int {
	if r.Cells > 0 {
		return min(len(r.Dispatchers), r.Cells)
	}
	return len(r.Dispatchers)
}

// MinSubset is how many dispatchers a client with little load uses. It leaves several to move queries to when a third
// of the cluster is lost, and costs the client 80 pings a second.
const MinSubset = 8

// Subsetted reports whether there are more cells than a client with little load uses.
func (r *Membership) Subsetted() bool { return r.CellCount() > MinSubset }

// Preference orders the dispatchers for the machine in a seat, its number within its type. Consecutive seats have
// different first choices, and seats that share a first choice have different second ones, so every cell gets a like
// share of each type, and a lost cell spreads over all the others. Homes may set the first choice. After that one, the
// dispatchers in the machine's own zone come first, those that stand by too, since the zone's load stays where it is.
func (r *Membership) Preference(machineType string, seat int) []Dispatcher {
	cells := r.CellCount()
	left := slices.Clone(r.Dispatchers[:cells])
	order := make([]Dispatcher, 0, len(r.Dispatchers))
	n := uint64(seat) + xxhash.Sum64String(machineType)>>32
	if homes := r.Homes[machineType]; len(homes) > 0 {
		turn := uint64(seat) % uint64(len(homes))
		if i := homes[turn]; i >= 0 && i < cells {
			n += uint64(seat)/uint64(len(homes)) + turn - uint64(seat)
			order, left = append(order, left[i]), slices.Delete(left, i, i+1)
		}
	}
	for len(left) > 0 {
		i := int(n % uint64(len(left)))
		n = n/uint64(len(left)) + uint64(i)
		order = append(order, left[i])
		left = slices.Delete(left, i, i+1)
	}
	order = append(order, r.Dispatchers[cells:]...)
	slices.SortStableFunc(order[min(1, len(order)):], func(a, b Dispatcher) int {
		return a.distanceTo(machineType) - b.distanceTo(machineType)
	})
	return order
}

// distanceTo is 0 if a type's machines are in the dispatcher's zone, and otherwise 1.
func (d *Dispatcher) distanceTo(machineType string) int {
	if catalog.InZone(machineType, d.Zone) {
		return 0
	}
	return 1
}
