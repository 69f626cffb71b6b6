package registrar

import (
	"encoding/binary"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/lifetime"
	"larkspur/internal/base/wire"
)

const (
	// Window is the promise: of the queries with one ID that are sent within this time, at most one is responded to.
	Window = 5 * time.Second
	// Keep is the least time for which a registrar keeps a key after its last grant. A response can wait for LongestSilence in the
	// kernel of a gateway that has stopped. A copy that is sent then can wait unseen for 20 minutes of partition and 2 of TCP's
	// back-off, and then be seen to wait for MaxProvedAge. A registrar that remembers so far back is called deep.
	Keep = 30 * time.Minute
	// LongestMemory is how long a registrar with little load keeps a key.
	LongestMemory = 90 * time.Minute
	// MaxProvedAge is the age up to which a stock request without a date can win its ID. Registrars that keep their keys for longer
	// than Keep allow as much more.
	MaxProvedAge = 5 * time.Minute
	// Recent is the memory that comes back first after a restart: the Window in which a response may leave, a copy's wait of Cover in
	// a balancer, and a minute behind a partition. A registrar that remembers so far back is called whole.
	Recent = Window + Cover + time.Minute
	// MaxAge is the age up to which a query that is dated, or from the Go client, can win its ID. For an older one, a registrar must
	// remember Cover more than the Window before it.
	MaxAge = Recent - Window - Cover - Recent/driftDivisor
	// Cover is how long a request without a date may have waited before it reached a connection of ours, while the registrars are whole.
	Cover = 50 * time.Second
	// LeastCover is the least age that a request without a date is taken to have. It may have waited where no one saw it.
	LeastCover = 3 * time.Second
	// Patience is the longest that a reservation may take. A registrar passes over one that has waited for longer.
	Patience = 900 * time.Millisecond
	// LookBack is how far back a registrar must remember for any of its votes to count. It exceeds Window + Patience by far
	// more than two clocks drift apart in that time.
	LookBack = 6 * time.Second
	// LongestSilence is for how long an answer may still leave the kernel of a gateway or proxy that has stopped. No caller waits
	// longer. Some bound is needed, since a host that has lost power looks the same, and is silent for good.
	LongestSilence = 2 * wire.MaxDeadline
	// Two clocks part by at most one part in driftDivisor, if each is slewed by twice the most that NTP does.
	driftDivisor = 500
)

// Frame kinds. Numbers are little-endian.
const (
	// kindHello, from a reserver or a registrar, holds a hello.
	kindHello byte = iota + 1
	// kindReservation, from a reserver: its clock (8 bytes), its report (12), the size of its spans (4), those
	// spans (see spanBytes), then for each reservation its key (12), its sender (4), its holder (4) and its birth (4).
	// With none it is a heartbeat.
	kindReservation
	// kindCall, from a registrar, is empty, and kindPresent answers it with a presence. See peers.go.
	kindCall
	kindPresent
	// kindVotes answers each kindReservation in order: a standing, then for each key that was not simply granted its index (4), why (1)
	// and the attempt that has it (4).
	kindVotes
	// kindGiveBack, from a reserver: a tick (4), then each key (12) that it was granted in that tick, with its sender (4).
	kindGiveBack
	// kindUnused is empty. A reserver knows that the cluster had granted no key when this registrar started.
	kindUnused
	// kindReminder holds the registrar's uptime (8 bytes), and goes to a reserver that has fallen silent. If its host is suspended,
	// it then finds the time in its socket, beside the results that it would otherwise send on.
	kindReminder
	// kindCopy, from a registrar that copies, names the next place that it wants (4 bytes) and its gap.since (8), or is empty to want none.
	// The places are those of the recent keys, then those of the older ones, and last the outlets' trails.
	kindCopy
	// kindKeys answers it: a pieceHeader, the source's births, and for each key itself (12 bytes) and its label (2).
	kindKeys
	// kindLineup holds a config.Lineup as JSON. It goes ahead of the votes to a reserver that uses an earlier one.
	kindLineup
	// KindInquiry holds an Inquiry as JSON, and KindAccount the Account that answers it.
	KindInquiry
	KindAccount
	// kindCard holds a card as JSON. It goes to a reserver ahead of the first votes, and whenever it changes.
	kindCard
	// kindNewcomer is empty. See Reserver.announce.
	kindNewcomer
	// kindOutlets, from a reserver, has records of outletBytes.
	kindOutlets
	// kindTrail goes ahead of the last kindKeys of a copy. It has a trailHeader, and keys (12 bytes each).
	kindTrail
)

