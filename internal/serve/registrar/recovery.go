package registrar

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

const (
	// copyAfter its start, a registrar begins to copy. Each reservation that its last run granted has long reached the others by then.
	copyAfter = LookBack
	// A piece of a copy ends with the shard that brings it to pieceKeys, and the next is asked for pieceGap later. So neither end
	// holds up a vote for more than about a millisecond.
	pieceKeys, pieceGap = 8192, 2 * time.Millisecond
	// A source that has owed an answer for downAfter counts as down.
	downAfter = 500 * time.Millisecond
	// settledTicks is the age from which a grant is copied in any case. A younger one may yet be given back.
	settledTicks = 8
)

// recovery gets a restarted registrar's memory back. Its invariant is that the table has each key that was won with a grant which
// this address made after the horizon, in any run, until that key's end.
//
// Such a key was granted by majority-1 of the others too. So one of them is among any others+2-majority, which of three registrars
// is both the others. The horizon moves back as far as so many whole copies all reach.
type recovery struct {
	env              node.Env
	keys             *table
	started, horizon time.Duration
	others           []string // nil until a reserver has named them
	sources          []*source
}

// source is another registrar, and the copy from it.
type source struct {
	recovery *recovery
	addr     string
	conn     node.Conn // nil between attempts
	timer    node.Timer
	asked    time.Duration // Never unless it owes an answer
	copying  bool          // what it was asked for is keys
	next     uint32        // shard
	horizon  time.Duration // its own, as the copy began
	partial  bool          // it wasn't whole then, or when it last answered before
	down     bool
	copied   bool
}

func (r *recovery) remembers() time.Duration { return min(r.env.Now()-r.horizon, Keep) }

// needs is how many copies make the memory whole.
func (r *recovery) needs() int { return len(r.others) + 1 - (len(r.others)+1)/2 }

func (r *recovery) count(is func(*source) bool) (n int) {
	for _, s := range r.sources {
		n += int(flag(is(s)))
	}
	return n
}

// stranded reports whether copies can't make the memory whole, since a majority is down or has lost its own.
func (r *recovery) stranded() bool {
	return r.others != nil && r.count(func(s *source) bool { return !s.down && !s.partial }) < r.needs()
}

// complete reports whether the registrar has all that the others can give it.
func (r *recovery) complete() bool {
	copies := r.count(func(s *source) bool { return s.copied })
	return r.remembers() == Keep || (r.others != nil && r.env.Now()-r.started >= copyAfter && copies >= min(r.needs(), len(r.others)))
}

// from starts to recover from those registrars, unless it has already.
func (r *recovery) from(others []string) {
	if r.remembers() == Keep || (r.others != nil && slices.Equal(others, r.others)) {
		return
	}
	r.stop()
	r.others = append([]string{}, others...)
	for _, addr := range others {
		s := &source{recovery: r, addr: addr, asked: node.Never}
		s.timer = r.env.NewTimer(s.step)
		s.timer.Set(r.env.Now())
		r.sources = append(r.sources, s)
	}
}

func (r *recovery) stop() {
	for _, s := range r.sources {
		s.hangUp(node.Never)
	}
	r.sources = nil
}

// step asks for the next piece, or only how far back the source remembers, or gives up on an answer.
func (s *source) step() {
	r, now := s.recovery, s.recovery.env.Now()
	switch {
	case r.remembers() == Keep:
		r.stop()
	case s.asked == node.Never:
		if s.conn == nil {
			s.conn, s.next = r.env.Dial(s.addr, node.Registrar, s), 0
		}
		s.asked, s.copying = now, now-r.started >= copyAfter
		if s.copying {
			le.PutUint32(s.conn.Reserve(kindCopy, numberBytes, 0), s.next)
		} else {
			s.conn.Reserve(kindCopy, 0, 0)
		}
		s.timer.Set(now + downAfter)
	case now-s.asked < redialAfter:
		s.down = true
		s.timer.Set(s.asked + redialAfter)
	default:
		s.Closed(s.conn, nil)
	}
}

// hangUp voids a copy that is under way, since the next connection may reach another run.
func (s *source) hangUp(redialAt time.Duration) {
	if s.conn != nil {
		s.conn.Close()
	}
	s.conn, s.asked = nil, node.Never
	s.timer.Set(redialAt)
}

func (*source) Opened(node.Conn) {}

func (s *source) Closed(node.Conn, error) {
	s.down = true
	s.hangUp(s.recovery.env.Now() + heartbeatEvery)
}

func (s *source) Frame(c node.Conn, kind byte, b []byte) {
	r, now := s.recovery, s.recovery.env.Now()
	if kind != kindKeys || s.asked == node.Never || len(b)%copiedBytes != keysHeader || !r.adopt(b[keysHeader:]) {
		r.env.Log().Warn("a copy from another registrar is malformed, or has more keys than this one may keep", "addr", s.addr)
		s.down = true
		s.hangUp(now + redialAfter)
		return
	}
	if s.next == 0 {
		s.horizon, s.partial = now-min(readTime(b), Keep), readTime(b) < Keep
	}
	s.asked, s.down, s.next = node.Never, false, le.Uint32(b[8:])
	switch {
	case !s.copying:
		s.timer.Set(min(now+heartbeatEvery, r.started+copyAfter))
	case s.next != 0:
		s.timer.Set(now + pieceGap)
	default:
		r.env.Log().Info("copied a registrar's keys", "from", c.Peer().Name, "whole", !s.partial)
		s.copied = true
		s.hangUp(node.Never)
		r.moveHorizon()
	}
}

func (r *recovery) adopt(keys []byte) bool {
	for some := range slices.Chunk(keys, warmKeys*copiedBytes) {
		r.keys.warm(some, copiedBytes)
		for b := range slices.Chunk(some, copiedBytes) {
			key := Key{Hash: le.Uint64(b), Space: config.Space(le.Uint32(b[keyBytes:]))}
			if !r.keys.adopt(key, min(le.Uint16(b[keyBytes+numberBytes:]), uint16(keepTicks+longestPin+1))) {
				return false
			}
		}
	}
	return true
}

func (r *recovery) moveHorizon() {
	var horizons []time.Duration
	for _, s := range r.sources {
		if s.copied {
			horizons = append(horizons, s.horizon)
		}
	}
	if len(horizons) >= r.needs() {
		slices.Sort(horizons)
		r.horizon = min(r.horizon, horizons[r.needs()-1])
	}
}

// piece returns the source's answer to a kindCopy, in that buffer.
func (r *recovery) piece(b, question []byte) []byte {
	t, next := r.keys, len(r.keys.shards)
	if len(question) == numberBytes {
		next = min(int(le.Uint32(question)), next)
	}
	b = le.AppendUint32(le.AppendUint64(b[:0], uint64(r.remembers())), 0)
	for ; next < len(t.shards) && len(b) < pieceKeys*copiedBytes; next++ {
		for _, k := range t.live(&t.shards[next]) {
			if k.holder&shared != 0 || uint16(t.now)-k.granted >= settledTicks {
				left := t.left(&k.entry) + 1 // the other end's tick may be nearly over
				b = le.AppendUint16(le.AppendUint32(le.AppendUint64(b, k.hash), uint32(k.space)), uint16(left))
			}
		}
	}
	le.PutUint32(b[8:], uint32(next%len(t.shards)))
	return b
}
