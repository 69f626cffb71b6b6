package registrar

import (
	"encoding/json"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

// session is a registrar's connection from a reserver, another registrar, or the leading controller.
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
	card    *card // the last that it was shown

	// word is what the peer last said of the lineup, if it isn't a registrar. It is heard again if its cluster's turn comes.
	word *hello
	// you, from and run are as in hello.
	you, from string
	run       uint64
	copies    bool // it has asked for keys
	// copyUntil is the time up to which it needs the outlets' trails, and trails is what it has yet to be sent of those.
	copyUntil    time.Duration
	trails       trailCopy
	hasBegunCopy bool
	pulse        pulse // of a reserver
}

func (*session) Opened(node.Conn) {}

func (n *session) Closed(node.Conn, error) {
	s := n.server
	if n.member.number != 0 {
		s.roster.leave(&n.member)
	}
	s.sessions = slices.DeleteFunc(s.sessions, func(o *session) bool { return o == n })
}

func (n *session) Frame(c node.Conn, kind byte, b []byte) {
	s, now := n.server, n.server.advance()
	n.heard = now
	switch role := c.Peer().Role; {
	case kind == kindHello && role != node.Controller:
		n.greet(b)
	case kind == KindInquiry && role == node.Controller:
		n.answerInquiry(b)
	case kind == kindCopy && role == node.Registrar:
		n.copies, s.scratch = true, n.piece(s.scratch, b)
		copy(c.Reserve(kindKeys, len(s.scratch), 0), s.scratch)
	case kind == kindCall && role == node.Registrar:
		s.scratch = s.peers.answer(s.scratch, n)
		copy(c.Reserve(kindPresent, len(s.scratch), 0), s.scratch)
	case role != node.Dispatcher:
		n.drop(kind)
	case kind == kindReservation && isReservation(b):
		spans, keys := splitReservation(b)
		n.reserve(now, readTime(b), readReport(b[8:]), spans, keys)
	case kind == kindGiveBack && len(b)%givenBackBytes == giveBackHeader:
		s.takeBack(le.Uint32(b), b[giveBackHeader:])
	case kind == kindUnused && len(b) == 0:
		if n.word != nil && n.word.Lineup.Founded == s.briefing.lineup.Founded {
			s.unused()
		}
	case kind == kindOutlets && len(b)%outletBytes == 0:
		n.hearOutlets(b, now)
	case kind == kindNewcomer && len(b) == 0:
		s.roster.lastNewcomer = now
	default:
		n.drop(kind)
	}
}

func (n *session) greet(body []byte) {
	var h hello
	if json.Unmarshal(body, &h) != nil || len(h.Lineup.All()) > MaxRegistrars {
		n.drop(kindHello)
		return
	}
	n.you, n.run = h.You, h.Run
	if h.HighRun != n.server.run {
		n.server.keys.births.lack(h.High)
	}
	if n.conn.Peer().Role == node.Registrar {
		n.from = h.From
		if s := n.server; s.briefing.addr == "" || h.Lineup.Founded == s.briefing.lineup.Founded {
			s.learn(h.Lineup, h.You)
		}
		return
	}
	n.reminds, n.lineup, n.word = h.Remind, h.Lineup.Number, &h
	n.hearWord()
	n.hearRosters(&h)
}

// hearRosters takes what a hello says of the present roster, and of the last run's.
func (n *session) hearRosters(h *hello) {
	s, now := n.server, n.heard
	s.roster.acknowledge(&n.member, h.Roster, now)
	if h.Seat.Size > 0 && h.Lineup.Founded == s.briefing.lineup.Founded {
		s.hearOfLastRun(now-h.SeatAge, h.SeatClock)
	}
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
	node.SendJSON(n.conn, KindAccount, n.account(q))
}

func (n *session) drop(kind byte) {
	n.server.env.Log().Warn("malformed frame", "peer", n.conn.Peer(), "kind", kind)
	n.conn.Close()
	n.Closed(n.conn, nil)
}

