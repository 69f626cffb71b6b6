package match

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node/prefetch"
)

// UsualJitter is the Link.Out and Link.Back that the planner assumes of a quiet network when it rates a pool.
const UsualJitter = 500 * time.Microsecond

// Link describes the path between a dispatcher and a machine. The dispatcher keeps it current.
type Link struct {
	Hop time.Duration // one way, when nothing delays it
	// Out and Back are the time allowed on top of Hop: for a batch on its way out, and for a result on its way back.
	Out, Back time.Duration
	// Turn is the gap between the turns of the dispatcher's event loop, if it has spaced them out to save CPU.
	Turn time.Duration
	// Rate is the products a second that the link may be sent, if it has been found slower than the machine, and otherwise 0.
	Rate float64

	free time.Duration // when it will have carried the batches that were sent at that rate
}

// Machine predicts one machine from its profile and from the start and finish times that it reports.
// All times are on the dispatcher's clock.
//
// A batch is one run of the model in one of the machine's slots. The dispatcher books each batch as it sends it, which
// puts it on the predicted timeline, and finishes it when the result comes, which corrects the timeline and teaches:
//
//   - pace: how much slower or noisier than its profile the machine is
//   - hiccup: whether a slowdown has lasted
//   - stall: whether a large one may still prove to be only stalls
//   - credit: how much longer it can work before it is throttled
//   - knee: where the profile has that credit wrong
//   - shapes: whether it stalls on the first batch of each size
//
// The pace scales every size alike. Package learn corrects a profile that is off by more at some sizes than at others.
type Machine struct {
	Type *catalog.Type
	Link *Link
	// FlushDelay is how long a result may wait at the machine for those of its other slots. The policy sets it.
	FlushDelay time.Duration
	// LoadingUntil is when the slowness of loading a model should be over, or 0 if it has loaded none. The dispatcher sets it.
	LoadingUntil time.Duration
	// Owner belongs to whoever runs the policy, and State to the policy.
	Owner, State any

	pace   pace
	credit credit
	knee   knee
	shapes shapes
	hiccup hiccup
	stall  stall
	// stalledUntil is when the latest batch that met a stall ended.
	stalledUntil time.Duration
	// open holds the unfinished batches in the order sent. The first Type.Slots of them have a slot; the rest wait.
	open      []booking
	slots     []time.Duration // when each busy slot will have run its booked batches
	free      time.Duration   // when a slot is free for one more batch
	inherited time.Duration   // when the batches of an earlier dispatcher are done
	// tickets is the latest Ticket that it has given out.
	tickets Ticket
	// learningOff is set by TrustProfile.
	learningOff bool
	estimated   bool // some batch was booked by a version's own profile, which is only an estimate
}

// Ticket names a booked batch on its machine.
type Ticket uint64

// booking is a batch that has been sent and hasn't finished.
type booking struct {
	ticket Ticket
	// size is in products.
	size int
	// arrives is when it should reach the machine, and start when it should get a slot.
	arrives, start time.Duration
	profile, takes time.Duration // its length: by the profile, and as expected of this machine
}

// NewMachine returns an idle machine with full credit, which is expected to match its profile.
func NewMachine(t *catalog.Type, link *Link, now time.Duration) *Machine {
	listed, pace := newCredit(t, now), newPace(t)
	return &Machine{
		Type: t, Link: link, pace: pace, credit: listed, free: now, inherited: now,
		knee: knee{listed: listed, recent: 1, settled: 1, seen: now, cooldownUntil: now, quickAt: now, quickNoise: pace.noise},
	}
}

// Prefetch asks for the memory that Book and Finish use.
func (m *Machine) Prefetch() {
	prefetch.Slice(m.open[:cap(m.open)])
	prefetch.Slice(m.slots)
}

// TrustProfile turns learning off, so that the lab can measure what learning is worth.
func (m *Machine) TrustProfile() { m.learningOff, m.pace = true, newPace(m.Type) }

// Predict returns the mean time of a batch on this machine that holds n products of one query.
func (m *Machine) Predict(n int) time.Duration { return Scale(m.Type.Time(n, 1), m.Slowness()) }

// Slowness is the multiple of the profile's time that its next batch is expected to take.
func (m *Machine) Slowness() float64 { return m.pace.expected() }

