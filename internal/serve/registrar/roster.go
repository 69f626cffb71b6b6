package registrar

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

// A registrar that starts must suppose that its last run granted keys until that moment. The last run's *roster*, which is its
// connections from reservers, can prove that it had stopped earlier. Undated requests then wait less after an outage, and a gateway
// need not reset the connections that have answers on their way. journal/registrar-restarts.md has the proof.
//
// The invariant is that a key is won only with the grants of all voters, or of a majority that had *introduced* the reserver. A
// registrar introduces a newcomer once an introduced member has heard of a roster that includes it, or once all that the members
// have heard is older than rosterStands. A newcomer that has announced itself to all voters counts as introduced too. So while a
// roster stands and its members have heard of no later one, nobody else wins a key without every voter's knowledge.

// rosterStands is under LookBack, so no registrar votes later for it.
const rosterStands = Window

// seat is a reserver's place in one roster.
type seat struct {
	Roster uint64 `json:"roster"` // it differs for each set of members, and each run
	// Size is how many members the roster has, so that the next run knows when it has heard from all of them.
	Size   uint32 `json:"size"`
	Number uint32 `json:"number"`
}

const seatBytes = 16

func (s seat) put(b []byte) {
	le.PutUint64(b, s.Roster)
	le.PutUint32(b[8:], s.Size)
	le.PutUint32(b[12:], s.Number)
}

func readSeat(b []byte) seat { return seat{le.Uint64(b), le.Uint32(b[8:]), le.Uint32(b[12:])} }

// roster is a registrar's own, and what it has been told of its last run's.
type roster struct {
	// id is as seat.Roster.
	id           uint64
	size, joined uint32        // members now, and so far. They are numbered from 1
	introduced   uint32        // so is every member up to this number
	standsUntil  time.Duration // no roster that a reserver has heard at this address stands for longer
	lastNewcomer time.Duration // when one last announced itself, or else when this run started
	// earlier has the rosters that members say they heard on earlier connections, by id.
	earlier map[uint64]*rollCall
}

// member is a session's part in the roster.
type member struct {
	number uint32 // 0 unless it is in the roster
	// introducedBy is when every roster that lacks it has stopped standing.
	introducedBy time.Duration
	rollCall     *rollCall // of the roster that it last heard on an earlier connection, or nil
}

// rollCall gathers the members of an earlier roster.
type rollCall struct {
	size      int
	present   map[uint32]bool
	lastVotes time.Duration // none of them got any later
}

func (r *roster) join(m *member) {
	r.id++
	r.size++
	r.joined++
	m.number, m.introducedBy = r.joined, r.standsUntil
}

func (r *roster) leave(m *member) {
	r.id++
	r.size--
	m.number = 0
}

// seatOf is for the votes on a batch that was sent no later than asked.
func (r *roster) seatOf(m *member, asked time.Duration) seat {
	r.standsUntil = max(r.standsUntil, asked+rosterStands)
	return seat{r.id, r.size, m.number}
}

func (r *roster) hasIntroduced(m *member, now time.Duration) bool {
	return m.number <= r.introduced || now >= m.introducedBy
}

// acknowledge takes the latest roster that a member has heard of.
func (r *roster) acknowledge(m *member, id uint64, now time.Duration) {
	if id == r.id && r.hasIntroduced(m, now) {
		r.introduced = r.joined
	}
}

// attend takes the seat that a member had with the last votes on its last connection, and the latest that those can have come.
func (r *roster) attend(m *member, s seat, lastVotes time.Duration) {
	if r.earlier[s.Roster] == nil {
		r.earlier[s.Roster] = &rollCall{size: int(s.Size), present: map[uint32]bool{}, lastVotes: lastVotes}
	}
	m.rollCall = r.earlier[s.Roster]
	m.rollCall.present[s.Number] = true
	m.rollCall.lastVotes = max(m.rollCall.lastVotes, lastVotes)
}

// sinceLastRun returns how long ago the member's earlier roster last had votes, or 0 if some of that roster is missing.
func (m *member) sinceLastRun(now time.Duration) time.Duration {
	if c := m.rollCall; c != nil && len(c.present) == c.size {
		return now - c.lastVotes
	}
	return 0
}

// lastVotes is what a reserver keeps of the latest votes on a connection.
type lastVotes struct {
	seat       seat
	asked      time.Duration // as node.Sleep stamps it
	came       time.Duration
	wallClock  time.Duration // the registrar's
	clock      time.Duration // the last standing.clock that wasn't 0, in the lineup's cluster
	lineup     uint64
	introduced bool
}

