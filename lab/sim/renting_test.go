package sim_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/lab/long"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// atItsDemand returns the small shop with three times the demand, offered in full for some time.
func atItsDemand(t *testing.T, lasts time.Duration, events ...scenario.Event) *scenario.Scenario {
	s := readScaled(t, "testdata/shop/zones.yaml", 1)
	s.DemandQPS, s.Budget = 3000, 10*s.Budget
	s.Load, s.Events = scenario.Load{{QPS: 3000}, {At: lasts, QPS: 3000}}, events
	return s
}

// rentedIn counts the machines that a zone has at some time.
func rentedIn(ledger []record.Rental, zone string, at time.Duration) (n int) {
	for _, m := range ledger {
		if catalog.InZone(m.Type, zone) && m.Rented <= at && at < m.Ended {
			n++
		}
	}
	return n
}

func TestThePoolFollowsItsCallersToAnotherZone(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const end = 200 * time.Second
	move := scenario.ZoneShift{Shares: scenario.ZoneShares{"a": 0.2, "b": 0.3, "c": 0.5}, Over: time.Minute}
	outcome, r := playShop(t, atItsDemand(t, end, scenario.Event{At: 10 * time.Second, ClientZones: &move}), 1000)
	ledger := outcome.Facts.Ledger
	first := rentedIn(ledger, "a", 0) + rentedIn(ledger, "b", 0) + rentedIn(ledger, "c", 0)
	a, c := rentedIn(ledger, "a", end), rentedIn(ledger, "c", end)
	if len(r.Violations) > 0 || c < 2*a || len(ledger) > first*3/2 || r.CrossZoneShare > 0.08 {
		t.Errorf("zones a and c end with %d and %d machines, of %d at first and %d in all; %.3f crossed; %v",
			a, c, first, len(ledger), r.CrossZoneShare, r.Violations)
	}
}

func TestALostZoneIsReplacedAtOnceAndUsedAgainOnItsReturn(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const lost, back, end = 10 * time.Second, 50 * time.Second, 180 * time.Second
	loss := scenario.LoseZone{Zone: "a", Silent: true, For: new(back - lost)}
	outcome, r := playShop(t, atItsDemand(t, end, scenario.Event{At: lost, LoseZone: &loss}), 1000)
	in := func(zone string, at time.Duration) int { return rentedIn(outcome.Facts.Ledger, zone, at) }
	if in("b", lost+6*time.Second) < in("b", 0)*3/2 {
		t.Error("the replacements weren't rented within 6 s")
	}
	if in("a", back+scenario.ReturnTime) < in("a", 0)/2 || in("b", end) > in("b", 0)+1 || len(r.Violations) > 0 {
		t.Errorf("the pool didn't go back: %v; %v", outcome.Facts.Ledger, r.Violations)
	}
}

func TestAnInsuredPoolAnswersEveryoneThroughALostZone(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, insured := range []bool{false, true} {
		s := atItsDemand(t, time.Minute, scenario.Event{At: 10 * time.Second, LoseZone: &scenario.LoseZone{Zone: "a", Silent: true}})
		s.InsureZone = insured
		for _, types := range [][]catalog.Type{s.Catalog.Types, s.Actual.Types} {
			for i := range types {
				types[i].Boot = 30 * time.Second // so that the wait outlasts the excused time
			}
		}
		if _, r := playShop(t, s, 1000); (r.LowestAnsweredShare >= 0.99) != insured || len(r.Violations) > 0 {
			t.Errorf("with insure_zone %v, %.3f were answered in the worst 10 s; %v", insured, r.LowestAnsweredShare, r.Violations)
		}
	}
}

// In this schedule the queries grow, until a zone's cell alone rehearses at 58% of its limit.
func TestCellsThatAreSmallForTheirZonesSakeAreNotUnderRated(t *testing.T) {
	long.Test(t)
	t.Parallel()
	wantZonesKept(t, 58)
}
