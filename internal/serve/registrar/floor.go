package registrar

import "time"

// A timed ID carries its birth, so every copy of it has the same. Its key obeys every rule of a plain one, but under load it is dropped exactFor
// after its last grant. In its place a registrar has a floor, and vouches for no new key that was born at or before that.
//
// The invariant is that each timed key which has won, and which this address has granted or taken over, is in the table, or was born no later
// than the floor. No key keeps its own birth: it is enough to know the latest among those of each tick. See journal/timed-ids.md.

const (
	// A timed ID is taken from maxLead before its birth until maxTimedAge after it. The floor stays behind that, even if some caller's
	// clock is maxLead ahead, since the two add up to less than exactFor.
	maxLead, maxTimedAge = 3 * time.Second, time.Minute

	// birthsBytes holds births.unknown, births.dropped, and births.latest by age.
	unknownBytes, birthsBytes = numberBytes + 8, unknownBytes + (1+exactTicks+1)*numberBytes
)

// birth is a time in seconds since 1970. A plain ID's is 0.
type birth uint32

func birthAt(wallClock time.Duration) birth {
	return birth(min(max(wallClock/time.Second, 0), 1<<32-1))
}

// unknown covers the timed keys that a registrar may lack: those born up to a birth, and those granted until a time on its own clock.
//
// That time is passed on as an age, and becomes a birth only at each vote. So a wall clock that was wrong for a while does no harm once it is
// right. The reserver works it out too, by its own clock, so one wrong clock is never enough for a second win.
type unknown struct {
	born  birth
	until time.Duration
}

var noUnknown = unknown{until: longAgo}

func (u unknown) and(v unknown) unknown { return unknown{max(u.born, v.born), max(u.until, v.until)} }

func (u unknown) append(b []byte, now time.Duration) []byte {
	return le.AppendUint64(le.AppendUint32(b, uint32(u.born)), uint64(now-u.until))
}

// readUnknown reads one that was written no later than that time.
func readUnknown(b []byte, written time.Duration) unknown {
	return unknown{birth(le.Uint32(b)), max(written-min(max(readTime(b[numberBytes:]), 0), -longAgo), longAgo)}
}

// latestTaken returns the latest birth that can have been granted so long ago.
func latestTaken(wallClock, ago time.Duration) birth { return birthAt(wallClock - ago + maxLead) }

// births is what a table knows of its timed keys, and of those that it lacks.
type births struct {
	// latest has, for each tick of the last exactFor, a birth that is no earlier than that of any key which was first granted then.
	latest [512]birth
	// dropped is the same for all ticks before those. It never falls, and no clock sets it.
	dropped birth
	// unknown covers the keys that earlier runs at this address may have granted. It falls only by copies that are beyond doubt.
	unknown  unknown
	guess    birth // what unknown.until stands for, by the present wall clock
	isProved bool  // they have made it fall, so the word of others adds nothing
	// high is the latest birth that this address is known to have had.
	high birth
}

func (b *births) floor() birth { return max(b.dropped, b.unknown.born, b.guess) }

func (b *births) of(tick uint32) *birth { return &b.latest[tick%uint32(len(b.latest))] }

// note takes the birth of a key that was granted so many ticks before now.
func (b *births) note(born birth, age int, now uint32) {
	latest := &b.dropped
	if age <= exactTicks {
		latest = b.of(now - uint32(age))
	}
	*latest, b.high = max(*latest, born), max(b.high, born)
}

// advance raises the floor over the keys that may be dropped by the later tick.
func (b *births) advance(from, to uint32) {
	for passed := range min(to-from, uint32(exactTicks+1)) {
		latest := b.of(from - uint32(exactTicks) + passed)
		b.dropped, *latest = max(b.dropped, *latest), 0
	}
}

// lack takes word of a birth whose key may be missing here.
func (b *births) lack(born birth) {
	b.high = max(b.high, born)
	if !b.isProved {
		b.unknown.born = max(b.unknown.born, born)
	}
}

// suspect allows for whatever an earlier run may have granted until now.
func (b *births) suspect(now time.Duration) {
	b.unknown, b.isProved = b.unknown.and(unknown{b.high, now}), false
}

func (b *births) put(to []byte, now time.Duration, tick uint32) {
	to = le.AppendUint32(b.unknown.append(to[:0], now), uint32(b.dropped))
	for age := range uint32(exactTicks + 1) {
		to = le.AppendUint32(to, uint32(*b.of(tick - age)))
	}
}

// adopt takes the births that come with a piece of a copy, and returns the source's unknown. The copy is for the keys that were granted
// until a time, so it doesn't matter which later ones the source lacks.
func (b *births) adopt(from []byte, until, now time.Duration, tick uint32) unknown {
	sources, known := readUnknown(from, now), from[unknownBytes:]
	sources.until = min(sources.until, until)
	b.unknown = b.unknown.and(sources)
	b.note(birth(le.Uint32(known)), exactTicks+1, tick)
	for age := range exactTicks + 1 {
		b.note(birth(le.Uint32(known[(1+age)*numberBytes:])), age, tick)
	}
	return sources
}

// highs is what a reserver or a peer has heard of one address's high. A run that has lost its folder gets that back from them, in case its
// clock has been set back too.
type highs struct {
	latest birth
	run    uint64 // the first that said it
}

func (h *highs) hear(high birth, run uint64) {
	if high > h.latest {
		*h = highs{high, run}
	}
}

// lowerFloor replaces the guess at what earlier runs granted, once the copies have brought all of that. So IDs from before a restart or a move
// can win again.
func (c *copying) lowerFloor() {
	r := c.recovery
	if bringsAll := (c == r.restart && r.handover == nil) || (c.isHandover() && c.isNewcomers()); bringsAll && c.isBeyondDoubt() {
		b := &r.server.keys.births
		b.unknown, b.isProved = noUnknown, true
		for _, s := range c.sources {
			b.unknown = b.unknown.and(s.unknown)
		}
	}
}

// reviewFloor warns of a floor that refuses every timed ID.
func (s *Server) reviewFloor(now time.Duration) {
	if floor := s.keys.births.floor(); floor > birthAt(s.env.WallClock()+2*maxLead) {
		until := time.Unix(int64(floor), 0).UTC().Format(time.RFC3339)
		s.warn(now, "a clock is behind, or was ahead: this registrar refuses timed IDs from before "+until)
	}
}

// isUntimely reports whether a new reservation must not be sent, by this host's clock. A client's own may be old, since its query is open.
func (c *Reserver) isUntimely(cl *reservation) bool {
	if cl.born == 0 {
		return false
	}
	now := c.env.WallClock()
	return cl.born > birthAt(now+maxLead) || (cl.born < birthAt(now-maxTimedAge) && cl.holder&byClient == 0)
}

// weighBirths takes out the registrar's grants of the keys that an earlier run may have granted, by this host's clock.
func (l *link) weighBirths(b *batch) {
	if !b.hasTimed {
		return
	}
	guess := latestTaken(l.reserver.env.WallClock(), l.standing.sinceUnknown)
	for i := range b.reservations {
		if cl := &b.reservations[i]; cl.born != 0 && cl.born <= guess && cl.refused&l.bit == 0 {
			cl.forgetful, cl.cause = cl.forgetful|l.bit, max(cl.cause, Untimely)
		}
	}
}
