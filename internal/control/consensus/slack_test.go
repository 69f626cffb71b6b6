package consensus

import (
	"fmt"
	"testing"
	"time"

	"larkspur/lab/known"
)

// slowDisk blocks its member in each save, for the seat's saveTime.
type slowDisk struct {
	Disk
	seat *seat
}

func (d slowDisk) Save(change State) error {
	d.seat.node.Block(d.seat.saveTime)
	return d.Disk.Save(change)
}

// bootOnCores is boot on a host, where a blocked member's clock runs on.
func bootOnCores(t *testing.T, seed uint64, members int) *cluster {
	c := newCluster(t, seed, members)
	c.world.Main().SetCores(members)
	for i := range members {
		c.launch(i, true)
	}
	c.awaitLeader()
	c.world.RunFor(time.Second + time.Duration(seed)*37*time.Millisecond)
	return c
}

// saveWithin proposes to whoever leads until a command is saved, and returns how many proposals that took.
func (c *cluster) saveWithin(limit time.Duration) (tries int) {
	c.t.Helper()
	for end, saved := c.world.Now()+limit, false; !saved; tries++ {
		ended := false
		if c.world.RunUntil(end-c.world.Now(), func() bool { return c.leader() >= 0 }) {
			i := c.leader()
			c.seats[i].node.Post(func() { c.propose(i, func(err error) { saved, ended = err == nil, true }) })
		}
		if !c.world.RunUntil(end-c.world.Now(), func() bool { return ended }) {
			c.t.Fatalf("nothing was saved in %v; last changes: %q", limit, c.trace[max(0, len(c.trace)-12):])
		}
	}
	return tries
}

func TestChangesAreSavedOnSlowDisks(t *testing.T) {
	for _, shape := range []struct{ members, quick int }{{3, 0}, {3, 1}, {5, 0}, {5, 2}} {
		for _, sync := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, time.Second, 4 * time.Second} {
			t.Run(fmt.Sprintf("%+v, %v a sync", shape, sync), func(t *testing.T) {
				for seed := range uint64(20) {
					c, save := bootOnCores(t, seed, shape.members), 2*sync
					for _, s := range c.seats[shape.quick:] {
						s.saveTime = save
					}
					limit := 5*time.Second + 15*save
					c.saveWithin(limit) // the members learn of the slowness, which may cost an election
					c.saveWithin(limit)
					for range 5 {
						if tries := c.saveWithin(time.Second + 4*save); tries > 1 {
							t.Fatalf("seed %d: a change took %d tries", seed, tries)
						}
					}
					c.kill(c.leader())
					c.saveWithin(limit)
					for i := range c.seats { // all start again, and know nothing of the slowness
						c.kill(i)
						c.start(i)
					}
					c.saveWithin(limit)
				}
			})
		}
	}
}

func TestOneStuckDiskEarnsNoSlack(t *testing.T) {
	for seed := range uint64(20) {
		c := bootOnCores(t, seed, 3)
		stuck := c.leader()
		c.seats[stuck].saveTime = 2 * time.Minute
		c.seats[stuck].node.Post(func() { c.propose(stuck, func(error) {}) })
		if !c.world.RunUntil(2500*time.Millisecond, func() bool { return len(c.leaders) > 1 }) {
			t.Fatalf("seed %d: the stuck leader wasn't replaced", seed)
		}
		c.world.RunFor(2*time.Minute + 5*time.Second)
		if slack := c.seats[(stuck+1)%3].Slack(); slack != 0 {
			t.Errorf("seed %d: the slack is %v", seed, slack)
		}
	}
}

func TestSlackEndsWithItsCause(t *testing.T) {
	c := bootOnCores(t, 1, 3)
	for _, s := range c.seats {
		s.saveTime = time.Second
	}
	c.saveWithin(20 * time.Second)
	c.kill((c.leader() + 1) % 3) // what it last reported must lapse too
	c.world.RunFor(slowSaveLife + 10*time.Second)
	if slack := c.seats[c.leader()].Slack(); slack != 0 {
		t.Errorf("the slack is still %v", slack)
	}
}

// Of five members, the candidate needs two votes. It gets one in time, from a voter that then dies, and one late.
func TestVotesOfDifferentBallotsDoNotAddUp(t *testing.T) {
	for seed := range uint64(10) {
		c := bootOnCores(t, seed, 5)
		for _, saveTime := range []time.Duration{2 * ballotLife, 0} { // the slack outlasts the slow saves
			for _, s := range c.seats {
				s.saveTime = saveTime
			}
			c.saveWithin(time.Minute)
			c.saveWithin(time.Minute)
			c.world.RunFor(5 * time.Second)
		}
		old := c.leader()
		candidate, quick, slow := (old+1)%5, (old+2)%5, (old+3)%5
		c.kill((old + 4) % 5)
		c.seats[slow].saveTime = 2 * ballotLife
		term := c.seats[old].Status().Term + 1
		c.seats[candidate].AskToLead()
		c.await("candidate", func() bool { return c.seats[candidate].stored.Term == term })
		c.kill(old)
		c.await("vote", func() bool { return len(c.seats[candidate].ballot.votes) == 1 })
		c.kill(quick)
		c.world.RunFor(10 * time.Second)
		if _, led := c.leaders[term]; led || c.seats[candidate].ballot.number == 0 {
			t.Fatalf("seed %d: the leaders are %v, after %d more ballots", seed, c.leaders, c.seats[candidate].ballot.number)
		}
	}
}

func TestDisksThatAllSlowDownAtOnceCostNoElection(t *testing.T) {
	for _, members := range []int{3, 5} {
		for _, save := range []time.Duration{time.Second, 2 * time.Second, 8 * time.Second} {
			for seed := range uint64(20) {
				c := bootOnCores(t, seed, members)
				for _, s := range c.seats {
					s.saveTime = save
				}
				c.saveWithin(2*save + 1500*time.Millisecond)
				if len(c.leaders) > 1 {
					t.Fatalf("seed %d, %d members, %v a save: the leaders were %v", seed, members, save, c.leaders)
				}
			}
		}
	}
}

func TestKnownIssueAChangeIsSavedWithin10sOfTheFollowersDisksSlowingDown(t *testing.T) {
	known.Issue(t, "the leader takes their silence for a partition, and each step of the election takes a slow save")
	for _, freezes := range []bool{false, true} {
		for seed := range uint64(20) {
			c := bootOnCores(t, seed, 3)
			first := c.leader()
			for i, s := range c.seats {
				if i != first {
					s.saveTime = 2 * time.Second
				} else if freezes {
					s.saveTime = time.Minute
				}
			}
			c.saveWithin(10 * time.Second)
		}
	}
}
