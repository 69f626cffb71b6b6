package registrar

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"

	"larkspur/internal/base/config"
)

// A restart and a replacement look alike from outside. But a replaced process may run on behind a partition, and make a majority
// there with the peers that haven't met the new one. So a registrar keeps an identity on its disk, which one process has at a time.
//
// A run that has its address's identity is a restart, and any majority that accepts it will do. Any other votes only once it is
// accepted by so many that the rest are no majority. Peers remember each address's identity, so an earlier one doesn't pass.

// identity is a registrar's claim to an address.
type identity struct {
	ID       uint64 `json:"id"` // the run that first had it
	Addr     string `json:"addr"`
	Restored uint64 `json:"restored,omitempty"` // as in its lineup
}

// someIdentity is what a restarted registrar says of an address whose identity it may have known.
const someIdentity = math.MaxUint64

// tenure is a registrar's identity.
type tenure struct {
	kept identity // from its disk, or zero
	held identity // zero until the others have agreed
	// insists says that it answers to no address but the kept one. A stale name may lead here, and must cost no one else their place.
	insists bool
}

// enter takes the first lineup of a cluster, and the address by which the registrar was dialled. It returns its own address.
func (s *Server) enter(lineup config.Lineup, dialled string) string {
	var kept identity
	if json.Unmarshal(s.useDisk(lineup.Founded), &kept) != nil {
		kept = identity{}
	}
	s.tenure = tenure{kept: kept, insists: slices.Contains(lineup.Addrs, kept.Addr) && slices.Contains(lineup.Addrs, dialled)}
	s.archive.overtaken = kept.Restored != lineup.Restored
	if s.tenure.insists {
		return kept.Addr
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

// identityAt returns what this registrar knows of the identity at a peer's address: 0 if there has been none.
func (s *Server) identityAt(p *peer) uint64 {
	if p.identity == 0 && s.tenure.kept.ID != 0 {
		return someIdentity
	}
	return p.identity
}

// reviewTenure takes up the address's identity, once it may.
func (s *Server) reviewTenure() {
	t, b := &s.tenure, &s.briefing
	if s.opts.Disk == nil || b.addr == "" || s.retired {
		return
	}
	own := identity{t.held.ID, b.addr, b.lineup.Restored}
	if t.held.Addr != b.addr {
		own.ID = s.agreedIdentity()
	}
	if own.ID != 0 && own != t.held {
		if own != t.kept || t.held.ID != 0 {
			text, _ := json.Marshal(own) // it has only numbers and a string
			s.opts.Disk.KeepIdentity(text)
		}
		s.archive.overtaken = s.archive.overtaken || (own.ID != t.kept.ID && s.archive.until <= s.started)
		t.held = own
	}
}

// agreedIdentity returns the one that the others let this run have, or 0.
func (s *Server) agreedIdentity() uint64 {
	ps, voters, claimed := &s.peers, s.briefing.lineup.Voters(), uint64(0)
	if s.tenure.kept.Addr == s.briefing.addr {
		claimed = s.tenure.kept.ID
	}
	disputes := func(p *peer) bool {
		return p.last.yours != 0 && p.last.yours != claimed && (claimed == 0 || p.last.yours != someIdentity)
	}
	// A peer that is new itself doesn't speak for the process that it has replaced.
	settled := ps.count(voters, func(p *peer) bool { return p.last.accepts && p.last.identity != 0 })
	isMissing := func(p *peer) bool {
		return slices.Contains(voters, p.addr) && p.addr != ps.self && p.accepted != s.run && (p.accepted == 0 || !p.last.accepts)
	}
	switch {
	case s.recovery.firstRun, s.recovery.tookOver():
		return cmp.Or(claimed, s.run)
	case !slices.Contains(voters, s.briefing.addr):
		return 0
	case ps.acceptMe(voters) && ps.count(voters, disputes) == 0:
		return cmp.Or(claimed, s.run)
	case len(voters)-settled < majorityOf(len(voters)), !slices.ContainsFunc(ps.all, isMissing):
		return s.run
	}
	return 0
}
