package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
)

const (
	// askEvery is how often a recovering member repeats its question, and looks again at whether it may join.
	askEvery = heartbeat
	// unlistedAskEvery is for one that isn't in the roster. The leader dials it when it is added.
	unlistedAskEvery = 5 * time.Second
	// ballotWait outlasts every election that was open when the member started, with room for clocks that run apart.
	ballotWait = ballotLife + ballotLife/4
)

// recovery is the start of every member's life. Its disk may be empty or old, so it may have forgotten votes that it
// gave and entries that it acknowledged. It asks the others what they hold, and joins with the highest term and the most
// up-to-date log among them and itself, once the answers are sure to cover all that it can have promised. That is when
//
//   - every other member has answered, recovering or not; or
//   - a majority has answered, all of it taking part, with the leader of the highest term among it.
//
// The members are those of the electorate.
//
// The answers must be of one round, and a new round begins whenever a connection to a peer is made. A connection lasts
// no longer than the process at its other end, so all who answer were running when the round began, and have lost
// nothing since. Answers from different moments can miss a saved entry: C answers before it gets the entry, which is
// then saved with our forgotten acknowledgement, and the leader answers after it has lost its own disk.
//
// Taking the leader's own log also makes true again what the leader remembers this member to have acknowledged.
//
// This is safe while fewer than half of the members have lost data at once. A member counts as whole again when it has
// joined, and restarts that lose nothing don't count at all. model_test.go checks that exhaustively.
type recovery struct {
	m *Member
	// disk is what the member's disk held, which nothing yet vouches for.
	disk     State
	identity Identity // of the disk
	// round numbers the questions. An answer to an earlier round is thrown away.
	round   uint64
	addrs   []string    // Options.Peers, and then any others that it has learned of
	answers survey      // by place in addrs
	check   *crossCheck // nil unless the disk is unverified
	// started is when the recovery began, and askedAt when it last asked.
	started time.Duration
	askedAt time.Duration
	timer   node.Timer
	restart restartCheck
	// inRestore says that a restore has this member among its own.
	inRestore bool
	// givenUp is the index of the latest roster that it has heard of, and then found to be from before a restore.
	givenUp uint64
	// outsiders has the addresses at which another cluster has answered.
	outsiders map[string]bool
}

// restartCheck is what Options.CheckRestart returned for a cluster's log with that end.
type restartCheck struct {
	cluster  string
	end      position
	obstacle func() string
}

// ask is a recovering member's question.
type ask struct {
	Round uint64 `json:"round"`
	// Have is the end of the best log that the asker has seen. A peer sends its own only if that is more up to date.
	Have position `json:"have"`
	// Settled says that the asker had been up for ballotWait.
	Settled bool `json:"settled"`
	// Compare asks for the log in any case, to check the asker's own against.
	Compare bool `json:"compare"`
	// InRestore says that the asker has a restore to finish, and that its flags list the member that is asked.
	InRestore bool `json:"in_restore,omitempty"`
}

func newRecovery(m *Member, disk State) *recovery {
	r := &recovery{m: m, answers: make(survey, len(m.opts.Peers)), started: m.env.Now(), outsiders: map[string]bool{}}
	r.disk, r.identity = disk, m.identify(&disk)
	r.addrs = slices.Clone(m.opts.Peers)
	m.mesh.keep(r.addrs)
	if disk.Unverified {
		r.check = newCrossCheck(m, disk)
	}
	r.timer = m.env.NewTimer(func() {
		r.timer.Set(m.env.Now() + askEvery)
		if !m.Removed() || m.env.Now()-r.askedAt >= unlistedAskEvery {
			r.ask()
		}
		r.decide()
	})
	r.timer.Set(m.env.Now())
	return r
}

// newRound forgets all that the member has heard, and asks everyone again.
func (r *recovery) newRound() {
	r.round++
	clear(r.answers)
	r.ask()
}

// ask puts the question to each peer that has answered the last one. An answer may hold a whole log, so questions that
// piled up would keep the peer busy.
func (r *recovery) ask() {
	_, ours := r.survey()
	best := ours.best()
	q := ask{Round: r.round, Have: best.end(), Settled: r.m.env.Now()-r.started >= ballotWait}
	r.askedAt = r.m.env.Now()
	for peer, addr := range r.addrs {
		if c, l := r.m.mesh.conn(addr), r.m.mesh.link(addr); c != nil && !l.asking {
			l.asking, q.Compare = true, r.check.lacks(peer)
			q.InRestore = r.disk.Restoring && peer < len(r.m.opts.Peers)
			checked.SendJSON(c, kindAsk, q)
		}
	}
}

