package registrar

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// An address can come to lead to a new process while the old one runs on, and keeps its connections. If both voted, there would be
// two majorities that share no memory. So a vote belongs to a run, and a majority is distinct runs that accept each other (card.go).
//
// A registrar accepts one run for each other address: the one that it finds by dialling. The run that it accepted before is then
// replaced, for good. It tells the others so, and a run that hears this of itself stops (address.go).
// A new run that learns of an old one which
// outlived its start vouches for nothing from before that one's end.

const (
	// callEvery is how often a registrar asks each other one how it fares.
	callEvery = 250 * time.Millisecond
	// While two runs claim an address, the one that was found there is accepted only for lease after each call that it answers. The
	// address is dialled again as often.
	lease = time.Second
	// maxReplaced is how many replaced runs are remembered.
	maxReplaced = 64
	longAgo     = -node.Never / 2
)

// post stands for one run at one address.
type post uint64

func postOf(addr string, run uint64) post { return post(wire.Key(addr) ^ run) }

// peers is what a registrar knows of the others in its lineup.
type peers struct {
	server   *Server
	self     string // the address by which it has introduced itself
	all      []*peer
	replaced []post // oldest first
	probes   int    // so far
}

// peer is one address of the lineup, and the connection to it.
type peer struct {
	*peers
	addr           string
	conn           node.Conn // nil between attempts
	timer          node.Timer
	dialled, asked time.Duration // asked is Never unless it owes an answer
	// down says that it has failed, or has owed an answer for downAfter.
	down bool
	// last is the latest answer of the run that was found there, and heard is when that was asked for.
	last               presence
	heard, formerHeard time.Duration // the latter is of the run before
	contested          time.Duration // when another run last claimed the address
	probed             uint64        // the run that the latest new connection led to
	accepted           uint64        // the run, or 0
	unseated           time.Duration // when a run last stopped being accepted
	high               highs
	seen, formerSeen   sighting // the latter is as of the run before
}

// presence is a registrar's answer to a call.
type presence struct {
	cluster, run uint64 // run is 0 once it has been replaced at that address
	// sinceRival is how long ago it last heard from another run at the caller's address.
	sinceRival        time.Duration
	accepts, caughtUp bool // it accepts the caller; as recovery.caughtUp
	// identity is as Server.shownAt, and yours is the latest that it knows at the caller's address.
	identity, yours config.Identity
	holds           bool // that identity
	disowns         bool // the address by which it was called
	uptime          time.Duration
	// high is as in births, and yourHigh is the latest that it has heard of from another run at the caller's address.
	high, yourHigh birth
	// clock is as folderClock.reading, and yourClock is the last that it has heard from another run at the caller's address.
	clock     time.Duration
	yourClock sighting
	replaced  string // posts
}

// presenceHeader is followed by the posts that the registrar knows to be replaced (8 bytes each).
const presenceHeader, identityBytes = 68 + 2*identityBytes, 32

func appendIdentity(b []byte, i config.Identity) []byte {
	return le.AppendUint64(le.AppendUint64(le.AppendUint64(le.AppendUint64(b, i.ID), i.Since), i.Starts), i.Start)
}

func readIdentity(b []byte, addr string) config.Identity {
	g := config.Generation{Since: le.Uint64(b[8:]), Starts: le.Uint64(b[16:]), Start: le.Uint64(b[24:])}
	return config.Identity{ID: le.Uint64(b), Addr: addr, Generation: g}
}

// follow makes the peers those of the server's lineup. Its own address is one of them.
func (ps *peers) follow() {
	s := ps.server
	lineup, self := s.briefing.lineup, s.briefing.addr
	addrs := lineup.All()
	if !slices.Contains(addrs, self) {
		addrs = nil
	}
	ps.all = slices.DeleteFunc(ps.all, func(p *peer) bool {
		leaves := !slices.Contains(addrs, p.addr)
		if leaves {
			p.hangUp(node.Never)
		} else if self != ps.self {
			p.hangUp(s.env.Now())
		}
		return leaves
	})
	ps.self = self
	for _, addr := range addrs {
		if ps.at(addr) == nil {
			p := &peer{peers: ps, addr: addr, asked: node.Never, heard: longAgo, formerHeard: longAgo, contested: longAgo, unseated: longAgo}
			p.timer = s.env.NewTimer(p.call)
			p.timer.Set(s.env.Now())
			ps.all = append(ps.all, p)
		}
	}
	ps.review()
}

// at returns the peer with that address, or nil.
func (ps *peers) at(addr string) *peer {
	for _, p := range ps.all {
		if p.addr == addr {
			return p
		}
	}
	return nil
}

// count counts the distinct other runs that are accepted at those addresses, and match.
func (ps *peers) count(addrs []string, match func(*peer) bool) int {
	runs := append(make([]uint64, 0, MaxRegistrars), ps.server.run)
	for _, p := range ps.all {
		if p.accepted != 0 && match(p) && slices.Contains(addrs, p.addr) && !slices.Contains(runs, p.accepted) {
			runs = append(runs, p.accepted)
		}
	}
	return len(runs) - 1
}

