package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"gonum.org/v1/gonum/stat"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/check"
	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
	"larkspur/lab/scenario"
	"larkspur/lab/twotower"
	"larkspur/lab/virtual"
)

const ms = time.Millisecond

func steady(qps float64, length time.Duration) *record.Run {
	run := recordtest.Clean().Run
	run.Scenario.Load = scenario.Load{{QPS: qps}, {At: length, QPS: qps}}
	return &run
}

func near(t *testing.T, what string, got, want, share float64) {
	t.Helper()
	if math.Abs(got-want) > share*want {
		t.Errorf("%s: got %.4g, want %.4g", what, got, want)
	}
}

func TestScheduleFollowsRampsAndSteps(t *testing.T) {
	run := steady(0, time.Second)
	run.RatedQPS = 20_000
	run.Scenario.Load = scenario.Load{
		{At: time.Second, QPS: 10_000}, {At: 3 * time.Second, QPS: 50_000}, {At: 3 * time.Second}, {At: 4 * time.Second},
		{At: 4 * time.Second, Rated: 2}, {At: 6 * time.Second},
	}
	var perSecond [6]float64
	last := time.Duration(0)
	for s := newSchedules(run, seatsFor(run.Scenario, 0, 1)); s.due != node.Never; s.advance() {
		if s.due < last {
			t.Fatalf("%v came after %v", s.due, last)
		}
		last = s.due
		perSecond[s.due/time.Second]++
	}
	for i, want := range []float64{10_000, 20_000, 40_000, 0, 30_000, 10_000} {
		near(t, "queries in a second", perSecond[i], want, 0.04)
	}
}

func TestEachClientHasItsShareAndItsGaps(t *testing.T) {
	for _, cv := range []float64{0.5, 1, 2} {
		run := steady(30_000, 10*time.Second)
		run.Scenario.Clients, run.Scenario.Workload.GapCV = scenario.Population{Count: 3, Zipf: 1}, cv
		var gaps [3][]float64
		var last [3]time.Duration
		for s := newSchedules(run, seatsFor(run.Scenario, 0, 1)); s.due != node.Never; s.advance() {
			gaps[s.seat], last[s.seat] = append(gaps[s.seat], (s.due-last[s.seat]).Seconds()), s.due
		}
		for k, share := range []float64{6.0 / 11, 3.0 / 11, 2.0 / 11} {
			mean, deviation := stat.MeanStdDev(gaps[k], nil)
			near(t, "rate", 1/mean, 30_000*share, 0.03)
			near(t, "gap_cv", deviation/mean, cv, 0.03)
		}
	}
}

func TestMixAndItsChange(t *testing.T) {
	run := steady(100_000, 2*time.Second)
	run.Scenario.Events = []scenario.Event{{At: time.Second, Classes: []catalog.Class{
		{Name: "new", Share: 1, Deadline: time.Second, Sizes: []catalog.Size{{Products: 7, Weight: 1}}},
	}}}
	var largeBaskets float64
	for s := newSchedules(run, seatsFor(run.Scenario, 0, 1)); s.due != node.Never; s.advance() {
		if (s.shape.size == 7) != (s.due >= time.Second) {
			t.Fatalf("%+v at %v", s.shape, s.due)
		}
		if s.shape.class == 1 && s.shape.size == 300 {
			largeBaskets++
		}
	}
	near(t, "large baskets", largeBaskets, 100_000.0/12, 0.04)
}

func TestZipf(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, exponent := range []float64{0, 0.5, 1, 2} {
		p := scenario.Population{Count: 6, Zipf: exponent}
		z, counts := newZipf(p), make([]float64, p.Count)
		for range 400_000 {
			counts[z.draw(r)-1]++
		}
		for k, c := range (&scenario.Scenario{Clients: p}).AllClients() {
			near(t, "a member's share", counts[k]/400_000, c.Share, 0.04)
		}
	}
}

// server is a dispatcher that predicts at once, and answers each ID once.
type server struct {
	*virtual.Node
	seen     map[uint64]bool
	products map[uint64]bool
	spoil    func(c node.Conn, r *wire.Reply)
}

func (s *server) Opened(c node.Conn) {
	node.SendJSON(c, wire.KindMembership, config.Membership{Version: 1, Dispatchers: []config.Dispatcher{{Name: "d0", Addr: "d0"}}})
}
func (s *server) Closed(node.Conn, error) {}
func (s *server) Frame(c node.Conn, kind byte, body []byte) {
	var q wire.Query
	var ping wire.Ping
	if kind == wire.KindPing && ping.Parse(body) == nil {
		(&wire.Status{Echo: ping.Now, Weight: 1}).Send(c)
	} else if kind == wire.KindQuery && q.Parse(body) == nil {
		r := wire.Reply{Tag: q.Tag, Model: twotower.Model, Version: 1, Body: twotower.Append(nil, &q.Rows)}
		if s.seen[q.Key] {
			r.Outcome, r.Body = wire.Duplicate, nil
		}
		s.seen[q.Key] = true
		if len(q.Rows.IDs) > 0 {
			s.products[q.Rows.Product(q.Rows.Count-1)] = true
		}
		if s.spoil != nil && len(s.seen) == 100 {
			s.spoil(c, &r)
		}
		r.Send(c, 0)
	}
}

