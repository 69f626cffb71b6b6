package registrar

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
)

// An open connection outlives the name by which it was made. So a registrar keeps checking where its lineup's addresses lead, and
// ends the connections that have reached it by another's. It learns its own address from those who dial it, and they may be wrong:
// two registrars that restart together can each get the IP address that the other had.

// leaveAfter is how long a registrar that has lost its address waits to be dialled by another, before it exits.
const leaveAfter = 5 * time.Second

// probe dials the next address in turn afresh.
func (ps *peers) probe() {
	if len(ps.all) == 0 {
		return
	}
	ps.probes++
	s, p := ps.server, ps.all[ps.probes%len(ps.all)]
	c := s.dial(p.addr, probing{p})
	c.Reserve(kindCall, 0, 0)
	s.env.NewTimer(c.Close).Set(s.env.Now() + redialAfter)
}

// probing is one call on a connection of its own, whose failure says nothing.
type probing struct{ peer *peer }

func (probing) Opened(node.Conn)        {}
func (probing) Closed(node.Conn, error) {}

func (q probing) Frame(c node.Conn, kind byte, b []byte) {
	p := q.peer
	found, ok := p.read(kind, b)
	p.probed = found.run
	if ok && found.run != p.last.run && p.at(p.addr) == p {
		p.contest(p.server.env.Now())
	}
	c.Close()
}

// retire ends the votes of a run that has been replaced at its address. Those who are connected then dial its replacement.
func (s *Server) retire() {
	if !s.retired {
		s.retired, s.retiredAt, s.voting = true, s.env.Now(), false
		s.recovery.stop()
	}
}

// isAnothers reports whether an address is known to lead to another run.
func (s *Server) isAnothers(addr string) bool {
	p := s.peers.at(addr)
	return s.peers.isReplaced(addr, s.run) || (p != nil && !p.down && p.last.run != 0 && p.last.run != s.run)
}

// reviewAddress gives the registrar another address if its own is another run's, and hangs up on those who have it by a wrong one.
func (s *Server) reviewAddress(now time.Duration) {
	for _, n := range s.sessions {
		if (s.isAnothers(s.briefing.addr) || (s.isAstray() && s.disowns(n.you))) && s.peers.at(n.you) != nil && !s.isAnothers(n.you) {
			s.env.Log().Warn("this registrar's address is not the one that it was first dialled by", "addr", n.you, "was", s.briefing.addr)
			s.briefing.addr, s.retired, s.tenure.insists = n.you, false, false
			s.peers.follow()
			s.startAgain()
		}
	}
	for _, n := range slices.Backward(s.sessions) {
		// One whose own host still finds the run before it may yet be the right one.
		if s.isAnothers(n.you) && (n.you != s.briefing.addr || s.retired) {
			n.conn.Close()
			n.Closed(n.conn, nil)
		}
	}
	if tell := s.opts.OnReplaced; s.retired && now-s.retiredAt >= leaveAfter && tell != nil {
		s.opts.OnReplaced = nil
		tell()
	}
}