// acceptMe reports whether this run and those that accept it are a majority of those registrars.
func (ps *peers) acceptMe(addrs []string) bool {
	return 1+ps.count(addrs, func(p *peer) bool { return p.last.accepts }) >= majorityOf(len(addrs))
}

// needMe reports whether those others that are up, and have caught up, are no majority.
func (ps *peers) needMe() bool {
	voters, unheard := ps.server.briefing.lineup.Voters(), 0
	for _, p := range ps.all {
		unheard += int(flag(p.last.run == 0 && !p.down && p.addr != ps.self && slices.Contains(voters, p.addr)))
	}
	return unheard+ps.count(voters, func(p *peer) bool { return !p.down && p.last.caughtUp }) < majorityOf(len(voters))
}

// haveNoRivalOf reports whether every key that was won here together with another run at that address is old enough to be copied.
func (ps *peers) haveNoRivalOf(addr string, run uint64) bool {
	p := ps.at(addr)
	return p == nil || ((p.accepted == 0 || p.accepted == run) && ps.server.env.Now()-p.unseated >= settledTicks*tickLength)
}

func (ps *peers) isReplaced(addr string, run uint64) bool {
	return len(ps.replaced) > 0 && slices.Contains(ps.replaced, postOf(addr, run))
}

func (ps *peers) noteReplaced(p post) {
	if !slices.Contains(ps.replaced, p) {
		ps.replaced = append(ps.replaced[max(0, len(ps.replaced)+1-maxReplaced):], p)
	}
}

// review decides which runs are accepted now, and has the reservers told of a change.
func (ps *peers) review() {
	s, now := ps.server, ps.server.env.Now()
	accepts := make([]post, 0, MaxRegistrars)
	for _, p := range ps.all {
		run, inDoubt := p.last.run, p.heard < p.contested+redialAfter && p.contested != longAgo
		isSuperseded := p.last.holds && s.tenure.known[p.addr].Supersedes(p.last.identity) // and may never hear of that
		if ps.isReplaced(p.addr, run) || isSuperseded || (inDoubt && now-p.heard >= lease) {
			run = 0
		}
		if p.accepted != 0 && p.accepted != run {
			p.unseated = now
		}
		p.accepted = run
		if run != 0 {
			accepts = append(accepts, postOf(p.addr, run))
		}
	}
	s.showCard(accepts)
	if ps.isReplaced(ps.self, s.run) {
		s.retire()
	}
}

// answer returns the answer to a call on that session.
func (ps *peers) answer(b []byte, n *session) []byte {
	addr, run, own := n.from, n.run, ps.server.run
	if ps.isReplaced(n.you, own) {
		own = 0
	}
	s, now, rival, accepts := ps.server, ps.server.env.Now(), longAgo, false
	var yourHigh birth
	var yourClock sighting
	if p := ps.at(addr); p != nil && run != s.run {
		if p.high.run != run {
			yourHigh = p.high.latest
		}
		rival, yourClock, accepts = p.formerHeard, p.formerSeen, p.accepted == run
		if p.last.run != run && !ps.isReplaced(addr, run) {
			rival, yourClock = p.rivalHeard(), p.seen
			p.contest(now)
		}
	}
	b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b[:0], s.briefing.lineup.Founded), own), uint64(now-rival))
	b = append(b, flag(accepts), flag(s.recovery.caughtUp() && s.briefing.briefed))
	b = append(b, flag(s.tenure.held.Addr == n.you), flag(s.disowns(n.you)))
	b = le.AppendUint32(le.AppendUint32(le.AppendUint64(b, uint64(now-s.started)), uint32(s.keys.births.high)), uint32(yourHigh))
	b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b, uint64(s.archive.clock.reading(now))), uint64(yourClock.reading)), uint64(now-yourClock.at))
	b = appendIdentity(appendIdentity(b, s.shownAt(n.you)), s.tenure.known[addr])
	for _, p := range ps.replaced {
		b = le.AppendUint64(b, uint64(p))
	}
	return b
}

// rivalHeard returns when a run at the address was last heard, of which a newcomer there must know. This registrar's own doesn't
// count at another's address, since it has its vote anyway.
func (p *peer) rivalHeard() time.Duration {
	if p.last.run == p.server.run && p.addr != p.self {
		return p.formerHeard
	}
	return p.heard
}

// contest has the address dialled again, since a run that hasn't been found there claims it.
func (p *peer) contest(now time.Duration) {
	isNews := p.last.run != 0 && now-p.contested > redialAfter
	if p.conn == nil || isNews || now-p.dialled >= redialAfter {
		p.hangUp(now)
	}
	p.contested = now
	p.review()
}

// call asks the peer how it fares, or gives up on its answer.
func (p *peer) call() {
	s, now := p.server, p.server.env.Now()
	switch {
	case p.asked == node.Never:
		if p.conn == nil {
			p.conn, p.dialled = s.dial(p.addr, p), now
		}
		p.asked = now
		p.conn.Reserve(kindCall, 0, 0)
		p.timer.Set(now + downAfter)
	case now-p.asked < redialAfter:
		p.down = true
		p.timer.Set(p.asked + redialAfter)
	default:
		p.hangUp(now)
	}
}