// Within returns the most products of one query that the machine is expected to score in that time.
func (m *Machine) Within(d time.Duration) int {
	return m.Type.Curve.Largest(Scale(d, 1/m.pace.expected()) - m.Type.QueryTime)
}

// Caution is the multiple of the profile's time that all but a few batches stay within.
func (m *Machine) Caution() float64 { return m.pace.caution }

// Noise is the coefficient of variation of its batch times.
func (m *Machine) Noise() float64 { return m.pace.noise }

// Strength is the throughput that the machine can sustain, as a multiple of the profile's.
func (m *Machine) Strength() float64 {
	return m.credit.share / m.Type.SustainedShare() / m.lastingPace()
}

// Loading reports whether the machine may be slow because it loads a model.
func (m *Machine) Loading(now time.Duration) bool { return m.LoadingUntil != 0 && now < m.LoadingUntil }

// InFlight is the number of unfinished batches.
func (m *Machine) InFlight() int { return len(m.open) }

// FreeAt returns when a batch sent now would start.
func (m *Machine) FreeAt(now time.Duration) time.Duration {
	return max(m.free, m.Link.free, now+m.Link.Hop)
}

// FreeBy returns how many slots will have run their booked batches by then.
func (m *Machine) FreeBy(at time.Duration) int {
	free := m.Type.Slots
	for _, end := range m.slots {
		if end > at {
			free--
		}
	}
	return free
}

// BusyUntil returns when the last booked batch should end.
func (m *Machine) BusyUntil() time.Duration {
	if len(m.slots) == 0 {
		return m.inherited
	}
	return slices.Max(m.slots)
}

// LastEnd returns when the batch that was booked last should end. It must still be open.
func (m *Machine) LastEnd() time.Duration {
	b := &m.open[len(m.open)-1]
	return b.start + b.takes
}

// LastTakes returns how long that batch should take.
func (m *Machine) LastTakes() time.Duration { return m.open[len(m.open)-1].takes }

// Ending returns the profile's time of the batch that a new one would wait for, or 0 if there is none.
func (m *Machine) Ending() time.Duration {
	for i := range m.open {
		if b := &m.open[i]; b.start+b.takes == m.free {
			return b.profile
		}
	}
	return 0
}

// AppendFrees appends, for each slot, when it will have run its booked batches and any cooldown will be over.
func (m *Machine) AppendFrees(frees []time.Duration, now time.Duration) []time.Duration {
	earliest := max(now, m.Link.free, m.CooldownUntil())
	for i := range m.Type.Slots {
		at := earliest
		if i < len(m.slots) {
			at = max(at, m.slots[i])
		}
		frees = append(frees, at)
	}
	return frees
}

// CooldownUntil returns when the machine's cooldown ends: the earliest time at which another batch can start without using up
// its credit. Until then the machine should idle, or it will be throttled.
func (m *Machine) CooldownUntil() time.Duration { return m.CooldownKeeping(0) }

// CooldownKeeping is CooldownUntil for a batch that must also leave that share of the credit unspent.
func (m *Machine) CooldownKeeping(share float64) time.Duration {
	// A machine that seems slow may be throttled, and throttling ends only at half the credit. So it must save up that
	// much.
	if m.pace.mean > 1+m.Type.SpeedSpread+outlierShare {
		share = max(share, 0.5)
	}
	return max(m.knee.cooldownUntil, m.credit.refilledAt(m.pace.noise, share))
}

// CanSpare reports whether a batch of that length may start now, though the machine may be in its cooldown. It must fit
// in the guard that its credit keeps, of which the machine must have half by now.
func (m *Machine) CanSpare(now, takes time.Duration) bool {
	rest, half := m.CooldownUntil()-now, m.credit.limit/20
	if rest <= 0 {
		return true
	}
	return m.knee.cooldowns == 0 && takes <= half && Scale(rest, m.credit.income()) <= half
}

// Credit is the share of its credit that is left, with every booked batch paid for. It is 1 without a knee.
func (m *Machine) Credit() float64 { return m.credit.level() }

// Throttled reports whether the machine turned slow, and is in a cooldown that will show whether it was throttled.
func (m *Machine) Throttled(now time.Duration) bool { return now < m.knee.cooldownUntil }

