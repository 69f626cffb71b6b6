package wire

// A shared machine holds several model versions. These frames pass between it and its dispatcher.
const (
	KindOrder    byte = iota + 30 // dispatcher: Order as JSON
	KindHoldings                  // worker, on each change: Holdings as JSON
)

// Order is the whole list of the versions that a shared machine should hold. The machine unloads every other version first, and
// then loads those that it lacks, one at a time and in the list's order.
type Order struct {
	// Number must be higher than that of the order in force, or the machine ignores this one.
	Number   uint64   `json:"number,omitempty"`
	Versions []Wanted `json:"versions,omitempty"`
}

// Find returns the listed version that has a key, or nil.
func (o *Order) Find(key uint64) *Wanted {
	for i := range o.Versions {
		if o.Versions[i].Key() == key {
			return &o.Versions[i]
		}
	}
	return nil
}

// Wanted is one version in an Order.
type Wanted struct {
	Name     string  `json:"name"`
	Version  string  `json:"version"`
	MemoryGB float64 `json:"memory_gb,omitempty"`
	// Share is the part of the machine's time that is planned for the version, from 0 to 1. Cells ask for the version's load in
	// proportion to it, and a version that is sent more gives way to the others. With 0, it is one part for each version held.
	Share float64 `json:"share,omitempty"`
}

func (w Wanted) String() string { return w.Name + "/" + w.Version }

// Key is how a Batch names the version.
func (w Wanted) Key() uint64 { return Target(w.Name, w.Version) }

// Key is how a Batch names the version.
func (m Model) Key() uint64 { return Target(m.Name, m.Version) }

// Holdings is how far a shared machine has carried out its order.
type Holdings struct {
	Order   Order   `json:"order,omitzero"`   // in force; zero until it has had one
	Held    []Model `json:"held,omitempty"`   // ready for batches
	Loading Wanted  `json:"loading,omitzero"` // zero if no load is under way
	// Failed lists the order's versions that didn't load, or that broke later. One is tried again only after an order has left it out.
	Failed []LoadFailure `json:"failed,omitempty"`
}

// LoadFailure says why a machine doesn't hold a version that it should.
type LoadFailure struct {
	Wanted
	Reason string `json:"reason"`
}
