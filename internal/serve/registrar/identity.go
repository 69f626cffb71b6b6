package registrar

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

// A restart and a replacement look alike from outside. But a replaced process may run on behind a partition, and make a majority
// there with the peers that haven't met the new one. So a registrar keeps an identity on its disk, which one process has at a time.
//
// A run that has its address's identity is a restart, and any majority that accepts it will do. Any other votes only once it is
// accepted by so many that the rest are no majority. Peers remember each address's identity, and when they last heard it, so an old
// disk doesn't pass. Nor does a copy of its files, however new. A new snapshot of its volume does, so on another host it may be
// a replacement too. See users.go for that case, and for a majority of replacements.

const (
	// A disk is taken for a copy if a peer heard its writer more than copiedAfter later than its last block. A loss of power takes less.
	copiedAfter = 5 * time.Second
	// staleFor outlasts the caches of most name servers.
	staleFor = 35 * time.Second
)

// identity is a registrar's claim to an address.
type identity struct {
	ID   uint64 `json:"id"` // the run that first had it
	Addr string `json:"addr"`
}

// record is what the disk has of identities.
type record struct {
	identity
	Restored uint64            `json:"restored,omitempty"` // as in the lineup
	Host     string            `json:"host,omitempty"`     // on which the identity was last held
	Peers    map[string]uint64 `json:"peers,omitempty"`    // by address
}

// tenure is how far a registrar has come with its identity.
type tenure struct {
	saved    record
	kept     identity // from its disk. The ID is 0 if it had none, or that has been refuted
	held     identity // zero until the others have agreed
	replaces bool     // as Server.isReplacement
	// insists says that it answers to no address but the kept one. A stale name may lead here, and must cost no one else their place.
	insists bool
	users   earlierUsers
	// awaits has the absent users, while they alone keep it from its identity. heldUp says that they have for longer than a start takes.
	awaits []string
	heldUp bool
}

// enter takes the first lineup of a cluster, and the address by which the registrar was dialled. It returns its own address.
func (s *Server) enter(lineup config.Lineup, dialled string) string {
	var r record
	if json.Unmarshal(s.useDisk(lineup.Founded), &r) != nil {
		r = record{}
	}
	s.tenure = tenure{saved: r, kept: r.identity, insists: slices.Contains(lineup.Addrs, r.Addr) && slices.Contains(lineup.Addrs, dialled)}
	s.tenure.users = earlierUsers{}
	if s.opts.Disk != nil && s.opts.Disk.IsCopy() {
		s.tenure.kept.ID, s.tenure.replaces = 0, true
	}
	s.archive.overtaken, s.lastRunHeard = r.Restored != lineup.Restored, longAgo
	for _, p := range s.peers.all { // what it knows of them is from another cluster
		p.identity, p.formerHeard, p.last.yours, p.last.sinceRival = r.Peers[p.addr], longAgo, 0, p.heard-longAgo
		p.last.accepts, p.users = false, ""
	}
	if s.tenure.insists {
		return r.Addr
	}
	return dialled
}

// disowns reports whether the registrar knows that a name which has led to it is not its own.
func (s *Server) disowns(addr string) bool { return s.tenure.insists && addr != s.tenure.kept.Addr }

// hasTenure reports whether no earlier process at this address can still be in a majority.
func (s *Server) hasTenure() bool {
	return s.opts.Disk == nil || s.tenure.held.Addr == s.briefing.addr || !slices.Contains(s.briefing.lineup.Voters(), s.briefing.addr)
}

// awaitsAllPeers reports whether the registrar would count by now, if it had its address's identity.
func (s *Server) awaitsAllPeers() bool {
	return !s.hasTenure() && s.env.Now()-s.recovery.started > LookBack && s.peers.acceptMe(s.briefing.lineup.Voters())
}

// isAstray reports whether the address in the registrar's folder has long led nowhere. It has then been given a dead peer's.
func (s *Server) isAstray() bool {
	own := s.peers.at(s.briefing.addr)
	return s.tenure.insists && !s.hasTenure() && s.env.Now()-s.recovery.started > staleFor && own != nil && own.accepted != s.run
}

