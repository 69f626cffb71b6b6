package profile_test

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/profile"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/virtual"
)

// simulated is a simulated machine's backend in virtual time.
type simulated struct {
	*virtual.World
	env     node.Env
	backend *machine.Backend
}

func (s *simulated) Run(_ context.Context, b profile.Batch, slots, calls int) (done []profile.Call, _ error) {
	waiting := calls
	var start func(at time.Duration)
	start = func(at time.Duration) {
		if waiting == 0 {
			return
		}
		waiting--
		s.backend.Start(&worker.Job{Products: b.Products, Started: at, Done: func(j *worker.Job, at time.Duration, _ error) {
			done = append(done, profile.Call{Started: j.Started, Finished: at})
			start(at)
		}})
	}
	for range slots {
		start(s.env.Now())
	}
	s.RunUntil(time.Minute, func() bool { return len(done) == calls })
	return done, nil
}

func (s *simulated) Idle(_ context.Context, d time.Duration) error {
	s.RunFor(d)
	return nil
}

func TestFindsWhatTheMachineReallyIs(t *testing.T) {
	curve := catalog.Curve{{Products: 10, Time: 3 * time.Millisecond}, {Products: 1000, Time: 80 * time.Millisecond}}
	for _, want := range []catalog.Type{
		{Name: "steady", Slots: 4, NoiseCV: 0.004},
		{Name: "noisy", Slots: 1, NoiseCV: 0.15},
		{Name: "small", Slots: 1, NoiseCV: 0.009, Burst: &catalog.Burst{SustainedShare: 0.8, Credit: 200 * time.Millisecond, ThrottledSpeed: 0.5}},
		{Name: "starved", Slots: 2, NoiseCV: 0.05, Burst: &catalog.Burst{SustainedShare: 0.4, Credit: 2 * time.Second, ThrottledSpeed: 0.3}},
		{Name: "mild", Slots: 1, NoiseCV: 0.02, Burst: &catalog.Burst{SustainedShare: 0.95, Credit: 300 * time.Millisecond, ThrottledSpeed: 0.7}},
	} {
		t.Run(want.Name, func(t *testing.T) {
			want.Curve = curve
			s := &simulated{World: virtual.NewWorld(1)}
			s.env = s.Start(node.Peer{Role: node.Worker, Name: "m"})
			s.backend = machine.NewBackend(s.env, want, 1)
			got, err := profile.Measure(t.Context(), s, profile.Options{
				Largest: 1000, Exactly: true, Whole: true, Slots: want.Slots, Repeats: 20, Duty: 0.25, Soak: 20 * time.Second, Progress: func(string) {},
			})
			if err != nil {
				t.Fatal(err)
			}
			got.Name, got.Price = want.Name, catalog.Dollar
			got = throughAFile(t, &got)
			near := func(what string, got, want, share float64) {
				if math.Abs(got-want) > share*want {
					t.Errorf("%s: got %.4g, want %.4g", what, got, want)
				}
			}
			for _, n := range []int{1, 10, 150, 1000} {
				near("time", got.Curve.Time(n).Seconds(), curve.Time(n).Seconds(), 0.005+want.NoiseCV)
			}
			if got.SpeedSpread > want.NoiseCV/3 {
				t.Errorf("independent noise gave a spread of %.3f", got.SpeedSpread)
			}
			near("noise", got.NoiseCV, want.NoiseCV, 0.25)
			if (got.Burst == nil) != (want.Burst == nil) {
				t.Fatalf("knee: got %+v, want %+v", got.Burst, want.Burst)
			}
			if k := want.Burst; k != nil {
				near("share", got.Burst.SustainedShare, k.SustainedShare, 0.02)
				near("credit", got.Burst.Credit.Seconds(), k.Credit.Seconds(), 0.1)
				near("throttled speed", got.Burst.ThrottledSpeed, k.ThrottledSpeed, 0.05)
			}
		})
	}
}

// drifting takes 10 µs a product, and a fifth longer in every other second.
type drifting struct{ now time.Duration }

