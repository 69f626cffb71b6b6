package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/registrar"
	"larkspur/internal/serve/route"
	"larkspur/lab/cut"
	"larkspur/lab/long"
)

// longQuery has x send "same" to a cell whose one machine will take about 20 s to get to it.
func longQuery(t *testing.T) (r *rig, table outcomes, y *sender) {
	r, table = newCells(t, 1, "a", "b"), outcomes{}
	slow := r.snapshot.Catalog.Types[0]
	slow.Slots, slow.Curve = 1, catalog.Curve{{Products: 1, Time: 20 * time.Second}, {Products: 2, Time: 21 * time.Second}}
	r.snapshot.Catalog.Types[0], r.snapshot.Workload.Classes[0].Deadline = slow, time.Minute
	r.publish()
	r.addMachine(slow, 0)
	r.addMachine(slow, 1)
	r.connect()
	x, y := r.sender("x", table), r.sender("y", table)
	x.send(0, "same", time.Minute, "a")
	return r, table, y
}

func kinds(results []route.Result) (all []wire.Outcome) {
	for _, res := range results {
		all = append(all, res.Outcome)
	}
	return all
}

func expectKinds(t *testing.T, got []route.Result, want ...wire.Outcome) {
	t.Helper()
	if !slices.Equal(kinds(got), want) {
		t.Errorf("ended as %v, want %v", kinds(got), want)
	}
}

func TestAnIDIsHeldWhileItsQueryIsOpen(t *testing.T) {
	t.Run("it waits for a machine", func(t *testing.T) {
		r, table, y := longQuery(t)
		y.send(9*time.Second, "same", time.Minute, "b")
		y.send(18*time.Second, "same", time.Minute, "a")
		r.world.RunFor(time.Minute)
		expectKinds(t, table["same"], wire.Duplicate, wire.Duplicate, wire.Predicted)
	})
	// The repeats come when a grant from the query's start, and then one from its scoring, would have been forgotten.
	t.Run("its answer waits for a paused client", func(t *testing.T) {
		long.Test(t)
		r, table, y := longQuery(t)
		y.send(registrar.LongestMemory+5*time.Second, "same", time.Minute, "b")
		y.send(registrar.LongestMemory+35*time.Second, "same", time.Minute, "a")
		r.world.RunFor(19 * time.Second)
		r.nodes["x"].Pause()
		r.world.RunFor(registrar.LongestMemory + 55*time.Second)
		expectKinds(t, table["same"], wire.Duplicate, wire.Duplicate)
	})
}

func TestNoResponseLeavesOnALapsedGrant(t *testing.T) {
	r, table, y := longQuery(t)
	r.world.RunFor(100 * ms)
	r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar, node.Dispatcher}})
	y.send(9*time.Second, "same", time.Minute, "b")
	r.world.RunFor(2 * time.Minute)
	expectKinds(t, table["same"], wire.Duplicate, wire.Unavailable)
}

func TestAClientEndsALongQueryOnlyWhileItsIDIsHeld(t *testing.T) {
	t.Run("held", func(t *testing.T) {
		r, table, y := longQuery(t)
		y.send(9*time.Second, "same", time.Minute, "b")
		r.world.RunFor(14 * time.Second)
		r.nodes["a"].Pause()
		r.world.RunFor(time.Minute)
		expectKinds(t, table["same"], wire.Duplicate, wire.DeadlineExceeded)
	})
	t.Run("lapsed", func(t *testing.T) {
		r, table, _ := longQuery(t)
		r.world.RunFor(100 * ms)
		r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar, node.Dispatcher}})
		r.world.RunFor(14 * time.Second)
		r.nodes["a"].Kill()
		r.world.RunFor(time.Second)
		expectKinds(t, table["same"], wire.Unavailable)
	})
}

// post hands the sender a query now, which it gets to when it next runs.
func (s *sender) post(id string, within time.Duration, to string, change func(*route.Query)) {
	q, _ := route.Pack(id, 1, []uint64{1}, nil, within)
	q.Handle, q.Due, q.To, s.ids = uint64(len(s.ids)), s.Now(), to, append(s.ids, id)
	if change != nil {
		change(&q)
	}
	s.Post(func() { s.router.Send(&q) })
}