func (p *peer) hangUp(redialAt time.Duration) {
	if p.conn != nil {
		p.conn.Close()
	}
	p.conn, p.asked = nil, node.Never
	p.timer.Set(redialAt)
}

func (*peer) Opened(node.Conn) {}

func (p *peer) Closed(node.Conn, error) {
	p.down = true
	p.hangUp(p.server.env.Now() + callEvery)
}

// Frame takes the answer to a call.
func (p *peer) Frame(c node.Conn, kind byte, b []byte) {
	s, asked := p.server, p.asked
	found, ok := p.read(kind, b)
	if p.addr == p.self && found.run != 0 && found.run != s.run && !s.hasTenure() {
		s.tenure.insists = false // it may have been given another's folder
	}
	if !ok || asked == node.Never {
		p.Closed(c, nil)
		return
	}
	if found.run != p.last.run {
		p.meet(found.run)
	}
	p.last, p.heard, p.asked, p.down = found, asked, node.Never, false
	p.high.hear(found.high, found.run)
	if found.clock != 0 && found.run != s.run {
		p.seen = sighting{found.clock, s.env.Now()}
	}
	s.keys.births.lack(found.yourHigh)
	s.tenure.hear(found.identity)
	s.tenure.hear(found.yours)
	p.timer.Set(s.env.Now() + callEvery)
	s.hearOfLastRun(asked-found.sinceRival, found.yourClock.reading)
	p.hearOfReplaced([]byte(found.replaced))
	s.hearOfRival(asked - found.sinceRival)
	if p.addr == p.self && found.run != s.run {
		s.hearOfRival(asked)
	}
	p.review()
	s.reviewTenure()
}

// read returns an answer, and whether it is from a run that may be accepted.
func (p *peer) read(kind byte, b []byte) (found presence, ok bool) {
	if kind != kindPresent || len(b) < presenceHeader || (len(b)-presenceHeader)%8 != 0 {
		return found, false
	}
	found = presence{
		cluster: le.Uint64(b), run: le.Uint64(b[8:]), sinceRival: readTime(b[16:]),
		accepts: b[24] != 0, caughtUp: b[25] != 0, holds: b[26] != 0, disowns: b[27] != 0,
		uptime: readTime(b[28:]), high: birth(le.Uint32(b[36:])), yourHigh: birth(le.Uint32(b[40:])),
		clock: readTime(b[44:]), yourClock: sighting{readTime(b[52:]), p.server.env.Now() - readTime(b[60:])},
		identity: readIdentity(b[68:], p.addr), yours: readIdentity(b[68+identityBytes:], p.self), replaced: string(b[presenceHeader:]),
	}
	claims := found.run != 0 && !found.disowns && found.cluster == p.server.briefing.lineup.Founded
	return found, claims && !p.isReplaced(p.addr, found.run) && !p.isStray(found.run)
}

// isStray reports whether a run that would replace the known one is where another address leads too. A stale name gives that, if one
// registrar has got the IP address that another had. Such a run adds no voter, so none need be retired for it. This is
// for a run without an identity, which can't disown the name itself.
func (p *peer) isStray(run uint64) bool {
	return p.last.run != 0 && run != p.last.run && slices.ContainsFunc(p.all, func(other *peer) bool { return other != p && other.probed == run })
}

// meet takes a run that is found at the address for the first time.
func (p *peer) meet(run uint64) {
	if p.last.run != 0 {
		p.noteReplaced(postOf(p.addr, p.last.run))
	}
	p.formerHeard, p.formerSeen, p.contested, p.probed = p.rivalHeard(), p.seen, longAgo, run
	if run == p.server.run && p.addr != p.self {
		p.server.env.Log().Warn("this registrar is listed under two addresses, and has one vote", "addr", p.self, "also", p.addr)
	}
}

// hearOfReplaced takes those of another registrar's replaced posts that this one holds to be current.
func (ps *peers) hearOfReplaced(posts []byte) {
	if len(posts) == 0 {
		return
	}
	current := append(make([]post, 0, MaxRegistrars+1), postOf(ps.self, ps.server.run))
	for _, p := range ps.all {
		current = append(current, postOf(p.addr, p.last.run))
	}
	for b := range slices.Chunk(posts, 8) {
		if p := post(le.Uint64(b)); slices.Contains(current, p) {
			ps.noteReplaced(p)
		}
	}
}

// dial connects to another registrar, and introduces this one.
func (s *Server) dial(addr string, h node.Handler) node.Conn {
	c := s.env.Dial(addr, node.Registrar, h)
	node.SendJSON(c, kindHello, hello{Lineup: s.briefing.lineup, You: addr, From: s.briefing.addr, Run: s.run})
	return c
}

// hearOfRival takes a time at which another run at this address was still running.
func (s *Server) hearOfRival(running time.Duration) {
	if running > s.started && running+lease > s.recovery.started {
		s.startAgain()
	}
}
