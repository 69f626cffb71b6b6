package check

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
	"larkspur/lab/scenario"
)

// inZones spreads the run over 101 clients, none of them busy. The even ones are in zone a, and the odd ones in b.
func inZones(r *run) {
	r.Run.Scenario.Clients.Count, r.Run.Scenario.ClientZones = 101, scenario.ZoneShares{"a": 0.5, "b": 0.5}
	for i := range r.Rows {
		r.Rows[i].Client = uint16(i % 101)
	}
}

// loseB cuts zone b off from 20 s to 40 s, with dispatcher d1. Its queries move to zone a, and to d0.
func loseB(r *run) {
	inZones(r)
	r.Run.Scenario.Events = []scenario.Event{{At: 20 * s, LoseZone: &scenario.LoseZone{Zone: "b", Silent: true, For: new(20 * s)}}}
	fault(r, record.Partition, node.Dispatcher, 20*s, 40*s, "d1").Zone = "b"
	r.Each(1, 20*s, 40*s, func(q *record.Query) { q.Client, q.Dispatcher = q.Client&^1, "d0" })
}

// rowOf returns the first row from some time on whose client is in zone a, or in zone b.
func rowOf(r *run, zone string, from time.Duration) *record.Query {
	return &r.Rows[slices.IndexFunc(r.Rows, func(q record.Query) bool { return q.Due >= from && (q.Client%2 == 1) == (zone == "b") })]
}

func TestEachZonesCallersAreAClass(t *testing.T) {
	missIn := func(zones ...uint16) func(*run) {
		return func(r *run) {
			inZones(r)
			r.Each(70*len(zones)-3, 0, recordtest.Length, func(q *record.Query) {
				if slices.Contains(zones, q.Client%2) {
					late(q)
				}
			})
		}
	}
	tryPlants(t, []plant{
		{"0.75% of the queries miss, all in one zone", missIn(1), breaks(InTimeGroup)},
		{"as many miss in both", missIn(0, 1), nil},
	})
}

func TestALostZone(t *testing.T) {
	with := func(change func(*run)) func(*run) { return func(r *run) { loseB(r); change(r) } }
	abandon := func(zone string, due time.Duration) func(*run) {
		return with(func(r *run) { rowOf(r, zone, due).Outcome = record.Unanswered })
	}
	sentAgain := func(first, second wire.Outcome) func(*run) {
		return with(func(r *run) {
			q := rowOf(r, "b", 20*s-10*ms)
			q.Outcome = first
			again := *q
			again.Sent, again.Took, again.Outcome, again.Flags = s, s+ms, second, record.Again
			r.Rows = slices.Insert(r.Rows, int(q.ID)+1, again)
		})
	}
	tryPlants(t, []plant{
		{"nothing suffers", loseB, nil},
		{"its callers' open queries need no outcome", abandon("b", 20*s-100*ms), nil},
		{"one that was overdue already does", abandon("b", 20*s-130*ms), breaks(Answered)},
		{"so do the other zones'", abandon("a", 20*s-10*ms), breaks(Answered)},
		{"and its own, once it is back", abandon("b", 40*s), breaks(Answered)},
		{"an open one gets a second response", sentAgain(wire.Predicted, wire.Overloaded), breaks(OneResponse)},
		{"neither of its attempts ends", sentAgain(record.Unanswered, record.Unanswered), nil},
		{"an open one gets a wrong score", with(func(r *run) { rowOf(r, "b", 20*s-10*ms).Flags |= record.Wrong }), breaks(RightScores)},
		{"the loss excuses 10 s", with(func(r *run) { r.Each(1, 20*s, 30*s, late) }), nil},
		{"and no more", with(func(r *run) { r.Each(1, 20*s, 31*s, late) }), breaks(InTimeQueries, InTimeProduct, InTimeGroup)},
		{"the return excuses nothing", with(func(r *run) { r.Each(4, 40*s, 40*s+404*ms, late) }), breaks(InTimeQueries)},
		{"a caller that is just back has no connection yet", with(func(r *run) { endLocally(rowOf(r, "b", 40*s+900*ms)) }), nil},
		{"a second later it must", with(func(r *run) { endLocally(rowOf(r, "b", 41*s)) }), breaks(LocalOutcome)},
		{"and so must the others", with(func(r *run) { endLocally(rowOf(r, "a", 40*s+100*ms)) }), breaks(LocalOutcome)},
	})
}

func TestQueriesLostWithTheirZoneAreNotOffered(t *testing.T) {
	r := recordtest.Clean()
	loseB(r)
	tally := NewTally(&r.Run)
	r.Feed(tally)
	if got := tally.Totals; got.LostWithZone != 10 || got.Offered != 59_990 || got.InTime != got.Offered {
		t.Errorf("got %+v", got)
	}
}

func TestALostZonesNodesStillReachEachOther(t *testing.T) {
	r := recordtest.Clean()
	loseB(r)
	fault(r, record.Partition, node.Registrar, 20*s, 40*s, "r1").Zone = "b"
	reach, d1 := newReach(&r.Run, NewTally(&r.Run), &r.Facts), node.Peer{Role: node.Dispatcher, Name: "d1"}
	within, across := reach.apart(d1, node.Peer{Role: node.Registrar, Name: "r1"}), reach.apart(d1, node.Peer{Role: node.Registrar, Name: "r0"})
	if within != nil || !slices.Equal(across, spans{{20 * s, 40 * s}}) {
		t.Errorf("apart within the zone %v, and across it %v", within, across)
	}
}

func TestALostZoneRulesOutOnlyWhatItHeld(t *testing.T) {
	// Half of the machines go with zone b at 5 s, and are never replaced. Zone a's quota may leave room for that.
	halved := func(quotaOfA int) func(*run) {
		return func(r *run) {
			sc := r.Run.Scenario
			inA, inB := sc.Actual.Types[0], sc.Actual.Types[0]
			inA.Zone, inA.MaxCount, inB.Name, inB.Zone = "a", quotaOfA, "box/b", "b"
			sc.Actual.Types = append(sc.Actual.Types[:0:0], inA, inB)
			sc.Catalog, sc.DemandQPS = sc.Actual, 1000
			sc.Events = []scenario.Event{{At: 5 * s, LoseZone: &scenario.LoseZone{Zone: "b"}}}
			for i := 20; i < 40; i++ {
				r.Facts.Ledger[i].Type = "box/b"
			}
			fault(r, record.Kill, node.Worker, 5*s, node.Never, machines(20, 40)...).Zone = "b"
			r.Save(6*s, 500, 40)
			r.Each(3, 6*s, recordtest.Length, shed)
		}
	}
	tryPlants(t, []plant{
		{"the other zones are at their quotas", halved(20), nil},
		{"they have room", halved(50), breaks(InTimeQueries, InTimeProduct, InTimeGroup)},
	})
}
