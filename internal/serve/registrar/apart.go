package registrar

import (
	"slices"
	"time"
)

// Registrars that are cut off from each other go on voting together, since each has accepted the other's run. But neither could accept
// the other's next one, so a rolling restart would lose the majority.

// apartAfter outlasts the time in which peers find one that has restarted, or that a partition has given back.
const apartAfter = 10 * time.Second

const isApart = "can't reach another registrar that dispatchers reach, so a restart of either could stop queries with IDs"

// reviewReach notes whether the registrar reaches as many voters as any dispatcher does.
func (s *Server) reviewReach(now time.Duration) {
	var reached uint32
	for _, addr := range s.briefing.lineup.Voters() {
		p := s.peers.at(addr)
		reached += uint32(flag(p == nil || !p.down || addr == s.briefing.addr))
	}
	reachesMore := func(n *session) bool { return now-n.heard < reportFor && n.report.inService > reached }
	if !slices.ContainsFunc(s.sessions, reachesMore) {
		s.apartFor = 0
		return
	}
	s.apartFor += heartbeatEvery
	if s.apartFor == apartAfter {
		s.env.Log().Warn("this registrar " + isApart)
	}
}
