package route

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/byid"
	"larkspur/lab/cut"
	"larkspur/lab/virtual"
)

const (
	ms       = time.Millisecond
	deadline = 60 * ms
)

// stub is a dispatcher that predicts at once.
type stub struct {
	*virtual.Node
	rig            *rig
	status         wire.Status
	attempts       int                  // replies to each query
	delay          func() time.Duration // of a reply, if set
	opened, pinged int
	products       int
	work           time.Duration // as in wire.Load
	refusing       bool
	reserved       []uint64
	holder         wire.Holder // its verdict on every reservation; it gives none while this is unknown
	tellsWon       bool        // that each query has won its ID
	// Queries that arrive at one instant came in one write.
	arrived              time.Duration
	writes, run, longest int
	longestWait          time.Duration
}

func (s *stub) Opened(c node.Conn) {
	s.opened++
	node.SendJSON(c, wire.KindMembership, s.rig.membership)
}

func (s *stub) Closed(node.Conn, error) {}
func (s *stub) Frame(c node.Conn, kind byte, b []byte) {
	switch kind {
	case wire.KindPing:
		var p wire.Ping
		_ = p.Parse(b)
		s.pinged++
		if s.rig.membership.Subsetted() {
			(&wire.Load{Echo: p.Now, Work: s.work, Refusing: s.refusing}).Send(c)
		}
		s.status.Echo = p.Now
		s.status.Send(c)
	case wire.KindReservation:
		var m wire.Reservation
		_ = m.Parse(b)
		s.reserved = append(s.reserved, m.Key)
		if s.holder != wire.UnknownHolder {
			(&wire.Verdict{Attempt: m.Attempt, Holder: s.holder}).Send(c)
		}
	case wire.KindQuery:
		var q wire.Query
		_ = q.Parse(b)
		if s.arrived != s.Now() {
			s.arrived, s.run = s.Now(), 0
			s.writes++
		}
		s.run++
		s.work += time.Duration(float64(q.Rows.Count) / max(s.status.Weight, 1) * float64(time.Second))
		s.longest, s.products = max(s.longest, s.run), s.products+q.Rows.Count
		s.longestWait = max(s.longestWait, s.rig.client.Now()-q.Due-virtual.Hop)
		if s.tellsWon {
			var won wire.Won
			won.Add(q.Tag)
			won.Flush(c)
		}
		if s.delay != nil {
			reply := wire.Reply{Tag: q.Tag}
			s.NewTimer(func() { reply.Send(c, 0) }).Set(s.Now() + s.delay())
			return
		}
		for range s.attempts {
			(&wire.Reply{Tag: q.Tag, Version: 3}).Send(c, 0)
		}
	}
}

type rig struct {
	*virtual.World
	*Router
	client     *virtual.Node
	membership config.Membership
	stubs      []*stub
	sent       uint64
	done       map[uint64][]Result
	doneAt     map[uint64]time.Duration
	dueBy      map[uint64]time.Duration // twice the deadline
	strays     []Result
}

func newRig(o Options, weights ...float64) *rig {
	r := &rig{World: virtual.NewWorld(1), stubs: make([]*stub, len(weights)), done: map[uint64][]Result{}, doneAt: map[uint64]time.Duration{}}
	r.membership.Version, r.dueBy = 1, map[uint64]time.Duration{}
	for i, w := range weights {
		r.membership.Dispatchers = append(r.membership.Dispatchers, config.Dispatcher{Name: fmt.Sprint("d", i), Addr: fmt.Sprint("addr", i)})
		r.start(i, w)
	}
	r.client = r.Start(node.Peer{Role: node.Client, Name: "client"})
	o.Seeds = []string{"nowhere", "alias0"}
	o.Stray = func(res *Result) { r.strays = append(r.strays, *res) }
	if o.Done == nil {
		o.Done = func(res *Result) {
			r.done[res.Handle], r.doneAt[res.Handle] = append(r.done[res.Handle], *res), r.Now()
		}
	}
	r.Router = New(r.client, o)
	r.RunFor(100 * ms)
	return r
}

func (r *rig) start(i int, weight float64) {
	s := &stub{Node: r.Start(node.Peer{Role: node.Dispatcher, Name: fmt.Sprint("d", i)}), rig: r, attempts: 1, status: wire.Status{Weight: weight}}
	for _, prefix := range []string{"addr", "alias"} {
		if _, err := s.Listen(fmt.Sprint(prefix, i), func(node.Conn) node.Handler { return s }); err != nil {
			panic(err)
		}
	}
	r.stubs[i] = s
}

