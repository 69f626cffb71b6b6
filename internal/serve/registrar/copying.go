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
	// A source that has owed an answer for downAfter counts as down.
	downAfter = 500 * time.Millisecond
)

// copying pulls the keys of a lineup's voters into a registrar's table.
type copying struct {
	recovery *recovery
	lineup   config.Lineup
	sources  []*source
	// own is the registrar's horizon before the job first moved it, or else Never.
	own time.Duration
}

// newCopying starts to ask every voter but this registrar.
func newCopying(r *recovery, lineup config.Lineup, self string) *copying {
	c := &copying{recovery: r, lineup: lineup, own: node.Never}
	for _, addr := range lineup.Voters() {
		if addr != self {
			s := &source{job: c, addr: addr, asked: node.Never, horizon: node.Never, reach: node.Never, gap: noGap, unknown: noUnknown}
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
	return c != nil && c.count(func(s *source) bool { return (!s.down || s.reach != node.Never) && !s.partial }) < c.needs()
}

// isNewcomers reports whether the registrar that copies is none of the voters.
func (c *copying) isNewcomers() bool { return len(c.sources) == len(c.lineup.Voters()) }

// mayImprove reports whether some copy isn't deep, and another source may yet give one that reaches further back.
func (c *copying) mayImprove() bool {
	return slices.ContainsFunc(c.sources, func(made *source) bool {
		isBetter := func(s *source) bool {
			return !s.copied && !s.down && (made.partial || s.horizon < made.horizon-LookBack)
		}
		return made.copied && c.recovery.env.Now()-made.reach < Keep && slices.ContainsFunc(c.sources, isBetter)
	})
}

// countsOwn reports whether the registrar's own memory counts as one of a handover's copies.
func (c *copying) countsOwn() bool {
	r := c.recovery
	return c.isHandover() && !c.isNewcomers() && r.whole() && (r.copied || r.deep() || r.server.peers.needMe())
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
	return c.recovery.deep()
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
	r := c.recovery
	var horizons []time.Duration
	for _, s := range c.sources {
		if s.copied || (s.reach != node.Never && !c.isHandover()) {
			horizons = append(horizons, s.reach)
		}
	}
	if c.isHandover() && !c.isNewcomers() {
		c.own = min(c.own, r.horizon)
		horizons = append(horizons, c.own)
	}
	if len(horizons) < c.needs() {
		return
	}
	slices.Sort(horizons)
	// After a handover it must have the other voters' keys too, and has those only as far back as its copies reach.
	if reach := horizons[c.needs()-1]; reach < r.horizon || c.isHandover() {
		r.horizon = reach
	}
}

// source is another registrar, and the copy from it.
type source struct {
	job  *copying
	addr string
	conn node.Conn // nil between attempts
	// timer runs step.
	timer       node.Timer
	asked       time.Duration // Never unless it owes an answer
	copying     bool          // what it was asked for is keys
	pieceHeader               // its last on this connection
	horizon     time.Duration // its own, as the copy began
	partial     bool          // it wasn't whole then, or when it last answered before
	reach       time.Duration // from when on all its keys have been taken; Never until the recent ones have
	// down says that it has failed, or has owed an answer for downAfter. Its next good answer clears that.
	down bool
	// copied says that its last piece has been taken.
	copied bool
	// inDoubt says that its copy may lack some grants. See doubt.go.
	inDoubt bool
	gap     gap     // that is being copied, or noGap
	unknown unknown // the latest that any piece of its copy has shown, or that the gap leaves
	cutOff  progress
}

// progress is how far a copy had come when its connection ended. It is zero if none was under way.
type progress struct {
	pieceHeader
	horizon time.Duration
	partial bool
}

// mayBegin reports whether a copy that begins now would do. One for a handover must have every key that the source granted before
// it knew the lineup, since those who won them may not have asked this registrar.
//
// It must be whole too, unless a newcomer can't get enough whole ones. That one is then like a voter that restarted with the others.
func (s *source) mayBegin() bool {
	r := s.job.recovery
	reachesFarEnough := !s.partial || (s.job.isNewcomers() && s.job.stranded())
	if r.env.Now()-r.started < copyAfter || !s.noRival || r.server.isLoading() {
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
			s.conn, s.pieceHeader = r.server.dial(s.addr, s), pieceHeader{}
		}
		s.asked, s.copying = now, s.next != 0 || s.mayBegin()
		if s.copying && s.next == 0 {
			s.begin()
		}
		if s.copying {
			le.AppendUint64(le.AppendUint32(s.conn.Reserve(kindCopy, questionBytes, 0)[:0], s.next), uint64(s.gap.since))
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

// begin chooses what to copy. A copy that was cut off goes on if its source is still the same run, since a large one may never have an
// unbroken connection for long enough.
func (s *source) begin() {
	was := s.cutOff
	s.cutOff = progress{}
	if was.next != 0 && was.run == s.run {
		s.next, s.pastRecent, s.horizon, s.partial = min(was.next, places-1), was.pastRecent, was.horizon, was.partial // the trails go again
		return
	}
	a := s.job.recovery.server.archive
	s.gap = noGap
	if !s.job.isHandover() {
		s.gap = a.gapAt(&s.pieceHeader)
	}
	if s.gap != noGap {
		s.unknown = s.unknown.and(a.proof.unknown)
		a.server.keys.births.unknown = a.server.keys.births.unknown.and(s.unknown)
	}
}

func (s *source) hangUp(redialAt time.Duration) {
	if s.conn != nil {
		s.conn.Close()
	}
	s.conn, s.asked = nil, node.Never
	s.timer.Set(redialAt)
}

func (*source) Opened(node.Conn) {}

func (s *source) Closed(node.Conn, error) {
	if s.next != 0 {
		s.cutOff = progress{s.pieceHeader, s.horizon, s.partial}
	}
	s.down = true
	s.hangUp(s.job.recovery.env.Now() + heartbeatEvery)
}

// Frame takes one piece of a copy, or an answer that says only how far back the source remembers.
func (s *source) Frame(c node.Conn, kind byte, b []byte) {
	r, now := s.job.recovery, s.job.recovery.server.advance()
	if kind == kindTrail && s.asked != node.Never && s.hearTrail(b, s.asked, now) {
		return
	}
	expected := kind == kindKeys && s.asked != node.Never && len(b) >= keysHeader
	if expected && s.copying {
		until := r.started
		if s.job.isHandover() {
			until = now
		}
		s.unknown = s.unknown.and(r.server.keys.births.adopt(b[birthsAt:], until, now, r.server.keys.now))
	}
	if !expected || !r.server.keys.adoptAll(b[keysHeader:]) {
		r.env.Log().Warn("a copy from another registrar is malformed, or has more keys than this one may keep", "addr", s.addr)
		s.down = true
		s.hangUp(now + redialAfter)
		return
	}
	isFirst, wasPastRecent, asked := s.next == 0, s.next != 0 && s.pastRecent, s.asked
	s.pieceHeader, s.asked, s.down = readPieceHeader(b), node.Never, false
	if s.copying && s.thin && s.gap == noGap {
		r.server.hearThinCopy()
	}
	if isFirst {
		s.horizon, s.partial = now-min(s.remembers, Keep), s.remembers < Recent
		if !s.gap.isWithin(&s.pieceHeader) {
			s.gap.reach = node.Never
		}
	}
	completeFrom := s.horizon
	if s.gap.reach != node.Never {
		completeFrom = s.gap.reach
	}
	if s.copying && s.pastRecent && !wasPastRecent {
		s.reach = min(s.reach, max(completeFrom, now-recentKeys))
		s.job.moveHorizon()
	}
	switch {
	case !s.copying && now < r.started+copyAfter:
		s.timer.Set(min(now+heartbeatEvery, r.started+copyAfter))
	case !s.copying:
		s.timer.Set(now + heartbeatEvery)
	case s.next != 0:
		s.timer.Set(r.env.Now() + r.server.strain.restAfter(r.env.Now()-asked))
	default:
		r.env.Log().Info("copied a registrar's keys", "from", c.Peer().Name, "whole", !s.partial, "only_the_gap", s.gap != noGap)
		s.copied, s.reach = true, min(s.reach, max(completeFrom, now-Keep))
		if s.short {
			r.server.quota.spare = 0
		}
		s.hangUp(node.Never)
		s.job.moveHorizon()
		s.job.lowerFloor()
	}
}
