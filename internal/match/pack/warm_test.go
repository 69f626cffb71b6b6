package pack_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/lab/scenario"
	"larkspur/internal/match"
	"larkspur/internal/match/pack"
)

// sleepers is a Sink whose machines each have a sleeper as their Owner. It counts the calls that find a slot idle.
type sleepers struct {
	now                   time.Duration
	running               []running
	calls, woken, dropped int
	// writes counts the turns in which each machine got calls, and wrote holds its latest.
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
	if s.calls++; start == s.now {
		s.woken++
	}
	if s.products += size; s.wrote[m] != s.now {
		s.writes, s.wrote[m] = s.writes+1, s.now
	}
	took := time.Duration(box.speed * float64(m.Type.Curve.Time(size)))
	box.frees[slot] = start + took
	s.running = append(s.running, running{m, m.Book(s.now, size), start, start + took})
}

// playLargeCell offers a cell of the peak that share of its limit, and counts the calls of the last three seconds.
func playLargeCell(t *testing.T, load float64) *sleepers {
	t.Helper()
	return playCell(t, pack.Options{}, []int{50, 42, 375}, load)
}

func playCell(t *testing.T, o pack.Options, counts []int, load float64) *sleepers {
	t.Helper()
	s, err := scenario.Read("peak")
	if err != nil {
		t.Fatal(err)
	}
	const size, turn = 250, 500 * time.Microsecond
	out := &sleepers{wrote: map[*match.Machine]time.Duration{}}
	p, link, limit := pack.Factory(o)(&s.Catalog, &s.Workload), &match.Link{Out: 400 * time.Microsecond}, 0.0
	random, arrival := rand.New(rand.NewPCG(1, 2)), time.Duration(0)
	for i, count := range counts {
		for range count {
			m := match.NewMachine(&s.Catalog.Types[i], link, 0)
			m.Owner = &sleeper{1 + m.Type.SpeedSpread*(2*random.Float64()-1), make([]time.Duration, m.Type.Slots)}
			p.Add(m)
			limit += s.Catalog.Types[i].Limit(60*time.Millisecond) / size
		}
	}
	for ; out.now < 6*time.Second; out.now += turn {
		if out.now == 3*time.Second { // machines that started together have drifted apart
			out.calls, out.woken, out.writes, out.products = 0, 0, 0, 0
		}
		slices.SortFunc(out.running, func(a, b running) int { return cmp.Compare(a.end, b.end) })
		out.running = slices.DeleteFunc(out.running, func(r running) bool {
			if r.end <= out.now {
				r.machine.Finish(r.ticket, r.start, r.end)
				p.Freed(out.now, r.machine)
			}
			return r.end <= out.now
		})
		for ; arrival <= out.now; arrival += time.Duration(random.ExpFloat64() / (load * limit) * float64(time.Second)) {
			if !p.Admit(out.now, &match.Query{Arrived: arrival, Deadline: arrival + 60*time.Millisecond, Size: size}) {
				out.dropped++
			}
		}
		p.Match(out.now, out)
	}
	return out
}

func TestAnOverloadAddsFewCallsInALargeCell(t *testing.T) {
	if usual, over := playLargeCell(t, 0.94).calls, playLargeCell(t, 1.1).calls; over > usual*4/3 {
		t.Errorf("%d calls near the limit, and %d past it", usual, over)
	}
}

func TestFewCallsWakeAMachineInALargeBusyCell(t *testing.T) {
	out := playLargeCell(t, 0.94)
	if share := float64(out.woken) / float64(out.calls); share > 0.15 || out.dropped > 0 {
		t.Errorf("%.0f%% of %d calls woke a machine, and %d queries were lost", 100*share, out.calls, out.dropped)
	}
}
