package check

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
	"larkspur/lab/scenario"
)

// inModels divides the run evenly among some models, each rated for its part. Every 60 queries in a row are one model's,
// so each gets every size, class and client.
func inModels(count int) func(*run) {
	return func(r *run) {
		r.Run.Scenario.Models = &scenario.Models{Population: scenario.Population{Count: count}, MinZones: 1}
		for i := range r.Rows {
			r.Rows[i].Model, r.Rows[i].ScoredBy = uint16(i/60%count), "1"
		}
		for version := range r.Facts.Versions {
			rateModels(version, slices.Repeat([]float64{recordtest.QPS / float64(count)}, count)...)(r)
		}
	}
}

func rateModels(version int, ratings ...float64) func(*run) {
	return func(r *run) {
		models := map[string]record.Model{}
		for i, qps := range ratings {
			models[r.Run.Scenario.ModelID(i).Model] = record.Model{RatedQPS: qps}
		}
		r.Facts.Versions[version].Models = models
	}
}

// missOf makes late so many of a model's queries of one size, from some time on.
func missOf(model, size uint16, from time.Duration, count int) func(*run) {
	return func(r *run) {
		left := count
		r.Each(1, from, recordtest.Length, func(q *record.Query) {
			if q.Model == model && q.Size == size && left > 0 {
				late(q)
				left--
			}
		})
	}
}

func all(changes ...func(*run)) func(*run) {
	return func(r *run) {
		for _, change := range changes {
			change(r)
		}
	}
}

func event(e scenario.Event) func(*run) {
	return func(r *run) { r.Run.Scenario.Events = append(r.Run.Scenario.Events, e) }
}

func floodOf(model int, at time.Duration) func(*run) {
	return event(scenario.Event{At: at, Flood: &scenario.Flood{
		Tenant: "crawler", Model: model, QPS: 5, Deadline: recordtest.Deadline, Sizes: []catalog.Size{{Products: 10, Weight: 1}}, For: 10 * s, Clients: 1,
	}})
}

func TestEachModelKeepsItsOwnPromise(t *testing.T) {
	// Each of ten models gets 100 queries a second, so its windows take 20 s.
	ten, lowered := inModels(10), rateModels(0, 101, 100, 100, 99, 100, 100, 100, 100, 100, 100)
	skewed := func(r *run) { r.Run.Scenario.Models.Zipf = 1 }
	swap := event(scenario.Event{At: 10 * s, SwapShares: &scenario.SwapShares{Models: [2]int{0, 3}}})
	tryPlants(t, []plant{
		{"1% of 2,000 queries, though 2% of 10 s", all(ten, missOf(3, 10, 20*s, 20)), nil},
		{"one more", all(ten, missOf(3, 10, 20*s, 21)), breaks(ModelShare)},
		{"the 1% is spent on its large queries", all(ten, missOf(3, 300, 20*s, 7)), breaks(ModelShare)},
		{"it is above its own rating", all(ten, lowered, missOf(3, 10, 20*s, 21)), nil},
		{"but within its share of a fixed demand", all(ten, lowered, func(r *run) { r.Run.Scenario.DemandQPS = 1000 }, missOf(3, 10, 20*s, 21)), breaks(ModelShare)},
		{"a fault excuses it", all(ten, missOf(3, 10, 20*s, 21), func(r *run) { fault(r, record.Kill, node.Worker, 20*s, 21*s) }), nil},
		{"it is flooded", all(ten, floodOf(3, 20*s), missOf(3, 10, 20*s, 21)), nil},
		{"another is flooded", all(ten, floodOf(4, 20*s), missOf(3, 10, 20*s, 21)), breaks(ModelShare)},
		{"its share is small", all(ten, skewed, missOf(3, 10, 20*s, 21)), breaks(ModelShare)},
		{"it has taken over a large one", all(ten, skewed, swap, missOf(3, 10, 20*s, 21)), nil},
		{"one with 600 queries in all misses 20", all(inModels(100), missOf(3, 10, 0, 20)), nil},
		{"or 21", all(inModels(100), missOf(3, 10, 0, 21)), breaks(ModelShare)},
	})
}

