package profile_test

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/profile"
)

// server has some instances of a model, which take calls in order. It runs on a clock of its own.
type server struct {
	instances                     int
	perCall, perQuery, perProduct time.Duration
	way                           time.Duration // to the server and back, during which a call holds its slot and no instance
	noise                         float64
	wake                          time.Duration // added to the first call of each instance in a run
	mostProducts, mostOpen        int           // it fails calls past these, unless they are 0
	crashes, caches               bool          // after such a failure; batches that repeat, as those of under 24 products do
	slowdown                      func(now time.Duration) float64

	drifting
	random *rand.Rand
	dead   bool
}

func (s *server) time(products, queries int) time.Duration {
	return s.perCall + s.perQuery*time.Duration(queries) + s.perProduct*time.Duration(products)
}

func (s *server) Run(_ context.Context, b profile.Batch, slots, calls int) ([]profile.Call, error) {
	if s.dead || b.Products > cmp.Or(s.mostProducts, math.MaxInt) || slots > cmp.Or(s.mostOpen, math.MaxInt) {
		s.dead = s.crashes
		return nil, errors.New("out of memory")
	}
	slotFree, instanceFree := slices.Repeat([]time.Duration{s.now}, slots), slices.Repeat([]time.Duration{s.now}, s.instances)
	done := make([]profile.Call, calls)
	for i := range done {
		took := float64(s.time(b.Products, b.Queries)) * (1 + s.noise*s.random.NormFloat64())
		if s.caches && (b.Repeated || b.Products < 24) {
			took = float64(50 * time.Microsecond)
		}
		if i < s.instances {
			took += float64(s.wake)
		}
		if s.slowdown != nil {
			took *= s.slowdown(slotFree[0])
		}
		done[i] = profile.Call{Started: slotFree[0], Finished: max(slotFree[0]+s.way, instanceFree[0]) + time.Duration(took)}
		slotFree[0], instanceFree[0] = done[i].Finished, done[i].Finished
		slices.Sort(slotFree)
		slices.Sort(instanceFree)
	}
	s.now = slices.Max(slotFree)
	return done, nil
}

// measure profiles a copy of the server as the command does by default, and returns what it printed too.
func (s server) measure(t *testing.T, seed uint64, slots int) (catalog.Type, string, error) {
	s.random = rand.New(rand.NewPCG(seed, 1))
	var said strings.Builder
	got, err := profile.Measure(t.Context(), &s, profile.Options{
		Largest: 128_000, Slots: slots, QuerySize: 64, NewFrom: 24, Repeats: 20, Patience: profile.UsualPatience, Duty: 0.25,
		Progress: func(line string) { said.WriteString(line + "\n") },
	})
	return got, said.String(), err
}

const us, ms = time.Microsecond, time.Millisecond

func TestDefaultsFindWhatAnyServerCanDo(t *testing.T) {
	const longest = 25 * ms
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		between := func(low, high time.Duration) time.Duration {
			return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
		}
		s := server{
			instances: 1 + random.IntN(12), perCall: between(100*us, 4*ms), perProduct: between(100, 100*us),
			noise: 0.05 * random.Float64(), wake: between(10*us, ms),
		}
		if seed%2 == 1 {
			s.perQuery = between(30*s.perProduct, 300*s.perProduct) % (4 * ms)
		}
		truth := catalog.Type{Slots: s.instances, QueryTime: s.perQuery, Curve: catalog.Curve{{Products: 1, Time: s.time(1, 0)}, {Products: 1e6, Time: s.time(1e6, 0)}}}
		first, said, err := s.measure(t, 1, 0)
		second, _, _ := s.measure(t, 2, 0)
		if err != nil || strings.Contains(said, "warning") {
			t.Fatalf("%+v: %s%v", s, said, err)
		}
		for _, querySize := range []float64{37, 244} {
			got, again, want := first.Limit(longest, querySize), second.Limit(longest, querySize), truth.Limit(longest, querySize)
			if got < 0.8*want || got > 1.08*want || math.Abs(again/got-1) > 0.1 {
				t.Errorf("seed %d, %+v: with queries of %v, the limits are %.0f and %.0f, and should be %.0f, with %d slots", seed, s, querySize, got, again, want, first.Slots)
			}
		}
		if got, want := first.Time(1, 1), s.time(1, 1); first.Slots <= s.instances && math.Abs(got.Seconds()/want.Seconds()-1) > 0.1 {
			t.Errorf("seed %d, %+v: one product takes %v, and the profile says %v", seed, s, want, got)
		}
	}
}

