package dispatch_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/virtual"
)

// fatality makes servers real ones, which go down for good on any row of one shopper.
type fatality struct {
	shopper    uint64
	crashes    int
	sound      int           // how many of the batches with that shopper are scored first, as if only later rows were fatal
	worker     bool          // the worker dies with its server
	once       bool          // after a crash, the rest are sound
	after      time.Duration // that a server takes to die
	laterAfter time.Duration // if set, that any but the first takes
	cause      wire.BatchEnd // if it isn't wire.Crashed
}

func (s *habitualServer) Model() wire.Model {
	m := s.Backend.Model()
	m.Real = s.fatal != nil
	return m
}

// dies fails a job as a worker does once its server is down, and reports whether that is so.
func (s *habitualServer) dies(j *worker.Job) bool {
	cause := wire.Unsent
	if !s.down {
		if s.fatal == nil || !slices.ContainsFunc(j.Parts, func(r wire.Rows) bool { return r.Shopper == s.fatal.shopper }) {
			return false
		}
		s.fatal.sound--
		if s.fatal.sound >= 0 {
			return false
		}
		s.down, cause = true, cmp.Or(s.fatal.cause, wire.Crashed)
		s.fatal.crashes++
		if s.fatal.once {
			s.fatal.sound = math.MaxInt
		}
	}
	end := s.env.Now() + 2*time.Millisecond + cmp.Or(s.fatal.laterAfter*time.Duration(min(s.fatal.crashes-1, 1)), s.fatal.after)
	if s.fatal.worker {
		s.env.NewTimer(s.env.(*virtual.Node).Exit).Set(end)
		return true
	}
	s.env.NewTimer(func() { j.Finish(end, worker.Fail(cause, errDown)) }).Set(end)
	return true
}

// newMortalServers returns a rig whose servers have answered some queries.
func newMortalServers(t *testing.T, count int) (*rig, *fatality) {
	f := &fatality{shopper: 1 << 40}
	r := newServers(t, uint64(count), policy.Default, count, &habits{fatal: f})
	if share := r.offer(100, time.Second, 20); share < 1 {
		t.Fatalf("%.3f are in time before any fault", share)
	}
	return r, f
}

func TestASplitFatalQueryLeavesHalfOfTheServers(t *testing.T) {
	for servers, size := range map[int]int{2: 2000, 3: 5000, 4: 4000, 6: 10000} {
		r, f := newMortalServers(t, servers)
		sound := r.send(0, "sound", size, serverDeadline, "")
		f.shopper = uint64(r.send(time.Second, "fatal", size, serverDeadline, ""))
		r.world.RunFor(time.Second)
		if s := r.sent[sound]; s.result.Outcome != wire.Predicted || s.took > serverDeadline {
			t.Errorf("%d servers: a sound query of %d products ended after %v as %v", servers, size, s.took, s.result.Outcome)
		}
		// A query that has crashed only one server is tried on a second, unless that is the last.
		most := min(servers-1, max(2, servers/2))
		if share := r.offer(100, time.Second, 20); share < 0.98 || f.crashes < 1 || f.crashes > most {
			t.Errorf("%d products crashed %d of %d servers, and %.3f of the next second's queries were in time", size, f.crashes, servers, share)
		}
	}
}

func TestNoQueryTakesDownTheLastServer(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 1))
		servers, size := 2+random.IntN(5), 1+random.IntN(wire.MaxProducts)>>random.IntN(4)
		within := time.Duration(35+random.IntN(250)>>random.IntN(3)) * time.Millisecond
		f := &fatality{shopper: 1 << 40, sound: random.IntN(2) * random.IntN(servers+1), worker: servers > 2 && seed%4 == 0}
		h := &habits{fatal: f, newShape: time.Duration(random.IntN(4)/3) * 100 * time.Millisecond}
		r := newServers(t, seed, policy.Default, servers, h)
		r.offer(200, time.Second, 20, 50, 100)
		f.shopper = uint64(r.send(100*time.Millisecond, "fatal", size, within, ""))
		r.offer(float64(1+random.IntN(400)), 300*time.Millisecond, 20, 250)
		if f.crashes == servers {
			t.Errorf("seed %d: %d products due in %v crashed all %d servers", seed, size, within, servers)
		}
	}
}

func TestSparingAServerCostsALargeQueryThatServerAlone(t *testing.T) {
	inTime := func(servers int, h *habits) (queries []string) {
		r := newServers(t, 1, policy.Default, servers, h)
		for _, within := range []time.Duration{35, 45, 60, 90, 130, 250} {
			for size := 500; size <= 10000; size += 500 {
				name := fmt.Sprintf("%d products in %d ms", size, within)
				i := r.send(0, name, size, within*time.Millisecond, "")
				r.world.RunFor(500 * time.Millisecond)
				if r.sent[i].result.Outcome == wire.Predicted && r.sent[i].took <= within*time.Millisecond {
					queries = append(queries, name)
				}
			}
		}
		return queries
	}
	unlimited, limited := inTime(3, &habits{}), inTime(4, &habits{fatal: &fatality{shopper: 1 << 40}})
	// The policy sizes the batches for all four, which costs a few queries that three could only just finish.
	if len(unlimited) < 50 || len(limited) < len(unlimited)*97/100 {
		t.Errorf("in time on three simulated machines: %q\non four real ones: %q", unlimited, limited)
	}
}

func TestThreeServersSaveNearlyAllOfAFatalQuerysBatch(t *testing.T) {
	const burst = 48 // one batch, which holds twice as many queries as a server can try one by one
	for _, place := range []int{0, 20, 35, burst - 1} {
		r, f := newMortalServers(t, 3)
		first := len(r.sent)
		for i := range burst {
			r.send(0, fmt.Sprint("burst", i), 20, serverDeadline, "")
		}
		f.shopper = uint64(first + place)
		r.world.RunFor(time.Second)
		lost := 0
		for _, s := range r.sent[first:] {
			if s.result.Outcome != wire.Predicted || s.took > serverDeadline {
				lost++
			}
		}
		t.Logf("place %d: %d lost", place, lost)
		if lost > 4 || f.crashes > 2 {
			t.Errorf("with the fatal query in place %d, %d queries were lost, and %d servers crashed", place, lost, f.crashes)
		}
	}
}

// Holding a part back changes its batch's size, which such a server would stall on.
func TestRealServersThatStallOnEachNewSizeFareAsSimulatedOnesDo(t *testing.T) {
	for _, servers := range []int{2, 3} {
		inTime := func(f *fatality) (share float64) {
			const seeds = 6 // chance then moves a share by a point or two, and holding parts back cost ten
			for seed := range uint64(seeds) {
				r := newServers(t, seed, policy.Default, servers, &habits{newShape: 300 * time.Millisecond, fatal: f})
				r.offer(100, 10*time.Second, 20)
				share += r.offer(100, 20*time.Second, 20, 50, 100) / seeds
			}
			return share
		}
		simulated, real := inTime(nil), inTime(&fatality{shopper: 1 << 40})
		t.Logf("%d servers: %.3f in time, against %.3f", servers, real, simulated)
		if real < simulated-0.03 {
			t.Error("real servers fare worse")
		}
	}
}
