package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

// court is a pool of real servers that end batches as they are told to, and a record of what each has said of a query alone.
type court struct {
	*rig
	machines int
	ruling   func(seat int, shopper uint64) wire.BatchEnd
	said     map[uint64][]word // by shopper, which is the query's index
	control  bool              // the batch that is being ruled on is one, so no cache has its rows
}

type word struct {
	seat int
	end  wire.BatchEnd
}

type judge struct {
	cutShy
	court *court
	seat  int
}

func (g judge) Start(j *worker.Job) {
	g.court.control = j.Control
	for _, p := range j.Parts {
		end := g.court.ruling(g.seat, p.Shopper)
		if end == wire.Scored {
			continue
		}
		if len(j.Parts) == 1 {
			g.court.said[p.Shopper] = append(g.court.said[p.Shopper], word{g.seat, end})
		}
		err := worker.Fail(end, fmt.Errorf("the reason for end %d", end))
		g.env.NewTimer(func() { j.Finish(g.env.Now(), err) }).Set(g.env.Now() + ms)
		return
	}
	g.Backend.Start(j)
}

// newCourt spreads that many machines over one cell or two. Every trial batch is scored.
func newCourt(t *testing.T, seed uint64, cells, machines int, ruling func(seat int, shopper uint64) wire.BatchEnd, changes ...func(*config.Snapshot)) *court {
	c := &court{rig: newServers(t, seed, policy.Default, 0, &habits{fatal: new(fatality)}), machines: machines, said: map[uint64][]word{}}
	c.ruling = func(seat int, shopper uint64) wire.BatchEnd {
		if shopper == wire.Trial(1).Shopper {
			return wire.Scored
		}
		return ruling(seat, shopper)
	}
	c.snapshot.Membership.Cells = cells
	c.snapshot.Membership.Version++
	for _, change := range changes {
		change(&c.snapshot)
	}
	c.publish()
	seat := -1
	c.addBackends(map[string]int{"cpu": machines}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		seat++
		return judge{cutShy{Backend: b, env: env}, c, seat}
	})
	c.world.RunFor(5 * time.Second)
	return c
}

// warm has every cell score some queries, so that each has rows for a control, and returns how many it has sent.
func (c *court) warm() int {
	ruling := c.ruling
	c.ruling = func(int, uint64) wire.BatchEnd { return wire.Scored }
	c.offer(20, time.Second, 20)
	warmed := uint64(len(c.sent))
	c.ruling = func(seat int, shopper uint64) wire.BatchEnd {
		if shopper < warmed {
			return wire.Scored
		}
		return ruling(seat, shopper)
	}
	return len(c.sent)
}

// seats counts the machines that have ended a query, sent alone, in one of those ways.
func (c *court) seats(query int, ends ...wire.BatchEnd) int {
	seats := map[int]bool{}
	for _, w := range c.said[uint64(query)] {
		if slices.Contains(ends, w.end) {
			seats[w.seat] = true
		}
	}
	return len(seats)
}

// checkVerdicts holds each invalid query and each model error to the machines' own words.
func (c *court) checkVerdicts(what string) {
	c.t.Helper()
	needed := min(2, c.machines)
	for i, s := range c.sent {
		var seats int
		switch s.result.Outcome {
		case wire.Invalid:
			seats = c.seats(i, wire.Rejected)
		case wire.ModelError:
			seats = c.seats(i, wire.Rejected, wire.Erred) * min(1, c.seats(i, wire.Erred))
		default:
			continue
		}
		if seats < needed || !strings.Contains(string(s.result.Body), "the reason for end") {
			c.t.Errorf("%s: query %d is %v (%s), and the machines said %v", what, i, s.result.Outcome, s.result.Body, c.said[uint64(i)])
		}
	}
}

func (c *court) checkAtRest(what string) {
	c.t.Helper()
	c.world.RunFor(3 * time.Second)
	for name, s := range c.summaries {
		if s.Waiting+s.InFlight != 0 {
			c.t.Errorf("%s: at rest, %s has %d queries and %d batches open", what, name, s.Waiting, s.InFlight)
		}
	}
}

func TestAQueryEndsAsEveryMachineEndsItWhereverTheMachinesAre(t *testing.T) {
	t.Parallel()
	ends := [10]wire.BatchEnd{3: wire.Rejected, 7: wire.Erred}
	outcomes := [10]wire.Outcome{3: wire.Invalid, 7: wire.ModelError}
	for cells := 1; cells <= 2; cells++ {
		for machines := 1; machines <= 5; machines++ {
			what := fmt.Sprintf("%d machines in %d cells", machines, cells)
			c := newCourt(t, 1, cells, machines, func(_ int, shopper uint64) wire.BatchEnd { return ends[shopper%10] })
			first := c.warm()
			c.offer(30*float64(machines), 3*time.Second, 5, 20)
			hearings := cells * (4 + 3) // at once, and one for each second
			for i := first; i < len(c.sent); i++ {
				s, calls, most := c.sent[i], len(c.said[uint64(i)]), 2
				if s.result.Outcome == wire.Invalid && machines > 2 {
					most = 3 + (cells-1)*min(1, machines-3) // a cell knows only that the one before it had a witness
				}
				if calls > most && s.result.Outcome == wire.Invalid && calls <= machines && hearings > 0 {
					hearings, calls = hearings-1, most
				}
				if s.result.Outcome != outcomes[i%10] || calls > most {
					t.Errorf("%s: query %d ended as %v after %v: %.80q", what, i, s.result.Outcome, c.said[uint64(i)], s.result.Body)
				}
			}
			c.checkVerdicts(what)
			c.checkAtRest(what)
		}
	}
}