// survey returns the name of the cluster to join, and the answers as that cluster takes them, the member's own among them.
func (r *recovery) survey() (cluster string, ours survey) {
	self := r.m.opts.Index
	r.answers[self] = new(r.m.answer(ask{}))
	cluster = r.answers.cluster(self)
	return cluster, r.answers.within(cluster)
}

// answer says what this member holds, whether or not it has recovered itself.
func (m *Member) answer(q ask) answer {
	var s State
	var id Identity
	if m.recovery != nil {
		s, id = m.recovery.disk, m.recovery.identity
	} else {
		s, id = m.state(), m.identify(nil)
	}
	lacks := s.lacks(m.latest)
	a := answer{
		Round: q.Round, Settled: q.Settled, Term: s.Term, Lacks: lacks,
		Recovering: m.recovery != nil || m.astray != "", Leading: m.status.Leading && !lacks,
		Empty: s.Empty(), Damaged: s.Damaged, Unverified: s.Unverified, Founding: s.Founding, LossTerm: m.lossTerm,
		Restoring: s.Restoring, Rostered: m.latest.saved(), End: s.end(), Identity: id, Flags: m.opts.Peers,
		Idle: m.env.Now() - m.loadedSince, IdleEnd: m.loadedEnd, heardAt: m.env.Now(),
	}
	if q.Compare || a.mayBeCopied() && s.end().after(q.Have) {
		a.Log = &s
	}
	return a
}

// onAnswer takes a peer's answer. A peer sends its log only while the asker lacks as good a one, so an answer without a
// log keeps the one that came before it in the round.
func (r *recovery) onAnswer(peer int, a answer) {
	if a.Round != r.round {
		r.ask()
		return
	}
	if r.isOutsider(peer, &a) {
		r.outsiders[r.addrs[peer]] = true
		return
	}
	if r.isGivenUpBy(&a) { // the peers must greet it afresh, as one that knows of no roster
		r.givenUp, r.m.latest = r.m.latest.Index, Roster{}
		r.m.mesh.keep(nil)
		r.m.mesh.keep(r.addrs)
		r.newRound()
		return
	}
	old := r.answers[peer]
	if r.check != nil {
		r.check.hear(peer, &a, old == nil)
	}
	oldLogStands := old != nil && a.Cluster == old.Cluster && !old.Unverified
	if oldLogStands && a.Log == nil {
		a.Log = old.Log
	}
	r.answers[peer], a.heardAt = &a, r.m.env.Now()
	r.decide()
}

// isGivenUpBy reports whether an answer's log was restored since a roster that this member has only heard of.
func (r *recovery) isGivenUpBy(a *answer) bool {
	told := r.m.latest
	hearsay := told.saved() && !r.disk.rostersFrom(r.disk.end().Index)[0].saved()
	return hearsay && !a.Restoring && a.Cluster == told.Cluster && told.Index < a.Restored
}

// isOutsider reports whether an answer comes from another cluster, which now has the address of a former member.
func (r *recovery) isOutsider(peer int, a *answer) bool {
	roster, own := r.m.latest, r.identity.name()
	formerMember := roster.has(r.m.about.Addr) && !roster.has(r.addrs[peer])
	return formerMember && otherCluster(a.name(), own) && !slices.Contains(a.Replaces, own)
}

// obstacle says why the member can't join yet, or returns "". s is the answers as the cluster to join takes them.
func (r *recovery) obstacle(s survey, e electorate) string {
	best, committed, mostlyEmpty := s.best(), e.rosters[0], e.mostlyEmpty()
	unverified := r.names(func(a *answer) bool { return a != nil && a.Unverified })
	restoring := r.names(func(a *answer) bool { return a != nil && a.Restoring })
	switch {
	case r.check != nil && r.check.dispute != "":
		return r.check.dispute
	case e.leftOut:
		return "the cluster was restored without this controller: stop it, or empty its folder and add it with 'larkspur members'"
	case !committed.has(r.m.about.Addr):
		return notListed(r.m.about.Addr, committed)
	case !committed.saved() && !best.Empty() && len(best.Snapshot.GetMetadata().GetConfState().GetVoters()) != len(committed.Peers):
		return miscounted(best.Members(), len(committed.Peers))
	case s.count(func(a *answer) bool { return a.mayBeCopied() && a.End.after(best.end()) }) > 0:
		return "copying the log"
	case r.check == nil && e.vouched(s), r.m.opts.unguarded && !best.Empty():
		return ""
	case !e.complete():
		return "waiting to hear from " + r.silent(e)
	case restoring != "":
		return "waiting for " + restoring + " to finish its restore"
	case unverified != "":
		return "waiting for " + unverified + " to check a log of format 1 against the others'"
	case e.unshown:
		return "no controller's disk has the latest change of the controllers: restore a backup"
	case best.Empty() && s.count(func(a *answer) bool { return a.Damaged }) > 0:
		return "every controller's disk is empty or damaged: restore a backup"
	case best.Empty() && !r.m.opts.NewCluster:
		return "every controller's disk is empty: restore a backup, or start one of them as a new cluster"
	case !best.Empty() && !best.Founding && mostlyEmpty != nil:
		return fmt.Sprintf("%d of %d disks are empty or damaged, so saved versions may be gone: restore a backup", mostlyEmpty.count(isEmpty), len(mostlyEmpty))
	}
	return ""
}

