package pack_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/lab/scenario"
	"larkspur/internal/match"
	"larkspur/internal/match/pack"
)

// sleepers is a Sink whose machines each have a steady speed, kept as their Owner. It counts the calls that find a slot idle.
type sleepers struct {
	now                   time.Duration
	running               []running
	calls, woken, dropped int
}

type running struct {
	machine    *match.Machine
	ticket     match.Ticket
	start, end time.Duration
}

func (s *sleepers) Drop(match.Part) { s.dropped++ }

func (s *sleepers) Send(m *match.Machine, parts []match.Part) {
	size, start := 0, m.FreeAt(s.now)
	for _, p := range parts {
		size += p.Count
	}
	if s.calls++; start == s.now {
		s.woken++
	}
	speed, _ := m.Owner.(float64)
	took := time.Duration(speed * float64(m.Type.Curve.Time(size)))
	s.running = append(s.running, running{m, m.Book(s.now, size), start, start + took})
}

// playLargeCell offers a cell of the peak that share of its limit, and counts the calls of the last three seconds.
func playLargeCell(t *testing.T, load float64) *sleepers {
	t.Helper()
	s, err := scenario.Read("peak")
	if err != nil {
		t.Fatal(err)
	}
	const size, turn = 250, 500 * time.Microsecond
	p, out, link, limit := pack.Factory(pack.Options{})(&s.Catalog, &s.Workload), &sleepers{}, &match.Link{Out: 400 * time.Microsecond}, 0.0
	random, arrival := rand.New(rand.NewPCG(1, 2)), time.Duration(0)
	for i, count := range []int{50, 42, 375} {
		for range count {
			m := match.NewMachine(&s.Catalog.Types[i], link, 0)
			m.Owner = 1 + m.Type.SpeedSpread*(2*random.Float64()-1)
			p.Add(m)
			limit += s.Catalog.Types[i].Limit(60*time.Millisecond) / size
		}
	}
	for ; out.now < 6*time.Second; out.now += turn {
		if out.now == 3*time.Second { // machines that started together have drifted apart
			out.calls, out.woken = 0, 0
		}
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