// expectNoSecondResponse checks the outcomes of a query, and of a repeat that waited so long. The registrars may know the repeat,
// unless it has outlasted their memory.
func expectNoSecondResponse(t *testing.T, got []route.Result, waited time.Duration) {
	t.Helper()
	if waited >= untilForgotten || !slices.Equal(kinds(got), []wire.Outcome{wire.Predicted, wire.Duplicate}) {
		expectKinds(t, got, wire.Predicted, wire.Unavailable)
	}
}

// untilForgotten is a wait after which the registrars have forgotten any ID.
const untilForgotten = 2*wire.MaxDeadline + registrar.LongestMemory + time.Second

func TestARepeatThatWaitedInItsClientGetsNoResponse(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, wait := range []time.Duration{4600 * ms, registrar.Recent - 3400*ms, untilForgotten} {
		repeatAfterAWaitInItsClient(t, wait)
	}
}

func repeatAfterAWaitInItsClient(t *testing.T, wait time.Duration) {
	for _, within := range []time.Duration{deadline, 10 * time.Second} {
		for _, how := range []string{"paused", "paused, and its dispatcher freezes", "suspended"} {
			r, table := newRig(t, few), outcomes{}
			x := r.sender("x", table)
			x.send(0, "same", within, "a")
			r.world.RunFor(4 * time.Second)
			x.Pause()
			x.post("same", within, "a", nil)
			r.world.RunFor(wait)
			switch how {
			case "suspended":
				x.Wake(wait)
			case "paused":
				x.Resume()
			default:
				r.nodes["a"].Pause()
				x.Resume()
			}
			r.world.RunFor(time.Second + 2*within)
			t.Run(fmt.Sprint(within, ", ", how, " for ", wait), func(t *testing.T) { expectNoSecondResponse(t, table["same"], wait) })
		}
	}
}

// A proxy that sheds load takes a sixth of the deadline off Due, and one that decodes a large body hands it on late.
func TestAnIDIsJudgedByWhenItsQueryWasSent(t *testing.T) {
	r, table := newRig(t, few), outcomes{}
	x := r.sender("x", table)
	r.world.RunFor(registrar.Recent)
	for id, c := range map[string]struct {
		due, sent time.Duration
		want      wire.Outcome
	}{
		"margin": {5 * time.Second, ms, wire.Predicted}, "late": {2 * time.Second, 2 * time.Second, wire.Predicted},
		"held up": {0, 59 * time.Second, wire.Predicted}, "old": {0, time.Minute, wire.Unavailable},
	} {
		x.post(id, 30*time.Second, "a", func(q *route.Query) { q.Due, q.Sent = q.Due-c.due, q.Due-c.sent })
		r.world.RunFor(time.Second)
		t.Run(id, func(t *testing.T) { expectKinds(t, table[id], c.want) })
	}
}

func TestADispatcherThatIsCutFromTheRegistrarsReachesThemThroughAPeer(t *testing.T) {
	t.Run("for a client that reaches no other", func(t *testing.T) {
		r, table := newRig(t, few), outcomes{}
		x, y := r.sender("x", table), r.sender("y", table)
		x.Cut(cut.Rule{ID: 1, Peers: []node.Peer{r.nodes["b"].Self()}})
		r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}})
		for _, heal := range []bool{false, true} {
			if heal {
				r.nodes["a"].Heal(1)
			}
			id := fmt.Sprint(heal)
			x.send(5*time.Second, id, deadline, "")
			y.send(6*time.Second, id, deadline, "b")
			x.send(7*time.Second, id, deadline, "")
			r.world.RunFor(8 * time.Second)
			expectKinds(t, table[id], wire.Predicted, wire.Duplicate, wire.Duplicate)
		}
	})
	t.Run("for a query that is open", func(t *testing.T) {
		r, table, y := longQuery(t)
		r.world.RunFor(1500 * ms)
		r.nodes["a"].Cut(cut.Rule{ID: 1, Roles: []node.Role{node.Registrar}})
		y.send(15*time.Second, "same", time.Minute, "b")
		r.world.RunFor(time.Minute)
		expectKinds(t, table["same"], wire.Duplicate, wire.Predicted)
	})
}