// Some machines are sick from the start, and some fall sick later, each in its own way and for some of the queries.
func TestNoQueryIsJudgedOnOneMachinesWord(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 2))
		cells, machines := 1+random.IntN(2), 2+random.IntN(5)
		sick, from, every := 1+random.IntN(machines-1), uint64(random.IntN(2)*100), uint64(1+random.IntN(3))
		c := newCourt(t, seed, cells, machines, func(seat int, shopper uint64) wire.BatchEnd {
			if seat >= sick || shopper < from || shopper%every != 0 {
				return wire.Scored
			}
			return []wire.BatchEnd{wire.Rejected, wire.Erred}[(seed>>seat)&1]
		})
		what := fmt.Sprintf("seed %d, with %d of %d machines sick in %d cells", seed, sick, machines, cells)
		if share := c.offer(40, 6*time.Second, 5, 20); sick == 1 && share < 1 {
			t.Errorf("%s: %.3f are in time", what, share)
		}
		c.checkVerdicts(what)
		c.checkAtRest(what)
	}
}

func TestAListedVersionsSecondMachineIsFoundInAnotherCell(t *testing.T) {
	t.Parallel()
	for listed := 1; listed <= 2; listed++ {
		c := newCourt(t, 1, 2, 2, func(seat int, shopper uint64) wire.BatchEnd {
			if shopper%10 == 3 || (seat == 0 && shopper%10 == 7) {
				return wire.Rejected
			}
			return wire.Scored
		}, func(s *config.Snapshot) {
			s.Membership.Layouts = map[string]config.Layout{}
			for _, name := range []string{twotower.Model.Name, "idle"}[:listed] {
				tag, kind := name+"/1", s.Catalog.Types[0]
				kind.Name = catalog.Tagged(kind.Name, tag)
				s.Catalog.Types, s.Membership.Layouts[tag] = append(s.Catalog.Types, kind), config.Layout{Cells: 2}
				s.Models = append(s.Models, config.Model{Name: name, Workload: &s.Workload, Versions: []config.ModelVersion{{Version: "1", Tag: tag, Weight: config.WholeWeight}}})
			}
		})
		first := c.warm()
		c.offer(40, 5*time.Second, 20)
		for i, s := range c.sent {
			if want := [10]wire.Outcome{3: wire.Invalid}[i%10]; i >= first && s.result.Outcome != want {
				t.Errorf("%d models: query %d ended as %v after %v", listed, i, s.result.Outcome, c.said[uint64(i)])
			}
		}
		if c.working("a") != 1 || c.working("b") != 1 {
			t.Errorf("%d models: the cells have %d and %d machines", listed, c.working("a"), c.working("b"))
		}
		c.checkVerdicts(fmt.Sprint(listed, " models"))
	}
}

func TestTwoMachinesThatFallSickTogetherMakeNoQueryInvalid(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c := newCourt(t, seed, 1+int(seed%2), 6, func(seat int, _ uint64) wire.BatchEnd {
			if seat < 2 {
				return wire.Rejected
			}
			return wire.Scored
		})
		c.offer(100, time.Second, 20)
		for i, s := range c.sent {
			if s.result.Outcome == wire.Invalid {
				t.Errorf("seed %d: query %d is invalid after %v", seed, i, c.said[uint64(i)])
			}
		}
		if share := c.offer(100, 3*time.Second, 20); share < 1 || c.working("a")+c.working("b") != 4 {
			t.Errorf("seed %d: after a second, %.3f are in time, on %d and %d machines", seed, share, c.working("a"), c.working("b"))
		}
		c.checkVerdicts(fmt.Sprint("seed ", seed))
	}
}

func TestEveryQueryEndsAndIsFreedHoweverItsBatchesEnd(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 3))
		failing := 1 + random.IntN(30) // in a hundred
		c := newCourt(t, seed, 1+random.IntN(2), 1+random.IntN(12), func(int, uint64) wire.BatchEnd {
			switch {
			case random.IntN(400) == 0:
				return wire.Unsent + wire.BatchEnd(random.IntN(4))
			case random.IntN(100) < failing:
				return wire.Expired + wire.BatchEnd(random.IntN(4))
			}
			return wire.Scored
		})
		c.offer(100, 3*time.Second, 1, 20, 300, 2500)
		for i, s := range c.sent {
			if s.result == nil || s.took > 2*serverDeadline {
				t.Fatalf("seed %d: query %d has no outcome within two deadlines", seed, i)
			}
		}
		c.checkAtRest(fmt.Sprint("seed ", seed))
	}
}

func TestAModelErrorSpendsItsIDAndIsOneMiss(t *testing.T) {
	t.Parallel()
	for cells := 1; cells <= 2; cells++ {
		c := newCourt(t, 1, cells, 2, func(int, uint64) wire.BatchEnd { return wire.Erred })
		first := c.send(0, "same", 20, serverDeadline, "a")
		var errors, misses, missed uint64
		for range 8 {
			clear(c.summaries)
			c.world.RunFor(250 * ms)
			for _, s := range c.summaries {
				errors, misses = errors+s.Outcomes[wire.ModelError], misses+s.Misses[wire.MissModelFailed]
				for _, o := range s.Offered {
					missed += o.Missed
				}
			}
		}
		again := c.send(0, "same", 20, serverDeadline, "b")
		c.world.RunFor(time.Second)
		if got := [2]wire.Outcome{c.sent[first].result.Outcome, c.sent[again].result.Outcome}; got != [2]wire.Outcome{wire.ModelError, wire.Duplicate} {
			t.Errorf("%d cells: the outcomes are %v", cells, got)
		}
		if errors != 1 || misses != 1 || missed != 1 {
			t.Errorf("%d cells: the summaries have %d model errors, %d misses of that cause, and %d in all", cells, errors, misses, missed)
		}
	}
}