const (
	// These are the sizes of the frames' parts, in bytes.
	reservationHeader = 8 + reportBytes + numberBytes
	votesHeader       = 80 + seatBytes + reportBytes
	reportBytes       = 16
	refusalBytes      = 9
	giveBackHeader    = 4
	numberBytes       = 4
	givenBackBytes    = keyBytes + numberBytes
	reservationBytes  = keyBytes + 3*numberBytes
	copiedBytes       = keyBytes + 2
)

// isReservation reports whether a kindReservation is well formed.
func isReservation(b []byte) bool {
	if len(b) < reservationHeader {
		return false
	}
	keys := int64(len(b)-reservationHeader) - int64(le.Uint32(b[reservationHeader-numberBytes:]))
	return keys >= 0 && keys%reservationBytes == 0
}

func splitReservation(b []byte) (spans, reservations []byte) {
	end := reservationHeader + int(le.Uint32(b[reservationHeader-numberBytes:]))
	return b[reservationHeader:end], b[end:]
}

// hello is what a reserver tells a registrar as their connection opens, and again when any of it changes.
type hello struct {
	Lineup config.Lineup `json:"lineup"`
	You    string        `json:"you"` // the registrar's address
	// Dispatcher names the sender, which a tunnel would hide.
	Dispatcher string     `json:"dispatcher,omitempty"`
	Membership membership `json:"membership,omitzero"`
	Shares     shares     `json:"shares,omitzero"`
	// From is the address of a sender that is a registrar. Run tells the sender's process from others.
	From string `json:"from,omitempty"`
	Run  uint64 `json:"run,omitempty"`
	// Slot is that of a reserver's process.
	Slot lifetime.Slot `json:"slot,omitzero"`
	// Remind is asked of only one registrar. If its reminders are lost, TCP holds up that connection's next votes for seconds.
	Remind bool `json:"remind"`
	// Roster is the latest that the sender has heard of. Seat came with the last votes on its last connection, SeatAge ago.
	Roster  uint64        `json:"roster,omitempty"`
	Seat    seat          `json:"seat,omitzero"`
	SeatAge time.Duration `json:"seat_age,omitempty"`
	// SeatClock is the last standing.clock that it had heard by then.
	SeatClock time.Duration `json:"seat_clock,omitempty"`
	// High is the latest birth that the sender has heard of from this address. HighRun is the run that said it.
	High    birth  `json:"high,omitempty"`
	HighRun uint64 `json:"high_run,omitempty"`
}

// standing is what a registrar says of itself with each frame of votes.
type standing struct {
	// uptime is the registrar's clock. By it a reserver notices that its own host has slept.
	uptime    time.Duration
	remembers time.Duration // as recovery.remembers
	oldest    time.Duration // as Server.oldest
	tick      uint32        // of these grants
	excess    uint16        // see excess.go
	stranded  bool          // as recovery.stranded
	ready     bool          // as Server.Voting
	briefed   bool          // see briefing
	// survey sums up what all dispatchers report. See survey.go.
	survey report

	caughtUp      bool // as recovery.caughtUp
	needed        bool // as peers.needMe
	seemsDeep     bool // as Server.hasKeysFor
	blank         bool // it is a replacement, and has yet to catch up
	seat          seat // see roster.go
	introduced    bool
	sinceLastRun  time.Duration // as member.sinceLastRun
	sinceNewcomer time.Duration // since roster.lastNewcomer
	// wallClock runs on through a restart, unlike uptime. See link.wallClockAgrees.
	wallClock    time.Duration
	high         birth         // as in births
	sinceUnknown time.Duration // since its unknown.until
	clock        time.Duration // as folderClock.reading
}

