package gateway

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

// onFronts returns once each front has run do.
func (g *Gateway) onFronts(do func(*front)) {
	for _, f := range g.fronts {
		done := make(chan struct{})
		f.loop.Post(func() {
			do(f)
			close(done)
		})
		<-done
	}
}

// FillBacklog has every query shed until release is called.
func (g *Gateway) FillBacklog() (release func()) {
	b := &g.forwarder.backlog
	b.work.Add(int64(time.Hour))
	for i := range g.tenants.groups {
		b.debts.Charge(&g.tenants.groups[i], time.Hour)
	}
	return func() {
		b.work.Add(-int64(time.Hour))
		b.debts.WriteOff(0, 2*senderGroups*time.Hour)
	}
}

// UseUpSheds has the queries that find no room turned away.
func (g *Gateway) UseUpSheds() { g.onFronts(func(f *front) { f.shedsLeft = -maxSheds }) }

type offered struct {
	tenant  *tenant
	queries int
}

// backendTurns plays a backend's loop that sends on maxTurnWork in each turn. It returns the longest queue in the second half.
func backendTurns(b *backlog, turns int, perTurn []offered, deadline time.Duration) (refused map[*tenant]int, longest time.Duration) {
	refused = map[*tenant]int{}
	for turn := range turns {
		for _, o := range perTurn {
			t := o.tenant
			for range o.queries {
				if b.hasRoom(t, usualDeadline) {
					b.join(&Job{tenant: t, Query: route.Query{Deadline: deadline, Rows: wire.Rows{Count: 250}}}, usualDeadline)
				} else {
					b.noteShed(t)
					refused[t]++
				}
			}
		}
		b.work.Store(max(b.work.Load()-int64(maxTurnWork), 0))
		b.endTurn(0, usualDeadline)
		if turn >= turns/2 {
			longest = max(longest, time.Duration(b.work.Load()))
		}
	}
	return refused, longest
}

func TestTheBacklogTakesABurstAndKeepsAStandingQueueShort(t *testing.T) {
	_, web, partner := withTenants()
	burst := int(15 * time.Millisecond / workOf(&wire.Rows{Count: 250}))
	for _, c := range []struct {
		queries  int
		deadline time.Duration
		fits     bool
	}{{burst, usualDeadline, true}, {burst + 2, usualDeadline, false}, {10 * burst, 10 * usualDeadline, true}} {
		if refused, _ := backendTurns(new(backlog), 1, []offered{{partner, c.queries}}, c.deadline); (refused[partner] == 0) != c.fits {
			t.Errorf("%+v: %d were refused", c, refused[partner])
		}
	}
	refused, longest := backendTurns(new(backlog), 400, []offered{{partner, 4000}, {web, 50}}, usualDeadline)
	if refused[web] > 0 || longest > 4*time.Millisecond || longest < maxTurnWork {
		t.Errorf("in a flood, the queue was %v long, and a tenant within its share had %d refused", longest, refused[web])
	}
}

func TestRefusalsWinTheirIDsUpToThreeTimesWhatIsAdmitted(t *testing.T) {
	for refusalsEach, wantAway := range map[int]bool{2: false, 3: true} {
		g, _, partner := withTenants()
		g.state.Store(&State{Deadline: usualDeadline})
		c := &conn{front: &front{g: g, shedsLeft: maxSheds}, http1: true}
		c.front.debts.Charge(partner, time.Hour)
		away := 0
		for range 2 * maxSheds {
			c.charge(partner, smallQueryWork, usualDeadline)
			for range refusalsEach {
				if c.turnsAway(partner) {
					away++
				} else if !c.sheds(partner, 0) {
					t.Fatal("a query was admitted with no room")
				}
			}
		}
		if (away > 0) != wantAway {
			t.Errorf("with %d refusals for each answer, %d were turned away", refusalsEach, away)
		}
	}
}

func TestOnlyAFloodersBurstsGetLessRoom(t *testing.T) {
	for _, c := range []struct {
		name    string
		reviews string // x sheds much
		wasShed bool
		want    time.Duration
	}{
		{"a burst", ".", true, 15 * time.Millisecond},
		{"two stalls", "xx.x", true, 15 * time.Millisecond},
		{"a flood, with a gap", "xxxx.", true, 5 * time.Millisecond},
		{"a flood that has ended", "xxxxxxxxxxxx........", true, 15 * time.Millisecond},
		{"a tenant within its share, in a flood", "xxxxx", false, 15 * time.Millisecond},
	} {
		b, owner := new(backlog), new(tenant)
		for _, review := range c.reviews {
			b.floods.review(review == 'x')
			if c.wasShed {
				b.noteShed(owner)
			}
		}
		for b.hasRoom(owner, usualDeadline) {
			b.join(&Job{tenant: owner, Query: route.Query{Deadline: usualDeadline, Rows: wire.Rows{Count: 250}}}, usualDeadline)
		}
		if room := time.Duration(b.work.Load()).Truncate(time.Millisecond); room != c.want {
			t.Errorf("%s: the room is %v, and not %v", c.name, room, c.want)
		}
	}
}
