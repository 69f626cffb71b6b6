package place

// Harm is the worst that giving up a machine does to any version.
type Harm int

// The harms, from least to worst.
const (
	Harmless      Harm = iota
	NarrowsGroup       // a cell can no longer split its large queries
	LosesZone          // it is left in too few zones
	LosesLastCopy      // it is left nowhere
)

// Cut follows the versions' copies while machines are given up at once, with no time to move any.
type Cut struct{ machines map[string]*machine }

// NewCut starts from a whole pool.
func NewCut(machines []Machine, versions []Version) *Cut {
	c := &Cut{make(map[string]*machine, len(machines))}
	for _, m := range newPool(machines, versions).machines {
		if !m.Leaving {
			c.machines[m.Name] = m
		}
	}
	return c
}

// Take gives a machine up and reports true, unless that would do more than some harm.
func (c *Cut) Take(name string, most Harm) bool {
	m := c.machines[name]
	if m == nil {
		return true
	}
	for _, r := range m.copies {
		if r.harm(m) > most {
			return false
		}
	}
	m.reset(nil)
	return true
}

func (r replica) harm(m *machine) Harm {
	switch copies, zones := r.heldCopies(); {
	case r.state != Held || r.Load == 0:
	case copies == 1:
		return LosesLastCopy
	case r.heldInZone[m.cell.zone] == 1 && zones <= r.model.zones:
		return LosesZone
	case r.wide(r.held) && !r.wide(r.with(r.held, m, -1)):
		return NarrowsGroup
	}
	return Harmless
}
