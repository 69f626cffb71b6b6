// Package registrar makes sure that a query ID gets one response, whichever dispatchers it reaches.
//
// Before a query gets a response, it wins its ID's key at a majority of registrars. A registrar grants a key to one
// attempt and holds it for Keep, and any two majorities share a registrar, so there is one winner. A query that stays
// open for longer has its grants renewed, and gets no response once they have lapsed: see Hold.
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
	// Patience is the longest that a reservation may take. A registrar passes over one that has waited for longer.
	Patience = 900 * time.Millisecond
	// LookBack is how far back a registrar must remember for any of its votes to count. It exceeds Window + Patience by far
	// more than two clocks drift apart in that time.
	LookBack = 6 * time.Second
	// Keep is how long a registrar holds a key. A vote counts only if the registrar remembers a whole Window before the query
	// was sent. Otherwise an attempt that had sat in a socket could be won after the other had been forgotten.
	Keep = 8 * time.Second
	// MaxAge is therefore the age past which a query can't win its ID. It covers stock requests, which carry no time, and may
	// have waited for about two seconds unseen.
	MaxAge = Keep - Window - drift
	// drift is how far two clocks can part in a Keep, if each is slewed by twice the most that NTP does.
	drift = Keep * 2 / 1000
)

// Frame kinds. Numbers are little-endian.
const (
	// kindReservation, from a reserver: its clock (8 bytes), its report (12), then for each reservation its key (8) and its
	// holder (4). With none it is a heartbeat.
	kindReservation byte = iota + 1
	// kindVotes answers each kindReservation in order: the tick of its grants (4), the survey of all reservers' reports (12),
	// how far back it remembers them, in milliseconds (2), then for each key that was not granted its index (4), why (1)
	// and the attempt that has it (4).
	kindVotes
	// kindGiveBack, from a reserver: a tick (4), then keys that it was granted in that tick (8 each).
	kindGiveBack

	// The rest came with revision 1.

	// kindRenewal is laid out and answered as kindReservation is. A key that the holder has already is granted anew.
	kindRenewal
	// kindUptime comes before each kindVotes: how long the registrar has run (8 bytes).
	kindUptime
	// kindUnused is empty. A reserver knows that the cluster had granted no key when this registrar started.
	kindUnused
	// kindSpaces, from a reserver, has the space (4 bytes) of each key in its next frame. It is left out if all are 0.
	kindSpaces
	// kindReminder is laid out as kindUptime, and goes to a reserver that has fallen silent. If its host is suspended, it then
	// finds the time in its socket, beside the results that it would otherwise send on. A reserver asks for these with an empty
	// one, and only of one registrar: if they are lost, TCP holds up that connection's next votes for seconds.
	kindReminder
	// kindExcess comes before a kindVotes, unless it would be 0: the share of reservations that the registrar has no CPU for (2 bytes).
	kindExcess
	// kindPins, from a reserver, has a pin (2 bytes) for each key of its next kindRenewal. It is left out if all are 0.
	kindPins
	// kindGuard, from a reserver whose keys must be kept while it is silent, has its number (4 bytes), and 1 if the connection is a
	// tunnel (1). See silence.go.
	kindGuard
	// kindProxies is as kindSpaces, with each key's proxy.
	kindProxies
	// kindHearings, from a reserver, has for some proxies their number (4 bytes), and its clock when they last ran (8), or
	// node.Never if they have left.
	kindHearings
)

const (
	reservationHeader = 8 + reportBytes
	votesHeader       = 4 + reportBytes + 2
	reportBytes       = 12
	refusalBytes      = 9
	giveBackHeader    = 4
	keyBytes          = 8
	spaceBytes        = 4
	reservationBytes  = keyBytes + 4
)

// Key stands for one tenant's ID. A registrar of revision 0 goes by the hash alone, so that must not depend on the revision.
type Key struct {
	Hash  uint64
	Space config.Space
	// Proxy, unless it is 0, is the one that sent the query. Keys that differ only in this are the same to a registrar.
	Proxy wire.Proxy
}

// KeyOf returns the Key of a tenant's ID, given its salted hash. Without tenants, t may be nil.
func KeyOf(hash uint64, t *config.Tenant) Key { return Key{Hash: hash, Space: t.Space()} }

// holder is the attempt that a key is reserved for or granted to, and two flags.
type holder uint32

const (
	// byClient marks a reservation that a client asked for. Only such a reservation shares a grant with another for the same attempt.
	// If any two could share, one ordinary duplicate in 2^29 would win because its number happened to match.
	byClient holder = 1 << 30
	// shared marks a grant that two reservations rest on. Neither can give it back: a frozen dispatcher would do so on waking,
	// after the client had responded.
	shared      holder = 1 << 31
	attemptMask        = byClient - 1
)

// sharesWith reports whether a reservation may rest on the grant h. A client may have sent its query to two dispatchers
// (see wire.SecondAttempt), and its own reservation rests on a grant to either. A dispatcher's rests only on a client's grant
// for that very attempt, so that two attempts never both win.
func (h holder) sharesWith(reservation holder) bool {
	if reservation&byClient != 0 {
		return h.sameQuery(reservation)
	}
	return (h^reservation)&attemptMask == 0 && h&byClient != 0
}

func (h holder) sameQuery(other holder) bool { return (h^other)&attemptMask&^wire.SecondAttempt == 0 }

// vote is one registrar's answer for one key.
type vote uint8

const (
	granted vote = iota
	held         // by an earlier reservation
	passed       // not recorded: the registrar is full, or the reservation was stale
)

var le = binary.LittleEndian
