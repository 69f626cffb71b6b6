package registrar

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

// briefing is what a registrar knows of the lineup. Its invariant is that a briefed registrar knows every lineup that the leader has
// counted on its address to know. The grants of one that isn't briefed count for nothing.
//
// A restart loses the lineup. If the first dispatcher to connect could give it back, one that was paused through a handover would
// revive the old lineup, and win IDs beside the new one. So it takes the word of a leader that has just proved that it leads, or of
// most dispatchers of one membership. The leader counts on a lineup only once no such majority can have an older one, and a
// dispatcher never goes back to an earlier version, even by a restart.
type briefing struct {
	lineup config.Lineup
	addr   string // this registrar's, as the lineup spells it
	since  uint32 // the tick in which it learned the lineup
	// briefed is set by the leader's word or by most dispatchers', and stays set for the run.
	briefed bool
	// heard has the version of each dispatcher's membership, until the registrar is briefed.
	heard    map[string]uint64
	keepsake *Keepsake
	// lastKept has the versions of the latest keepsakes that it has been left, oldest first.
	lastKept     []uint64
	firstKeptFor string    // the cluster of this run's first
	labDisk      Keepsakes // see KeepKeepsakesIn
	// soonAskedAt is an address by which a controller reached it within introducedWithin of its start.
	soonAskedAt string
}

// membership sums up the one that a dispatcher knows.
type membership struct {
	Version  uint64 `json:"version"`
	Size     int    `json:"size"`
	Unlisted bool   `json:"unlisted,omitempty"` // the dispatcher isn't in it
}

// hearWord takes what a dispatcher or a leader has said of the lineup, and reports whether that is this registrar's cluster's.
//
// A registrar serves one cluster. A controller that has founded another by mistake would otherwise take it from the dispatchers
// that use it. It goes over only once its own cluster is silent, and dispatchers come before a leader that has none.
func (n *session) hearWord() bool {
	s, h, role := n.server, n.word, n.conn.Peer().Role
	if s.briefing.addr != "" && h.Lineup.Founded != s.briefing.lineup.Founded {
		keepsIt := func(o *session) bool {
			own := o.word != nil && o.word.Lineup.Founded == s.briefing.lineup.Founded
			uses := o.conn.Peer().Role == node.Dispatcher && s.env.Now()-o.heard < forgetAfter
			return own && (uses || (role != node.Dispatcher && o.leads()))
		}
		if slices.ContainsFunc(s.sessions, keepsIt) {
			return false
		}
		s.learn(h.Lineup, h.You)
		for _, o := range s.sessions {
			if o.word != nil && o.word.Lineup.Founded == h.Lineup.Founded {
				o.hearWord()
			}
		}
	}
	s.learn(h.Lineup, h.You)
	if role == node.Dispatcher {
		s.briefing.hearDispatcher(h.Dispatcher, h.Membership)
		s.quota.divide(h.Shares)
		s.asks.divide(h.Shares)
	}
	return true
}

// learn takes a lineup from anyone, since only saved ones are ever passed on.
func (s *Server) learn(lineup config.Lineup, addr string) {
	b := &s.briefing
	isFirst, isOthers := b.addr == "", b.addr != "" && lineup.Founded != b.lineup.Founded
	if isNews := isFirst || isOthers || lineup.Number > b.lineup.Number; !isNews || len(lineup.Addrs) == 0 {
		if !isFirst && !isOthers && len(lineup.Identities) > 0 {
			s.tenure.hearSaved(lineup)
			s.reviewTenure()
		}
		return
	}
	if isOthers {
		s.env.Log().Warn("this registrar now serves another cluster, since its own is silent")
		b.briefed, b.heard, b.keepsake, s.quota.version, s.asks.version = false, map[string]uint64{}, nil, 0, 0
	}
	if isFirst || isOthers {
		addr = s.enter(lineup, addr)
	}
	s.tenure.hearSaved(lineup)
	s.followRenaming(lineup, addr)
	if uptime, isForThisRun := lineup.ReleasedBy[s.run]; isForThisRun && lineup.Released > b.lineup.Released {
		s.outlets.release(s.started + uptime)
	}
	votes := slices.Contains(lineup.Voters(), addr)
	lacksKeys := isOthers || (votes && s.wasHandedNothing(lineup))
	b.lineup, b.addr, b.since = lineup, addr, s.keys.now
	s.peers.follow()
	defer s.reviewTenure()
	if lacksKeys {
		overtaken := s.archive.overtaken || !isFirst // a first lineup may show a restore that its disk has outlived
		s.startAgain()
		s.archive.overtaken = overtaken
		return
	}
	// If nobody has come for so long, the address may have led to another process until now.
	nobodyCame := s.env.Now()-s.started > introducedWithin && b.soonAskedAt != addr
	if isFirst && votes && !s.opts.Fresh && nobodyCame {
		s.recovery.startAgain()
	}
	s.recover()
}

