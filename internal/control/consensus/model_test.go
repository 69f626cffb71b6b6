package consensus

import (
	"cmp"
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"larkspur/lab/long"
)

// This file checks the recovery exhaustively, within bounds, on a model of Raft with lost disks. It visits every state
// that any order of steps can reach, and in each asserts that a term has one leader, and that no leader of a later term
// lacks a saved entry, which is how a version would get two contents. It also asserts what keeps that so beyond the
// bounds: no majority of whole members, which could elect one more leader, lacks a saved entry. Whether a member may join is decided by the real
// survey. The rest is simplified, in ways that allow at least as much as the real thing:
//
//   - A leader writes one entry, as it is elected. So a log is a set of terms, one bit each, and of two logs the greater
//     number is the more up to date.
//   - A leader's log can reach anyone at any later time, even after the leader has died. That covers delay and loss.
//   - Votes and acknowledgements are noted as they are given. An entry is saved at the earliest moment, and an election
//     is won at any later one.
//   - A member restarts at once. Being down or cut off is the same as taking no step.
//   - A round that is given up leaves no trace, so a recovery is one round, which begins at any time.
//   - Time appears only as a fact: once ballotWait is over, no candidate holds a vote from the member's previous life.

var deepModel = flag.Bool("deep-model", false, "check the recovery within wider bounds, which takes minutes")

const maxMembers, maxTerms = 5, 3

// model is the bounds of a check, and the safeguard that it leaves out, if any.
type model struct {
	members, terms, restarts int
	// elected starts the check with member 0 just elected in term 1, instead of with a new cluster.
	elected bool
	without safeguard
}

type safeguard string

const (
	oneMoment    safeguard = "answers of one moment"
	waitForVotes safeguard = "the wait for open elections"
	leadersWord  safeguard = "the leader's answer"
	closedVote   safeguard = "a vote for itself"
	minorityLost safeguard = "the limit on lost disks"
)

type role uint8

const (
	following role = iota
	campaigning
	leading
	// The rest are recovering. A round is bound from its start to one of the two ways to join.
	waiting
	askingAll
	askingMajority
)

func (r role) recovering() bool { return r >= waiting }

// What one member knows of another.
const (
	nothing   uint8 = iota
	supports        // has voted for this candidate, or acknowledged this leader's entry
	restarted       // since this member's round began, so it can't answer in it
	answered
)

// memberState is a member's state apart from what it knows of the others.
type memberState struct {
	role        role
	term, log   uint8
	voted, lost bool
	// In its round: the best term and log so far, and the highest term whose leader has answered.
	bestTerm, bestLog, led uint8
}

type world struct {
	members         [maxMembers]memberState
	knows           [maxMembers][maxMembers]uint8
	written         [maxTerms + 1]uint8 // the log of each term's leader
	saved, restarts uint8
	twoLeaders      bool
}

func (m model) violation(w *world) string {
	if w.twoLeaders {
		return "a term has two leaders"
	}
	for term, log := range w.written {
		if log != 0 && w.saved&(1<<term-1)&^log != 0 {
			return "a leader lacks a saved entry"
		}
		lacking := 0
		for _, s := range w.members[:m.members] {
			if w.saved&(1<<term)&^s.log != 0 && !s.lost {
				lacking++
			}
		}
		if lacking > m.members/2 {
			return "a majority that counts as whole lacks a saved entry"
		}
	}
	return ""
}

func (w *world) follow(i int, term uint8) {
	if s := &w.members[i]; term > s.term {
		s.role, s.term, s.voted, w.knows[i] = following, term, false, [maxMembers]uint8{}
	}
}

// step is a move from one world to the next, for the trace of a violation.
type step struct {
	verb         string
	member, peer int
}

// steps calls next with every world that one step leads to.
func (m model) steps(w *world, next func(step, *world)) {
	var n world
	for i, s := range w.members[:m.members] {
		try := func(verb string, peer int, change func(*memberState)) {
			n = *w
			change(&n.members[i])
			m.hearWhatIsNoNews(&n)
			next(step{verb, i, peer}, &n)
		}
		if int(w.restarts) < m.restarts {
			m.restartSteps(w, &n, i, try)
		}
		if s.role.recovering() {
			m.recoverySteps(w, &n, i, try)
		} else {
			m.raftSteps(w, &n, i, try)
		}
	}
}

// attempt takes a step of one member. change gets that member in a copy of the world, n, and may change the rest of n.
type attempt func(verb string, peer int, change func(*memberState))