func (s *standing) put(b []byte) {
	le.PutUint64(b, uint64(s.uptime))
	le.PutUint64(b[8:], uint64(s.remembers))
	le.PutUint32(b[16:], s.tick)
	le.PutUint16(b[20:], s.excess)
	b[22], b[23], b[24] = flag(s.stranded), flag(s.ready), flag(s.briefed)
	b[25] = flag(s.introduced)
	le.PutUint64(b[26:], uint64(s.oldest))
	le.PutUint64(b[34:], uint64(s.sinceLastRun))
	le.PutUint64(b[42:], uint64(s.sinceNewcomer))
	le.PutUint64(b[50:], uint64(s.wallClock))
	b[58], b[59] = flag(s.caughtUp), flag(s.needed)|flag(s.seemsDeep)<<1|flag(s.blank)<<2
	le.PutUint32(b[60:], uint32(s.high))
	le.PutUint64(b[64:], uint64(s.sinceUnknown))
	le.PutUint64(b[72:], uint64(s.clock))
	s.seat.put(b[80:])
	s.survey.put(b[80+seatBytes:])
}

func readStanding(b []byte) standing {
	return standing{
		uptime: readTime(b), remembers: readTime(b[8:]), tick: le.Uint32(b[16:]), excess: le.Uint16(b[20:]),
		stranded: b[22] != 0, ready: b[23] != 0, briefed: b[24] != 0, introduced: b[25] != 0,
		oldest: readTime(b[26:]), sinceLastRun: readTime(b[34:]), sinceNewcomer: readTime(b[42:]),
		wallClock: readTime(b[50:]), caughtUp: b[58] != 0, needed: b[59]&1 != 0, seemsDeep: b[59]&2 != 0, blank: b[59]&4 != 0,
		high: birth(le.Uint32(b[60:])), sinceUnknown: readTime(b[64:]), clock: readTime(b[72:]),
		seat: readSeat(b[80:]), survey: readReport(b[80+seatBytes:]),
	}
}

func readTime(b []byte) time.Duration { return time.Duration(le.Uint64(b)) }

func flag(on bool) byte {
	if on {
		return 1
	}
	return 0
}

// holder is the attempt that a key is reserved for or granted to, and four flags.
type holder uint32

const (
	// renewed marks a renewal, and a grant that has had one. Only a winner renews.
	renewed holder = 1 << 28
	// bare marks a key that was copied from another registrar. It is no attempt's, since the source may have granted it to a loser.
	bare holder = 1 << 29
	// byClient marks a reservation that a client asked for. Only such a reservation shares a grant with another for the same attempt.
	// If any two could share, one ordinary duplicate in 2^27 would win because its number happened to match.
	byClient holder = 1 << 30
	// shared marks a renewal, and a grant that two reservations rest on. Neither can give that back: a frozen dispatcher would do so
	// on waking, after the client had responded.
	shared      holder = 1 << 31
	attemptMask        = renewed - 1
	// givenBack is the holder of a key that a loser has returned. A copied key differs, since it is shared too.
	givenBack = bare
)

// admits reports whether a reservation may rest on the grant h. A client may have sent its query to two dispatchers
// (see wire.SecondAttempt), and a renewal or its own reservation rests on a grant to either. A dispatcher's rests only on a client's
// grant for that very attempt, so that two attempts never both win. Only a renewal, whose sender has won, rests on a bare key.
func (h holder) admits(reservation holder) bool {
	differs := (h ^ reservation) & attemptMask
	switch {
	case h.isAnchored():
		return reservation&shared != 0 || (h&reservation&byClient != 0 && differs&^wire.SecondAttempt == 0)
	case h&bare != 0:
		return reservation&shared != 0
	case reservation&(byClient|shared) != 0:
		return differs&^wire.SecondAttempt == 0
	}
	return differs == 0 && h&byClient != 0
}

// vote is one registrar's answer for one key.
type vote uint8

const (
	granted  vote = iota
	held          // by an earlier reservation
	passed        // not recorded, since the reservation was stale
	full          // not recorded, since its sender has had its share of the room
	used          // not recorded, since the old set has its fingerprint
	untimely      // not recorded, since a key of its birth may have been dropped, or that is ahead of the clock
	// unvouched is a grant that doesn't count, since an earlier run may have granted a key of that birth. It is no sign of a repeat.
	unvouched
	// beingListed and unlisted are grants that don't count, since their outlet's name isn't synced. The first is worth asking for again.
	beingListed
	unlisted
)

var le = binary.LittleEndian
