package consensus

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
	"larkspur/lab/cut"
)

// loseDisk plays the case that breaks plain Raft: C is down, A and B save a version, A goes down, B returns with an
// empty or old disk, and C returns. If those two find a leader, it saves something too. It returns A.
func loseDisk(c *cluster, empty bool) int {
	c.mustSave(1)
	c.awaitAgreement()
	a := c.leader()
	b, third := (a+1)%3, (a+2)%3
	disk := c.seats[b].disk.Copy()
	if empty {
		disk = new(MemoryDisk)
	}
	c.kill(third)
	c.mustSave(1)
	c.kill(a, b)
	c.seats[b].disk = disk
	c.start(b, third)
	c.world.RunFor(time.Minute)
	if c.leader() >= 0 {
		c.mustSave(1)
	}
	return a
}

func TestLostDisk(t *testing.T) {
	for _, empty := range []bool{true, false} {
		c := boot(t, 1, 3)
		a := loseDisk(c, empty)
		if why := c.seats[(a+1)%3].Status().Recovering; c.leader() >= 0 || !strings.Contains(why, c.peers[a]) {
			t.Errorf("leader %d and status %q; want no leader, and a wait for %s", c.leader(), why, c.peers[a])
		}
		c.start(a)
		c.mustSave(1)
		c.awaitAgreement()
		if len(c.history) != 3 {
			t.Errorf("versions: %q, want three", c.history)
		}
	}
}

func TestLostDiskBreaksPlainRaft(t *testing.T) {
	for _, empty := range []bool{true, false} {
		c := boot(t, 1, 3)
		c.unguarded = true
		loseDisk(c, empty)
		if len(c.violations) == 0 || !strings.Contains(c.violations[0], "version 2 is both") {
			t.Errorf("violations: %q, want two contents for version 2", c.violations)
		}
		c.violations = nil
	}
}

func TestAllRestartWithoutAnOperator(t *testing.T) {
	for _, members := range []int{1, 3, 5} {
		c := boot(t, 1, members)
		c.mustSave(2)
		for i := range members {
			c.kill(i)
		}
		for i := range members {
			c.world.RunFor(3 * time.Second)
			c.start(i)
		}
		c.mustSave(1)
		c.awaitAgreement()
		if len(c.history) != 3 {
			t.Errorf("%d members: versions %q, want three", members, c.history)
		}
	}
}

// The leader remembers how much of its log a follower has, and Raft panics when told to commit past the end of its own.
func TestReplacingEveryMemberInTurn(t *testing.T) {
	c := boot(t, 1, 3)
	for i, s := range c.seats {
		c.mustSave(2)
		c.awaitAgreement()
		c.kill(i)
		s.disk = new(MemoryDisk)
		c.launch(i, true) // a forgotten flag does no harm
		c.awaitAgreement()
	}
	if len(c.history) != 6 {
		t.Errorf("versions: %q, want six", c.history)
	}
}

func TestFiveRecoverWithOneGoneForGood(t *testing.T) {
	c := boot(t, 1, 5)
	c.mustSave(1)
	c.kill(0, 1)
	c.seats[1].disk = new(MemoryDisk)
	c.start(1)
	started := c.world.Now()
	c.await("recovery", c.seats[1].joined)
	if took := c.world.Now() - started; took < ballotLife {
		t.Errorf("it joined after %v, while the silent member could still count a vote that it has forgotten", took)
	}
	c.kill(2)
	c.mustSave(1) // which takes the recovered member
}

// The silent leader may count an acknowledgement that the member has forgotten, for an entry that no one else has yet.
func TestFollowersAloneCannotVouch(t *testing.T) {
	c := boot(t, 1, 5)
	c.mustSave(1)
	leader := c.seats[c.leader()].node
	i := (c.leader() + 1) % 5
	c.kill(i)
	c.seats[i].disk = new(MemoryDisk)
	leader.Cut(cut.Rule{Peers: []node.Peer{c.seats[i].node.Self()}})
	c.start(i)
	c.world.RunFor(time.Minute)
	if c.seats[i].joined() {
		t.Error("it joined without hearing from the leader")
	}
	leader.Heal(0)
	c.awaitAgreement()
}

