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
	heard map[string]uint64
}

// membership sums up the one that a dispatcher knows.
type membership struct {
	Version  uint64 `json:"version"`
	Size     int    `json:"size"`
	Unlisted bool   `json:"unlisted,omitempty"` // the dispatcher isn't in it
}

// learn takes a lineup from anyone, since only saved ones are ever passed on.
func (s *Server) learn(lineup config.Lineup, addr string) {
	isNews := s.briefing.addr == "" || lineup.Number > s.briefing.lineup.Number
	if !isNews || len(lineup.Addrs) == 0 {
		return
	}
	if s.wasHandedNothing(lineup, addr) {
		s.recovery.startAgain()
		s.voting, s.votingAt = false, node.Never
		s.opts.MayBeFresh = false // the first dispatcher may still run, and say that the cluster was new when this registrar started
	}
	s.briefing.lineup, s.briefing.addr, s.briefing.since = lineup, addr, s.keys.now
	if s.stop == nil {
		s.recovery.follow(lineup, addr)
	}
}

// wasHandedNothing reports whether a restore may have made this registrar a voter of a new list. The IDs that the earlier list
// granted are then at no majority of this one, however long its registrars have run, so each acts as if it had just restarted.
func (s *Server) wasHandedNothing(lineup config.Lineup, addr string) bool {
	nothingToForget := s.opts.Fresh && s.briefing.addr == ""
	return !nothingToForget && lineup.BreaksWith(s.briefing.lineup) && slices.Contains(lineup.Voters(), addr)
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

// Inquiry is what the leading controller sends a registrar, which answers with an Account. The zero Inquiry only asks.
type Inquiry struct {
	Lineup config.Lineup `json:"lineup"`
	You    string        `json:"you"` // the registrar's address
	// Brief says that a majority of controllers has confirmed the leader since this connection's first Account.
	Brief bool `json:"briefing,omitempty"`
	// Copy tells one of the lineup's copiers to begin.
	Copy bool `json:"copy,omitempty"`
}

// Account is what a registrar says of itself.
type Account struct {
	// Run is drawn by each process, so that one registrar can't be listed under two addresses.
	Run  uint64 `json:"run"`
	Zone string `json:"zone,omitempty"`
	// Lineup is the latest that it knows, and Copied says that it has made the copy for that one.
	Lineup  config.Lineup `json:"lineup"`
	Copied  bool          `json:"copied,omitempty"`
	Briefed bool          `json:"briefed,omitempty"`
	// Remembers is how far back its memory reaches, up to Keep. Stranded says that no copies can make that whole.
	Remembers time.Duration `json:"remembers,omitempty"`
	Stranded  bool          `json:"stranded,omitempty"`
	// Room is how many IDs a second it can take for good.
	Room float64 `json:"room,omitempty"`
	// Led says that a leader is connected, and has lately sent it a lineup.
	Led bool `json:"led,omitempty"`
}

// CanVote reports whether the registrar's memory lets its votes count.
func (a Account) CanVote() bool {
	return a.Remembers >= Keep || (a.Stranded && a.Remembers >= LookBack)
}

// account takes a leader's inquiry, and returns the answer.
func (s *Server) account(q Inquiry) Account {
	s.learn(q.Lineup, q.You)
	s.briefing.briefed = s.briefing.briefed || q.Brief
	if q.Copy && q.Lineup.Number == s.briefing.lineup.Number && s.stop == nil {
		s.opts.MayBeFresh = false // it may have run since the founding, but now remembers only as far back as its copies reach
		s.recovery.takeOver(s.briefing.lineup, s.briefing.addr)
	}
	return Account{
		Run: s.run, Room: RoomOf(s.keys.limit * len(s.keys.shards)), Zone: s.opts.Zone, Lineup: s.briefing.lineup, Led: slices.ContainsFunc(s.sessions, (*session).leads),
		Copied: s.recovery.tookOver(), Briefed: s.briefing.briefed, Remembers: s.recovery.remembers(), Stranded: s.recovery.stranded(),
	}
}

// leadsFor outlasts the pause between a leader's inquiries.
const leadsFor = 2 * time.Second

// leads reports whether the session is a leader's that has lately been heard.
func (n *session) leads() bool { return n.isLeaders && n.server.env.Now()-n.heard < leadsFor }