// takeBack frees keys that were granted in that tick, and returns their room to their senders.
func (s *Server) takeBack(tick uint32, keys []byte) {
	s.keys.each(keys, givenBackBytes, func(_ int, key Key, sender []byte) {
		if s.keys.giveBack(key, tick) {
			s.quota.refund(le.Uint32(sender))
		}
	})
}

// reserve votes on a batch. A registrar that abstains still records keys, so that it can name duplicates once it votes.
func (n *session) reserve(now, sent time.Duration, r report, spans, reservations []byte) {
	s := n.server
	if n.word != nil && n.word.Lineup.Founded != s.briefing.lineup.Founded {
		n.hearWord()
	}
	n.showCard()
	n.skew.Observe(sent, now)
	waited := now - n.skew.Local(sent)
	s.noteLag(now, min(waited, Patience), len(reservations)/reservationBytes)
	s.takeReport(n, r, now)
	n.hearGateway(now-waited, now)
	refusals, span := s.scratch[:0], spanReader{outlets: &s.outlets, spans: spans}
	latest, losesUnseen := birthAt(s.env.WallClock()+maxLead), s.losesUnseen()
	s.keys.each(reservations, reservationBytes, func(i int, key Key, rest []byte) {
		span.advance()
		v, rival, sender, h := passed, holder(0), le.Uint32(rest), holder(le.Uint32(rest[numberBytes:]))
		switch born := birth(le.Uint32(rest[2*numberBytes:])); {
		case waited > Patience:
			// After a pause, the socket holds reservations that ended Unknown long ago. Granting them would block their retries.
		case losesUnseen && span.outlet != nil && h&renewed == 0:
		case born > latest:
			v = untimely
		default:
			v, rival = s.vote(key, h, born, sender, span.outlet, now)
		}
		isGrant := v == granted || v == unvouched
		if v == granted && h&renewed == 0 {
			v = span.worth
		}
		if v != granted {
			refusals = le.AppendUint32(append(le.AppendUint32(refusals, uint32(i)), byte(v)), uint32(rival))
		}
		switch {
		case span.outlet == nil, !isGrant:
		case h&(renewed|byClient) != 0:
			s.outlets.addAgain(span.outlet, key, sender, now)
		default:
			s.outlets.add(span.outlet, key, sender, now)
		}
	})
	span.finish()
	s.scratch = refusals
	b := n.conn.Reserve(kindVotes, votesHeader+len(refusals), 0)
	caughtUp := s.recovery.caughtUp()
	own := standing{
		uptime: now - s.started, remembers: s.recovery.remembers(), tick: s.keys.now, excess: uint16(s.strain.excess * wholeShare),
		stranded: s.recovery.stranded(), ready: s.Voting(), briefed: s.counts() && s.mayVote(), survey: s.overall, oldest: s.oldest(now),
		caughtUp: caughtUp, needed: !caughtUp && s.peers.needMe(), seemsDeep: s.seemsDeep(),
		blank: s.isBlank(), high: s.keys.births.high, sinceUnknown: now - s.keys.births.unknown.until,
		seat: s.roster.seatOf(&n.member, now-waited), introduced: s.roster.hasIntroduced(&n.member, now),
		sinceLastRun: n.member.sinceLastRun(now), sinceNewcomer: now - s.roster.lastNewcomer, wallClock: s.env.WallClock(),
		clock: s.archive.clock.reading(now),
	}
	own.put(b)
	copy(b[votesHeader:], refusals)
}

// vote grants one key, or else returns the attempt that has it. A renewal's key was admitted when it was won, though
// a client's word for that isn't taken.
func (s *Server) vote(key Key, h holder, born birth, sender uint32, to *outlet, now time.Duration) (v vote, rival holder) {
	if h&byClient != 0 && !s.admitsClients(key, h, sender, to, now) {
		s.warn(now, "some clients renew more IDs than this registrar has memory for")
		return full, 0
	}
	v, rival = s.keys.grant(key, h, born, func() bool {
		return h&(renewed|byClient) == renewed || (s.outlets.admits(to, sender) && s.quota.take(sender))
	})
	if v == full {
		s.warn(now, "IDs come faster than this registrar has memory for")
	}
	return v, rival
}
