package consensus

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

var schedules = flag.Uint64("schedules", 80, "how many random fault schedules to run")

// chaos plays one random schedule, in which fewer than half of the members have lost data at any one time.
type chaos struct {
	*cluster
	rand     *rand.Rand
	copies   [][]*MemoryDisk // by member, the first one empty
	damaged  []bool
	mostLost int // how many may be damaged at once
	refused  []string
}

func playSchedule(t testing.TB, seed uint64, unguarded bool) *cluster {
	members := 3 + 2*int(seed%2)
	c := &chaos{cluster: boot(t, seed, members), rand: rand.New(rand.NewPCG(seed, 0)), damaged: make([]bool, members), mostLost: members / 2}
	c.awaitAgreement()
	c.unguarded = unguarded
	for range members {
		c.copies = append(c.copies, []*MemoryDisk{{}})
	}
	for step := range 400 {
		c.work()
		// Gaps from well under a hop to over an election, so that faults land inside every exchange.
		c.world.RunFor(100 * time.Microsecond << c.rand.IntN(15))
		c.disturb(step)
	}
	c.heal()
	c.judge()
	return c.cluster
}

func (c *chaos) heal() {
	c.world.RunFor(longestFault)
	for i, s := range c.seats {
		if !s.up() {
			c.start(i)
		}
	}
	c.world.RunFor(5 * time.Second)
}

func (c *chaos) judge() {
	c.mustSave(1)
	c.awaitAgreement()
	for _, content := range c.refused {
		if slices.Contains(c.history, content) {
			c.violate("%q was saved, though its proposer was told otherwise", content)
		}
	}
}

// work has everyone who claims to lead propose and confirm.
func (c *chaos) work() {
	for i, s := range c.seats {
		if !s.up() || !s.Status().Leading {
			continue
		}
		for range c.rand.IntN(5) {
			content := fmt.Sprint("content ", c.proposed+1)
			c.propose(i, func(err error) {
				if errors.Is(err, ErrNotLeader) {
					c.refused = append(c.refused, content)
				}
			})
		}
		saved, own := len(c.history), s.versions
		s.Confirm(func(err error) {
			if err == nil && len(own.list) < saved {
				c.violate("member %d confirmed version %d after %d was saved", i, len(own.list), saved)
			}
		})
	}
}

const longestFault = 4 * time.Second

func (c *chaos) disturb(id int) {
	lost := 0
	for i, s := range c.seats {
		c.damaged[i] = c.damaged[i] && !s.joined()
		if c.damaged[i] {
			lost++
		}
	}
	i := c.rand.IntN(len(c.seats))
	s, end := c.seats[i], c.world.Now()+longestFault>>c.rand.IntN(8)
	if !s.up() {
		if c.rand.IntN(2) == 0 && (c.damaged[i] || lost < c.mostLost) {
			s.disk, c.damaged[i] = c.copies[i][c.rand.IntN(len(c.copies[i]))].Copy(), true
		}
		c.start(i)
		return
	}
	switch n := s.node; c.rand.IntN(24) {
	case 0, 1:
		n.Kill()
	case 2:
		s.Stop(n.Exit)
	case 3:
		n.Pause()
		c.world.At(end, n.Resume)
	case 4, 5, 6:
		rule := cut.Rule{ID: id}
		if c.rand.IntN(3) > 0 {
			rule.Peers = []node.Peer{{Role: node.Controller, Name: c.peers[c.rand.IntN(len(c.peers))]}}
		}
		n.Cut(rule)
		c.world.At(end, func() { n.Heal(id) })
	case 7:
		c.copies[i] = append(c.copies[i], s.disk.Copy())
	case 8:
		s.Yield()
	}
}

func TestRandomSchedules(t *testing.T) {
	long.Test(t)
	var versions, terms int
	for seed := range *schedules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := playSchedule(t, seed, false)
			versions, terms = versions+len(c.history), terms+len(c.leaders)
		})
	}
	t.Logf("%d versions under %d leaders", versions, terms)
}

func TestRandomSchedulesBreakPlainRaft(t *testing.T) {
	for seed := range *schedules {
		if problem := breakPlainRaft(t, seed); strings.Contains(problem, "is both") || strings.Contains(problem, "out of range") {
			t.Logf("seed %d: %.200s", seed, problem)
			return
		}
	}
	t.Error("the schedules are too gentle to need the recovery")
}

func breakPlainRaft(t *testing.T, seed uint64) (problem string) {
	defer func() {
		if p := recover(); p != nil {
			problem = fmt.Sprint(p)
		}
	}()
	return fmt.Sprint(playSchedule(panicking{t}, seed, true).violations)
}

// panicking lets a test look at failures instead of having them.
type panicking struct{ testing.TB }

func (panicking) Cleanup(func())            {}
func (panicking) Fatal(args ...any)         { panic(args) }
func (panicking) Fatalf(f string, _ ...any) { panic(f) }

func TestScheduleRepeatsFromItsSeed(t *testing.T) {
	if a, b := playSchedule(t, 7, false), playSchedule(t, 7, false); !slices.Equal(a.trace, b.trace) {
		t.Error("two runs of one seed differ")
	}
}