// DueBack returns when the next result should have arrived at the latest, or false if no batch is open.
func (m *Machine) DueBack() (time.Duration, bool) {
	running := m.open[:min(len(m.open), m.Type.Slots)]
	if len(running) == 0 {
		return 0, false
	}
	due := m.BackBy(running[0].start+running[0].takes, running[0].takes)
	for _, b := range running[1:] {
		due = min(due, m.BackBy(b.start+b.takes, b.takes))
	}
	return due, true
}

// BackBy returns when the result of a batch should have arrived at the latest, given its predicted end and length.
func (m *Machine) BackBy(end, takes time.Duration) time.Duration {
	return end + Scale(takes, m.pace.caution/m.pace.expected()-1) + m.Link.Out + m.Link.Hop + m.Link.Back + m.FlushDelay
}

// Transit is how long all but a few batches spend on the way to the machine and back.
func (l *Link) Transit() time.Duration { return 2*l.Hop + l.Out + l.Back }

// Book notes that a batch of n products, from so many queries or parts of queries, is sent now.
func (m *Machine) Book(now time.Duration, n, queries int) Ticket {
	return m.BookAs(m.Type, now, n, queries)
}

// BookAs is Book for a model version with a profile of its own. The machine's pace is learned against that profile, so a dear
// model doesn't make it look slow.
func (m *Machine) BookAs(profile *catalog.Type, now time.Duration, n, queries int) Ticket {
	m.tickets++
	m.estimated = m.estimated || profile != m.Type
	b := booking{ticket: m.tickets, size: n, arrives: now + m.Link.Hop, start: m.FreeAt(now), profile: profile.Time(n, queries)}
	b.takes = Scale(b.profile, m.pace.expected())
	m.credit.spend(b.start, b.takes)
	m.bookLink(now, n)
	m.open = append(m.open, b)
	m.replan()
	return b.ticket
}

// Finish notes when a batch really started and finished, and learns from it.
func (m *Machine) Finish(t Ticket, started, finished time.Duration) {
	b, ok := m.close(t, finished)
	if !ok {
		return
	}
	took := finished - started
	m.noteWork(&b, started, finished)
	multiple := float64(max(took, 1)) / float64(b.profile)
	if !m.learningOff && !m.shapes.observe(b.size, multiple > maxStep*m.pace.mean) {
		m.learn(multiple, started, finished)
	}
	m.replan()
}

// learn takes the time of a batch, as a multiple of the profile's.
func (m *Machine) learn(multiple float64, started, finished time.Duration) {
	switch {
	case m.knee.cooldowns == 0:
		m.followPace(multiple, started, finished)
		m.watchNoisy(finished, finished-started, multiple)
	case started >= m.knee.cooldownUntil:
		m.testKnee(finished, multiple)
	}
	for i := range m.open {
		// A batch is charged when it is booked, so a new estimate of its time changes the balance too.
		takes := Scale(m.open[i].profile, m.pace.expected())
		m.credit.balance -= takes - m.open[i].takes
		m.open[i].takes = takes
	}
}

// Cancel notes that a batch ended at now without running.
func (m *Machine) Cancel(t Ticket, now time.Duration) {
	if b, ok := m.close(t, now-m.Link.Hop); ok {
		m.credit.balance = min(m.credit.limit, m.credit.balance+b.takes)
		m.replan()
	}
}

// close removes a batch, and gives its slot to the first batch that waits.
func (m *Machine) close(t Ticket, at time.Duration) (booking, bool) {
	for i, b := range m.open {
		if b.ticket != t {
			continue
		}
		m.open = slices.Delete(m.open, i, i+1)
		if last := m.Type.Slots - 1; i <= last && last < len(m.open) {
			m.open[last].start = max(m.open[last].arrives, at)
		}
		return b, true
	}
	return booking{}, false
}

// replan works out when each waiting batch will start, and when a slot is free after that.
func (m *Machine) replan() {
	m.slots = m.slots[:0]
	for i := range m.open {
		b := &m.open[i]
		if i < m.Type.Slots {
			m.slots = append(m.slots, b.start+b.takes)
			continue
		}
		first := slices.Index(m.slots, slices.Min(m.slots))
		b.start = max(b.arrives, m.slots[first])
		m.slots[first] = b.start + b.takes
	}
	m.free = m.inherited
	if len(m.open) >= m.Type.Slots {
		m.free = slices.Min(m.slots)
	}
}

// Scale multiplies a duration.
func Scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