// A sleeps while B and C save a version without it. B returns with an old disk, and finds A, which still thinks it leads.
func TestDeposedLeaderAloneCannotVouch(t *testing.T) {
	c := boot(t, 1, 3)
	c.mustSave(1)
	c.awaitAgreement()
	a := c.leader()
	b, third := (a+1)%3, (a+2)%3
	old := c.seats[b].disk.Copy()
	c.seats[a].node.Pause()
	c.seats[a].node.Cut(cut.Rule{})
	// No election until their connections to A have timed out, or A would find the new term waiting in its sockets.
	c.seats[b].node.Cut(cut.Rule{})
	c.world.RunFor(5 * time.Second)
	c.seats[b].node.Heal(0)
	c.world.RunFor(5 * time.Second)
	if err := c.save(c.seats[b].Status().Leader); err != nil {
		t.Fatal(err)
	}
	c.kill(b, third)
	c.seats[b].disk = old
	c.start(b)
	c.world.RunFor(5 * time.Second)
	c.seats[a].node.Heal(0)
	c.seats[a].node.Resume()
	c.world.RunFor(quorumCheck / 2)
	if err := c.save(a); err == nil || c.seats[b].joined() {
		t.Errorf("B took A's word, and A's proposal gave %v", err)
	}
	c.start(third)
	c.awaitAgreement()
}

func TestForgottenVoteIsNotGivenAgain(t *testing.T) {
	const term = 9
	c := boot(t, 1, 3)
	c.mustSave(1)
	c.kill(0, 1, 2)
	// Member 0 had campaigned, and member 1 may have voted for it before losing its disk.
	c.seats[0].disk.state.Term, c.seats[0].disk.state.Vote = term, raftID(0)
	c.seats[1].disk = new(MemoryDisk)
	c.start(0, 1, 2)
	s := c.seats[1]
	c.await("recovery", s.joined)
	s.step(&pb.Message{
		Type: pb.MsgVote.Enum(), From: new(raftID(2)), To: new(raftID(1)),
		Term: new(uint64(term)), LogTerm: new(uint64(term - 1)), Index: new(uint64(100)),
	})
	if s.disk.state.Vote == raftID(2) {
		t.Errorf("it voted for a second candidate in term %d", s.disk.state.Term)
	}
}

// closeWatcher is a connection's handler that notes its end.
type closeWatcher struct{ closed bool }

func (*closeWatcher) Opened(node.Conn)              {}
func (*closeWatcher) Frame(node.Conn, byte, []byte) {}
func (w *closeWatcher) Closed(node.Conn, error)     { w.closed = true }

func TestGreetingClosesThePreviousLifesConnection(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.start(0)
	var lives [2]closeWatcher
	for i := range lives {
		conn := c.world.Start(node.Peer{Role: node.Controller, Name: c.peers[1]}).Dial(c.peers[0], node.Controller, &lives[i])
		checked.SendJSON(conn, kindHello, hello{From: 1, To: 0, Members: 3})
		c.world.RunFor(time.Second)
	}
	if !lives[0].closed || lives[1].closed {
		t.Errorf("closed: %v, want only the first", lives)
	}
}

func TestLateBallotsAreNotCounted(t *testing.T) {
	c := boot(t, 1, 3)
	c.world.RunFor(time.Second)
	c.kill(c.leader())
	var candidate *seat
	c.await("candidate", func() bool {
		for _, s := range c.seats {
			if s.up() && s.ballot.opened == s.node.Now() {
				candidate = s
			}
		}
		return candidate != nil
	})
	term := candidate.Status().Term
	candidate.node.Pause()
	c.world.RunFor(ballotWait)
	candidate.node.Resume()
	c.awaitLeader()
	if _, led := c.leaders[term]; led {
		t.Errorf("term %d was won with a vote whose giver may since have restarted and forgotten it", term)
	}
}

