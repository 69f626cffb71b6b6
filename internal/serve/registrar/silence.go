package registrar

import (
	"maps"
	"time"

	"larkspur/internal/base/wire"
)

// A stock client takes any answer that reaches it, however late. While its server runs, that drops an answer whose hold has
// lapsed. But one that is paused can't, and its kernel goes on sending. So silence alone doesn't free such a server's keys: each
// is granted anew as it expires, until the server is heard again or is known to have ended.

const (
	// dropWithin of a hold's end, a server that runs has dropped its answer.
	dropWithin = time.Second
	// stoppedAfter is the silence of a server that may not have done that by the time that the key expires.
	stoppedAfter = Keep - Window - dropWithin
	// LongestSilence is for how long a silent server's keys are kept. No caller waits longer. A host that has lost power is silent
	// for good.
	LongestSilence = 2 * wire.MaxDeadline

	numberBytes, guardBytes = 4, 5
)

// owner is a gateway's reserver, or a proxy.
type owner struct {
	heard       time.Duration
	wakingUntil time.Duration // after a long silence
	ended       bool          // its kernel has nothing more to send
	endsWith    *session      // if any
}

// span is places in the log that one owner took in a row.
type span struct {
	owner          *owner
	tick, from, to uint32
}

// expiring is a grant that must be made again.
type expiring struct {
	owner  *owner
	key    Key
	holder holder
}

// Guard has the registrars keep this reserver's keys while it is silent. Call it in the turn that makes the reserver.
func (c *Reserver) Guard() { c.guard = wire.Proxy(max(c.env.Rand().Uint32(), 1)) }

func (l *link) askForGuard() {
	if c := l.reserver; c.guard != 0 {
		b := l.conn.Reserve(kindGuard, guardBytes, 0)
		le.PutUint32(b, uint32(c.guard))
		b[numberBytes] = 0
		if c.direct != nil {
			b[numberBytes] = 1
		}
	}
}

// takeGuard takes a kindGuard. A reserver also closes a connection to replace it, and a tunnel may be closed by the peer that it
// goes through. So only the end of its latest one, if that is direct, shows that it has died.
func (n *session) takeGuard(b []byte) {
	n.guard = n.server.owner(wire.Proxy(le.Uint32(b)))
	n.guard.ended, n.guard.endsWith = false, n
	if b[numberBytes] != 0 {
		n.guard.endsWith = nil
	}
}

func (n *session) hear(now time.Duration) {
	n.heard = now
	if n.guard != nil {
		n.guard.hear(now, now)
	}
}

func (n *session) end(now time.Duration) {
	if o := n.guard; o != nil && o.endsWith == n {
		o.hear(now, now)
		o.ended, o.endsWith = true, nil
	}
}

// owner returns the one with that number. Gateways and proxies draw theirs alike.
func (s *Server) owner(number wire.Proxy) *owner {
	if s.owners[number] == nil {
		s.owners[number] = &owner{heard: s.env.Now()}
	}
	return s.owners[number]
}

func (s *Server) forgetOwners(now time.Duration) {
	maps.DeleteFunc(s.owners, func(_ wire.Proxy, o *owner) bool { return now-o.heard > LongestSilence })
}

// hear notes that the owner still ran at that time.
func (o *owner) hear(at, now time.Duration) {
	if at <= o.heard {
		return
	}
	if now-o.heard > stoppedAfter {
		o.wakingUntil = now + stoppedAfter
	}
	o.heard = at
}

// mayBeSending reports whether an answer may still leave the owner's host, on a grant that expires now.
func (o *owner) mayBeSending(now time.Duration) bool {
	silence := now - o.heard
	return now < o.wakingUntil || (!o.ended && silence > stoppedAfter && silence < LongestSilence)
}

// note records that the grants since that place are the owner's, if there is one.
func (s *Server) note(o *owner, tick, from uint32) {
	switch last, to := len(s.spans)-1, s.keys.next; {
	case o == nil || from == to:
	case last >= 0 && s.spans[last] == span{o, tick, s.spans[last].from, from}:
		s.spans[last].to = to
	default:
		s.spans = append(s.spans, span{o, tick, from, to})
	}
}

// advance grants anew the keys that must outlast their grants, and returns the tick. It comes before any vote.
func (s *Server) advance(now time.Duration) (tick uint32) {
	tick = uint32((now - s.started) / tickLength)
	var kept []expiring
	for ; len(s.spans) > 0 && tick-s.spans[0].tick > keepTicks; s.spans = s.spans[1:] {
		for sp := &s.spans[0]; sp.from != sp.to && sp.owner.mayBeSending(now); sp.from++ {
			if key, h, held := s.keys.grantAt(sp.from); held {
				kept = append(kept, expiring{sp.owner, key, h})
			}
		}
	}
	s.pins.renew(s.keys, tick, now)
	for _, e := range kept {
		from := s.keys.next
		s.keys.grant(e.key, e.holder, tick, true)
		s.note(e.owner, tick, from)
	}
	return tick
}
