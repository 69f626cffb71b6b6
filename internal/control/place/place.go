// Package place decides which model versions each machine of a shared pool should hold.
//
// Its invariant is that no list outgrows its machine's memory, and that a copy is unloaded only for a more urgent need than the one
// it meets, judged by the copies that are loaded already. So a copy that moves is loaded before it is unloaded, a version never
// loses its last copy, and a pool whose machines and loads stay the same comes to rest.
//
// The needs are, most urgent first:
//
//  1. Each version that is sent queries has a copy.
//  2. Each is safe: it is in its fewest zones, and its machines carry its load with one to spare.
//  3. Each machine holds versions that are busy enough to fill its spare time.
//  4. Each version has several times the machines that its load needs, as far as memory allows, for bursts and growth.
//
// A copy that meets no need stays until its memory is wanted. The package keeps no state, and its functions change no argument.
package place

// Version is one model version that the pool should hold. Copies of any other are unloaded.
type Version struct {
	ID       string
	MemoryGB float64
	MinZones int
	// Load is what it is sent now, in the unit of a machine's Capacity. Planned is what it must be ready for, which is more while a
	// rollout brings it weight. With no Planned load it gets no new copy.
	Load, Planned float64
}

// Machine is one machine that serves.
type Machine struct {
	Name, Cell, Zone   string
	MemoryGB, Capacity float64
	// Leaving says that it will soon go. It keeps its copies and serves, but they meet no need.
	Leaving bool
	Copies  []Copy // as it was last ordered
}

// Copy is one version in a machine's list.
type Copy struct {
	ID    string
	State State
}

// State is how far a machine has come with a copy.
type State int

// The states. A Failed copy takes no memory, and its version gets no new copy while it is listed.
const (
	Loading State = iota
	Held
	Failed
)

// Step is what to do next. Its slices are in the order of the arguments to Next.
type Step struct {
	// Lists has what each machine should hold, with new copies in the order in which to load them.
	Lists [][]Copy
	// Releasable marks the leaving machines that no version depends on any longer.
	Releasable []bool
	// Ready has the load that each version may be given. It is no more than its Load while further copies are on their way.
	Ready []float64
}

// Next returns the next step towards a pool that meets every need.
func Next(machines []Machine, versions []Version) Step {
	p := newPool(machines, versions)
	p.setNeeds()
	p.meet(safe)
	p.rescue()
	if !p.moving { // or lesser needs would take the room that is being made
		p.feedMachines()
		p.meet(ample)
	}
	var s Step
	for _, m := range p.machines {
		s.Lists, s.Releasable = append(s.Lists, m.list()), append(s.Releasable, m.releasable())
	}
	for _, v := range p.versions {
		s.Ready = append(s.Ready, v.ready())
	}
	return s
}