func (m model) raftSteps(w, n *world, i int, try attempt) {
	s := w.members[i]
	if s.role != leading && int(s.term) < m.terms {
		try("campaigns", i, func(s *memberState) {
			n.follow(i, s.term+1)
			s.role, s.voted = campaigning, true
		})
	}
	for j, c := range w.members[:m.members] {
		if j != i && c.role == campaigning && !m.backed(w, j) && c.log >= s.log && (c.term > s.term || c.term == s.term && !s.voted) {
			try("votes for", j, func(s *memberState) {
				n.follow(i, c.term)
				s.voted, n.knows[j][i] = true, supports
			})
		}
	}
	for term := max(s.term, 1); int(term) <= m.terms; term++ {
		if log := w.written[term]; log != 0 && (s.role != leading || term > s.term) {
			try("stores the log of term", int(term), func(s *memberState) {
				n.follow(i, term)
				s.role, s.log, n.knows[i] = following, log, [maxMembers]uint8{}
				for j, l := range n.members {
					if l.role == leading && l.term == term && n.saved&(1<<term) == 0 {
						n.knows[j][i] = supports
						if m.backed(n, j) {
							n.saved, n.knows[j] = n.saved|1<<term, [maxMembers]uint8{}
						}
					}
				}
			})
		}
	}
	if s.role == campaigning && m.backed(w, i) {
		try("is elected in term", int(s.term), func(s *memberState) {
			s.role, s.log, n.knows[i] = leading, s.log|1<<s.term, [maxMembers]uint8{}
			n.twoLeaders, n.written[s.term] = n.written[s.term] != 0, s.log
		})
	}
}

// backed reports whether a majority supports a candidate or leader.
func (m model) backed(w *world, i int) bool {
	backers := 1
	for _, known := range w.knows[i] {
		if known == supports {
			backers++
		}
	}
	return backers > m.members/2
}

func (m model) restartSteps(w, n *world, i int, try attempt) {
	s, othersLost := w.members[i], 0
	for j, other := range w.members {
		if j != i && other.lost {
			othersLost++
		}
	}
	restart := func(verb string, term, log uint8, lost bool) {
		try(verb, int(term), func(s *memberState) {
			*s, n.knows[i] = memberState{role: waiting, term: term, log: log, lost: lost}, [maxMembers]uint8{}
			n.restarts++
			for j, other := range n.members {
				if other.role > waiting && n.knows[j][i] == nothing && m.without != oneMoment {
					n.knows[j][i] = restarted
					if other.role == askingAll {
						n.members[j], n.knows[j] = memberState{role: waiting, term: other.term, log: other.log, lost: other.lost}, [maxMembers]uint8{}
					}
				}
			}
		})
	}
	if s.role != waiting {
		restart("restarts with its disk, in term", s.term, s.log, s.lost)
	}
	if othersLost < m.members/2 || m.without == minorityLost {
		for term := range s.term { // term 0 is an empty disk
			restart("restarts with its disk of term", term, s.log&(2<<term-1), true)
		}
	}
}

func (m model) recoverySteps(w, n *world, i int, try attempt) {
	s := w.members[i]
	if s.role == waiting {
		try("asks everyone", i, func(s *memberState) { s.role, s.bestTerm, s.bestLog = askingAll, s.term, s.log })
		if m.members > 3 { // of three, a majority without the asker is everyone else
			try("asks after ballotWait", i, func(s *memberState) {
				s.role, s.bestTerm, s.bestLog = askingMajority, s.term, s.log
				for j, c := range n.members {
					if c.role == campaigning && n.knows[j][i] == supports && m.without != waitForVotes {
						n.members[j].role, n.knows[j] = following, [maxMembers]uint8{}
					}
				}
			})
		}
		return
	}
	var room [maxMembers]answer
	var slots [maxMembers]*answer
	answers := survey(slots[:m.members])
	for j, peer := range w.members[:m.members] {
		if j == i || w.knows[i][j] == answered {
			// It doesn't matter which of those that take part is the leader.
			room[j] = answer{Settled: true, Recovering: j == i || s.role == askingAll, Leading: s.led > 0, Term: uint64(s.led)}
			answers[j] = &room[j]
			if m.without == leadersWord {
				room[j].Leading, room[j].Term = true, uint64(s.bestTerm)
			}
		}
		if heard := s.hearing(peer); w.mayAnswer(j, i) && heard != s {
			try("hears", j, func(s *memberState) { *s, n.knows[i][j] = heard, answered })
		}
	}
	if answers.complete() || answers.vouched(uint64(s.bestTerm)) {
		try("joins", i, func(s *memberState) {
			*s, n.knows[i] = memberState{term: s.bestTerm, log: s.bestLog, voted: m.without != closedVote}, [maxMembers]uint8{}
		})
	}
}

// mayAnswer reports whether an answer from j, now, would count in the round of i.
func (w *world) mayAnswer(j, i int) bool {
	asker := w.members[i].role
	return j != i && w.knows[i][j] != restarted && (asker == askingAll || asker == askingMajority && !w.members[j].role.recovering())
}

// hearing returns a member's standing once it has a peer's answer.
func (s memberState) hearing(peer memberState) memberState {
	s.bestTerm, s.bestLog = max(s.bestTerm, peer.term), max(s.bestLog, peer.log)
	if peer.role == leading && s.role == askingMajority {
		s.led = max(s.led, peer.term)
	}
	return s
}

// hearWhatIsNoNews delivers at once every answer that would change nothing but the count. The peer can still answer
// again, so no behaviour is lost, and the orders of such answers needn't be told apart.
func (m model) hearWhatIsNoNews(w *world) {
	for i, s := range w.members[:m.members] {
		for j := 0; j < m.members && s.role > waiting; j++ {
			if w.mayAnswer(j, i) && s.hearing(w.members[j]) == s {
				w.knows[i][j] = answered
			}
		}
	}
}