func (d *drifting) Now() time.Duration { return d.now }

func (d *drifting) Idle(_ context.Context, rest time.Duration) error {
	d.now += rest
	return nil
}

func (d *drifting) Run(_ context.Context, b profile.Batch, _, calls int) ([]profile.Call, error) {
	return d.inTurn(calls, func() time.Duration {
		return time.Duration(b.Products) * (10 + 2*(d.now/time.Second%2)) * time.Microsecond
	}), nil
}

func (d *drifting) inTurn(calls int, took func() time.Duration) []profile.Call {
	done := make([]profile.Call, calls)
	for i := range done {
		done[i] = profile.Call{Started: d.now, Finished: d.now + took()}
		d.now = done[i].Finished
	}
	return done
}

func TestSlowSpellsBecomeASpreadOfSpeeds(t *testing.T) {
	got, err := profile.Measure(t.Context(), new(drifting), profile.Options{Largest: 1000, Exactly: true, Whole: true, Slots: 1, Repeats: 20, Duty: 0.25, Progress: func(string) {}})
	if err != nil {
		t.Fatal(err)
	}
	// Its times are 9% either side of their mean, and a uniform spread of 16% varies as much.
	got.Name, got.Price = "a", catalog.Dollar
	if math.Abs(throughAFile(t, &got).SpeedSpread-0.16) > 0.04 {
		t.Errorf("the spread is %.3f", got.SpeedSpread)
	}
}

// neighbored has no knee. Once its curve is measured, it is slower in spells that come and go.
type neighbored struct {
	drifting
	lasts   func(slow bool) time.Duration // nil until the spells begin
	factor  float64
	slow    bool
	changes time.Duration
}

func (n *neighbored) Run(_ context.Context, b profile.Batch, _, calls int) ([]profile.Call, error) {
	return n.inTurn(calls, func() time.Duration { return n.time(b.Products) }), nil
}

func (n *neighbored) time(products int) time.Duration {
	for n.lasts != nil && n.changes < n.now {
		n.slow = !n.slow
		n.changes += n.lasts(n.slow)
	}
	took := time.Duration(products) * 10 * time.Microsecond
	if n.slow {
		took = time.Duration(n.factor * float64(took))
	}
	return took
}

func TestANeighborsSpellsAreNoKneeAndNoError(t *testing.T) {
	const hosts = 6000
	for seed := range uint64(hosts) {
		random := rand.New(rand.NewPCG(seed, 1))
		between := func(low, high float64) float64 { return low * math.Pow(high/low, random.Float64()) }
		n, means := &neighbored{factor: between(1.3, 4)}, map[bool]float64{false: between(0.1, 10), true: between(0.3, 10)}
		// The spells come at random, or keep a period to within a tenth.
		draw := []func() float64{random.ExpFloat64, func() float64 { return between(0.9, 1.1) }}[seed%2]
		got, err := profile.Measure(t.Context(), n, profile.Options{
			Largest: 1000, Exactly: true, Whole: true, Slots: 1, Repeats: 2, Duty: 0.25, Soak: 3 * time.Second,
			Progress: func(stage string) {
				if strings.Contains(stage, "knee") {
					n.lasts = func(slow bool) time.Duration { return time.Duration(draw() * means[slow] * float64(time.Second)) }
				}
			},
		})
		if err != nil || got.Burst != nil {
			t.Errorf("seed %d, with spells of %v seconds: the knee is %+v: %v", seed, means, got.Burst, err)
		}
	}
}

func throughAFile(t *testing.T, measured *catalog.Type) catalog.Type {
	t.Helper()
	path := filepath.Join(t.TempDir(), "catalog.yaml")
	if err := os.WriteFile(path, []byte(profile.YAML(&catalog.Catalog{Name: "measured", Features: 7, Types: []catalog.Type{*measured}})), 0o600); err != nil {
		t.Fatal(err)
	}
	c, err := catalog.Read(path)
	if err != nil || c.Features != 7 {
		t.Fatalf("read %+v: %v", c, err)
	}
	return c.Types[0]
}
