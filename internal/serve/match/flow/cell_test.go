package flow_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/serve/match"
	"larkspur/internal/serve/match/flow"
	"larkspur/lab/scenario"
)

// sleepers is a Sink whose machines each have a sleeper as their Owner. It counts the batches that find a slot idle.
type sleepers struct {
	now                     time.Duration
	running                 []running
	batches, woken, dropped int
	// writes counts the turns in which each machine got batches, and wrote holds its latest.
	writes, products int
	wrote            map[*match.Machine]time.Duration
}

type sleeper struct {
	speed float64
	frees []time.Duration // of each slot
}

type running struct {
	machine    *match.Machine
	ticket     match.Ticket
	start, end time.Duration
}

func (s *sleepers) Drop(match.Part) { s.dropped++ }

func (s *sleepers) Send(m *match.Machine, parts []match.Part) {
	box, _ := m.Owner.(*sleeper)
	slot := slices.Index(box.frees, slices.Min(box.frees))
	size, start := 0, max(s.now, box.frees[slot])
	for _, p := range parts {
		size += p.Count
	}
	s.batches++
	if start == s.now {
		s.woken++
	}
	s.products += size
	if s.wrote[m] != s.now {
		s.writes, s.wrote[m] = s.writes+1, s.now
	}
	took := time.Duration(box.speed * float64(m.Type.Curve.Time(size)))
	box.frees[slot] = start + took
	s.running = append(s.running, running{m, m.Book(s.now, size, 1), start, start + took})
}

// playLargeCell offers a cell of the peak that share of its limit, and counts the batches of the last three seconds.
func playLargeCell(t *testing.T, load float64) *sleepers {
	t.Helper()
	return playCell(t, largeCell, load)
}

func playCell(t *testing.T, counts []int, load float64) *sleepers {
	t.Helper()
	return newCell(t, counts).playSteadily(load)
}

func (c *cell) playSteadily(load float64) *sleepers {
	c.play(load, 3*time.Second) // machines that started together drift apart
	c.recount()
	c.play(load, 3*time.Second)
	return c.sleepers
}

const (
	querySize, usualDeadline = 250, 60 * time.Millisecond
	turn                     = 500 * time.Microsecond
)

// cell is a policy with the peak's types of machine.
type cell struct {
	*sleepers
	policy  match.Policy
	limit   float64 // queries a second
	random  *rand.Rand
	arrival time.Duration      // of the next query
	alter   func(*match.Query) // if set, it sees each query before the policy does
}

func newCell(t *testing.T, counts []int) *cell {
	t.Helper()
	return newCellUnder(t, flow.New, counts)
}

func newCellUnder(t *testing.T, policy match.Factory, counts []int) *cell {
	t.Helper()
	s, err := scenario.Read("peak")
	if err != nil {
		t.Fatal(err)
	}
	c := &cell{
		sleepers: &sleepers{wrote: map[*match.Machine]time.Duration{}},
		policy:   policy(&s.Catalog, &s.Workload), random: rand.New(rand.NewPCG(1, 2)),
	}
	link := &match.Link{Out: 400 * time.Microsecond}
	for i, count := range counts {
		for range count {
			m := match.NewMachine(&s.Catalog.Types[i], link, 0)
			m.Owner = &sleeper{1 + m.Type.SpeedSpread*(2*c.random.Float64()-1), make([]time.Duration, m.Type.Slots)}
			c.policy.Add(m)
			c.limit += s.Catalog.Types[i].Limit(usualDeadline, 1) / querySize
		}
	}
	return c
}

func (s *sleepers) recount() { s.batches, s.woken, s.writes, s.products = 0, 0, 0, 0 }

// play offers that share of the cell's limit. Its first turn also gets what has arrived since the last one.
func (c *cell) play(load float64, lasts time.Duration) {
	for end := c.now + lasts; c.now < end; c.now += turn {
		slices.SortFunc(c.running, func(a, b running) int { return cmp.Compare(a.end, b.end) })
		c.running = slices.DeleteFunc(c.running, func(r running) bool {
			if r.end <= c.now {
				r.machine.Finish(r.ticket, r.start, r.end)
				c.policy.Freed(c.now, r.machine)
			}
			return r.end <= c.now
		})
		for ; c.arrival <= c.now; c.arrival += time.Duration(c.random.ExpFloat64() / (load * c.limit) * float64(time.Second)) {
			q := &match.Query{Arrived: c.arrival, Deadline: c.arrival + usualDeadline, Size: querySize}
			if c.alter != nil {
				c.alter(q)
			}
			if !c.policy.Admit(c.now, q) {
				c.dropped++
			}
		}
		c.policy.Match(c.now, c.sleepers)
	}
}

func TestAnOverloadAddsFewBatchesInALargeCell(t *testing.T) {
	if usual, over := playLargeCell(t, 0.94).batches, playLargeCell(t, 1.1).batches; over > usual*4/3 {
		t.Errorf("%d batches near the limit, and %d past it", usual, over)
	}
}

func TestFewBatchesWakeAMachineInALargeBusyCell(t *testing.T) {
	out := playLargeCell(t, 0.94)
	if share := float64(out.woken) / float64(out.batches); share > 0.15 || out.dropped > 0 {
		t.Errorf("%.0f%% of %d batches woke a machine, and %d queries were lost", 100*share, out.batches, out.dropped)
	}
}
