package place

import (
	"time"

	"larkspur/internal/base/wire"
)

// Version is one model version that the pool should hold. Copies of any other are unloaded.
type Version struct {
	ID string
	// Model is the same for versions that take each other's load over. They have the same homes. It defaults to the ID.
	Model    string
	MemoryGB float64
	MinZones int
	Settings wire.ModelSettings // only passed on, in its orders
	// Load is what it is sent now, in products a second. Planned is what it must be ready for, which is more while a rollout brings
	// it weight. With no Planned load it gets no new copy.
	Load, Planned float64
	Queries
	// Unsteered says that its callers reach any cell's gateway, and not just those of its homes. Stock callers do.
	Unsteered bool
	// Impatient says that it has waited long for its weight, and will make do with safe groups.
	Impatient bool
	// Barred says that it gets no new copy, as if one had Failed.
	Barred bool
}

// Queries describes what a version is sent.
type Queries struct {
	Mean, Largest float64       // products in one
	Gather        time.Duration // how long one can wait for others to share its batch
}

// Machine is one machine that serves.
type Machine struct {
	Name, Cell, Zone string
	// Region is its zone if callers prefer their own zone, and is otherwise empty. Each region should answer its own part of every load.
	Region             string
	MemoryGB, Capacity float64 // the second in products a second
	Batches
	// Leaving says that it will soon go. It keeps its copies and serves, but they meet no need.
	Leaving bool
	// Blocks says that a load may stop its other copies until it ends, since they share a server with it.
	Blocks bool
	Copies []Copy // as it was last ordered
}

// Batches describes how a machine scores.
type Batches struct {
	Slots int
	// Full is the most products in a batch that leaves other versions their time. Overhead is what any batch costs beyond its
	// products, counted in products.
	Full, Overhead float64
}

// Copy is one version in a machine's list.
type Copy struct {
	ID    string
	State State
	// Overdue says that it has been Loading for so long that it may have hung, so no other load waits for it.
	Overdue bool
	// Absent says that it has Failed only because its machine has no way to load it, so other machines are tried.
	Absent bool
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
	// Ready has the load that each version may be given. It is no more than its Load while copies that it needs are on their way.
	Ready []float64
}

// Next returns the next step towards a pool that meets every need.
func Next(machines []Machine, versions []Version) Step {
	p := newPool(machines, versions)
	p.chooseHomes()
	for _, c := range p.cells {
		c.setNeeds()
		c.feedNewMachines()
		c.makeSafe((*version).started)
	}
	p.makeShift((*version).started)
	p.startRollouts()
	p.rescue()
	p.claimNewMachines()
	for _, c := range p.cells {
		c.useSpareMemory()
	}
	p.unloadStrays()
	s, warm := Step{}, p.warm(machines, versions)
	for _, m := range p.machines {
		s.Lists, s.Releasable = append(s.Lists, m.list()), append(s.Releasable, warm && m.releasable())
	}
	for _, v := range p.versions {
		s.Ready = append(s.Ready, v.ready())
	}
	return s
}
