package holdings

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/control/place"
)

// slowMachines carry their orders out one load at a time, on servers that all their versions share.
type slowMachines struct {
	*rig
	reports map[string]*wire.Holdings
	endsAt  map[string]time.Duration
	// load returns how long a load takes, and a failure's Retry. With NoRetry it ends well.
	load    func(machine, id string) (time.Duration, wire.Retry)
	outcome map[string]wire.Retry
}

func newSlowMachines(names ...string) *slowMachines {
	s := &slowMachines{rig: newRig(names...), reports: map[string]*wire.Holdings{}, endsAt: map[string]time.Duration{}, outcome: map[string]wire.Retry{}}
	s.load = func(string, string) (time.Duration, wire.Retry) { return 0, wire.NoRetry }
	for _, name := range names {
		s.reports[name] = &wire.Holdings{OneServer: true}
		s.report(name, *s.reports[name])
	}
	return s
}

// runUntil plays a minute at most, and reports whether the condition came to hold.
func (s *slowMachines) runUntil(done func() bool) bool {
	for end := s.now + time.Minute; s.now < end && !done(); {
		for _, o := range s.round(100 * time.Millisecond) {
			s.reports[o.Machine].Order = o.Order
		}
		for name, h := range s.reports {
			was := fmt.Sprintf("%#v", s.machines[name].report)
			s.advance(name, h)
			if fmt.Sprintf("%#v", *h) != was {
				s.report(name, *h)
			}
		}
	}
	return done()
}

func (s *slowMachines) advance(name string, h *wire.Holdings) {
	h.Held, h.Failed = slices.Clone(h.Held), slices.Clone(h.Failed)
	if w := h.Loading; w.Name != "" && s.now >= s.endsAt[name] {
		h.Loading = wire.Wanted{}
		if retry := s.outcome[name]; retry == wire.NoRetry {
			h.Held = append(h.Held, wire.Model{Name: w.Name, Version: w.Version})
		} else {
			h.Failed = append(h.Failed, wire.LoadFailure{Wanted: w, Reason: "no such file", Retry: retry})
		}
	}
	h.Held = slices.DeleteFunc(h.Held, func(m wire.Model) bool { return h.Order.Find(m.Key()) == nil })
	h.Failed = slices.DeleteFunc(h.Failed, func(f wire.LoadFailure) bool { return h.Order.Find(f.Key()) == nil })
	for _, w := range h.Order.Versions {
		failed := slices.ContainsFunc(h.Failed, func(f wire.LoadFailure) bool { return f.Key() == w.Key() })
		if h.Loading.Name == "" && !failed && !holds(h, w.String()) {
			var takes time.Duration
			takes, s.outcome[name] = s.load(name, w.String())
			h.Loading, s.endsAt[name] = w, s.now+takes
		}
	}
}

func holds(h *wire.Holdings, id string) bool {
	return slices.ContainsFunc(h.Held, func(m wire.Model) bool { return m.String() == id })
}

func (s *slowMachines) want(id string, load float64) {
	s.wanted = append(s.wanted, place.Version{ID: id, Model: id[:1], MemoryGB: 0.5, Load: load, Planned: 0.01})
	s.Touch()
}

func TestAVersionIsBlamedOnlyAfterItsLoadHasBeenTriedAgain(t *testing.T) {
	for name, c := range map[string]struct {
		fails  func(tried []string, now time.Duration) bool // tried has the machine of each load so far, and of this one
		retry  wire.Retry
		blamed int // after so many tries, or 0
	}{
		"one download":        {func(tried []string, _ time.Duration) bool { return len(tried) == 2 }, wire.RetryAnywhere, 0},
		"a store that's away": {func(_ []string, now time.Duration) bool { return now < 7*time.Second }, wire.RetryAnywhere, 0},
		"one bad machine":     {func(tried []string, _ time.Duration) bool { return tried[len(tried)-1] == tried[0] }, wire.RetryAnywhere, 0},
		"one slow load":       {func(tried []string, _ time.Duration) bool { return len(tried) == 1 }, wire.RetryHere, 0},
		"a damaged file":      {func([]string, time.Duration) bool { return true }, wire.RetryAnywhere, 3},
		"a load that hangs":   {func([]string, time.Duration) bool { return true }, wire.RetryHere, 2},
	} {
		s := newSlowMachines("a", "b", "c")
		s.runUntil(func() bool { return false })
		began := s.now
		var tried []string
		s.load = func(machine, id string) (time.Duration, wire.Retry) {
			if id != "m/2" {
				return 0, wire.NoRetry
			}
			tried = append(tried, machine)
			return 0, map[bool]wire.Retry{true: c.retry}[c.fails(tried, s.now-began)]
		}
		s.want("m/2", 0)
		ended := s.runUntil(func() bool { return s.Blame("m/2") != "" || s.Ready("m/2") > 0 })
		if blamed := s.Blame("m/2") != ""; !ended || blamed != (c.blamed > 0) || (blamed && len(tried) != c.blamed) {
			t.Errorf("%s: after loads on %v, it is ready for %v, and the blame is %q", name, tried, s.Ready("m/2"), s.Blame("m/2"))
		}
	}
}

// A server may answer nothing while it loads.
func TestLoadsLeaveEveryVersionACopyOnAMachineThatIsNotLoading(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newSlowMachines([]string{"a", "b", "c", "d", "e"}[:3+random.IntN(3)]...)
		s.wanted = nil
		old := []string{"p/1", "q/1", "r/1", "s/1"}
		for _, id := range old {
			s.want(id, 0.01)
		}
		s.runUntil(func() bool { return false })
		s.load = func(string, string) (time.Duration, wire.Retry) {
			return time.Duration(1+random.IntN(5)) * time.Second, wire.NoRetry
		}
		s.want("p/2", 0)
		s.want("q/2", 0)
		ended := s.runUntil(func() bool {
			for _, id := range old {
				answers := false
				for _, h := range s.reports {
					answers = answers || (holds(h, id) && h.Loading.Name == "")
				}
				if !answers {
					t.Fatalf("seed %d: every machine that holds %s is loading", seed, id)
				}
			}
			return s.Ready("p/2") > 0 && s.Ready("q/2") > 0
		})
		if !ended {
			t.Errorf("seed %d: the new versions never got their copies", seed)
		}
	}
}