// hearSeat takes the seat that came with the votes on a batch, and acknowledges a new roster.
func (l *link) hearSeat(b *batch) {
	c := l.reserver
	isNews := l.standing.seat.Roster != l.latest.seat.Roster
	isNewlyIntroduced := l.standing.introduced && !l.latest.introduced
	clock := cmp.Or(l.standing.clock, l.latest.clock) * time.Duration(flag(c.cards.of[l.index].Cluster == c.lineup.Founded))
	l.latest = lastVotes{l.standing.seat, b.stamp, c.env.Now(), l.standing.wallClock, clock, c.lineup.Number, l.standing.introduced}
	if b.announcement != 0 && c.voters.areAllIn(b.answered|l.bit) {
		for _, other := range c.links {
			c.introduced |= other.bit * voters(flag(other.announcement != 0 && other.announcement <= b.announcement))
		}
	}
	c.introduced |= l.bit * voters(flag(l.standing.introduced))
	b.introduced = b.introduced.with(l.bit, c.introduced&l.bit != 0)
	if isNews || isNewlyIntroduced {
		l.greet()
	}
}

// announce tells all voters of this reserver, if one that votes has yet to introduce it. After every dispatcher has restarted, no
// member is left to do that, and the loss of one registrar would stop all wins for rosterStands.
func (c *Reserver) announce() {
	awaitsIntroduction := func(l *link) bool { return c.live&^c.introduced&l.bit != 0 && l.standing.remembers >= LookBack }
	if !c.voters.areAllIn(c.live) || !slices.ContainsFunc(c.links, awaitsIntroduction) {
		return
	}
	b := c.newBatch()
	c.stamp(b)
	c.announcements++
	b.announcement = c.announcements
	for _, l := range c.links {
		if c.live&l.bit != 0 {
			l.announcement = cmp.Or(l.announcement, b.announcement)
			l.conn.Reserve(kindNewcomer, 0, 0)
			l.send(b)
		}
	}
}

// followsLastRun reports whether the registrar started while the last run's roster stood, and has heard from all of that roster.
func (l *link) followsLastRun() bool {
	const slack = rosterStands / 10 // for the clocks
	c := l.reserver
	gap := c.env.Now() - l.standing.uptime - c.sleep.Local(l.earlier.asked)
	shortGap := gap >= 0 && gap < rosterStands-slack
	return l.standing.sinceLastRun > 0 && shortGap && l.earlier.lineup == c.lineup.Number
}

// vouchesByRoster reports whether a registrar's vote speaks for a reservation, though its own memory or clock is too young.
func (l *link) vouchesByRoster(b *batch, cl *reservation) bool {
	if !l.followsLastRun() {
		return false
	}
	if b.renews {
		return cl.answered && l.wallClockAgrees()
	}
	c := l.reserver
	return c.env.Now()-c.sleep.Earliest(cl.sentAfter) <= oldestFor(l.standing.sinceLastRun)
}

// wallClockAgrees reports whether the registrar's wall clock has moved as far as this host's clock since the last run's votes.
// Without that, a host that was suspended would take two restarts for one, and overlook the run between, which may have granted
// the key again. The roster shows that run only if another member saw it. A wall clock that jumps costs a reset at worst.
func (l *link) wallClockAgrees() bool {
	sleep := l.reserver.sleep
	least := sleep.Local(l.latest.asked) - l.earlier.came
	most := l.latest.came - sleep.Local(l.earlier.asked)
	moved := l.latest.wallClock - l.earlier.wallClock
	return moved >= least-node.MaxHiddenSleep && moved <= most+node.MaxHiddenSleep
}

// withoutUnbacked takes out the grants that rest on a roster, unless another is a survivor's. Only a survivor knows of the
// newcomers and their keys, and only its clock shows that this host didn't sleep through the outage.
func (c *Reserver) withoutUnbacked(grants voters, cl *reservation) voters {
	outage := c.env.Now()
	for _, l := range c.links {
		if grants&cl.byRoster&l.bit != 0 {
			outage = min(outage, c.sleep.Local(l.earlier.asked))
		}
	}
	for _, l := range c.links {
		lastNewcomer := l.latest.came - l.standing.sinceNewcomer
		if grants&^cl.byRoster&l.bit != 0 && lastNewcomer < outage && l.clock.Vouches(outage) {
			return grants
		}
	}
	return grants &^ cl.byRoster
}

// inTheOpen reports whether a win keeps the invariant, given the grants by registrars that had introduced the reserver, and all.
func (q quorum) inTheOpen(introduced, all voters) bool {
	return q.metBy(introduced) || q.areAllIn(all)
}

func (q quorum) areAllIn(v voters) bool { return v&q.members == q.members }
