package holdings

// A newcomer is a machine that joined a pool which served, has some version loaded, and is still loading its first order.
const (
	// A pool is growing while over growingShare of its capacity is on newcomers.
	growingShare = 0.05
	// unsureShare is the part of a newcomer's capacity that isn't counted on. Its few versions leave gaps that no other can fill, and
	// callers follow each of its loads a second or two late.
	unsureShare = 0.1
)

// Growing reports whether the pool is growing, as of the latest Place.
func (t *Tracker) Growing() bool {
	newcomers, all := t.newcomers()
	return newcomers > growingShare*all
}

// newcomers returns their capacity, and that of all the machines.
func (t *Tracker) newcomers() (capacity, all float64) {
	for _, placed := range t.placed {
		all += placed.Capacity
		if m := t.machines[placed.Name]; m != nil && m.isNewcomer() {
			capacity += placed.Capacity
		}
	}
	return capacity, all
}

func (m *machine) isNewcomer() bool { return m.joinedLate && m.serves() && !m.stocked && !m.isPinned() }

// Stocking reports whether some new machine has yet to load its first order.
func (t *Tracker) Stocking() bool {
	for _, m := range t.machines {
		if m.joinedLate && !m.stocked && !m.isPinned() {
			return true
		}
	}
	return false
}