type rig struct {
	*virtual.World
	server *server
	client *virtual.Node
	gen    *Generator
}

func newRig(t *testing.T, o Options) *rig {
	r := &rig{World: virtual.NewWorld(1)}
	r.server = &server{Node: r.Start(node.Peer{Role: node.Dispatcher, Name: "d0"}), seen: map[uint64]bool{}, products: map[uint64]bool{}}
	if _, err := r.server.Listen("d0", func(node.Conn) node.Handler { return r.server }); err != nil {
		t.Fatal(err)
	}
	r.client, o.Dispatchers = r.Start(node.Peer{Role: node.Client, Name: "load"}), []string{"d0"}
	r.gen = New(r.client, o)
	if !r.RunUntil(time.Second, r.gen.Ready) {
		t.Fatal("the generator never became ready")
	}
	return r
}

type rows []record.Query

func (r *rows) Add(q *record.Query) { *r = append(*r, *q) }

func (r *rig) play(t *testing.T, run *record.Run) (*check.Tally, rows) {
	tally, done := check.NewTally(run), false
	var all rows
	r.gen.Play(run, r.client.Now(), record.Tee{tally, &all}, func() { done = true })
	if !r.RunUntil(time.Minute, func() bool { return done }) {
		t.Fatal("the run never ended")
	}
	return tally, all
}

func TestRunsInTurnWithFreshIDsAndProducts(t *testing.T) {
	run := steady(2000, time.Second)
	r, offered := newRig(t, Options{Scenario: run.Scenario}), 0
	for range 2 {
		tally, _ := r.play(t, run)
		n := tally.Totals.Offered
		if held, err := check.Held(run, tally); !held || tally.Totals != (check.Totals{Offered: n, InTime: n, Checked: n}) {
			t.Errorf("got %+v, %v", tally.Totals, err)
		}
		offered += int(n)
	}
	if len(r.server.seen) != offered || len(r.server.products) != offered {
		t.Errorf("%d queries had %d IDs and %d last products", offered, len(r.server.seen), len(r.server.products))
	}
}

func TestBadRepliesAreRecorded(t *testing.T) {
	for name, c := range map[string]struct {
		spoil             func(node.Conn, *wire.Reply)
		wrong, duplicates uint64
	}{
		"the last score is wrong":  {func(_ node.Conn, r *wire.Reply) { r.Body[len(r.Body)-1] ^= 1 }, 1, 0},
		"a score is missing":       {func(_ node.Conn, r *wire.Reply) { r.Body = r.Body[:len(r.Body)-4] }, 1, 0},
		"it is sent twice":         {func(c node.Conn, r *wire.Reply) { r.Send(c, 0) }, 0, 1},
		"it names another version": {func(_ node.Conn, r *wire.Reply) { r.Model.Version += "b" }, 1, 0},
		"it names no model":        {func(_ node.Conn, r *wire.Reply) { r.Model = wire.Model{} }, 1, 0},
	} {
		run := steady(500, time.Second)
		r := newRig(t, Options{Scenario: run.Scenario})
		r.server.spoil = c.spoil
		if tally, _ := r.play(t, run); tally.Totals.Wrong != c.wrong || tally.Totals.Duplicates != c.duplicates {
			t.Errorf("%s: got %+v", name, tally.Totals)
		}
	}
}

func TestResends(t *testing.T) {
	for _, after := range []time.Duration{0, 200 * ms, 3 * time.Second} {
		run := steady(5000, 2*time.Second)
		run.Scenario.Events = []scenario.Event{{At: time.Second, Resend: &scenario.Resend{Share: 0.5, After: after, For: 500 * ms}}}
		tally, all := newRig(t, Options{Scenario: run.Scenario, RealEvery: 10}).play(t, run)
		near(t, "resends", float64(tally.Totals.Resent), 1250, 0.1)
		near(t, "real queries", float64(tally.Totals.Checked), 1000, 0.05)
		for i, q := range all {
			if q.Flags&record.Again != 0 && (q.ID != all[i-1].ID || q.Sent != after || q.Outcome != wire.Duplicate || !all[i-1].InTime()) {
				t.Fatalf("after %v: got %+v, then %+v", after, all[i-1], q)
			}
		}
	}
}

