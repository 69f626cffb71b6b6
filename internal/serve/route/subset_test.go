package route

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// cellWeight makes a query of 200 products every millisecond a twentieth of a cell's capacity.
const cellWeight = 4e6

func manyCells(n int) *rig { return newRig(Options{}, slices.Repeat([]float64{cellWeight}, n)...) }

// used sends a light load, and returns the dispatchers that got some of it.
func (r *rig) used() (used []int) {
	for _, s := range r.stubs {
		s.products = 0
	}
	r.load(400, ms)
	for i, s := range r.stubs {
		if s.products > 0 {
			used = append(used, i)
		}
	}
	return used
}

func without(all, some []int) []int {
	return slices.DeleteFunc(slices.Clone(all), func(i int) bool { return slices.Contains(some, i) })
}

func TestASubsetGrowsWithItsLoadAndShrinksAfterIt(t *testing.T) {
	r := manyCells(40)
	small := r.used()
	if len(small) != config.MinSubset || len(r.links) != config.MinSubset || !r.Settled() {
		t.Fatalf("a small client uses %v, and has %d links", small, len(r.links))
	}
	r.load(500, 50*time.Microsecond)
	if r.Live() != 40 {
		t.Fatalf("25 ms into a cell's worth of load, %d dispatchers are live", r.Live())
	}
	r.RunFor(3*keepFor + time.Second)
	if again := r.used(); !slices.Equal(again, small) || len(r.links) != config.MinSubset {
		t.Fatalf("after the burst it uses %v and has %d links; before, it used %v", again, len(r.links), small)
	}
}

func TestAMemberInTroubleIsReplacedAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		harm   func(*stub)
		within time.Duration
	}{
		"killed":        {func(s *stub) { s.Kill() }, 5 * ms},
		"frozen":        {func(s *stub) { s.Pause() }, 120 * ms},
		"no machines":   {func(s *stub) { s.status.Weight = 0 }, 110 * ms},
		"no registrars": {func(s *stub) { s.status.NoRegistrars = true }, 110 * ms},
		"leaving":       {func(s *stub) { s.status.Leaving = true }, 110 * ms},
	} {
		r := manyCells(40)
		before := r.used()
		c.harm(r.stubs[before[0]])
		r.RunFor(c.within)
		members := len(r.spread.first.members)
		if after := r.used(); members != config.MinSubset || !slices.Equal(without(before, after), before[:1]) {
			t.Errorf("%s: %d members after %v; it went from %v to %v", name, members, c.within, before, after)
		}
	}
}

func TestAClientFindsTheLastDispatcher(t *testing.T) {
	r := manyCells(40)
	last := without([]int{1, 2, 3, 4, 5, 6, 7, 8, 9}, r.used())[0]
	for i, s := range r.stubs {
		if i != last {
			s.Kill()
		}
	}
	r.RunFor(20 * ms)
	if used := r.used(); !slices.Equal(used, []int{last}) {
		t.Fatalf("it uses %v, and only %d is left", used, last)
	}
}

func TestQueriesWaitForNewMembersWhenAWholeSubsetDies(t *testing.T) {
	r := manyCells(40)
	members := r.used()
	for _, i := range members {
		r.stubs[i].Kill()
	}
	spared := without([]int{1, 2, 3, 4, 5, 6, 7, 8, 9}, members)[0]
	for i, s := range r.stubs {
		if i != spared {
			s.Pause()
		}
	}
	r.RunUntil(5*ms, func() bool { return r.Live() == 0 })
	r.expect(t, r.send(Query{}), wire.Predicted, false)
}

func TestAHeldQueryEndsInTimeIfNoDispatcherAnswers(t *testing.T) {
	for _, closes := range []bool{false, true} {
		r := manyCells(40)
		for _, i := range r.used() {
			r.stubs[i].Kill()
		}
		for _, s := range r.stubs {
			s.Pause()
		}
		r.RunFor(5 * ms)
		handle := r.send(Query{})
		r.RunFor(ms)
		if r.Open() != 1 {
			t.Fatal("the query wasn't held")
		}
		if closes {
			r.client.Post(r.Close)
			r.RunFor(ms)
			if r.Open() != 0 {
				t.Fatal("Close left the query open")
			}
		}
		r.expect(t, handle, wire.Unavailable, true)
	}
}

func TestAnOutageOfTheRegistrarsIsNotHiddenByAFormerMember(t *testing.T) {
	r := manyCells(40)
	r.load(1000, 50*time.Microsecond)
	r.RunFor(2*keepFor + time.Second) // the subset has shrunk, and the former members are still connected
	for _, s := range r.stubs {
		s.status.NoRegistrars = true
	}
	r.RunFor(150 * ms)
	if r.spread.registrars || len(r.links) != 40 {
		t.Fatalf("of %d links, one is taken to reach the registrars: %v", len(r.links), r.spread.registrars)
	}
	r.expect(t, r.send(Query{Generated: true}), wire.Predicted, false)
}

func TestTroubleEverywhereWidensASubsetOnlySoFar(t *testing.T) {
	for want, harm := range map[int]func(*stub){
		2 * config.MinSubset: func(s *stub) { s.refusing = true },
		3 * config.MinSubset: func(s *stub) { s.status.Weight = 0 },
	} {
		r := manyCells(40)
		for _, s := range r.stubs {
			harm(s)
		}
		r.RunFor(time.Second)
		if len(r.links) != want {
			t.Errorf("%d links, want %d", len(r.links), want)
		}
	}
}

