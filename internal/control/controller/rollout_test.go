package controller

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/shoppers"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

const whole = config.WholeWeight

func rolloutOf(id string) edits.Edit {
	return edits.Edit{Rollout: &edits.RolloutEdit{ModelID: catalog.ParseModelID(id), Canary: whole / 20, Bake: 10 * time.Second, Weight: whole}}
}

// quick has short boots, since a rollout takes many.
func quick(budget catalog.Money, demand float64) store.Settings {
	s := withoutReserve(settings(budget, demand))
	s.Catalog.Types[0].Boot, s.Catalog.Types[1].Boot = 3*time.Second, 2*time.Second
	return s
}

func (r *rig) model(name string) *store.Model { return r.leader().Config().Settings.Model(name) }

func (r *rig) awaitPhase(p rollout.Phase, within time.Duration) {
	r.t.Helper()
	r.await(string(p), within, func() bool {
		return r.model("").Rollout.Phase == p && (p == rollout.Canary || p == rollout.Shifting || r.steady())
	})
}

// runningAs counts the machines that run a version.
func (r *rig) runningAs(id string) (n int) {
	for _, m := range r.running {
		n += sets.OneIf(runs(m).String() == id)
	}
	return n
}

func TestARolloutAndItsRollbackKeepTheRatingOnATightBudget(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(40, 3000))
	began, price := r.Now(), r.latest().Spend
	r.change(rolloutOf("ranker/2"))
	r.await("a canary", 10*time.Second, func() bool { return r.model("").Version("2").Weight == whole/20 })
	r.RunFor(8 * time.Second)
	r.expect(r.model("").Version("2").Weight == whole/20 && r.leader().Config().VersionRating(r.model("").Version("1")).QPS >= 3000, "the canary didn't bake beside the whole old pool")
	r.awaitPhase(rollout.Done, 2*time.Minute)
	r.RunFor(5 * time.Second)
	r.expect(r.runningAs("ranker/1") == 0 && r.latest().Spend == price, "%d old machines are left, and the pool costs %d", r.runningAs("ranker/1"), r.latest().Spend)
	routes := r.dispatchers[0].snapshot.Routes()
	r.expect(!routes.Split(), "clients are still told of two versions")

	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	r.awaitPhase(rollout.RolledBack, 2*time.Minute)
	r.RunFor(5 * time.Second)
	r.expect(r.runningAs("ranker/2") == 0 && r.latest().Spend == price, "%d new machines are left, and the pool costs %d", r.runningAs("ranker/2"), r.latest().Spend)
	r.expect(r.lowestRating(began) >= 3000 && len(r.undrained) == 0, "the rating fell to %.0f, and %v were released at work", r.lowestRating(began), r.undrained)
}

func TestARollbackDoesNotWaitForTheBadVersionToBoot(t *testing.T) {
	t.Parallel()
	s := withoutReserve(settings(60, 3000))
	s.Catalog.Types[1].MaxCount = 32 // so the first wave is dear, and the second is cheaper
	r, edit := ready(t, s), rolloutOf("ranker/2")
	edit.Rollout.Canary = 0
	r.change(edit)
	r.await("a second wave", time.Minute, func() bool { return r.model("").Version("2").Weight > 0 })
	r.RunFor(3 * time.Second)
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	r.RunFor(time.Second)
	booting := r.leader().Config().Counts()["ranker/2:cheap"][store.Booting]
	r.expect(booting == 0, "%d machines of the bad version still boot", booting)
	r.awaitPhase(rollout.RolledBack, 2*time.Minute)
}

func TestARolloutOutlastsItsLeaders(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(40, 3000))
	began := r.Now()
	r.change(rolloutOf("ranker/2"))
	for range 5 {
		r.RunFor(7 * time.Second)
		r.leader()
		i := r.leading()
		r.nodes[i].Kill()
		r.RunFor(time.Second)
		r.start(i)
	}
	r.awaitPhase(rollout.Done, 3*time.Minute)
	r.expect(r.lowestRating(began) >= 3000, "the rating fell to %.0f", r.lowestRating(began))

	restored := store.NewState()
	r.must(restored.Restore(r.leader().Snapshot()))
	r.expect(reflect.DeepEqual(restored.ConfigSnapshot(), r.leader().Config().ConfigSnapshot()), "a snapshot lost part of the models")
	r.expect(strings.HasPrefix(string(r.leader().Snapshot()), fmt.Sprintf(`{"format":%d,`, store.LatestFormat)), "an earlier release would open the snapshot, and ignore the models")
}