func TestEmptyDisksWaitForTheOperator(t *testing.T) {
	for wiped, want := range map[int]string{2: "2 of 3 disks are empty", 3: "every controller's disk is empty"} {
		c := boot(t, 1, 3)
		c.mustSave(2)
		backup := c.seats[c.leader()].versions.Snapshot()
		c.kill(0, 1, 2)
		for i := range wiped {
			c.seats[i].disk = new(MemoryDisk)
		}
		c.start(0, 1, 2)
		c.world.RunFor(time.Minute)
		for i, s := range c.seats {
			if why := s.Status().Recovering; !strings.Contains(why, want) {
				t.Errorf("member %d says %q, want %q", i, why, want)
			}
		}

		const epoch = 1 << 40
		c.kill(0)
		if err := c.seats[0].disk.Save(Found(3, epoch, backup)); err != nil {
			t.Fatal(err)
		}
		c.start(0)
		c.mustSave(1)
		c.awaitAgreement()
		if term := c.seats[0].Status().Term; term <= epoch || len(c.history) != 3 {
			t.Errorf("after the restore: term %d and versions %q", term, c.history)
		}
		for i, s := range c.seats {
			if s.disk.state.Founding {
				t.Errorf("member %d would still vouch for empty disks", i)
			}
		}
	}
}

func TestNewClusterWaitsForEveryMember(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.launch(0, true)
	c.start(1, 2)
	c.seats[2].node.Cut(cut.Rule{})
	c.world.RunFor(time.Minute)
	if c.seats[0].joined() || c.seats[1].joined() {
		t.Fatal("two empty members founded a cluster, though the third might hold an older one")
	}
	c.seats[2].node.Heal(0)
	c.mustSave(1)
}

// B forgets that it has acknowledged version 2, and hears from C before C gets it. The leader saves it, loses its disk,
// and only then answers B. Put together, those answers lack version 2, and B, D and E would be a majority without it.
func TestAnswersFromDifferentMomentsDoNotCount(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		c := boot(t, seed, 5)
		c.mustSave(1)
		c.awaitAgreement()
		l := c.leader()
		b, third, d, e := (l+1)%5, (l+2)%5, (l+3)%5, (l+4)%5
		sever := func(id, from int, to ...int) {
			rule := cut.Rule{ID: id}
			for _, i := range to {
				rule.Peers = append(rule.Peers, node.Peer{Role: node.Controller, Name: c.peers[i]})
			}
			c.seats[from].node.Cut(rule)
		}
		sever(1, l, third)
		sever(2, l, d, e)
		saved := false
		c.propose(l, func(err error) { saved = err == nil })
		c.world.RunFor(20 * time.Millisecond)
		c.kill(b)
		c.seats[b].disk = new(MemoryDisk)
		sever(3, l, b)
		c.start(b)
		c.world.RunFor(50 * time.Millisecond)
		sever(4, third, b, d, e)
		c.seats[l].node.Heal(1)
		c.world.RunFor(50 * time.Millisecond)
		c.kill(l)
		c.seats[l].disk = new(MemoryDisk)
		sever(5, third, l)
		c.start(l)
		c.world.RunFor(20 * time.Second)
		if !saved || c.seats[b].joined() || c.leader() >= 0 {
			t.Errorf("seed %d: version 2 saved: %v; B joined: %v; leader: %d", seed, saved, c.seats[b].joined(), c.leader())
		}
		c.seats[third].node.Heal(4)
		c.seats[third].node.Heal(5)
		c.mustSave(1)
		c.awaitAgreement()
		if len(c.history) != 3 {
			t.Errorf("seed %d: versions %q, want three", seed, c.history)
		}
	}
}

func TestOnlyARestartOfAMajorityCastsDoubt(t *testing.T) {
	for seed := range uint64(20) {
		c := boot(t, seed, 5)
		c.mustSave(1)
		restart := func(members ...int) bool {
			c.kill(members...)
			c.start(members...)
			c.awaitAgreement()
			return c.seats[c.awaitLeader()].MayHaveLostCommands()
		}
		if l := c.leader(); restart(l, (l+1)%5) {
			t.Errorf("seed %d: doubt after a minority restarted", seed)
		}
		c.mustSave(1)
		// The next leader may be one of the two that stayed up, or may have restarted again since.
		if l := c.leader(); !restart(l, (l+1)%5, (l+2)%5) || !restart(c.leader()) {
			t.Errorf("seed %d: no doubt after a majority restarted", seed)
		}
		c.mustSave(1)
		if restart(c.leader()) {
			t.Errorf("seed %d: the doubt outlasted a saved command", seed)
		}
	}
}
