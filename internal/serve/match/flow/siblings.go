package flow

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// A machine has one member in the policy of each version that it holds. Those members are siblings, and their versions are rivals.
// They share the machine's timeline, so whatever changes that must reach them all.

func firstMember(machine *match.Machine) *member {
	m, _ := machine.State.(*member)
	return m
}

func (p *Policy) memberOf(machine *match.Machine) *member {
	m := firstMember(machine)
	for m.policy != p {
		m = m.sibling
	}
	return m
}

// join makes a new member one of its machine's.
func (m *member) join() {
	m.sibling, m.State = firstMember(m.Machine), m
	m.countRivals(1)
}

// part undoes join.
func (m *member) part() {
	before := firstMember(m.Machine)
	if before == m {
		m.State = m.sibling
	}
	for ; before != nil; before = before.sibling {
		if before.sibling == m {
			before.sibling = m.sibling
		}
	}
	m.countRivals(-1)
}

func (m *member) countRivals(change int) {
	for other := firstMember(m.Machine); other != nil; other = other.sibling {
		if other != m {
			m.policy.rivalry.rivals += change
			other.policy.rivalry.rivals += change
			other.policy.reviewAt = -node.Never
			m.noteRival(other.policy, change)
			other.noteRival(m.policy, change)
		}
	}
	limitHold(m.Machine)
}

func (m *member) noteRival(rival *Policy, change int) {
	if change > 0 {
		m.rivals = append(m.rivals, rival)
	} else if i := slices.Index(m.rivals, rival); i >= 0 {
		m.rivals = slices.Delete(m.rivals, i, i+1)
	}
}

func (p *Policy) hasRivals() bool { return p.rivalry.rivals > 0 }

// limitHold sets how long a batch may hold one of a machine's slots.
func limitHold(machine *match.Machine) {
	first, hold := firstMember(machine), node.Never
	for m := first; m != nil && first.sibling != nil; m = m.sibling {
		hold = min(hold, match.Scale(m.policy.mix.listedShortest, holdShare))
	}
	for m := first; m != nil; m = m.sibling {
		m.hold = hold
	}
}

// leaveRivalsTime shortens the slot's batch for the rivals that may have no other slot in time.
func (s *slot) leaveRivalsTime() {
	var needs time.Duration
	for other := firstMember(s.Machine); other != nil; other = other.sibling {
		rival := other.policy
		waits := other != s.member && len(rival.queue.entries) > 0
		if waits && rival.slots <= narrowSlots && !rival.rivalry.borrows {
			needs += other.group.Curve.Time(max(1, min(rival.queue.products, other.group.full.size)))
			s.longest = min(s.longest, max(match.Scale(s.hold, leastHold), s.left(rival.queue.entries[0].deadline)-needs))
		}
	}
}

// reschedule follows a change in the machine's timeline.
func (m *member) reschedule(now time.Duration) {
	m.schedule(now)
	s := &m.policy.rivalry
	s.matchAt = min(s.matchAt, m.ready)
}

// noteBatch counts a batch that is about to be sent. It keeps the machine busy for every version that it holds.
func (m *member) noteBatch(now time.Duration, products int) {
	takes := m.group.Curve.Time(products).Seconds()
	for other := firstMember(m.Machine); other != nil; other = other.sibling {
		other.policy.pressure.booked += takes * other.group.full.rate
	}
	p := m.policy
	p.pressure.sent += products
	if m.blocks(products) {
		p.rivalry.blocksUntil = m.FreeAt(now) + m.takes(products)
	}
}

// rivalWork returns how long the machine's slots will be held by their share of the rivals' work that is due by a deadline.
func (m *member) rivalWork(deadline time.Duration) (work time.Duration) {
	for _, rival := range m.rivals {
		if rival.queue.products > 0 {
			_, ahead := rival.queue.place(deadline)
			work += rival.timeFor(ahead)
		}
	}
	return work
}

// crowding returns the work that waits for a version's machines, its rivals' included, as a share of its tightest deadline. It is 0
// for a version with no rivals. A few machines of each type stand for the rest.
func (p *Policy) crowding(deadline time.Duration) float64 {
	const sampled = 4
	if !p.hasRivals() {
		return 0
	}
	work := p.timeFor(p.queue.products)
	for _, g := range p.groups {
		sum, count := time.Duration(0), 0
		for m := range g.all {
			sum += m.rivalWork(deadline)
			count++
			if count == sampled {
				break
			}
		}
		work += match.Scale(sum, g.rate/max(1, p.capacity)/float64(count))
	}
	return float64(work) / float64(p.tightest())
}

// tightest returns the shortest deadline that is listed, or the usual one if that is shorter.
func (p *Policy) tightest() time.Duration { return min(p.mix.usual, p.mix.listedShortest) }