// reviewTenure takes up the address's identity once it may, and keeps the disk's record up to date.
func (s *Server) reviewTenure() {
	t, b, a := &s.tenure, &s.briefing, s.archive
	if s.opts.Disk == nil || b.addr == "" || s.retired || (a.last == 0 && s.isLoading()) {
		return
	}
	if t.held.Addr != b.addr {
		if s.isReplacement() {
			t.replaces, t.kept.ID, a.overtaken = true, 0, true
		}
		var id uint64
		id, t.awaits = s.agreedIdentity()
		t.heldUp = t.heldUp || (len(t.awaits) > 0 && s.env.Now()-s.recovery.started > introducedWithin)
		if id != 0 {
			t.held = identity{id, b.addr}
			a.overtaken = a.overtaken || (id != t.kept.ID && a.until <= s.started)
			if t.heldUp && !s.recovery.tookOver() { // the old processes may have granted keys until now
				s.startAgain()
			}
			t.heldUp = false
		}
	}
	r := record{cmp.Or(t.held, t.kept), b.lineup.Restored, t.saved.Host, map[string]uint64{}}
	if t.held.ID != 0 {
		r.Host = s.opts.Host
	}
	for _, p := range s.peers.all {
		if p.identity != 0 && p.addr != b.addr {
			r.Peers[p.addr] = p.identity
		}
	}
	if r.identity != t.saved.identity || r.Restored != t.saved.Restored || r.Host != t.saved.Host || !maps.Equal(r.Peers, t.saved.Peers) {
		text, _ := json.Marshal(r) // it has only numbers and strings
		s.opts.Disk.KeepIdentity(text)
		t.saved = r
	}
}

// claim returns the identity that the disk gives this run at its address, or 0.
func (s *Server) claim() uint64 {
	return s.tenure.kept.ID * uint64(flag(s.tenure.kept.Addr == s.briefing.addr))
}

// isReplacement reports whether this address is known to have had a process whose disk this run lacks.
func (s *Server) isReplacement() bool {
	claim, until := s.claim(), s.archive.until
	if until == node.Never {
		until = longAgo / 2
	}
	if failed := s.opts.Disk.FailedUntil(); failed != 0 {
		until = max(until, s.env.Now()-(s.env.WallClock()-failed))
	}
	disputes := func(p *peer) bool {
		lastRun := min(p.heard-p.last.sinceRival, s.started)
		return (p.last.yours != 0 && p.last.yours != claim) || lastRun-until > copiedAfter
	}
	return (claim == 0 && s.lastRunHeard > longAgo/2) || s.peers.count(s.briefing.lineup.Voters(), disputes) > 0
}

// agreedIdentity returns the one that the others let this run have. Or else it returns 0, and the absent users if they are the only reason.
func (s *Server) agreedIdentity() (id uint64, awaits []string) {
	ps, voters := &s.peers, s.briefing.lineup.Voters()
	// A peer that is new itself doesn't speak for the process that it has replaced.
	settled := ps.count(voters, func(p *peer) bool { return p.last.accepts && p.last.identity != 0 })
	isMissing := func(p *peer) bool {
		return slices.Contains(voters, p.addr) && p.addr != ps.self && p.accepted != s.run && (p.accepted == 0 || !p.last.accepts)
	}
	agreed, restAreFew := ps.acceptMe(voters), len(voters)-settled < majorityOf(len(voters))
	if s.tenure.replaces {
		agreed = restAreFew || !slices.ContainsFunc(ps.all, isMissing)
	}
	switch {
	case s.recovery.firstRun, s.recovery.tookOver():
	case !agreed, !slices.Contains(voters, s.briefing.addr):
		return 0, nil
	case !restAreFew && (s.tenure.replaces || s.tenure.saved.Host != s.opts.Host):
		if absent := s.absentUsers(); len(absent) > 0 {
			return 0, absent
		}
	}
	return cmp.Or(s.claim(), s.run), nil
}