func (s *memberState) pack() uint32 {
	packed := uint32(s.role)<<16 | uint32(s.term)<<14 | uint32(s.bestTerm)<<12 | uint32(s.led)<<10 | uint32(s.log)<<6 | uint32(s.bestLog)<<2
	for i, flag := range [...]bool{s.voted, s.lost} {
		if flag {
			packed |= 1 << i
		}
	}
	return packed
}

// key identifies a world, exactly. Members are interchangeable, so it lists them in an order that doesn't depend on
// their numbers. Where that order has a tie, a world may be visited under two keys, which costs only time.
type key [maxMembers + 1][5]byte

func (m model) key(w *world) (k key) {
	var packed, rank [maxMembers]uint64
	for i := range m.members {
		packed[i] = uint64(w.members[i].pack())
	}
	for i := range m.members {
		for j := range m.members {
			known := uint64(w.knows[i][j])
			rank[i] += bits.RotateLeft64((packed[j]+1)*0x9E3779B97F4A7C15, int(known)*7) * known
			rank[j] += bits.RotateLeft64((packed[i]+1)*0xC2B2AE3D27D4EB4F, int(known)*11) * known
		}
	}
	order := [maxMembers]int{0, 1, 2, 3, 4}
	slices.SortFunc(order[:m.members], func(a, b int) int { return cmp.Or(cmp.Compare(packed[a], packed[b]), cmp.Compare(rank[a], rank[b])) })
	for place, i := range order[:m.members] {
		v := packed[i]
		for _, j := range order[:m.members] {
			v = v<<3 | uint64(w.knows[i][j])
		}
		k[place] = [5]byte{byte(v), byte(v >> 8), byte(v >> 16), byte(v >> 24), byte(v >> 32)}
	}
	k[maxMembers] = [5]byte{w.written[1], w.written[2], w.written[3], w.saved}
	return k
}

// check searches breadth first. It returns how many states it saw, and the first violation with the steps to it.
func (m model) check() (states int, violation string) {
	type path struct {
		step
		before *path
	}
	type visit struct {
		world
		path *path
	}
	var start world
	if m.elected {
		for i := range m.members {
			start.members[i] = memberState{term: 1, voted: true}
		}
		start.members[0].role, start.members[0].log, start.written[1] = leading, 1<<1, 1<<1
	}
	seen, later := map[key]bool{}, []visit{{world: start}}
	for len(later) > 0 { // each pass has one restart more, so a state is visited with the most restarts left
		var queue []visit
		add := func(v visit) {
			if k := m.key(&v.world); !seen[k] {
				seen[k], queue = true, append(queue, v)
			}
		}
		for _, v := range later {
			add(v)
		}
		for later = nil; len(queue) > 0; queue = queue[1:] {
			from := queue[0]
			violation = m.violation(&from.world)
			if violation != "" {
				trace := ""
				for p := from.path; p != nil; p = p.before {
					trace = fmt.Sprintf("\n\t%d %s %d", p.member, p.verb, p.peer) + trace
				}
				return len(seen), violation + ", after:" + trace
			}
			m.steps(&from.world, func(s step, next *world) {
				if k := m.key(next); seen[k] {
					return
				} else if v := (visit{*next, &path{s, from.path}}); next.restarts > from.restarts {
					later = append(later, v)
				} else {
					seen[k], queue = true, append(queue, v)
				}
			})
		}
	}
	return len(seen), ""
}

// anyNumber of restarts is more than a search of three members reaches before it runs out of new states.
const anyNumber = 100

func TestModelOfRecovery(t *testing.T) {
	long.Test(t)
	t.Parallel()
	models := []model{{members: 3, terms: 2, restarts: anyNumber}, {members: 5, terms: 1, restarts: 2}, {members: 5, terms: 2, restarts: 1}}
	if *deepModel {
		models = []model{{members: 3, terms: 3, restarts: anyNumber}, {members: 5, terms: 1, restarts: 3}, {members: 5, terms: 2, restarts: 2, elected: true}}
	}
	for _, m := range models {
		states, violation := m.check()
		t.Logf("%+v: %d states", m, states)
		if violation != "" {
			t.Error(violation)
		}
	}
}

// The first of these is the rule of the first release.
func TestModelFindsWhatEachSafeguardPrevents(t *testing.T) {
	t.Parallel()
	models := []model{
		{members: 5, terms: 1, restarts: 2, without: oneMoment},
		{members: 5, terms: 1, restarts: 1, without: leadersWord},
		{members: 5, terms: 2, restarts: 1, without: waitForVotes},
		{members: 3, terms: 1, restarts: 1, without: closedVote},
		{members: 3, terms: 1, restarts: 2, without: minorityLost},
	}
	for _, m := range models {
		states, violation := m.check()
		t.Logf("without %s, among %d states: %s", m.without, states, violation)
		if violation == "" {
			t.Errorf("the model is safe without %s", m.without)
		}
	}
}
