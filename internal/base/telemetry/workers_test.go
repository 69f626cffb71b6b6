package telemetry

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
)

func noLimits() Limits { return Limits{} }

func listed(list Workers) (rows []string) {
	for _, w := range list.Workers {
		rows = append(rows, fmt.Sprint(w.Name, " ", w.State, " ", w.Dispatcher))
	}
	return rows
}

func TestWorkersAreFollowedAsTheyMoveAndGo(t *testing.T) {
	m, now := NewMeter(noLimits), time.Hour
	own, rented := config.WorkerReport{Name: "own", Own: true, State: config.WorkerServing}, config.WorkerReport{Name: "rented", State: config.WorkerSlow}
	pool := []config.WorkerReport{{Name: "rented", State: config.WorkerGone}, {Name: "new", State: config.WorkerBooting}}
	rounds := func(n int, a, b []config.WorkerReport, want ...string) {
		t.Helper()
		for range n {
			now += time.Second
			m.Observe(now, "a", &config.Summary{Workers: a, LastWorkers: true})
			m.Observe(now, "b", &config.Summary{Workers: b, LastWorkers: true})
		}
		if got := listed(m.Workers(pool, WorkerFilter{})); !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	rounds(1, []config.WorkerReport{own, rented}, nil, "rented slow a", "new booting ", "own serving a")
	rounds(1, nil, []config.WorkerReport{own}, "rented slow a", "new booting ", "own serving b")
	m.Observe(now, "a", &config.Summary{Machines: []config.Machine{{Name: "own", State: config.Gone}}}) // old news
	rounds(3, nil, []config.WorkerReport{own}, "rented gone ", "new booting ", "own serving b")
	rounds(5, nil, nil, "own gone b", "rented gone ", "new booting ")
	rounds(int(config.RememberLost/time.Second), nil, nil, "rented gone ", "new booting ")
}

// largePool has 12,000 workers in 52 cells, of which w7777 is slow.
func largePool() *Meter {
	m := NewMeter(noLimits)
	for i := range 12_000 {
		w := config.WorkerReport{Name: fmt.Sprint("w", i), Type: "small", Model: "ranker/1", State: config.WorkerServing, Speed: 1}
		if i == 7777 {
			w.State, w.Speed = config.WorkerSlow, 0.3
		}
		m.Observe(time.Hour, fmt.Sprint("d", i%52), &config.Summary{Workers: []config.WorkerReport{w}})
	}
	return m
}

func TestTheTroubledComeFirstAndAFilterFindsAnyOther(t *testing.T) {
	m := largePool()
	if list := m.Workers(nil, WorkerFilter{Limit: 2}); list.Matched != 12_000 || !slices.Equal(listed(list), []string{"w7777 slow d29", "w0 serving d0"}) {
		t.Errorf("the first of %d are %q", list.Matched, listed(list))
	}
	if list := m.Workers(nil, WorkerFilter{Match: "w11999"}); list.Total != 12_000 || list.Matched != 1 || list.States[config.WorkerSlow] != 1 {
		t.Errorf("the filter gives %+v", list)
	}
}

func BenchmarkWorkers(b *testing.B) {
	m := largePool()
	for name, f := range map[string]WorkerFilter{"troubled": {Troubled: true}, "first 100": {Limit: 100}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				m.Workers(nil, f)
			}
		})
	}
}

func TestOneDispatchersOwnStallIsNotTheRegistrars(t *testing.T) {
	m := NewMeter(noLimits)
	report := func(now time.Duration, waits ...time.Duration) string {
		for i, wait := range waits {
			m.Observe(now, fmt.Sprint(i), &config.Summary{Registrars: []config.RegistrarReport{{Addr: "h:1", Answering: true, Voting: true, Slowest: wait}}})
		}
		return m.Registrars()[0].State
	}
	const quick, slow = time.Millisecond, 200 * time.Millisecond
	got := []string{report(time.Second, slow, quick), report(2*time.Second, quick, slow), report(3*time.Second, slow, slow)}
	if want := []string{RegistrarVoting, RegistrarVoting, RegistrarStalling}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