// startAgain has the registrar act as if it had just restarted, though it keeps its keys.
func (s *Server) startAgain() {
	s.recovery.startAgain()
	s.voting, s.votingAt, s.archive.overtaken = false, node.Never, true
	s.opts.MayBeFresh = false // the first dispatcher may still run, and say that the cluster was new when this registrar started
	s.recover()
}

func (s *Server) recover() {
	if s.stop == nil && !s.retired {
		s.recovery.follow(s.briefing.lineup, s.briefing.addr)
	}
}

// wasHandedNothing reports whether a lineup makes this registrar a voter without the earlier voters' keys: by a restore that lost
// those, or before it has copied them.
func (s *Server) wasHandedNothing(lineup config.Lineup) bool {
	b := &s.briefing
	if len(b.lineup.Awaited) > 0 {
		return true
	}
	if b.addr == "" {
		return !s.opts.Fresh && lineup.BreaksWith(b.lineup)
	}
	return lineup.BreaksWith(b.lineup) || (!slices.Contains(b.lineup.Voters(), b.addr) && !s.recovery.tookOver())
}

// counts reports whether the registrar's grants count.
func (s *Server) counts() bool {
	return s.briefing.briefed && !s.retired && len(s.briefing.lineup.Awaited) == 0
}

// hearDispatcher counts the word of a dispatcher whose lineup has been learned.
func (b *briefing) hearDispatcher(name string, m membership) {
	if b.briefed || m.Unlisted {
		return
	}
	b.heard[name] = m.Version
	alike := 0
	for _, version := range b.heard {
		alike += int(flag(version == m.Version))
	}
	b.briefed = alike >= majorityOf(m.Size)
}

// Inquiry is what the leading controller sends a registrar, which answers with an Account. One without a lineup only asks.
type Inquiry struct {
	// Cluster names the one whose Keepsake is wanted.
	Cluster string        `json:"cluster,omitempty"`
	Lineup  config.Lineup `json:"lineup"`
	You     string        `json:"you"` // the registrar's address
	// Brief says that a majority of controllers has confirmed the leader since this connection's first Account.
	Brief bool `json:"briefing,omitempty"`
	// MayLackIdentities says that a restore may have taken some from the lineup. See witness.go.
	MayLackIdentities bool `json:"may_lack_identities,omitempty"`
	// Copy tells one of the lineup's copiers to begin.
	Copy     bool      `json:"copy,omitempty"`
	Keepsake *Keepsake `json:"keepsake,omitempty"`
}

