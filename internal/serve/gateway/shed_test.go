package gateway

import (
	"testing"
	"time"

	"larkspur/internal/serve/hostgate"
)

const usualDeadline = 60 * time.Millisecond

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

// endless is more work than a gate would ever write off.
const endless = 1e18

// fullGate returns a gate that has room for none of the tenants' queries. No loop writes its debts off.
func fullGate(tenants ...*tenant) *hostgate.Gate {
	gate := hostgate.New()
	for _, t := range tenants {
		gate.Charge(t.party(), endless, 0)
	}
	return gate
}

// FillBacklog has every query shed until release is called.
func (g *Gateway) FillBacklog() (release func()) {
	var groups []*tenant
	for i := range g.tenants.groups {
		groups = append(groups, &g.tenants.groups[i])
	}
	own := map[*front]*hostgate.Gate{}
	g.onFronts(func(f *front) { own[f], f.gate = f.gate, fullGate(groups...) })
	return func() { g.onFronts(func(f *front) { f.gate = own[f] }) }
}

// UseUpSheds has the queries that find no room turned away.
func (g *Gateway) UseUpSheds() { g.onFronts(func(f *front) { f.shedsLeft = -maxSheds }) }

func TestRefusalsWinTheirIDsUpToThreeTimesWhatIsAdmitted(t *testing.T) {
	for refusalsEach, wantAway := range map[int]bool{2: false, 3: true} {
		g, _, partner := withTenants()
		g.state.Store(&State{Deadline: usualDeadline})
		c := &conn{front: &front{g: g, shedsLeft: maxSheds, gate: fullGate(partner)}, http1: true}
		away := 0
		for range 2 * maxSheds {
			c.charge(partner, 0, 0, usualDeadline)
			for range refusalsEach {
				if c.turnsAway(partner) {
					away++
				} else if !c.sheds(partner, 0, 0) {
					t.Fatal("a query was admitted with no room")
				}
			}
		}
		if (away > 0) != wantAway {
			t.Errorf("with %d refusals for each answer, %d were turned away", refusalsEach, away)
		}
	}
}