// restartObstacle is like obstacle, and gives the word of Options.CheckRestart.
func (r *recovery) restartObstacle(cluster string, s survey, e electorate) string {
	best := s.best()
	if r.m.opts.CheckRestart == nil || !e.mostlyRecovering() {
		return ""
	}
	if r.restart.obstacle == nil || r.restart.cluster != cluster || r.restart.end != best.end() {
		r.restart = restartCheck{cluster, best.end(), r.m.opts.CheckRestart(&best)}
	}
	return r.restart.obstacle()
}

// names lists the addresses of the members whose answers match.
func (r *recovery) names(match func(*answer) bool) string { return r.namesAmong(r.answers, match) }

// flagged returns the answers of the members in Options.Peers, without those that only a log or a peer has named.
func (r *recovery) flagged() survey { return r.answers[:len(r.m.opts.Peers)] }

// namesAmong is like names, for the first few answers.
func (r *recovery) namesAmong(s survey, match func(*answer) bool) string {
	var names []string
	for peer, a := range s {
		if match(a) {
			names = append(names, r.addrs[peer])
		}
	}
	return strings.Join(names, ", ")
}

// silent lists the addresses of the voters that haven't answered.
func (r *recovery) silent(e electorate) string {
	var names []string
	for peer, addr := range r.addrs {
		if r.answers[peer] == nil && e.has(addr) {
			names = append(names, addr)
		}
	}
	return strings.Join(names, ", ")
}

func (r *recovery) decide() {
	if err := r.tryToJoin(); err != nil {
		r.m.fail(fmt.Errorf("recovering: %w", err))
	}
}

// tryToJoin joins if nothing stands in the way, and otherwise reports the first obstacle in the member's Status.
func (r *recovery) tryToJoin() error {
	m := r.m
	if r.check != nil {
		if disk, err := r.check.verdict(); err != nil {
			return err
		} else if disk != nil {
			r.disk, r.check = *disk, nil
			r.disk.Unverified = false
			if disk.Damaged {
				r.identity = Identity{}
			}
		}
	}
	r.survey()
	why, err := r.finishRestore()
	if err != nil {
		return err
	}
	cluster, ours := r.survey()
	e := r.electorate(cluster, ours)
	why = cmp.Or(why, r.strangerObstacle(cluster, ours, e), r.obstacle(ours, e), r.claimObstacle(cluster, ours),
		r.doubtObstacle(ours, e), r.restartObstacle(cluster, ours, e))
	if why != "" {
		m.setStatus(Status{Term: r.disk.Term, Leader: NoLeader, Recovering: why})
		return nil
	}
	return r.join(cluster, ours, e)
}

// join ends the recovery with the best of the logs.
func (r *recovery) join(cluster string, ours survey, e electorate) error {
	m, s, committed := r.m, ours.best(), e.rosters[0]
	r.timer.Set(node.Never)
	if s.Empty() {
		s = Found(len(committed.Peers), 1, nil)
	}
	s.Commit = max(s.Commit, committed.Index)
	m.id, m.latest = committed.at(m.about.Addr).ID, Roster{} // what it was told may have been another cluster's, or given up
	m.learn(committed)
	// The member may have voted in this term. A vote for itself, which it never asks for, keeps it from voting again.
	s.Term, s.Vote = max(s.Term, ours.term()), m.id
	m.lossTerm = e.lossTerm(s.Term)
	s.Restoring = false
	if ours.count(func(a *answer) bool { return a.Log != nil && a.End == s.end() && a.name() != "" }) > 0 {
		m.named = cluster
	}
	for _, a := range ours {
		if a != nil && a.Idle > 0 && s.reaches(a.IdleEnd) && m.opts.OnIdleLog != nil {
			m.opts.OnIdleLog(new(s.upTo(a.IdleEnd.Index)), a.Idle+m.env.Now()-a.heardAt)
		}
	}
	if err := m.save(s); err != nil {
		return err
	}
	if err := m.join(s); err != nil || m.raft == nil {
		return err
	}
	m.noteLeadership()
	return nil
}
