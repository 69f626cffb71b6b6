package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/long"
	"larkspur/lab/virtual"
)

const ms = time.Millisecond

// sender is one more client, which notes each ID's outcomes in a table that it shares with others.
type sender struct {
	*virtual.Node
	router *route.Router
	ids    []string
}

type outcomes map[string][]route.Result

func (r *rig) sender(name string, table outcomes) *sender {
	s := &sender{Node: r.start(node.Client, name)}
	s.router = route.New(s, route.Options{
		Seeds: []string{r.dispatchers["a"].Addr()},
		Done:  func(res *route.Result) { table[s.ids[res.Handle]] = append(table[s.ids[res.Handle]], *res) },
		Stray: func(res *route.Result) { r.t.Errorf("%s got a second outcome, %v", s.ids[res.Handle], res.Outcome) },
	})
	r.world.RunFor(10 * ms)
	return s
}

func (s *sender) send(after time.Duration, id string, within time.Duration, to string) {
	q, _ := route.Pack(id, 1, []uint64{1}, nil, within)
	q.Handle, q.To, s.ids = uint64(len(s.ids)), to, append(s.ids, id)
	s.NewTimer(func() {
		q.Due = s.Now()
		s.router.Send(&q)
	}).Set(s.Now() + after)
}

func responses(results []route.Result) (n int) {
	for _, res := range results {
		if res.Outcome <= wire.DeadlineExceeded {
			n++
		}
	}
	return n
}

// lose takes a dispatcher from the clients, and returns what brings it back.
func (r *rig) lose(name, how string) (undo func()) {
	n := r.nodes[name]
	switch how {
	case "pause":
		n.Pause()
		return n.Resume
	case "cut":
		n.Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Client}})
		return func() { n.Heal(1) }
	}
	n.Kill()
	return func() {
		_, err := dispatch.New(r.start(node.Dispatcher, name), dispatch.Options{Listen: r.dispatchers[name].Addr(), Controllers: []string{"127.0.0.1:7000"}})
		must(r.t, err)
	}
}

var (
	losses = rapid.SampledFrom([]string{"kill", "pause", "cut"})
	few    = map[string]int{"mid": 2}
)

func TestTwoClientsGetOneResponseWhenADispatcherIsLost(t *testing.T) {
	long.Test(t)
	t.Parallel()
	gaps := []time.Duration{0, 0, virtual.Hop, 2 * ms, deadline, 80 * ms, 110 * ms, 700 * ms, 4900 * ms}
	rapid.Check(t, func(p *rapid.T) {
		r, table := newRig(t, few), outcomes{}
		senders, random := []*sender{r.sender("x", table), r.sender("y", table)}, r.client.Rand()
		within := rapid.SampledFrom([]time.Duration{20 * ms, deadline, time.Second, 10 * time.Second}).Draw(p, "deadline")
		const lossAt, ids = 5 * time.Second, 300
		for i := range ids {
			// One attempt is sent about when its dispatcher is lost, and the other before or after, to either.
			id, at := fmt.Sprint("q", i), lossAt-10*ms+time.Duration(random.Int64N(int64(40*ms)))
			gap := gaps[random.IntN(len(gaps))] * time.Duration(1-2*random.IntN(2))
			senders[i%2].send(at, id, within, "a")
			senders[1-i%2].send(at+gap, id, within, []string{"a", "b", "b"}[random.IntN(3)])
		}
		r.world.RunFor(lossAt - 20*ms)
		if registrar := r.nodes[rapid.SampledFrom([]string{"", "r0", "r2"}).Draw(p, "frozen registrar")]; registrar != nil {
			registrar.Pause()
		}
		r.world.RunFor(20*ms + time.Duration(rapid.IntRange(0, 4000).Draw(p, "µs"))*time.Microsecond)
		undo := r.lose("a", losses.Draw(p, "loss"))
		r.world.RunFor(rapid.SampledFrom([]time.Duration{30 * ms, 100 * ms, 500 * ms, 3 * time.Second, 25 * time.Second}).Draw(p, "for"))
		undo()
		r.world.RunFor(5*time.Second + 2*within)
		answered := 0
		for i := range ids {
			got := table[fmt.Sprint("q", i)]
			answered += responses(got)
			if len(got) != 2 || responses(got) > 1 {
				p.Fatalf("q%d ended as %+v", i, got)
			}
		}
		if answered < ids/2 {
			p.Fatalf("%d of %d IDs got a response", answered, ids)
		}
	})
}

