package registrar

import (
	"time"

	"larkspur/internal/base/wire"
)

// A stock client takes any answer that reaches it, however late. While its server runs, that drops an answer whose hold has
// lapsed. But one that is paused can't, and its kernel goes on sending. So silence alone doesn't free the keys of a reserver
// that has such answers: each is granted anew as it expires, until the reserver is heard again or closes its connection.

const (
	// dropWithin of a hold's end, a server that runs has dropped its answer.
	dropWithin = time.Second
	// stoppedAfter is the silence of a reserver that may not have done that by the time that the key expires.
	stoppedAfter = Keep - Window - dropWithin
	// LongestSilence is for how long a silent server's keys are kept. No caller waits longer. A host that has lost power is silent
	// for good.
	LongestSilence = 2 * wire.MaxDeadline
)

// span is the places in the log that one reserver's frame took.
type span struct {
	session        *session
	tick, from, to uint32
}

// expiring is a grant that must be made again.
type expiring struct {
	session *session
	key     Key
	holder  holder
}

// Guard has the registrars keep this reserver's keys while it is silent.
func (c *Reserver) Guard() {
	if c.guarded {
		return
	}
	if c.guarded = true; c.indirect != nil {
		c.indirect.Guard()
	}
	for _, l := range c.links {
		l.askForGuard()
	}
}

// askForGuard does nothing on a connection that has yet to open.
func (l *link) askForGuard() {
	if l.reserver.guarded && l.opened && !l.old {
		l.conn.Reserve(kindGuard, 0, 0)
	}
}

// hear notes a frame, or the connection's end.
func (n *session) hear(now time.Duration) {
	if now-n.heard > stoppedAfter {
		n.wakingUntil = now + stoppedAfter
	}
	n.heard = now
}

// mayBeSending reports whether an answer may still leave the reserver's host, on a grant that expires now.
func (n *session) mayBeSending(now time.Duration) bool {
	silence := now - n.heard
	return n.guarded && (now < n.wakingUntil || (!n.ended && silence > stoppedAfter && silence < LongestSilence))
}

// note records that the grants since that place are the session's.
func (s *Server) note(n *session, tick, from uint32) {
	switch last, to := len(s.spans)-1, s.keys.next; {
	case from == to:
	case last >= 0 && s.spans[last] == span{n, tick, s.spans[last].from, from}:
		s.spans[last].to = to
	default:
		s.spans = append(s.spans, span{n, tick, from, to})
	}
}

// advance grants anew the keys that must outlast their grants, and returns the tick. It comes before any vote.
func (s *Server) advance(now time.Duration) (tick uint32) {
	tick = uint32((now - s.started) / tickLength)
	var kept []expiring
	for ; len(s.spans) > 0 && tick-s.spans[0].tick > keepTicks; s.spans = s.spans[1:] {
		for sp := &s.spans[0]; sp.from != sp.to && sp.session.mayBeSending(now); sp.from++ {
			if key, h, held := s.keys.grantAt(sp.from); held {
				kept = append(kept, expiring{sp.session, key, h})
			}
		}
	}
	s.pins.renew(s.keys, tick, now)
	for _, e := range kept {
		from := s.keys.next
		s.keys.grant(e.key, e.holder, tick, true)
		s.note(e.session, tick, from)
	}
	return tick
}
