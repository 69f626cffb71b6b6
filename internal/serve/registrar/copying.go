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

// copying pulls the keys of a lineup's voters into a registrar's table.
type copying struct {
	recovery *recovery
	lineup   config.Lineup
	sources  []*source
}

// newCopying starts to ask every voter but this registrar.
func newCopying(r *recovery, lineup config.Lineup, self string) *copying {
	c := &copying{recovery: r, lineup: lineup}
	for _, addr := range lineup.Voters() {
		if addr != self {
			s := &source{job: c, addr: addr, asked: node.Never}
			s.timer = r.env.NewTimer(s.step)
			s.timer.Set(r.env.Now())
			c.sources = append(c.sources, s)
		}
	}
	return c
}

// needs is how many voters are sure to include one of every majority.
func (c *copying) needs() int {
	voters := len(c.lineup.Voters())
	return voters + 1 - majorityOf(voters)
}

func (c *copying) count(is func(*source) bool) (n int) {
	for _, s := range c.sources {
		n += int(flag(is(s)))
	}
	return n
}

func (c *copying) copies() int { return c.count(func(s *source) bool { return s.copied }) }

// stranded reports whether too many sources are down, or have lost their own memory, for the copies to be whole.
func (c *copying) stranded() bool {
	return c != nil && c.count(func(s *source) bool { return !s.down && !s.partial }) < c.needs()
}

// isNewcomers reports whether the registrar that copies is none of the voters.
func (c *copying) isNewcomers() bool { return len(c.sources) == len(c.lineup.Voters()) }

// mayImprove reports whether some copy is partial, and another source may yet give one that reaches further back.
func (c *copying) mayImprove() bool {
	partial := c.count(func(s *source) bool { return s.copied && s.partial })
	awaited := c.count(func(s *source) bool { return !s.copied && !s.down })
	return partial > 0 && awaited > 0
}

// presumeStranded makes the job stranded until its sources have answered.
func (c *copying) presumeStranded() {
	for _, s := range c.sources {
		s.partial = true
	}
}

func (c *copying) isHandover() bool { return c == c.recovery.handover }

// done reports whether more copies would add nothing.
func (c *copying) done() bool {
	if c.isHandover() {
		return c.recovery.tookOver()
	}
	return c.recovery.whole()
}

// stop may be called on nil.
func (c *copying) stop() {
	if c == nil {
		return
	}
	for _, s := range c.sources {
		s.hangUp(node.Never)
	}
}

// moveHorizon sets how far back the registrar remembers, once it has enough copies. That is as far as the best needs()
// of them all reach, since a key may be in only one of those.
func (c *copying) moveHorizon() {
	var horizons []time.Duration
	for _, s := range c.sources {
		if s.copied {
			horizons = append(horizons, s.horizon)
		}
	}
	if len(horizons) < c.needs() {
		return
	}
	slices.Sort(horizons)
	// A newcomer has the voters' keys only as far back as its copies reach, however long it has run.
	if reach := horizons[c.needs()-1]; reach < c.recovery.horizon || c.isNewcomers() {
		c.recovery.horizon = reach
	}
}

// source is another registrar, and the copy from it.
type source struct {
	job  *copying
	addr string
	conn node.Conn // nil between attempts
	// timer runs step.
	timer   node.Timer
	asked   time.Duration // Never unless it owes an answer
	copying bool          // what it was asked for is keys
	next    uint32        // shard
	horizon time.Duration // its own, as the copy began
	partial bool          // it wasn't whole then, or when it last answered before
	settled bool          // as in kindKeys, by its last answer on this connection
	// down says that it has failed, or has owed an answer for downAfter. Its next good answer clears that.
	down bool
	// copied says that its last shard has been taken.
	copied bool
}

// mayBegin reports whether a copy that begins now would do. One for a handover must have every key that the source granted before
// it knew the lineup, since those who won them may not have asked this registrar.
//
// It must be whole too, unless a newcomer can't get enough whole ones. That one is then like a voter that restarted with the others.
func (s *source) mayBegin() bool {
	r := s.job.recovery
	reachesFarEnough := !s.partial || (s.job.isNewcomers() && s.job.stranded())
	if r.env.Now()-r.started < copyAfter {
		return false
	}
	return !s.job.isHandover() || (s.settled && reachesFarEnough)
}

// step asks for the next piece, or only how far back the source remembers, or gives up on an answer.
func (s *source) step() {
	r, now := s.job.recovery, s.job.recovery.env.Now()
	switch {
	case s.job.done():
		s.job.stop()
	case s.asked == node.Never:
		if s.conn == nil {
			s.conn, s.next, s.settled = r.env.Dial(s.addr, node.Registrar, s), 0, false
			node.SendJSON(s.conn, kindHello, hello{Lineup: s.job.lineup, You: s.addr})
		}
		s.asked, s.copying = now, s.next != 0 || s.mayBegin()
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
	s.hangUp(s.job.recovery.env.Now() + heartbeatEvery)
}

// Frame takes one piece of a copy, or an answer that says only how far back the source remembers.
func (s *source) Frame(c node.Conn, kind byte, b []byte) {
	r, now := s.job.recovery, s.job.recovery.env.Now()
	expected := kind == kindKeys && s.asked != node.Never
	if !expected || len(b)%copiedBytes != keysHeader || !r.adopt(b[keysHeader:]) {
		r.env.Log().Warn("a copy from another registrar is malformed, or has more keys than this one may keep", "addr", s.addr)
		s.down = true
		s.hangUp(now + redialAfter)
		return
	}
	if s.next == 0 {
		s.horizon, s.partial = now-min(readTime(b), Keep), readTime(b) < Keep
	}
	s.asked, s.down = node.Never, false
	s.next, s.settled = le.Uint32(b[8:]), b[keysHeader-1] != 0
	switch {
	case !s.copying && now < r.started+copyAfter:
		s.timer.Set(min(now+heartbeatEvery, r.started+copyAfter))
	case !s.copying:
		s.timer.Set(now + heartbeatEvery)
	case s.next != 0:
		s.timer.Set(now + pieceGap)
	default:
		r.env.Log().Info("copied a registrar's keys", "from", c.Peer().Name, "whole", !s.partial)
		s.copied = true
		s.hangUp(node.Never)
		s.job.moveHorizon()
	}
}