// With no way to the registrars, a client can't tell whether another attempt has been answered, so it gives no response.
func TestAClientThatCanAskNoOneSaysUnavailable(t *testing.T) {
	long.Test(t)
	t.Parallel()
	rapid.Check(t, func(p *rapid.T) {
		r, table := newRig(t, few), outcomes{}
		x, y := r.sender("x", table), r.sender("y", table)
		const ids = 1000
		early := func(i int) bool { return i%2 == 0 } // the other client's attempt comes first
		for i := range ids {
			if early(i) {
				y.send(0, fmt.Sprint("q", i), deadline, "b")
			}
		}
		r.world.RunFor(2 * deadline)
		r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Client}})
		for i := range ids {
			x.send(time.Duration(i)*10*time.Microsecond, fmt.Sprint("q", i), deadline, "a")
		}
		undo := func() { r.nodes["b"].Heal(1) }
		if how := rapid.SampledFrom([]string{"kill", "pause", "cut", "registrars"}).Draw(p, "the other's loss"); how == "registrars" {
			r.nodes["b"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}})
		} else {
			undo = r.lose("b", how)
		}
		r.world.RunFor(time.Duration(rapid.IntRange(150, 4000).Draw(p, "ms")) * ms)
		undo()
		for i := range ids {
			if !early(i) {
				y.send(time.Duration(ids-i)*100*time.Microsecond, fmt.Sprint("q", i), deadline, "b")
			}
		}
		r.world.RunFor(time.Second)
		for i := range ids {
			got := table[fmt.Sprint("q", i)]
			if len(got) != 2 || responses(got) > 1 || got[1-i%2].Outcome != wire.Unavailable || !got[1-i%2].Local {
				p.Fatalf("q%d ended as %+v", i, got)
			}
		}
	})
}

// The dispatcher is granted the ID, freezes before it hears so, and wakes too late to use the grants.
func TestAnIDThatItsClientEndedStaysUsed(t *testing.T) {
	r, table := newRig(t, few), outcomes{}
	x, y := r.sender("x", table), r.sender("y", table)
	r.world.At(r.world.Now()+3*virtual.Hop/2, r.nodes["a"].Pause)
	x.send(0, "same", deadline, "a")
	r.world.RunFor(2 * time.Second)
	r.nodes["a"].Resume()
	y.send(2*time.Second, "same", deadline, "b")
	r.world.RunFor(3 * time.Second)
	if got := table["same"]; len(got) != 2 || !got[0].Local || got[0].Outcome != wire.DeadlineExceeded || got[1].Outcome != wire.Duplicate {
		t.Errorf("ended as %+v", got)
	}
}

// One registrar missed the first attempt and another is down, so the second attempt's client can get no majority's verdict.
func TestAClientWithoutAMajoritysVerdictGivesNoResponse(t *testing.T) {
	for _, down := range []func(*virtual.Node){(*virtual.Node).Kill, (*virtual.Node).Pause} {
		r, table := newRig(t, few), outcomes{}
		x, y := r.sender("x", table), r.sender("y", table)
		r.nodes["a"].Cut(cut.Rule{ID: 1, Peers: []node.Peer{r.nodes["r1"].Self()}})
		r.world.RunFor(time.Second)
		x.send(0, "same", deadline, "a")
		r.world.RunFor(time.Second)
		down(r.nodes["r2"])
		r.nodes["a"].Pause()
		y.send(0, "same", deadline, "a")
		r.world.RunFor(time.Second)
		if got := table["same"]; len(got) != 2 || got[0].Outcome != wire.Predicted || got[1].Outcome != wire.Unavailable {
			t.Errorf("ended as %+v", got)
		}
	}
}

func TestThousandsOfQueriesEndSoonAfterTheirDispatcherDies(t *testing.T) {
	r, table := newRig(t, few), outcomes{}
	x := r.sender("x", table)
	r.nodes["a"].Pause()
	for i := range 4000 {
		x.send(0, fmt.Sprint("q", i), deadline, "a")
	}
	r.world.RunFor(ms)
	r.nodes["a"].Kill()
	r.world.RunFor(6 * ms)
	for _, id := range x.ids {
		if got := table[id]; len(got) != 1 || got[0].Outcome != wire.DeadlineExceeded {
			t.Fatalf("%s ended as %+v", id, got)
		}
	}
}

func TestARetryWinsAfterItsDispatcherLostTheRegistrars(t *testing.T) {
	r, table := newRig(t, few), outcomes{}
	x := r.sender("x", table)
	r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}})
	x.send(0, "same", deadline, "a")
	x.send(2*deadline, "same", deadline, "b")
	r.world.RunFor(time.Second)
	if got := table["same"]; len(got) != 2 || got[0].Outcome != wire.Unavailable || got[1].Outcome != wire.Predicted {
		t.Errorf("ended as %+v", got)
	}
}

func TestRepeatedIDsTakeNoTimeFromFirstAttempts(t *testing.T) {
	t.Parallel()
	r := newRig(t, map[string]int{"accel": 2, "mid": 1, "small": 10})
	r.oneCell()
	const span = 8 * time.Second
	random := r.client.Rand()
	var firsts []int
	for at := time.Duration(0); at < span; at += time.Duration(random.ExpFloat64() / 1000 * 1e9) {
		id, size := fmt.Sprint("q", len(firsts)), 1+random.IntN(500)
		firsts = append(firsts, r.send(at, id, size, deadline, ""))
		if random.IntN(2) == 0 {
			r.send(at+200*time.Millisecond, id, size, deadline, "")
		}
	}
	r.world.RunFor(span + time.Second)
	missed := 0
	for _, i := range firsts {
		if s := r.sent[i]; s.result.Outcome != wire.Predicted || s.took > deadline {
			missed++
		}
	}
	if missed > len(firsts)/200 {
		t.Errorf("%d of %d first attempts were missed", missed, len(firsts))
	}
}