func TestAFailingCanaryIsRolledBackAtOnce(t *testing.T) {
	t.Parallel()
	for failed, want := range map[uint64]rollout.Phase{0: rollout.Done, 1: rollout.Done, 10: rollout.RolledBack} {
		r := ready(t, quick(100, 3000))
		r.edit = func(s *config.Summary) {
			s.Versions = []config.VersionUsage{
				{ModelID: catalog.FirstModel, Queries: 2000, InTime: 1990},
				{ModelID: catalog.ParseModelID("ranker/2"), Queries: 100, InTime: 100 - failed, Rejected: failed},
			}
		}
		began := r.Now()
		r.change(rolloutOf("ranker/2"))
		r.awaitPhase(want, time.Minute)
		r.expect((want == rollout.Done) == (r.model("").Rollout.Cause == "") && r.lowestRating(began) >= 3000, "%+v", r.model("").Rollout)
		r.expect(want == rollout.Done || r.count(cloud.Rented) < 40, "a failed canary rented %d machines in all", r.count(cloud.Rented))
	}
}

func TestWithoutRoomARolloutWaitsAndSaysSo(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(30, 0))
	began, rated := r.Now(), r.latest().RatedQPS
	r.change(rolloutOf("ranker/2"))
	r.RunFor(20 * time.Second)
	detail := r.leader().RolloutDetail(r.model(""))
	r.expect(r.model("").Version("2").Weight == 0 && strings.Contains(detail, "budget"), "it says %q", detail)
	r.change(edits.Edit{Budget: new(40 * catalog.Dollar)})
	r.awaitPhase(rollout.Done, 2*time.Minute)
	r.await("the whole budget in use again", 20*time.Second, func() bool { return r.latest().Spend == 40*catalog.Dollar })
	r.expect(r.lowestRating(began) >= rated, "the rating fell from %.0f to %.0f", rated, r.lowestRating(began))
}

func TestWeightsFollowTheOperatorsOwnWorkers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRig(t, 1, quick(0, 0))
	start := func(version string, from, to int) {
		for i := from; i < to; i++ {
			name := fmt.Sprint(version, "-", i)
			r.startOwn(name, r.initial.Catalog.Types[1], false)
			m := r.running[name]
			m.Runs = &provider.Runs{ModelID: catalog.ModelID{Model: "ranker", Version: version}}
			r.running[name] = m
		}
	}
	start("1", 0, 8)
	r.await("a rating", 10*time.Second, func() bool { return len(r.versions) > 0 && r.latest().RatedQPS > 0 })
	began, rated := r.Now(), r.latest().RatedQPS
	r.change(rolloutOf("ranker/2"))
	start("2", 0, 4)
	r.awaitPhase(rollout.Shifting, 30*time.Second)
	r.RunFor(5 * time.Second)
	weight := r.model("").Version("2").Weight
	r.expect(weight > whole/3 && weight <= whole/2, "half as many workers got a weight of %d", weight)
	start("2", 4, 8)
	r.awaitPhase(rollout.Done, 10*time.Second)
	r.expect(r.lowestRating(began) >= rated, "the rating fell from %.0f to %.0f", rated, r.lowestRating(began))

	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	r.expect(r.model("").Version("1").Weight == whole, "the old workers still run, and didn't get the queries back at once")
}

func TestAMachineThatRunsAnotherVersionNeverCounts(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(40, 3000))
	r.change(rolloutOf("ranker/2"))
	for range 200 {
		r.RunFor(50 * time.Millisecond)
		for name, m := range r.running {
			m.Runs = nil
			r.running[name] = m
		}
	}
	r.RunFor(5 * time.Second)
	r.expect(r.model("").Version("2").Weight == 0, "machines of version 1 earned version 2 a weight")
}