// send fills in what the query lacks, and returns its handle.
func (r *rig) send(q Query) uint64 {
	r.sent++
	q.Handle, q.Due, q.Rows.Count = r.sent, r.client.Now(), max(1, q.Rows.Count)
	if q.Key == 0 {
		q.Key = r.client.Rand().Uint64()
	}
	if q.Deadline == 0 {
		q.Deadline = deadline
	}
	r.dueBy[q.Handle] = r.Now() + 2*q.Deadline
	r.client.Post(func() { r.Send(&q) })
	return q.Handle
}

func (r *rig) load(queries int, gap time.Duration) {
	for range queries {
		r.send(Query{Rows: wire.Rows{Count: 1 + r.client.Rand().IntN(400)}})
		r.RunFor(gap)
	}
	r.RunFor(3 * ms)
}

func (r *rig) expect(t *testing.T, handle uint64, want wire.Outcome, local bool) {
	t.Helper()
	r.RunFor(4 * deadline)
	if got := r.done[handle]; len(got) != 1 || got[0].Outcome != want || got[0].Local != local {
		t.Fatalf("got %+v, want one %v with Local %v", got, want, local)
	}
	if late := r.doneAt[handle] - r.dueBy[handle]; late > 0 {
		t.Fatalf("it ended %v too late", late)
	}
}

func optionsFor(byID bool) (o Options) {
	if byID {
		o.Distance = byid.Distance
	}
	return o
}

func TestProductsFollowWeights(t *testing.T) {
	for byID, tolerance := range map[bool]float64{false: 0.002, true: 0.02} {
		weights := []float64{1, 2, 0, 5}
		r := newRig(optionsFor(byID), weights...)
		if !r.Settled() || r.Live() != 4 {
			t.Fatalf("connected to %d of 4 dispatchers from one seed", r.Live())
		}
		r.load(20_000, 20*time.Microsecond)
		total := 0
		for _, s := range r.stubs {
			total += s.products
		}
		for i, s := range r.stubs {
			if share := float64(s.products) / float64(total); math.Abs(share-weights[i]/8) > tolerance {
				t.Errorf("ByID %v: dispatcher %d got %.4f of the products, want %.4f", byID, i, share, weights[i]/8)
			}
		}
	}
}

func TestDenseTrafficGoesInShortRuns(t *testing.T) {
	r := newRig(Options{}, 1, 1)
	r.load(4000, 20*time.Microsecond)
	for _, s := range r.stubs {
		if s.longest > runQueries || s.writes > 2000/12 || s.longestWait > maxHold {
			t.Errorf("%d writes, of up to %d queries, held for up to %v", s.writes, s.longest, s.longestWait)
		}
	}
}

func TestASlowClientStaysOnlyWithALargeCell(t *testing.T) {
	for weight, want := range map[float64][2]int{1e7: {25, 50}, 1e5: {250, 400}} {
		r := newRig(Options{}, weight, weight)
		r.load(400, 1100*time.Microsecond)
		moves := 0
		for handle := uint64(2); handle <= r.sent; handle++ {
			if r.done[handle][0].Dispatcher != r.done[handle-1][0].Dispatcher {
				moves++
			}
		}
		if moves < want[0] || moves > want[1] || r.stubs[0].longestWait > maxHold {
			t.Errorf("between cells of %v products a second it moved %d times, and held a query for %v", weight, moves, r.stubs[0].longestWait)
		}
	}
}

func TestSparseTrafficIsNotHeld(t *testing.T) {
	r := newRig(Options{}, 1)
	r.load(100, 3*ms)
	if r.stubs[0].longestWait != 0 {
		t.Errorf("a query was held for %v", r.stubs[0].longestWait)
	}
}

