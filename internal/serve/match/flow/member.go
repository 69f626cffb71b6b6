package flow

import (
	"math"
	"sort"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

const (
	// A busy machine is preferred to idle ones until its credit is down to warmCredit. The rest is kept for bursts.
	warmCredit = 0.5
	// In a large cell a batch is sent leadShare of the deadline early, 1.8 ms of 60. It then has time to fill, and a short
	// stall of either end doesn't idle the machine. An overloaded cell gives that time back to the batch.
	leadShare = 0.03
	// A batch is queued behind a running one only if that one's end is known to within uncertainTrips round trips,
	// or to a third of the time that the batch leaves unused. Otherwise it costs less to wait for the result.
	uncertainTrips = 3
)

// member is a machine's place in its group.
type member struct {
	*match.Machine
	group    *group
	ready    time.Duration // when its next batch should be sent, or node.Never until a result comes
	frees    time.Duration // when that batch would start
	heap     *members
	index    int
	strength float64       // as counted in the group
	hold     time.Duration // the longest that a batch may take, for the sake of the machine's other versions

	policy  *Policy
	sibling *member // the same machine's place in its next version's policy, or nil. The machine's State is the first.
	// rivals has the siblings' policies. Each admission reads those of many machines, and following sibling misses the cache at each step.
	rivals []*Policy
}

func (m *member) remove() {
	m.leave()
	m.part()
	m.group.strength -= m.strength
}

func (m *member) reweigh() {
	strength := m.Yield(m.policy.mix.size)
	m.group.strength, m.strength = m.group.strength+strength-m.strength, strength
}

// takes returns the mean time of one of the version's batches on the machine.
func (m *member) takes(products int) time.Duration {
	return match.Scale(m.group.Curve.Time(products), m.Slowness())
}

// turnSlack covers the dispatcher's own late wake-up when it sends a batch just before a slot frees.
func turnSlack(l *match.Link) time.Duration {
	return max(match.UsualJitter, l.Turn) + match.UsualJitter/10
}

// schedule sets when the machine's next batch should be sent.
func (m *member) schedule(now time.Duration) {
	link, g := m.Link, m.group
	m.frees, m.FlushDelay = m.FreeAt(now), g.flushDelay
	ready, busy := m.frees-link.Hop-link.Out-turnSlack(link)-max(g.lead, m.FlushDelay/2), m.InFlight() >= m.Type.Slots
	switch rest := m.CooldownUntil(); {
	case busy && !m.policy.lone && m.uncertainty() > max(g.spare/uncertainTrips, uncertainTrips*(2*link.Hop+max(link.Out, match.UsualJitter)+turnSlack(link))):
		m.place(&g.cold, node.Never)
	case rest > m.frees:
		m.place(&g.cold, rest-link.Hop) // no sooner, since an idle machine starts a batch as it arrives
	case busy && m.Credit() > warmCredit:
		m.place(&g.warm, ready)
	default:
		m.place(&g.cold, ready)
	}
}

// uncertainty is how much later than predicted the machine's next slot may free.
func (m *member) uncertainty() time.Duration {
	return match.Scale(m.Ending(), match.CautionSigmas*m.Noise())
}

// overdue reports whether a result is so late that the machine's timeline can't be trusted.
func (m *member) overdue(now time.Duration) bool {
	due, busy := m.DueBack()
	return busy && now > due+turnSlack(m.Link)
}

// slot is a machine's next batch, before anything has been put in it.
type slot struct {
	*member
	// A batch whose profile time is d can hold an entry if d × caution ≤ its deadline − opens.
	opens   time.Duration
	caution float64
	longest time.Duration // that the batch may take: the member's hold, or less
}

func (m *member) slot(now time.Duration) slot {
	s := m.slotAt(now, m.FreeAt(now))
	if m.InFlight() >= m.Type.Slots {
		// The running batch's error and the next one's are independent, so they add as squares.
		running, next := float64(m.Ending()), float64(m.group.fullTime)
		s.opens += time.Duration((math.Sqrt(running*running+next*next) - next) * match.CautionSigmas * m.Noise())
	}
	return s
}

func (m *member) slotAt(now, frees time.Duration) slot {
	l := m.Link
	return slot{m, max(frees, now+l.Hop+l.Out) + l.Hop + max(l.Back, l.Turn+match.UsualJitter) + m.FlushDelay, m.caution(), m.hold}
}

// caution returns the multiple of the profile's time that the machine's batches are planned with.
func (m *member) caution() float64 {
	p := m.policy
	if p.hasRivals() {
		return m.Caution()
	}
	return m.Caution() - p.refusals.Daring(p.slots)*(m.Caution()-m.Slowness())
}

// left returns the profile's time of the longest batch that ends by a deadline.
func (s *slot) left(deadline time.Duration) time.Duration {
	return match.Scale(deadline-s.opens, 1/s.caution)
}

// firstFitting returns the first of the entries, which are in order of deadline, that has time for the slot's quickest
// batch. After a stall most of a queue may have none, and trying each on each slot would cause the next stall.
func (s *slot) firstFitting(entries []entry) int {
	if len(entries) == 0 || s.left(entries[0].deadline) >= s.group.table.quickest {
		return 0
	}
	return sort.Search(len(entries), func(i int) bool { return s.left(entries[i].deadline) >= s.group.table.quickest })
}
