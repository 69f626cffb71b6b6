package registrar

import (
	"encoding/json"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

// warmKeys is how many keys' slots are fetched together. More would push the first out of the cache.
const warmKeys = 64

// session is a registrar's connection from a reserver, a registrar that copies, or the leading controller.
type session struct {
	server *Server
	conn   node.Conn
	// skew maps the reserver's clock onto this one, which tells how long a batch has waited on the way.
	skew node.Skew
	// heard is when its latest frame came.
	heard time.Duration
	// reminds says that the peer has asked for kindReminder.
	reminds bool
	lineup  uint64 // the number of the latest that the peer knows
	report  report
	member  member
	columns [kindPins - kindSpaces + 1][]byte // of the next frame's keys

	isLeaders bool // a controller has sent a lineup on it
}

func (*session) Opened(node.Conn) {}

func (n *session) Closed(node.Conn, error) {
	if n.member.number != 0 {
		n.server.roster.leave(&n.member)
		n.server.noteBreak()
	}
	n.server.sessions = slices.DeleteFunc(n.server.sessions, func(o *session) bool { return o == n })
}

func (n *session) Frame(c node.Conn, kind byte, b []byte) {
	s, now := n.server, n.server.advance()
	n.noteSilence(now - n.heard)
	n.heard = now
	switch role := c.Peer().Role; {
	case kind == kindHello && role != node.Controller:
		n.greet(b)
	case kind == KindInquiry && role == node.Controller:
		n.answerInquiry(b)
	case kind == kindCopy && role == node.Registrar:
		s.scratch = s.recovery.piece(s.scratch, b, s.briefing.since)
		copy(c.Reserve(kindKeys, len(s.scratch), 0), s.scratch)
	case role != node.Dispatcher:
		n.drop(kind)
	case kind == kindSpaces || kind == kindPins:
		n.columns[kind-kindSpaces] = append(n.columns[kind-kindSpaces][:0], b...)
		return
	case kind == kindReservation && len(b) >= reservationHeader && (len(b)-reservationHeader)%reservationBytes == 0:
		n.reserve(now, readTime(b), readReport(b[8:]), b[reservationHeader:])
	case kind == kindGiveBack && len(b)%keyBytes == giveBackHeader:
		n.eachKey(b[giveBackHeader:], keyBytes, func(_ int, key Key) { s.keys.giveBack(key, le.Uint32(b)) })
	case kind == kindUnused && len(b) == 0:
		s.unused()
	case kind == kindNewcomer && len(b) == 0:
		s.roster.lastNewcomer = now
	case kind == kindProxyLost && len(b) == 0:
		s.noteBreak()
	default:
		n.drop(kind)
	}
	for i := range n.columns {
		n.columns[i] = n.columns[i][:0]
	}
}

func (n *session) greet(body []byte) {
	var h hello
	if json.Unmarshal(body, &h) != nil || len(h.Lineup.All()) > MaxRegistrars {
		n.drop(kindHello)
		return
	}
	n.reminds, n.lineup = h.Remind, max(n.lineup, h.Lineup.Number)
	n.server.learn(h.Lineup, h.You)
	if n.conn.Peer().Role == node.Dispatcher {
		n.server.briefing.hearDispatcher(h.Dispatcher, h.Membership)
		n.hearRosters(&h)
	}
}

// hearRosters takes what a hello says of the present roster, and of the last run's.
func (n *session) hearRosters(h *hello) {
	s, now := n.server, n.heard
	s.roster.acknowledge(&n.member, h.Roster, now)
	if h.Seat.Size > 0 && now-s.started < LookBack {
		s.roster.attend(&n.member, h.Seat, now-h.SeatAge)
	}
}

func (n *session) answerInquiry(body []byte) {
	var q Inquiry
	if json.Unmarshal(body, &q) != nil {
		n.drop(KindInquiry)
		return
	}
	n.isLeaders = len(q.Lineup.Addrs) > 0
	node.SendJSON(n.conn, KindAccount, n.server.account(q))
}

func (n *session) drop(kind byte) {
	n.server.env.Log().Warn("malformed frame", "peer", n.conn.Peer(), "kind", kind)
	n.conn.Close()
	n.Closed(n.conn, nil)
}

// number returns a column's number for the frame's key with that index.
func (n *session) number(kind byte, i int) uint32 {
	if column := n.columns[kind-kindSpaces]; (i+1)*numberBytes <= len(column) {
		return le.Uint32(column[i*numberBytes:])
	}
	return 0
}

// eachKey visits a frame's keys. Each record of stride bytes starts with one.
func (n *session) eachKey(records []byte, stride int, visit func(i int, key Key)) {
	for i := range len(records) / stride {
		rest := records[i*stride:]
		if i%warmKeys == 0 {
			n.server.keys.warm(rest[:min(len(rest), warmKeys*stride)], stride)
		}
		visit(i, Key{le.Uint64(rest), uint32(n.number(kindSpaces, i))})
	}
}

// reserve votes on a batch. A registrar that abstains still records keys, so that it can name duplicates once it votes.
func (n *session) reserve(now, sent time.Duration, r report, reservations []byte) {
	s := n.server
	if latest := &s.briefing.lineup; n.lineup < latest.Number {
		n.lineup = latest.Number
		node.SendJSON(n.conn, kindLineup, latest)
	}
	n.skew.Observe(sent, now)
	waited := now - n.skew.Local(sent)
	s.noteLag(now, min(waited, Patience), len(reservations)/reservationBytes)
	s.takeReport(n, r, now)
	refusals := s.scratch[:0]
	n.eachKey(reservations, reservationBytes, func(i int, key Key) {
		v, rival := passed, holder(0)
		// After a pause, the socket holds reservations that ended Unknown long ago. Granting them would block their retries.
		if waited <= Patience {
			h := holder(le.Uint32(reservations[i*reservationBytes+keyBytes:]))
			v, rival = s.vote(key, h, n.number(kindPins, i), now)
		}
		if v != granted {
			refusals = le.AppendUint32(append(le.AppendUint32(refusals, uint32(i)), byte(v)), uint32(rival))
		}
	})
	s.scratch = refusals
	b := n.conn.Reserve(kindVotes, votesHeader+len(refusals), 0)
	own := standing{
		uptime: now - s.started, remembers: s.recovery.remembers(), tick: s.keys.now, excess: uint16(s.strain.excess * wholeShare),
		stranded: s.recovery.stranded(), ready: s.voting, briefed: s.briefing.briefed, survey: s.overall, recalled: s.recalled(now),
		seat: s.roster.seatOf(&n.member, now-waited), introduced: s.roster.hasIntroduced(&n.member, now),
		sinceLastRun: n.member.sinceLastRun(now), sinceNewcomer: now - s.roster.lastNewcomer, wallClock: s.env.WallClock(),
	}
	own.put(b)
	copy(b[votesHeader:], refusals)
}

// vote grants one key, or else returns the attempt that has it.
func (s *Server) vote(key Key, h holder, pin uint32, now time.Duration) (v vote, rival holder) {
	if s.mayBeAnOldCopy(h, pin, now) && s.keys.recalls(key) {
		return held, bare
	}
	v, rival = s.keys.grant(key, h, keepTicks+min(pin&^overAge, longestPin))
	if v == passed {
		s.warn(now, "this registrar holds as many IDs as it may")
	}
	return v, rival
}
