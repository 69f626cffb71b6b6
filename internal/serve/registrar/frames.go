package registrar

import (
	"encoding/binary"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

const (
	// Window is the promise: of the queries with one ID that are sent within this time, at most one is responded to.
	Window = 5 * time.Second
	// Keep is how long a registrar keeps a key after its last grant: the Window in which the response may leave, and both the
	// waits of a copy. It may wait for Cover in a balancer, and then for a minute behind a partition, where it looks like the request
	// of a caller that has stood still. A registrar that remembers so far back is called whole.
	Keep = Window + Cover + time.Minute
	// MaxAge is the age past which another attempt may have won a query's ID, and its key have expired.
	// A query's age leaves out any wait that no one saw, so it must leave room for Cover.
	MaxAge = Keep - Window - Cover - Keep/driftDivisor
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
	// kindHello, from a reserver or a registrar that copies, holds a hello.
	kindHello byte = iota + 1
	// kindReservation, from a reserver: its clock (8 bytes), its report (12), then for each reservation its key (8) and its
	// holder (4). With none it is a heartbeat.
	kindReservation
	// kindSpaces and kindPins are columns. Each has a number (4 bytes) for each key of the reserver's next frame, and is left out
	// if all are 0. A pin is for how many ticks more than Keep the key must be kept, and may have the flag overAge.
	kindSpaces
	kindPins
	// kindVotes answers each kindReservation in order: a standing, then for each key that was not granted its index (4), why (1)
	// and the attempt that has it (4).
	kindVotes
	// kindGiveBack, from a reserver: a tick (4), then keys that it was granted in that tick (8 each).
	kindGiveBack
	// kindUnused is empty. A reserver knows that the cluster had granted no key when this registrar started.
	kindUnused
	// kindReminder holds the registrar's uptime (8 bytes), and goes to a reserver that has fallen silent. If its host is suspended,
	// it then finds the time in its socket, beside the results that it would otherwise send on.
	kindReminder
	// kindCopy, from a registrar that copies, names the next shard that it wants (4 bytes), or is empty to want none.
	kindCopy
	// kindKeys answers it: how far back the source remembers (8 bytes), the next shard or 0 after the last (4), whether it has
	// known its lineup for settledTicks (1), and for each key its hash (8), its space (4) and the ticks that it has left (2).
	kindKeys
	// kindLineup holds a config.Lineup as JSON. It goes ahead of the votes to a reserver that uses an earlier one.
	kindLineup
	// KindInquiry holds an Inquiry as JSON, and KindAccount the Account that answers it.
	KindInquiry
	KindAccount
	// kindProxyLost is empty. See Reserver.ProxyLost.
	kindProxyLost
	// kindNewcomer is empty. See Reserver.announce.
	kindNewcomer
)

// overAge marks the pin of a request that may be older than MaxAge.
const overAge uint32 = 1 << 31

const (
	// These are the sizes of the frames' parts, in bytes.
	reservationHeader = 8 + reportBytes
	votesHeader       = 58 + seatBytes + reportBytes
	reportBytes       = 12
	refusalBytes      = 9
	giveBackHeader    = 4
	keyBytes          = 8
	numberBytes       = 4
	reservationBytes  = keyBytes + numberBytes
	keysHeader        = 8 + numberBytes + 1
	copiedBytes       = keyBytes + numberBytes + 2
)

// hello is what a reserver tells a registrar as their connection opens, and again when any of it changes.
type hello struct {
	Lineup config.Lineup `json:"lineup"`
	You    string        `json:"you"` // the registrar's address
	// Dispatcher names the sender, which a tunnel would hide.
	Dispatcher string     `json:"dispatcher,omitempty"`
	Membership membership `json:"membership,omitzero"`
	// Remind is asked of only one registrar. If its reminders are lost, TCP holds up that connection's next votes for seconds.
	Remind bool `json:"remind"`
	// Roster is the latest that the sender has heard of. Seat came with the last votes on its last connection, SeatAge ago.
	Roster  uint64        `json:"roster,omitempty"`
	Seat    seat          `json:"seat,omitzero"`
	SeatAge time.Duration `json:"seat_age,omitempty"`
}

// standing is what a registrar says of itself with each frame of votes.
type standing struct {
	// uptime is the registrar's clock. By it a reserver notices that its own host has slept.
	uptime    time.Duration
	remembers time.Duration // at most Keep
	tick      uint32        // of these grants
	excess    uint16        // see excess.go
	stranded  bool          // as recovery.stranded
	ready     bool          // as Server.Voting
	briefed   bool          // see briefing
	// survey sums up what all dispatchers report. See survey.go.
	survey report

	recalled      time.Duration // as Server.recalled
	seat          seat          // see roster.go
	introduced    bool
	sinceLastRun  time.Duration // as member.sinceLastRun
	sinceNewcomer time.Duration // since roster.lastNewcomer
	// wallClock runs on through a restart, unlike uptime. See link.wallClockAgrees.
	wallClock time.Duration
}

func (s *standing) put(b []byte) {
	le.PutUint64(b, uint64(s.uptime))
	le.PutUint64(b[8:], uint64(s.remembers))
	le.PutUint32(b[16:], s.tick)
	le.PutUint16(b[20:], s.excess)
	b[22], b[23], b[24] = flag(s.stranded), flag(s.ready), flag(s.briefed)
	b[25] = flag(s.introduced)
	le.PutUint64(b[26:], uint64(s.recalled))
	le.PutUint64(b[34:], uint64(s.sinceLastRun))
	le.PutUint64(b[42:], uint64(s.sinceNewcomer))
	le.PutUint64(b[50:], uint64(s.wallClock))
	s.seat.put(b[58:])
	s.survey.put(b[58+seatBytes:])
}

func readStanding(b []byte) standing {
	return standing{
		uptime: readTime(b), remembers: readTime(b[8:]), tick: le.Uint32(b[16:]), excess: le.Uint16(b[20:]),
		stranded: b[22] != 0, ready: b[23] != 0, briefed: b[24] != 0, introduced: b[25] != 0,
		recalled: readTime(b[26:]), sinceLastRun: readTime(b[34:]), sinceNewcomer: readTime(b[42:]),
		wallClock: readTime(b[50:]), seat: readSeat(b[58:]), survey: readReport(b[58+seatBytes:]),
	}
}

func readTime(b []byte) time.Duration { return time.Duration(le.Uint64(b)) }

func flag(on bool) byte {
	if on {
		return 1
	}
	return 0
}

// holder is the attempt that a key is reserved for or granted to, and three flags.
type holder uint32

const (
	// bare marks a key that was copied from another registrar. It is no attempt's, since the source may have granted it to a loser.
	bare holder = 1 << 29
	// byClient marks a reservation that a client asked for. Only such a reservation shares a grant with another for the same attempt.
	// If any two could share, one ordinary duplicate in 2^28 would win because its number happened to match.
	byClient holder = 1 << 30
	// shared marks a renewal, and a grant that two reservations rest on. Neither can give that back: a frozen dispatcher would do so
	// on waking, after the client had responded.
	shared      holder = 1 << 31
	attemptMask        = bare - 1
	// givenBack is the holder of a key that a loser has returned. A copied key differs, since it is shared too.
	givenBack = bare
)

// admits reports whether a reservation may rest on the grant h. A client may have sent its query to two dispatchers
// (see wire.SecondAttempt), and a renewal or its own reservation rests on a grant to either. A dispatcher's rests only on a client's
// grant for that very attempt, so that two attempts never both win. Only a renewal, whose sender has won, rests on a bare key.
func (h holder) admits(reservation holder) bool {
	differs := (h ^ reservation) & attemptMask
	switch {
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
	granted vote = iota
	held         // by an earlier reservation
	passed       // not recorded: the registrar is full, or the reservation was stale
)

var le = binary.LittleEndian
