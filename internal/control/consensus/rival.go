package consensus

import (
	"fmt"
	"slices"
	"time"
)

// Members that return with disks from before a change of the roster can be a majority by those disks, and one with an empty disk
// can found a cluster. Nothing that they hold shows that the real cluster runs beside them. Three rules keep them from being its
// rival while anyone in reach knows better.
//
//  1. They ask before they act (doubtObstacle).
//  2. A log that lacks a committed roster is never copied (answer.Lacks), and a member that hasn't heard of that roster is
//     neither followed nor voted for (inbound.step).
//  3. If they did act, because nobody could reach them, they stop once someone does (mayHaveForked and claim).

const (
	// dialWait outlasts the longest pause between two dials of any peer that can reach the member.
	dialWait = 2 * linkCheck
	// claimLife outlasts that and an election.
	claimLife = 5 * time.Second
)

// doubtObstacle is like obstacle, for a voter that founds a cluster, or whose majority has restarted and had no leader since. No
// other voter can then show that the roster is still the latest. So it leaves any later members the time to dial it, and hears from
// each address in its flags that its log doesn't account for.
func (r *recovery) doubtObstacle(s survey, e electorate) string {
	inDoubt := e.lossTerm(s.term()) >= s.term() && !e.vouched(s)
	if !inDoubt || !e.has(r.m.about.Addr) || r.m.opts.unguarded {
		return ""
	}
	for peer, addr := range r.m.opts.Peers {
		// One old disk is enough to mislead a lone voter, so it asks even former members, who may have been added again.
		accountedFor := slices.ContainsFunc(e.rosters, func(r Roster) bool { return r.has(addr) || slices.Contains(r.Former, addr) })
		switch {
		case r.answers[peer] != nil, r.outsiders[addr], s.best().Founding:
		case e.alone():
			return "waiting to hear from " + addr + ". If this is still the only controller, list no other in its --controllers"
		case !accountedFor:
			return "waiting to hear from " + addr + ", which may have been added since this disk was written. If it wasn't, take it out of --controllers"
		}
	}
	if r.m.env.Now()-r.started < dialWait {
		return "waiting for any other controller to connect"
	}
	return ""
}

// lacks reports whether a log has neither a committed roster, nor one after it.
func (s *State) lacks(r Roster) bool {
	own := s.rostersFrom(s.Commit)
	return r.Index > own[0].Index && !slices.ContainsFunc(own, r.same)
}

// mayHaveForked reports whether a member that takes part must recover again, on hearing of a committed roster.
//
// Mostly its log is only behind, which Raft mends. It can have gone another way only where a majority restarted, and the first
// command after that begins an epoch. So a log that has had that command, and is in the roster's epoch, is part of its history.
func (m *Member) mayHaveForked(r Roster) bool {
	if m.raft == nil || !new(m.state()).lacks(r) {
		return false
	}
	return r.Index <= m.stored.Commit || m.MayHaveLostCommands() || r.Epoch != m.identify(nil).Epoch
}

// claim is the word of a cluster that this member's address is one of its own.
type claim struct {
	cluster, by string
	until       time.Duration
}

// noteClaim takes the claim in a hello, if there is one. A leader's outweighs any other cluster that this member has, since
// that one was founded where a member had lost its disk. Anyone's outweighs an empty disk.
func (m *Member) noteClaim(h *hello) {
	listed := h.Roster.has(m.about.Addr) || !h.Roster.saved() && h.To >= 0
	outweighs := h.Leads && otherCluster(h.Cluster, m.cluster()) || m.recovery != nil && m.recovery.disk.Empty()
	if h.Cluster == "" || !listed || !outweighs {
		return
	}
	m.claim = claim{h.Cluster, h.Addr, m.env.Now() + claimLife}
	if m.raft != nil {
		m.stray("another cluster counts this controller as a member")
	}
}

// claimObstacle is like obstacle, for a claim. That keeps a member from founding a cluster, and from going on with another.
func (r *recovery) claimObstacle(cluster string, s survey) string {
	c, best := r.m.claim, s.best()
	goesOn := !r.disk.Empty() && !best.Founding && otherCluster(c.cluster, cluster)
	if r.m.env.Now() >= c.until || !best.Empty() && !goesOn {
		return ""
	}
	return fmt.Sprintf("%s, a controller of cluster %s, counts this one as a member. "+
		"Start this one with an empty folder and that cluster's --controllers, or remove it there with 'larkspur members'", c.by, c.cluster)
}

// stray has a member that takes part go back to recovering. It sends and takes no Raft message from now on.
func (m *Member) stray(why string) {
	m.env.Log().Warn("recovering again", "reason", why)
	m.astray = why
	m.work.Set(m.env.Now())
}