func TestFrozenDispatcher(t *testing.T) {
	for holder, want := range map[wire.Holder]wire.Outcome{
		wire.ThisAttempt: wire.DeadlineExceeded, wire.AnotherAttempt: wire.Duplicate, wire.UnknownHolder: wire.Unavailable,
	} {
		r := newRig(Options{}, 1, 1)
		r.stubs[1].holder = holder
		r.stubs[0].tellsWon, r.stubs[0].delay = true, func() time.Duration { return 10 * ms }
		won := r.send(Query{Key: 6, To: "d0"})
		r.RunFor(2 * ms)
		r.stubs[0].Pause()
		unsure, generated := r.send(Query{Key: 7, To: "d0"}), r.send(Query{Key: 8, To: "d0", Generated: true})
		r.expect(t, won, wire.DeadlineExceeded, true)
		r.expect(t, generated, wire.DeadlineExceeded, true)
		r.expect(t, unsure, want, true)
		if got := slices.Compact(r.stubs[1].reserved); !slices.Equal(got, []uint64{7}) {
			t.Errorf("the other dispatcher was asked to reserve %v", got)
		}
		r.load(50, ms)
		r.stubs[0].Resume()
		r.RunFor(20 * ms)
		if r.stubs[0].products != 3 || len(r.strays) != 0 {
			t.Errorf("the frozen dispatcher got %d products, and these late replies arrived: %+v", r.stubs[0].products, r.strays)
		}
		r.RunFor(time.Second)
		r.expect(t, r.send(Query{To: "d0"}), wire.Predicted, false)
	}
}

// Only one of the other dispatchers gives verdicts, and the rest look well.
func TestReservationsFindTheDispatcherThatCanWinThem(t *testing.T) {
	for good := 1; good < 8; good++ {
		r := newRig(Options{}, 1, 1, 1, 1, 1, 1, 1, 1)
		r.stubs[good].holder = wire.ThisAttempt
		r.stubs[0].Pause()
		for range 500 {
			r.send(Query{To: "d0"})
		}
		r.RunFor(2 * deadline)
		for handle := range r.sent {
			if got := r.done[handle+1]; len(got) != 1 || got[0].Outcome != wire.DeadlineExceeded {
				t.Fatalf("with d%d well, a query ended as %+v", good, got)
			}
		}
	}
}

func TestDispatchersWithoutRegistrarsAreAvoidedUnlessAllAre(t *testing.T) {
	r := newRig(Options{}, 1e6, 1e6, 0)
	r.stubs[0].status.NoRegistrars = true
	r.RunFor(100 * ms)
	r.load(200, ms)
	if r.stubs[0].products != 0 {
		t.Errorf("it got %d products", r.stubs[0].products)
	}
	r.stubs[1].status.NoRegistrars, r.stubs[2].status.NoRegistrars = true, true
	r.RunFor(100 * ms)
	r.load(200, ms)
	if r.stubs[0].products == 0 || r.stubs[2].products != 0 {
		t.Errorf("in an outage, a cell got %d products and the standby %d", r.stubs[0].products, r.stubs[2].products)
	}
}

// The stub answers whatever it has read, however late, as a dispatcher whose reply is stuck on its way does.
func TestShortDeadlineEndsAloneAndNoReplyFollows(t *testing.T) {
	for _, short := range []time.Duration{ms, 3 * ms, 12 * ms, 40 * ms, 100 * ms} {
		r := newRig(Options{}, 1)
		for range 3 {
			r.RunFor(10 * ms)
			r.stubs[0].Pause()
			r.At(r.Now()+2*short, r.stubs[0].Resume)
			before, hopeless, after := r.send(Query{Deadline: 250 * ms}), r.send(Query{Deadline: short, Generated: true}), r.send(Query{Deadline: 250 * ms})
			r.expect(t, hopeless, wire.DeadlineExceeded, true)
			r.expect(t, before, wire.Predicted, false)
			r.expect(t, after, wire.Predicted, false)
			r.expect(t, r.send(Query{Deadline: short}), wire.Predicted, false)
		}
		r.RunFor(2 * forgetAfter)
		if len(r.strays) != 0 || len(r.links[0].sides) != 0 {
			t.Errorf("%v: %d side connections are left, and these late replies arrived: %+v", short, len(r.links[0].sides), r.strays)
		}
	}
}

func TestSecondReplyIsReported(t *testing.T) {
	r := newRig(Options{}, 1)
	r.stubs[0].attempts = 2
	h := r.send(Query{To: Random})
	r.expect(t, h, wire.Predicted, false)
	if len(r.strays) != 1 || r.strays[0].Handle != h || r.strays[0].Dispatcher != "d0" || r.strays[0].Version != 3 {
		t.Errorf("got strays %+v", r.strays)
	}
}