func TestABusyShopperIsRentedFor(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 3000))
	r.qps = func(time.Duration) float64 { return 3000 }
	var busy uint8
	r.edit = func(s *config.Summary) {
		s.Places = map[string][]uint32{"ranker": slices.Repeat([]uint32{100}, whole)}
		s.Places["ranker"][busy] += 5000 // a fifth of the load
	}
	edit := rolloutOf("ranker/2")
	edit.Rollout.Weight = whole / 20
	r.change(edit)
	busy = shoppers.Order(r.model("").Seed)[whole/20-1] // the last place that the canary gets
	r.awaitPhase(rollout.Done, time.Minute)
	m := r.model("")
	rated := r.leader().Config().VersionRating(m.Version("2")).QPS
	r.expect(rated >= 0.24*3000 && r.latest().RatedQPS >= 3000, "5%% of the shoppers bring 24%% of the load, and are rated for %.0f", rated)
}

func TestModelsShareAShortBudgetByTheirWork(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(60, 3000))
	began, add := r.Now(), rolloutOf("ads/1")
	_, err := r.try(add, false)
	r.expect(errors.Is(err, edits.ErrInvalid) && strings.Contains(err.Error(), "give it a demand"), "a mistyped name gave %v", err)
	add.DemandQPS, add.Rollout.Products = new(3000.0), 50
	r.change(add)
	ratings := func() (ranker, ads float64) {
		r.await("a steady pool", time.Minute, r.steady)
		r.RunFor(10 * time.Second)
		return r.leader().Config().ModelRating(r.model("")), r.leader().Config().ModelRating(r.model("ads"))
	}
	ranker, ads := ratings()
	r.expect(ranker >= 3000 && ads >= 3000 && r.lowestRating(began) >= 3000, "they are rated for %.0f and %.0f", ranker, ads)
	r.expect(r.runningAs("ads/1") < 6*r.runningAs("ranker/1")/10, "queries of half the size got %d machines", r.runningAs("ads/1"))

	r.change(edits.Edit{Budget: new(30 * catalog.Dollar)})
	ranker, ads = ratings()
	r.expect(ranker > 1600 && ads > 1600 && ranker < 1.2*ads && ads < 1.2*ranker, "after a cut they are rated for %.0f and %.0f", ranker, ads)
	r.change(edits.Edit{Model: "ads", DemandQPS: new(9000.0)})
	ranker, ads = ratings()
	r.expect(ads > 2.5*ranker && ranker > 900, "with three times the demand, %.0f against %.0f", ads, ranker)
	saved := len(r.versions)
	r.RunFor(time.Minute)
	r.expect(len(r.versions) == saved, "the pools don't settle")

	r.change(edits.Edit{Retire: "ads"})
	r.await("its end", 30*time.Second, func() bool { return r.model("ads") == nil && r.latest().Spend == 30*catalog.Dollar })
	r.expect(len(r.leader().Config().Settings.Catalog.Types) == 2 && r.runningAs("ads/1") == 0, "some of it is left")
}

func TestAVersionHasItsOwnCurvesAndDemand(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := ready(t, quick(150, 1500))
	old, edit := len(r.running), rolloutOf("ranker/2")
	slower := r.initial.Catalog
	slower.Types = slices.Clone(slower.Types[1:])
	slower.Types[0].Curve = catalog.Curve{{Products: 1, Time: time.Millisecond}, {Products: 1000, Time: 201 * time.Millisecond}}
	slower.Types[0].Price, slower.Types[0].Boot = 1, 0 // as from a profile that gave neither
	edit.Rollout.Catalog = &slower
	r.change(edit)
	r.awaitPhase(rollout.Done, time.Minute)
	r.expect(r.runningAs("ranker/2") >= 19*old/10, "a version half as fast has %d machines, against %d", r.runningAs("ranker/2"), old)
	for _, m := range r.running {
		r.expect(m.Runs == nil || m.Type.SameProfile(&slower.Types[0]), "the cloud started %+v", m.Type)
	}
	r.change(edits.Edit{Model: "ranker/1", DemandQPS: new(300.0)})
	r.await("machines for those who name the old one", 20*time.Second, func() bool { return r.latest().RatedQPS >= 1800 })
	r.change(edits.Edit{Retire: "ranker/1"})
	r.await("its end", 20*time.Second, func() bool { return len(r.model("").Versions) == 1 })
	_, err := r.try(edits.Edit{Rollback: &edits.RollbackEdit{}}, false)
	r.expect(errors.Is(err, edits.ErrInvalid) && strings.Contains(err.Error(), "retired"), "a rollback to it gave %v", err)
}

