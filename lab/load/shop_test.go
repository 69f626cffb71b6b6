package load

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

func TestEachZoneSendsItsShareThroughRampsShiftsAndALoss(t *testing.T) {
	const s, generators = time.Second, 5
	run := steady(0, s)
	sc := run.Scenario
	sc.Load = scenario.Load{{QPS: 10_000}, {At: 50 * s, QPS: 20_000}}
	sc.Clients, sc.ClientZones = scenario.Population{Count: 20, Zipf: 1}, scenario.ZoneShares{"a": 0.6, "b": 0.4}
	sc.Events = []scenario.Event{
		{At: 2 * s, ClientZones: &scenario.ZoneShift{Shares: scenario.ZoneShares{"a": 0.2, "b": 0.4, "c": 0.4}, Over: 6 * s}},
		{At: 9 * s, Flood: &scenario.Flood{QPS: 8000, Deadline: s, Sizes: []catalog.Size{{Products: 1, Weight: 1}}, For: 4 * s, Clients: 4}},
		{At: 10 * s, LoseZone: &scenario.LoseZone{Zone: "b", For: new(5 * s)}},
	}
	sent, zones := map[string]*[50]float64{"a": {}, "b": {}, "c": {}}, sc.GeneratorZones(generators)
	for generator, zone := range zones {
		seats := seatsFor(sc, generator, generators)
		for next := newSchedules(run, seats); next.due != node.Never; next.advance() {
			if seats[next.seat].Zone != zone {
				t.Fatalf("a generator in zone %s plays client %+v", zone, seats[next.seat])
			}
			sent[zone][next.due/s]++
		}
	}
	for _, second := range []time.Duration{0, 5, 9, 10, 14, 30, 49} {
		middle := second*s + s/2
		total := sc.Load.At(middle, 0)
		if sc.Floods()[0].During(middle) {
			total += 8000
		}
		for zone, share := range sc.ZoneSharesAt(middle) {
			near(t, fmt.Sprintf("zone %s in second %d", zone, second), sent[zone][second], share*total, 0.06)
		}
	}
}

func TestModelsGetTheirSharesThroughASwap(t *testing.T) {
	const s = time.Second
	run := steady(50_000, 3*s)
	run.Scenario.Models = &scenario.Models{Population: scenario.Population{Count: 4, Zipf: 1}}
	run.Scenario.Events = []scenario.Event{{At: s, SwapShares: &scenario.SwapShares{Models: [2]int{3, 0}, Over: s}}}
	var got [3][4]float64
	for next := newSchedules(run, seatsFor(run.Scenario, 0, 1)); next.due != node.Never; next.advance() {
		got[next.due/s][next.model]++
	}
	for second, shares := range [][]float64{{0.48, 0.24, 0.16, 0.12}, {0.3, 0.24, 0.16, 0.3}, {0.12, 0.24, 0.16, 0.48}} {
		for model, share := range shares {
			near(t, fmt.Sprintf("model %d in second %d", model, second), got[second][model], share*50_000, 0.04)
		}
	}
}

// The rig's server answers every query with the first model's right scores.
func TestAnotherModelsScoresAreWrong(t *testing.T) {
	run := steady(500, time.Second)
	run.Scenario.Models = &scenario.Models{Population: scenario.Population{Count: 2}}
	_, all := newRig(t, Options{Scenario: run.Scenario}).play(t, run)
	var byModel [2]int
	for _, q := range all {
		byModel[q.Model]++
		if wrong := q.Flags&record.Wrong != 0; wrong != (q.Model == 1) || q.ScoredBy != "1" {
			t.Fatalf("got %+v", q)
		}
	}
	near(t, "the second model's queries", float64(byModel[1]), float64(byModel[0]), 0.3)
}

func TestAShortAnswerScoresTheStartOfTheList(t *testing.T) {
	for name, c := range map[string]struct {
		keep         func(scores []byte) []byte
		admitted     bool // the reply gives its count
		short, wrong uint64
	}{
		"the start":          {func(b []byte) []byte { return b[:len(b)-8] }, true, 1, 0},
		"passed off as full": {func(b []byte) []byte { return b[:len(b)-8] }, false, 0, 1},
		"the end":            {func(b []byte) []byte { return b[8:] }, true, 0, 1},
		"too little":         {func(b []byte) []byte { return b[:4] }, true, 0, 1},
		"too much":           {func(b []byte) []byte { return append(b, 0, 0, 0, 0) }, true, 0, 1},
		"nothing":            {func([]byte) []byte { return nil }, true, 0, 1},
		"half of a score":    {func(b []byte) []byte { return b[:len(b)-2] }, true, 0, 1},
	} {
		run := steady(500, time.Second)
		for i := range run.Scenario.Workload.Classes {
			run.Scenario.Workload.Classes[i].MayDrop = 0.5
		}
		r := newRig(t, Options{Scenario: run.Scenario})
		r.server.spoil = func(_ node.Conn, reply *wire.Reply) {
			reply.Body = c.keep(reply.Body)
			if c.admitted {
				reply.Scored = len(reply.Body) / 4
			}
		}
		if tally, _ := r.play(t, run); tally.Totals.Short != c.short || tally.Totals.Wrong != c.wrong {
			t.Errorf("%s: got %+v", name, tally.Totals)
		}
	}
}