func TestLastResorts(t *testing.T) {
	r := newRig(Options{}, 0, 0)
	r.stubs[0].status.Leaving = true
	r.RunFor(100 * ms)
	r.load(10, ms)
	if r.Ready() || r.stubs[0].products != 0 || r.stubs[1].products == 0 {
		t.Errorf("Ready is %v, and the dispatchers got %d and %d products", r.Ready(), r.stubs[0].products, r.stubs[1].products)
	}
	r.stubs[1].Kill()
	r.RunFor(ms)
	r.expect(t, r.send(Query{}), wire.Unavailable, true)
	r.expect(t, r.send(Query{Generated: true}), wire.DeadlineExceeded, true)
	r.start(1, 1)
	r.RunFor(500 * ms)
	r.expect(t, r.send(Query{}), wire.Predicted, false)
}

func TestOwnPauseBlamesNoOne(t *testing.T) {
	r := newRig(Options{}, 1)
	r.client.Pause()
	r.RunFor(5 * time.Second)
	r.client.Resume()
	r.RunFor(0)
	r.expect(t, r.send(Query{}), wire.Predicted, false)
}

func TestEveryQueryEndsOnceAndOnTime(t *testing.T) {
	spans := rapid.SampledFrom([]time.Duration{ms, 7 * ms, deadline, 200 * ms, 2 * time.Second})
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(optionsFor(rapid.Bool().Draw(t, "by ID")), 1, 2, 3)
		due := map[uint64]time.Duration{}
		for step := range 200 {
			i := rapid.IntRange(0, 2).Draw(t, "who")
			switch s := r.stubs[i]; rapid.IntRange(0, 19).Draw(t, "action") {
			case 19:
				s.Kill()
				r.start(i, 1)
			case 18:
				s.Pause()
				r.At(r.Now()+spans.Draw(t, "pause"), s.Resume)
			case 17:
				s.Cut(cut.Rule{ID: step})
				r.At(r.Now()+spans.Draw(t, "cut"), func() { s.Heal(step) })
			case 16, 15, 14:
				r.RunFor(spans.Draw(t, "wait") / 4)
			default:
				d := spans.Draw(t, "deadline")
				due[r.send(Query{Deadline: d})] = r.Now() + wire.GiveUpAfter(d)
			}
		}
		r.RunFor(5 * time.Second)
		for h, at := range due {
			if len(r.done[h]) != 1 || r.doneAt[h] > at {
				t.Fatalf("query %d ended as %+v at %v, and was due by %v", h, r.done[h], r.doneAt[h], at)
			}
		}
		if r.Open() != 0 || r.Live() != 3 {
			t.Fatalf("at rest, %d queries are open and %d dispatchers live", r.Open(), r.Live())
		}
	})
}

func TestSendDoesNotAllocate(t *testing.T) {
	r := newRig(Options{Done: func(*Result) {}}, 1, 1)
	q := Query{Deadline: deadline, Rows: wire.Rows{Count: 100}}
	node.Every(r.client, 100*time.Microsecond, func() {
		q.Handle, q.Key, q.Due = q.Handle+1, q.Key+1, r.client.Now()
		r.Send(&q)
	})
	r.RunFor(time.Second)
	if n := testing.AllocsPerRun(10, func() { r.RunFor(100 * ms) }); n > 0 {
		t.Errorf("%v allocations for 1,000 queries", n)
	}
}

// BenchmarkSend keeps about 2,000 queries open. A flooded gateway sends them in no order of age.
func BenchmarkSend(b *testing.B) {
	for name, disorder := range map[string]int64{"in order": 1, "in no order": int64(time.Second)} {
		b.Run(name, func(b *testing.B) {
			r := newRig(Options{Done: func(*Result) {}}, 1, 1)
			q := Query{Deadline: time.Minute, Rows: wire.Rows{Count: 244, Format: wire.Format{IDBytes: 4}, IDs: make([]byte, 4*244)}}
			node.Every(r.client, 2*ms, func() {
				for range 2000 {
					q.Handle, q.Due = q.Handle+1, r.client.Now()-time.Duration(r.client.Rand().Int64N(disorder))
					r.Send(&q)
				}
			})
			for b.Loop() {
				r.RunFor(2 * ms)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(q.Handle), "ns/query")
		})
	}
}
