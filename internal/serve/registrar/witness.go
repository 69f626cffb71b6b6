package registrar

import (
	"cmp"
	"time"

	"larkspur/internal/base/config"
)

// No folder can show that it is the latest: its address may have had a successor since it was written. So a restart needs a witness, and
// its own folder and a mere majority are none.
//
// The invariant is that a new identity votes only once both the leader and enough peers have it. So either of those can witness a restart:
//
//   - The peers: enough holders, or every other registrar, each on its own folder. One of them knows of any successor.
//   - The leader, once a majority of controllers has confirmed it during this run.
//
// The leader alone won't do in two cases. After a restore it may have forgotten a successor. And a folder under another boot may be on a
// clone of its host, whose original serves on with a peer that is silent here. That is allowed for unless this registrar's peers have
// restarted too, as in a power cut. In both cases the registrar also asks for a new identity, which the operator's word gives it.
//
// A start after an orderly stop may have a rival on any host, so it must also be recorded: by the leader and a majority, or by enough
// holders. Each keeps the first of two rivals. If the rival has enough holders, every majority includes one of those or a later copy of its
// folder, and this start ends as soon as it meets that one. See journal/registrar-identities.md.

// foundWithin is how long a restarted registrar gives its peers to find it, before it asks for the operator's word.
const foundWithin = 4 * time.Second

// hearLeader takes an inquiry by the leader of the registrar's own cluster, whose lineup has been learned.
func (s *Server) hearLeader(q *Inquiry) {
	if q.Brief && q.Lineup.Number == s.briefing.lineup.Number {
		s.tenure.isLed, s.tenure.leaderMayLack = true, q.MayLackIdentities
		s.reviewTenure()
	}
}

// isWitnessed reports whether a restart may vote with the identity in its folder.
func (s *Server) isWitnessed() bool {
	t, voters := &s.tenure, s.briefing.lineup.Voters()
	has := func(p *peer) bool { return p.last.accepts && (!t.unrecorded || t.isKept(p.last.yours)) }
	byAll := 1+s.peers.count(voters, func(p *peer) bool { return has(p) && p.last.identity.ID != 0 }) == len(voters)
	byLeader := t.isLed && 1+s.peers.count(voters, has) >= majorityOf(len(voters)) && (byAll || !s.doubtsLeader())
	if t.unrecorded {
		return s.holdersAreEnough(has) || (byLeader && t.leaderHas)
	}
	return s.holdersAreEnough(has) || byLeader || byAll
}

// awaitsWitness reports whether a restart would count by now, if it had one.
func (s *Server) awaitsWitness() bool {
	return !s.hasTenure() && s.isRestart() && !s.tenure.isLed && s.env.Now()-s.started > LookBack
}

// doubtsLeader reports whether the leader can't witness this restart alone.
func (s *Server) doubtsLeader() bool {
	t := &s.tenure
	outlivedLastRun := func(p *peer) bool { return p.heard-p.last.sinceRival > longAgo/2 }
	isNewBoot := t.saved.Boot != 0 && t.saved.Boot != s.opts.Boot
	return t.leaderMayLack || (isNewBoot && s.peers.count(s.briefing.lineup.Voters(), outlivedLastRun) > 0)
}

// resume takes up the identity in the folder once it may. It reports whether the operator's word is needed in place of that.
func (s *Server) resume(isHandedOver bool) (needsWord bool) {
	t := &s.tenure
	if t.saved.Ended {
		t.kept.Starts, t.kept.Start, t.unrecorded = t.kept.Starts+1, s.env.Rand().Uint64()|1, true
	}
	if !isHandedOver && !s.isWitnessed() {
		return t.isLed && s.doubtsLeader() && s.env.Now()-s.started > foundWithin
	}
	s.hold(t.kept)
	s.archive.gaveIdentity = true
	s.archive.reviewTrust()
	return false
}

// identityToSave returns the one that the leader is to save for the registrar's address, or the zero one.
func (s *Server) identityToSave() config.Identity {
	if s.tenure.isAccepted {
		return s.tenure.candidate
	}
	return cmp.Or(s.tenure.held, s.claim())
}