func TestAChangeOfMembershipMovesAtMostOneMember(t *testing.T) {
	r := manyCells(24)
	all, moves := r.membership.Dispatchers, 0
	for n := len(all) - 1; n > config.MinSubset; n-- {
		before := r.used()
		r.stubs[n].status.Weight = 0
		r.client.Post(func() { r.learn(config.Membership{Version: r.Membership().Version + 1, Dispatchers: all[:n]}) })
		r.RunFor(200 * ms)
		after := r.used()
		if left := without(before, after); len(after) != config.MinSubset || len(without(left, []int{n})) > 0 {
			t.Fatalf("without %d it went from %v to %v", n, before, after)
		}
		moves += len(without(after, before))
	}
	if moves == 0 {
		t.Fatal("no member was ever removed")
	}
}

func TestAFormerMemberThatFrozeUnnoticedGetsNoQueries(t *testing.T) {
	r := manyCells(40)
	before := r.used()
	first := r.stubs[before[0]]
	first.status.Leaving = true
	r.RunFor(200 * ms)
	standIn := r.stubs[without(r.used(), before)[0]]
	first.status.Leaving = false
	r.RunFor(time.Second)
	standIn.Pause()
	r.RunFor(time.Second)
	first.Kill()
	for range 100 {
		r.RunFor(ms)
		r.send(Query{Generated: true}) // which can't be moved
	}
	r.RunFor(4 * deadline)
	for handle, results := range r.done {
		if results[0].Dispatcher == standIn.Self().Name && results[0].Local {
			t.Fatalf("query %d went to the frozen dispatcher", handle)
		}
	}
}

func TestAGatewayKeepsItsHomeAndSeldomPingsTheRest(t *testing.T) {
	r := manyCells(40)
	r.client.Post(r.Close)
	r.client = r.Start(node.Peer{Role: node.Dispatcher, Name: "gateway"})
	r.Router = New(r.client, Options{Seeds: []string{"addr7"}, Home: "addr7", Done: func(*Result) {}})
	r.RunFor(time.Second)
	if used := r.used(); len(used) > config.MinSubset || !slices.Contains(used, 7) || len(r.Models()) != 40 {
		t.Fatalf("it uses %v, and knows the models of %d cells", used, len(r.Models()))
	}
	r.RunFor(2 * idleAfter)
	pings := 0
	for _, s := range r.stubs {
		pings -= s.pinged
	}
	r.RunFor(sparePingGap)
	for _, s := range r.stubs {
		pings += s.pinged
	}
	if want := 40 + config.MinSubset*int(sparePingGap/idlePingGap); pings > want {
		t.Errorf("%d pings in %v, want at most %d", pings, sparePingGap, want)
	}
}

// Each population sends 90% of the capacity of 30 unequal cells.
func TestCellsGetLoadInProportionToTheirCapacity(t *testing.T) {
	const cells, size, step = 30, 100, 10 * ms
	for name, shares := range map[string][]float64{
		"one sends a quarter": append(slices.Repeat([]float64{0.75 / 250}, 250), 0.25),
		"fewer than cells":    {0.5, 0.3, 0.1, 0.09, 0.007, 0.003},
		"all are small":       slices.Repeat([]float64{1.0 / 300}, 300),
	} {
		weights, total := make([]float64, cells), 0.0
		for i := range weights {
			weights[i] = 2e5 + 4e3*float64(i)
			total += weights[i]
		}
		r := newRig(Options{}, weights...)
		for i, share := range shares {
			env := r.Start(node.Peer{Role: node.Client, Name: fmt.Sprint("client", i)})
			router, owed := New(env, Options{Seeds: []string{"addr0"}, Done: func(*Result) {}}), env.Rand().Float64()*size
			node.Every(env, step, func() {
				for owed += 0.9 * total * share * step.Seconds(); owed >= size; owed -= size {
					router.Send(&Query{Generated: true, Due: env.Now(), Deadline: deadline, Rows: wire.Rows{Count: size}})
				}
			})
		}
		r.RunFor(1500 * ms)
		for _, s := range r.stubs {
			s.products = 0
		}
		r.RunFor(3 * time.Second)
		for i, s := range r.stubs {
			if got := float64(s.products) / (3 * 0.9 * weights[i]); got > 1.01 || got < 0.985 {
				t.Errorf("%s: cell %d got %.3f of its share", name, i, got)
			}
		}
	}
}

// BenchmarkSpread times the choice of a dispatcher, and BenchmarkReselect that of the members, for a client that uses every cell.
func BenchmarkSpread(b *testing.B) {
	eachSize(b, func(r *rig) {
		q := Query{Deadline: deadline, Rows: wire.Rows{Count: 244}}
		r.spread.subset.note(q.Rows.Count, r.client.Now())
		r.spread.next(&q, r.client.Now(), false)
	})
}

func BenchmarkReselect(b *testing.B) { eachSize(b, (*rig).reselect) }

func eachSize(b *testing.B, step func(*rig)) {
	b.Helper()
	for _, cells := range []int{8, 74, 740} {
		b.Run(fmt.Sprint(cells, " cells"), func(b *testing.B) {
			r := manyCells(cells)
			r.spread.subset.needed = cells
			r.RunFor(time.Second)
			for b.Loop() {
				step(r)
			}
		})
	}
}