func TestBadChangesOfModelsSayWhy(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 3000))
	refused := func(e edits.Edit, why string) {
		t.Helper()
		_, err := r.try(e, false)
		r.expect(err != nil && strings.Contains(err.Error(), why), "wanted %q, and got %v", why, err)
	}
	refused(edits.Edit{Rollback: &edits.RollbackEdit{}}, "no rollout")
	refused(rolloutOf("ranker/--help"), "is not NAME/VERSION")
	refused(rolloutOf("ranker/../x"), "is not NAME/VERSION")
	refused(rolloutOf("ranker/1"), "has all the queries")
	refused(edits.Edit{Model: "ads", DemandQPS: new(1.0)}, "no model has been rolled out")
	r.expect(r.model("").Open(), "a refused change listed the models")

	base := r.latest().Number
	r.change(rolloutOf("ranker/2"))
	refused(rolloutOf("ranker/3"), "still being rolled out")
	refused(edits.Edit{Retire: "ranker/1"}, "has a share")
	refused(edits.Edit{Retire: "ranker"}, "default model")
	refused(edits.Edit{Model: "ranker/9", DemandQPS: new(1.0)}, "no version")
	r.change(edits.Edit{Rollback: &edits.RollbackEdit{}})
	late := rolloutOf("ranker/2")
	late.Base = &base
	refused(late, edits.ErrConflict.Error())
}

// The rig checks the budget at every version and ledger entry.
func TestRandomChangesOfModelsKeepTheWeightsWholeAndSettle(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		r, random := ready(t, quick(40, 1500)), rand.New(rand.NewPCG(seed, 0))
		for range 25 {
			model := []string{"ranker", "ads"}[random.IntN(2)]
			id := fmt.Sprint(model, "/", 1+random.IntN(4))
			rollout := rolloutOf(id)
			rollout.Rollout.Weight, rollout.Rollout.Bake = []int{0, whole / 4, whole, whole}[random.IntN(4)], time.Second
			if r.model(model) == nil {
				rollout.DemandQPS = new(500.0)
			}
			changes := []edits.Edit{
				rollout, rollout, rollout, {Rollback: &edits.RollbackEdit{Model: model, Now: random.IntN(2) == 0}}, {Retire: id}, {Retire: model},
				{Model: id, DemandQPS: new(float64(200 * random.IntN(2)))}, {Budget: new(catalog.Money(15+random.IntN(40)) * catalog.Dollar)},
			}
			_, err := r.try(changes[random.IntN(len(changes))], false)
			r.expect(err == nil || errors.Is(err, edits.ErrInvalid), "%v", err)
			r.RunFor(time.Duration(random.IntN(8000)) * time.Millisecond)
			for _, m := range r.leader().Config().Settings.Models {
				weights, goals := 0, 0
				for _, v := range m.Versions {
					weights, goals = weights+v.Weight, goals+v.Goal
				}
				r.expect((weights == whole && goals == whole) || m.Versions[0].Retired, "seed %d: %+v", seed, m)
			}
		}
		r.change(edits.Edit{Budget: new(100 * catalog.Dollar)})
		r.await(fmt.Sprint("every demand met, with seed ", seed), time.Minute, func() bool {
			c := r.leader().Config()
			return r.steady() && !slices.ContainsFunc(c.Settings.Models, func(m store.Model) bool {
				return m.Rollout.Active() || c.ModelRating(&m) < c.Settings.TrafficOf(&m).DemandQPS
			})
		})
	}
}