func TestAQuerysCostIsWrittenOnlyIfItHasOne(t *testing.T) {
	for _, perQuery := range []time.Duration{0, 1900 * us} {
		got, _, err := server{instances: 1, perCall: 1900 * us, perQuery: perQuery, perProduct: 11 * us, noise: 0.05}.measure(t, 1, 0)
		got.Name, got.Price = "a", catalog.Dollar
		if written := throughAFile(t, &got).QueryTime; err != nil || (written-perQuery).Abs() > perQuery/20 {
			t.Errorf("a query takes %v, and the catalog says %v: %v", perQuery, written, err)
		}
	}
}

func TestSlotsThatOnlyQueueAddNothingToALimit(t *testing.T) {
	s := server{instances: 1, perCall: ms, perProduct: 10 * us}
	got, _, err := s.measure(t, 1, 4)
	if took := got.Curve.Time(1000); err != nil || (took-4*s.time(1000, 1)).Abs() > ms {
		t.Errorf("four slots share one instance, and 1,000 products take %v: %v", took, err)
	}
}

func TestOnlyAQuickMachineGetsASlotThatHidesTheWayToItsServer(t *testing.T) {
	for perProduct, want := range map[time.Duration]int{10 * us: 1, us / 2: 2} {
		got, _, err := server{instances: 1, perCall: ms / 2, perProduct: perProduct, way: 2 * ms}.measure(t, 1, 0)
		if err != nil || got.Slots != want {
			t.Errorf("at %v a product, it has %d slots: %v", perProduct, got.Slots, err)
		}
	}
}

func TestAProfileKeepsWithinAServersLimits(t *testing.T) {
	s := server{instances: 8, perCall: ms, perProduct: 200, mostProducts: 5000, mostOpen: 3}
	got, said, err := s.measure(t, 1, 0)
	if err != nil || got.Curve.Max() != 4000 || got.Slots != 2 || !strings.Contains(said, "out of memory") {
		t.Errorf("got %+v: %s%v", got, said, err)
	}
	s.crashes = true
	if _, _, err := s.measure(t, 1, 0); err == nil || !strings.Contains(err.Error(), "--largest") {
		t.Errorf("a crash gave %v", err)
	}
}

func TestBatchesThatACacheCouldAnswerAreNotTimed(t *testing.T) {
	s := server{instances: 1, perCall: 5 * ms, perProduct: 10 * us, caches: true}
	if got, said, err := s.measure(t, 1, 1); err != nil || got.Quickest() < s.perCall || !strings.Contains(said, "cache") {
		t.Errorf("got %+v: %s%v", got, said, err)
	}
}

func TestRunsThatDisagreeAreReported(t *testing.T) {
	for name, slowdown := range map[string]func(time.Duration) float64{
		"it slows down": func(now time.Duration) float64 { return 1 + now.Seconds()/10 },
		"it has spells": func(now time.Duration) float64 { return 1 + float64(now/(2*time.Second)%2)/2 },
	} {
		_, said, err := server{instances: 1, perCall: ms, perProduct: 10 * us, slowdown: slowdown}.measure(t, 1, 1)
		if err != nil || !strings.Contains(said, "the runs disagree") {
			t.Errorf("%s: %s%v", name, said, err)
		}
	}
}