func TestAStalledGeneratorIsOpenLoopAndInvalid(t *testing.T) {
	run := steady(1000, 2*time.Second)
	r := newRig(t, Options{Scenario: run.Scenario})
	r.At(r.Now()+time.Second, r.client.Pause)
	r.At(r.Now()+time.Second+50*ms, r.client.Resume)
	tally, _ := r.play(t, run)
	if _, err := check.Held(run, tally); err == nil || tally.Slowest < 45*ms {
		t.Errorf("got %v, and the slowest query took %v", err, tally.Slowest)
	}
}

func TestLocalOutcomesAreMarked(t *testing.T) {
	run := steady(1000, 2*time.Second)
	r := newRig(t, Options{Scenario: run.Scenario})
	r.At(r.Now()+time.Second, r.server.Pause)
	tally, _ := r.play(t, run)
	if n := tally.Totals; n.Unavailable == 0 || n.Local != n.Offered-n.InTime || n.Unanswered > 0 {
		t.Errorf("got %+v", n)
	}
}

func TestTrafficIsTheSameHoweverItIsDivided(t *testing.T) {
	run := steady(1000, time.Second)
	run.Scenario.Clients.Zipf = 2
	due := func(generators int) (times []time.Duration) {
		for i := range generators {
			_, all := newRig(t, Options{Scenario: run.Scenario, Share: i, Shares: generators}).play(t, run)
			if len(all) > 1500/generators {
				t.Errorf("one of %d generators sent %d queries of 1,000", generators, len(all))
			}
			for _, q := range all {
				times = append(times, q.Due)
			}
		}
		return slices.Sorted(slices.Values(times))
	}
	if one := due(1); len(one) < 900 || !slices.Equal(one, due(3)) || !slices.Equal(one, due(7)) {
		t.Error("the due times differ")
	}
}

// direct stands in for a router. It ends each query within Send, or never if done is nil.
type direct struct {
	done   func(*route.Result)
	result route.Result
}

func (d *direct) Settled() bool { return true }
func (d *direct) Send(q *route.Query) {
	if d.done != nil {
		d.result.Handle, d.result.Dispatcher, d.result.Version = q.Handle, "d0", 1
		d.result.Body = twotower.Append(d.result.Body[:0], &q.Rows)
		d.done(&d.result)
	}
}

func TestWhatTheLibraryNeverEndsIsUnanswered(t *testing.T) {
	run := steady(1000, time.Second)
	run.Scenario.Events = []scenario.Event{{Resend: &scenario.Resend{Share: 0.1, For: time.Second}}}
	r := &rig{World: virtual.NewWorld(1)}
	r.client = r.Start(node.Peer{Role: node.Client})
	r.gen = newGenerator(r.client, Options{Scenario: run.Scenario}, func(route.Options) sender { return &direct{} })
	if tally, _ := r.play(t, run); tally.Totals.Unanswered != r.gen.numbered || tally.Totals.Resent == 0 {
		t.Errorf("sent %d, and got %+v", r.gen.numbered, tally.Totals)
	}
}

func TestSearch(t *testing.T) {
	for _, capacity := range []float64{0, 90, 990, 1000, 1040, 5000} {
		for _, briefly := range []float64{1, 1.07} { // what credit adds to a short probe
			s, trials := NewSearch(steady(1, time.Second)), 0
			for trial, ok := s.Next(); ok; trial, ok = s.Next() {
				qps := trial.Scenario.Load.At(0, 0)
				s.Report(qps <= capacity || trial.End() < TrialTime && qps <= capacity*briefly)
				trials++
			}
			if got := s.Capacity(); got > capacity || got < capacity/(1+precision) {
				t.Errorf("found %v in %d trials, want %v", got, trials, capacity)
			}
		}
	}
}

// BenchmarkQuery times the generator and the checker for one query of the peak's mix, without a router or a network.
// With real scores it includes computing them once more, as the server.
func BenchmarkQuery(b *testing.B) {
	for name, realEvery := range map[string]int{"real": 1, "hollow": 100} {
		b.Run(name, func(b *testing.B) {
			peak, err := scenario.Read("../../scenarios/peak.yaml")
			if err != nil {
				b.Fatal(err)
			}
			peak.Load = scenario.Load{{QPS: 1e6}, {At: time.Duration(b.N) * time.Microsecond, QPS: 1e6}}
			run, world := &record.Run{Scenario: peak}, virtual.NewWorld(1)
			env := world.Start(node.Peer{Role: node.Client})
			env.SetPace(100 * time.Microsecond)
			gen := newGenerator(env, Options{Scenario: peak, RealEvery: realEvery}, func(o route.Options) sender { return &direct{done: o.Done} })
			gen.Play(run, env.Now(), check.NewTally(run), func() {})
			b.ResetTimer()
			world.RunFor(run.End())
		})
	}
}