// Account is what a registrar says of itself.
type Account struct {
	// Run is drawn by each process, so that one registrar can't be listed under two addresses.
	Run    uint64        `json:"run"`
	Uptime time.Duration `json:"uptime,omitempty"`
	Zone   string        `json:"zone,omitempty"`
	// Lineup is the latest that it knows, and Copied says that it has made the copy for that one.
	Lineup  config.Lineup `json:"lineup"`
	Copied  bool          `json:"copied,omitempty"`
	Briefed bool          `json:"briefed,omitempty"`
	Voting  bool          `json:"voting,omitempty"` // as Server.Voting
	// Accepted says that it makes a majority of the next registrars, with those that accept it.
	Accepted bool `json:"accepted,omitempty"`
	// Unproven says that an earlier process at its address may still be in a majority. See identity.go.
	Unproven bool `json:"unproven,omitempty"`
	// Identity is the one that it holds, has in its folder, or has had accepted. Candidate is the new one that it asks for, if it needs one.
	Identity  config.Identity `json:"identity,omitzero"`
	Candidate config.Identity `json:"candidate,omitzero"`
	// IsRestart says that it needs no new one once it has heard from every other registrar.
	IsRestart bool `json:"restart,omitempty"`
	// Blank says that it is a replacement, and has yet to copy the others' IDs.
	Blank bool `json:"blank,omitempty"`
	// Remembers is how far back its memory reaches. Stranded says that no copies can make that whole.
	Remembers time.Duration `json:"remembers,omitempty"`
	Stranded  bool          `json:"stranded,omitempty"`
	// Room is how many IDs a second it can take for good.
	Room float64 `json:"room,omitempty"`
	Kept Kept    `json:"kept,omitzero"`
	// Led says that a leader is connected, and has lately sent it a lineup.
	Led bool `json:"led,omitempty"`
	// Synced is the version of the latest keepsake that it has been left and has synced.
	Synced uint64 `json:"synced,omitempty"`
	// KnowsOthers tells an Inquiry without a lineup that the registrar has witnessed another cluster than the one that it names.
	KnowsOthers bool `json:"knows_others,omitempty"`
	// Keepsake goes only to an Inquiry without a lineup.
	Keepsake *Keepsake `json:"keepsake,omitempty"`
}

// CanVote reports whether the registrar's memory lets its votes count.
func (a Account) CanVote() bool {
	return a.Remembers >= Recent || (a.Stranded && a.Remembers >= LookBack)
}

// account takes a leader's inquiry, and returns the answer. To another cluster's leader, the registrar is not briefed.
func (n *session) account(q Inquiry) Account {
	s, isOwn := n.server, true
	n.word = nil
	if q.You != "" && s.env.Now()-s.started <= introducedWithin {
		s.briefing.soonAskedAt = q.You
	}
	if len(q.Lineup.Addrs) > 0 {
		n.word = &hello{Lineup: q.Lineup, You: q.You}
		isOwn = n.hearWord()
	}
	s.briefing.briefed = s.briefing.briefed || (q.Brief && isOwn)
	if isOwn {
		s.hearLeader(&q)
	}
	if q.Copy && isOwn && q.Lineup.Number == s.briefing.lineup.Number && s.stop == nil {
		s.opts.MayBeFresh = false // it may have run since the founding, but now remembers only as far back as its copies reach
		s.archive.overtaken = true
		s.recovery.takeOver(s.briefing.lineup, s.briefing.addr)
		s.reviewTenure()
	}
	var shown *Keepsake
	var synced uint64
	if n.word == nil {
		shown = s.keepsakeFor(q.Cluster)
	} else if isOwn {
		s.keep(q.Keepsake)
		synced = s.syncedVersion()
	}
	leadsOwn := func(o *session) bool { return o.leads() && o.word.Lineup.Founded == s.briefing.lineup.Founded }
	return Account{
		Run: s.run, Room: s.quota.rate, Zone: s.opts.Zone, Lineup: s.briefing.lineup, Led: slices.ContainsFunc(s.sessions, leadsOwn),
		Copied: s.recovery.tookOver(), Briefed: s.counts() && isOwn, Remembers: s.recovery.remembers(), Stranded: s.recovery.stranded(),
		Voting: s.Voting() && isOwn, Accepted: s.peers.acceptMe(s.briefing.lineup.Next), Keepsake: shown, Unproven: !s.hasTenure(),
		Identity: s.identityToSave(), Candidate: s.tenure.candidate, Blank: s.isBlank(), Kept: s.outlets.kept(),
		Uptime: s.env.Now() - s.started, IsRestart: s.isRestart(), Synced: synced, KnowsOthers: n.word == nil && s.knowsOthers(q.Cluster),
	}
}

// leadsFor outlasts the pause between a leader's inquiries.
const leadsFor = 2 * time.Second

// leads reports whether the session is a leader's that has lately been heard.
func (n *session) leads() bool {
	return n.word != nil && n.conn.Peer().Role == node.Controller && n.server.env.Now()-n.heard < leadsFor
}