// The pool's rating has room for the flood. The flooded model's has not, and the other model's room is not the flood's.
func TestAFloodedModelIsOwedOnlyItsOwnRating(t *testing.T) {
	flooded := func(model uint16, every int, how func(*record.Query)) func(*run) {
		return func(r *run) {
			all(inModels(2), floodOf(1, 20*s), rateModels(0, 650, 450))(r)
			r.Facts.Versions[0].RatedQPS = 1100
			r.Each(every, 20*s, 30*s, func(q *record.Query) {
				if q.Model == model {
					how(q)
				}
			})
		}
	}
	tryPlants(t, []plant{
		{"its excess is refused", flooded(1, 11, shed), nil},
		{"more than that", flooded(1, 5, shed), breaks(Goodput)},
		{"its excess is late", flooded(1, 11, late), breaks(Shedding)},
		{"the other model is refused", flooded(0, 11, shed), breaks(ModelShare, InTimeGroup)},
	})
}

func TestARowForAModelThatTheRunLacksIsAMisfit(t *testing.T) {
	r := recordtest.Clean()
	r.Rows[5].Model = 1
	if len(verdictOf(r).Invalid) == 0 {
		t.Error("the run is valid")
	}
}

func TestLowestModelShare(t *testing.T) {
	misses := all(inModels(2), rateModels(0, 0, 0), missOf(1, 10, 25*s, 200))
	for name, c := range map[string]struct {
		change func(*run)
		spared bool
	}{
		"whatever its rating":      {misses, false},
		"in another's flood":       {all(misses, floodOf(0, 20*s)), false},
		"in its own flood":         {all(misses, floodOf(1, 20*s)), true},
		"soon after a zone's loss": {all(misses, event(scenario.Event{LoseZone: &scenario.LoseZone{Zone: "b"}})), true},
	} {
		r := recordtest.Clean()
		c.change(r)
		if got := verdictOf(r).LowestModelShare; c.spared && got != 1 || !c.spared && (got < 0.959 || got > 0.961) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestModelsServeFromEnoughZones(t *testing.T) {
	servedFrom := func(at time.Duration, zones ...string) func(*run) {
		return func(r *run) {
			sc := r.Run.Scenario
			sc.Models = &scenario.Models{Population: scenario.Population{Count: 1}, MinZones: 2}
			sc.Catalog.Types = []catalog.Type{sc.Actual.Types[0], {Name: "b", Zone: "b"}, {Name: "c", Zone: "c"}}
			r.Facts.Versions[0].Models = map[string]record.Model{"ranker": {Zones: []string{"b", "c"}}}
			r.Save(at, 1000, 40).Models = map[string]record.Model{"ranker": {Zones: zones}}
		}
	}
	tryPlants(t, []plant{
		{"from two", servedFrom(50*s, "b", "c"), nil},
		{"from one", servedFrom(50*s, "b"), breaks(ModelZones)},
		{"just after a kill", all(servedFrom(50*s, "b"), func(r *run) { fault(r, record.Kill, node.Worker, 45*s, node.Never) }), nil},
		{"long after one", all(servedFrom(50*s, "b"), func(r *run) { fault(r, record.Kill, node.Worker, 30*s, node.Never) }), breaks(ModelZones)},
		{"from the only one that is left", all(servedFrom(50*s, "b"), event(scenario.Event{At: s, LoseZone: &scenario.LoseZone{Zone: "c"}})), nil},
	})
}

// refreshed rolls out version 2 of the second of two models at 10 s. Its phases are saved 10 s apart, from then on.
func refreshed(scoresFrom time.Duration, phases ...string) func(*run) {
	return func(r *run) {
		inModels(2)(r)
		r.Facts.Moves = []record.Move{{At: 10 * s, Until: 10 * s, Model: "model-2", Version: "2", To: 1}}
		for i, phase := range phases {
			rollout := record.Rollout{Version: "2", Phase: phase, Goal: 1, To: 1}
			r.Save(time.Duration(i+1)*10*s, 1000, 40).Models = map[string]record.Model{"ranker": {RatedQPS: 500}, "model-2": {RatedQPS: 500, Rollout: rollout}}
		}
		r.Each(1, scoresFrom, recordtest.Length, func(q *record.Query) { q.ScoredBy = fmt.Sprint(q.Model + 1) })
	}
}

func TestEachModelsRolloutIsKept(t *testing.T) {
	tryPlants(t, []plant{
		{"it goes through", refreshed(20*s, "shifting", "done"), nil},
		{"it is acknowledged and not saved", refreshed(20 * s), breaks(LatestChange)},
		{"it becomes a canary again", refreshed(20*s, "shifting", "done", "canary"), breaks(LatestChange)},
		{"another model's command is no reason for that", all(refreshed(20*s, "shifting", "done", "canary"), func(r *run) {
			r.Facts.Moves = append(r.Facts.Moves, record.Move{At: 25 * s, Until: node.Never, Version: "2", To: 1})
		}), breaks(LatestChange)},
	})
}

func TestRolloutsAreTimed(t *testing.T) {
	takenBack := func(r *run) {
		r.Facts.Moves = append(r.Facts.Moves, record.Move{At: 15 * s, Until: node.Never, Model: "model-2"})
	}
	for name, c := range map[string]struct {
		change func(*run)
		want   Rollouts
	}{
		"until it is saved as done":     {refreshed(15*s, "shifting", "done"), Rollouts{1, 0, 10 * s}},
		"or the old version's last row": {refreshed(30*s, "shifting", "done"), Rollouts{1, 0, 20*s - ms}},
		"or the run's end":              {refreshed(15*s, "shifting"), Rollouts{1, 1, 50 * s}},
		"unless it is taken back first": {all(refreshed(15*s, "shifting"), takenBack), Rollouts{}},
	} {
		r := recordtest.Clean()
		c.change(r)
		if got := verdictOf(r).Rollouts; got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestMergedTalliesJudgeModelsAndShortAnswersAsOne(t *testing.T) {
	r := recordtest.Clean()
	all(refreshed(30*s, "shifting", "done"), takeShort, missOf(1, 10, 25*s, 200))(r)
	r.Each(9, 40*s, 45*s, shed)
	resend(r, 20*s, 0, 0)
	merged := NewTally(&r.Run)
	for generator := range uint16(2) {
		part, received := NewTally(&r.Run), new(Tally)
		r.Each(1, 0, recordtest.Length, func(q *record.Query) {
			if q.Client%2 == generator {
				part.Add(q)
			}
		})
		text, _ := json.Marshal(part)
		if err := json.Unmarshal(text, received); err != nil || merged.Merge(received) != nil {
			t.Fatal("the tally can't be read or merged", err)
		}
	}
	got, want := Judge(&r.Run, merged, &r.Facts), verdictOf(r)
	for _, clause := range []Clause{ModelShare, ShortenFirst, OneResponse} {
		if !slices.ContainsFunc(want.Violations, func(v Violation) bool { return v.Clause == clause }) {
			t.Errorf("%s holds", clause)
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got.Violations, want.Violations)
	}
}

// BenchmarkAHundredModels counts rows, and then judges, for a run as long as `market`, with its keys.
func BenchmarkAHundredModels(b *testing.B) {
	r := recordtest.Clean()
	all(inModels(100), inZones, takeShort)(r)
	r.Run.Scenario.Load[1].At = 660 * s
	tally := NewTally(&r.Run)
	b.Run("row", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			tally.Add(&r.Rows[i%len(r.Rows)])
		}
	})
	b.Run("judge", func(b *testing.B) {
		for b.Loop() {
			Judge(&r.Run, tally, &r.Facts)
		}
	})
}

func TestAnotherModelsFloodExcusesNoSizeQuartile(t *testing.T) {
	missed := func(count int) func(*run) {
		return func(r *run) {
			all(inModels(2), floodOf(1, 20*s), rateModels(0, 650, 450))(r)
			r.Facts.Versions[0].RatedQPS = 1100
			smallest := slices.MinFunc(r.Rows, func(a, b record.Query) int { return int(a.Size) - int(b.Size) })
			missOf(0, smallest.Size, 21*s, count)(r)
		}
	}
	tryPlants(t, []plant{
		{"a few of the smallest", missed(10), nil},
		{"under 1% of the model, but all in one quartile", missed(40), breaks(InTimeGroup)},
	})
}
