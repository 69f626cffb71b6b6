package controller

import (
	"errors"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/rollout"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

func TestAModelsFileOfProfilesLeavesTheOffersAlone(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(100, 500))
	ads := rolloutOf("ads/1")
	ads.DemandQPS = new(300.0)
	r.change(ads)
	profiles := catalog.Catalog{Name: "ads", Types: slices.Clone(r.initial.Catalog.Types)}
	cheap := profiles.Type("cheap")
	cheap.InstanceTypes, cheap.Preemptible, cheap.MaxCount = nil, false, 0
	r.change(edits.Edit{Model: "ads", Catalog: &profiles})
	c := &r.leader().Config().Settings.Catalog
	for _, name := range []string{"cheap", "ads/1:cheap"} {
		r.expect(c.Type(name).Preemptible && slices.Equal(c.Type(name).InstanceTypes, []string{"cheap.large"}), "%s is %+v", name, c.Type(name))
	}
	r.expect(c.Type("cheap").MaxCount == 60, "the default model has lost its quota")
}

func TestMachinesThatWereGivenUpAreKeptIfTheyLaunchAfterAll(t *testing.T) {
	t.Parallel()
	s := settings(30, 500)
	s.Catalog.Types = s.Catalog.Types[1:]
	r := onEC2(t, s)
	r.failType("cheap", errServer)
	r.change(edits.Edit{DemandQPS: new(2000.0)})
	r.RunFor(15 * time.Second)
	r.heal()
	r.awaitRating(2000, 35*time.Second)
	r.expect(r.count(cloud.Released) == 0, "%d machines were paid for and never used", r.count(cloud.Released))
}

func TestATypeIsRentedAtItsNewPriceWhileAnOlderRequestIsInDoubt(t *testing.T) {
	t.Parallel()
	s := settings(100, 500)
	s.Catalog.Types = s.Catalog.Types[1:]
	s.Catalog.Types[0].Preemptible = false
	r := onEC2(t, s)
	r.failType("cheap", errServer)
	r.change(edits.Edit{DemandQPS: new(1500.0)})
	r.RunFor(2 * time.Second)
	r.change(edits.Edit{Prices: map[string]catalog.Money{"cheap": 6 * catalog.Dollar / 5}})
	r.heal()
	r.awaitRating(1500, 40*time.Second)
}

func TestAHigherBudgetReleasesNothingOfAFixedPool(t *testing.T) {
	s := settings(7, 0)
	s.Pool = map[string]int{"cheap": 10, "dear": 1}
	r := ready(t, s)
	r.change(edits.Edit{Budget: new(17 * catalog.Dollar / 2)})
	r.RunFor(time.Minute)
	r.expect(r.count(cloud.Released) == 0 && len(r.rented("cheap")) == 8, "the pool is %v", r.live)
}

func TestACutThatThePlannerIsLateForKeepsTheMix(t *testing.T) {
	s := settings(100, 0)
	s.Pool = map[string]int{"cheap": 40, "dear": 4}
	r := ready(t, s)
	r.slowness = time.Minute
	r.change(edits.Edit{Budget: new(36 * catalog.Dollar)})
	r.RunFor(5 * time.Second)
	r.expect(len(r.rented("cheap")) == 20 && len(r.rented("dear")) == 2, "the pool is %v", r.live)
}

func TestAPoolThatACutLeftFarFromItsBestIsSwapped(t *testing.T) {
	t.Parallel()
	s := settings(100, 9000)
	s.Catalog.Type("cheap").MaxCount = 20
	r := ready(t, withoutReserve(s))
	r.slowness = 10 * time.Second
	r.change(edits.Edit{Budget: new(20 * catalog.Dollar)})
	r.expect(r.leader().Config().Counts()["dear"][store.Serving] == 2, "the cut kept no dear machines")
	r.await("the cut", 10*time.Second, func() bool { return r.billed <= 20*catalog.Dollar })
	r.slowness = 0
	r.await("a better pool", 5*time.Minute, func() bool { return len(r.rented("cheap")) >= 12 })
}

func TestAFileOfProfilesKeepsItsOwnModelsInstanceTypes(t *testing.T) {
	t.Parallel()
	r, ads := onEC2(t, quick(100, 500)), rolloutOf("ads/1")
	ads.DemandQPS = new(300.0)
	r.change(ads)
	for _, instanceTypes := range [][]string{{"smaller.large"}, nil} {
		file := catalog.Catalog{Name: "ads", Types: slices.Clone(r.initial.Catalog.Types)}
		file.Type("cheap").Price, file.Type("cheap").InstanceTypes = catalog.Dollar/4, instanceTypes
		r.change(edits.Edit{Model: "ads", Catalog: &file})
		c := &r.leader().Config().Settings.Catalog
		r.expect(slices.Equal(c.Type("ads/1:cheap").InstanceTypes, []string{"smaller.large"}) && c.Type("cheap").Price == catalog.Dollar, "the types are %+v", c.Types)
	}
}

func TestAPriceHoldsOnlyForTheInstanceTypesThatItWasGivenFor(t *testing.T) {
	r, ads := onEC2(t, quick(100, 500)), rolloutOf("ads/1")
	ads.DemandQPS = new(300.0)
	r.change(ads)
	file := catalog.Catalog{Name: "ads", Types: slices.Clone(r.initial.Catalog.Types)}
	file.Type("cheap").Price, file.Type("cheap").InstanceTypes = catalog.Dollar/4, []string{"smaller.large"}
	r.change(edits.Edit{Model: "ads", Catalog: &file})
	r.change(edits.Edit{Prices: map[string]catalog.Money{"ads/1:cheap": catalog.Dollar / 5}})
	c := &r.leader().Config().Settings.Catalog
	r.expect(c.Type("ads/1:cheap").Price == catalog.Dollar/5 && c.Type("cheap").Price == catalog.Dollar, "the types are %+v", c.Types)
}

// withOwnOffer returns a rig with a second model, ads, whose cheap type has been changed.
func withOwnOffer(t *testing.T, change func(*catalog.Type)) (r *ec2Rig, file func(func(*catalog.Type)) *catalog.Catalog) {
	s := quick(100, 500)
	s.Catalog.Type("cheap").Preemptible = false
	r, ads := onEC2(t, s), rolloutOf("ads/1")
	ads.DemandQPS = new(300.0)
	r.change(ads)
	file = func(change func(*catalog.Type)) *catalog.Catalog {
		c := &catalog.Catalog{Name: "file", Types: slices.Clone(r.initial.Catalog.Types)}
		change(c.Type("cheap"))
		return c
	}
	r.change(edits.Edit{Model: "ads", Catalog: file(change)})
	return r, file
}

func TestASpotCapIsNoPriceForTheSameInstanceTypesOnDemand(t *testing.T) {
	t.Parallel()
	r, _ := withOwnOffer(t, func(t *catalog.Type) { t.Preemptible = true })
	r.change(edits.Edit{Prices: map[string]catalog.Money{"ads/1:cheap": catalog.Dollar / 5}})
	c := &r.saved().Catalog
	r.expect(c.Type("ads/1:cheap").Price == catalog.Dollar/5 && c.Type("cheap").Price == catalog.Dollar, "the types are %+v", c.Types)
}

func TestAModelKeepsItsOwnInstanceTypesUntilItIsGivenOthers(t *testing.T) {
	t.Parallel()
	r, file := withOwnOffer(t, func(t *catalog.Type) { t.InstanceTypes, t.Price = []string{"own.large"}, 2*catalog.Dollar })
	expect := func(name, instanceType string, price catalog.Money) {
		got := r.saved().Catalog.Type(name)
		r.expect(slices.Equal(got.InstanceTypes, []string{instanceType}) && got.Price == price, "%s is %+v", name, got)
	}
	profiles := file(func(t *catalog.Type) { t.InstanceTypes = nil })
	r.change(edits.Edit{Catalog: profiles})
	expect("ads/1:cheap", "own.large", 2*catalog.Dollar)
	next := canaryOf("ads/2", 0, 0)
	next.Rollout.Catalog = profiles
	r.change(next)
	expect("ads/2:cheap", "own.large", 2*catalog.Dollar)
	next = canaryOf("ranker/2", 0, 0)
	next.Rollout.Catalog = file(func(t *catalog.Type) { t.InstanceTypes, t.Price = []string{"given.large"}, 3*catalog.Dollar })
	r.change(next)
	expect("ranker/2:cheap", "given.large", 3*catalog.Dollar)
}

func TestAModelKeepsItsLastMachineWhileACheaperOneBoots(t *testing.T) {
	long.Test(t)
	s := quick(0, 40)
	s.Budget, s.Catalog.Types = 100*cent, s.Catalog.Types[1:]
	s.Catalog.Types[0].Price, s.Catalog.Types[0].Preemptible, s.Catalog.Types[0].Boot = 17*cent, false, 15*time.Second
	r, ads := onEC2(t, s), rolloutOf("ads/1")
	ads.DemandQPS = new(40.0)
	r.change(ads)
	r.await("its machine", time.Minute, func() bool { return r.modelRating("ads") >= 40 })
	spot := catalog.Catalog{Name: "ads", Types: slices.Clone(r.initial.Catalog.Types)}
	spot.Types[0].Price, spot.Types[0].Preemptible = 7*cent, true
	r.must(r.cloud.SetPrice("cheap", 7*cent))
	r.change(edits.Edit{Model: "ads", Catalog: &spot})
	r.RunFor(2 * time.Second)
	r.change(edits.Edit{DemandQPS: new(1400.0)})
	for range 80 {
		r.RunFor(time.Second)
		r.expect(r.modelRating("ads") > 0, "it has no machine")
	}
}

// onOtherInstanceTypes rolls ranker/2 out to a weight, with instance types of its own for the cheap type.
func onOtherInstanceTypes(t *testing.T, weight int) (r *ec2Rig, before uint64) {
	r, next := onEC2(t, quick(100, 500)), canaryOf("ranker/2", 0, 0)
	next.Rollout.Catalog, next.Rollout.Weight = &catalog.Catalog{Types: slices.Clone(r.initial.Catalog.Types)}, weight
	next.Rollout.Catalog.Type("cheap").InstanceTypes = []string{"newer.large"}
	before = r.latest().Number
	r.change(next)
	r.awaitPhase(rollout.Done, time.Minute)
	r.RunFor(5 * time.Second)
	return r, before
}

func TestAPriceMustNameItsVersionWhereTheyRentDifferentThings(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, weight := range []int{whole, whole * 6 / 10} {
		r, _ := onOtherInstanceTypes(t, weight)
		r.expectRefusal(edits.Edit{Prices: map[string]catalog.Money{"cheap": 2 * catalog.Dollar}}, "ranker/1:cheap or ranker/2:cheap")
		r.expectRefusal(edits.Edit{Prices: map[string]catalog.Money{"ranker/9:dear": catalog.Dollar}}, "no version")
		r.change(edits.Edit{Prices: map[string]catalog.Money{"ranker/2:cheap": 2 * catalog.Dollar, "dear": 9 * catalog.Dollar}})
		r.change(edits.Edit{Prices: map[string]catalog.Money{"ranker/1:cheap": 3 * catalog.Dollar}})
		c := &r.saved().Catalog
		r.expect(c.Type("ranker/2:cheap").Price == 2*catalog.Dollar && c.Type("cheap").Price == 3*catalog.Dollar &&
			c.Type("ranker/2:dear").Price == 9*catalog.Dollar, "the types are %+v", c.Types)
	}
}

func TestAFileOfProfilesMustNameItsVersionWhereTheyRentDifferentThings(t *testing.T) {
	for _, weight := range []int{whole, whole * 6 / 10} {
		r, _ := onOtherInstanceTypes(t, weight)
		file := r.cheaperProfiles()
		r.expectRefusal(edits.Edit{Catalog: file}, "--model")
		r.change(edits.Edit{Model: "ranker/1", Catalog: file})
		c := &r.saved().Catalog
		r.expect(c.Type("ranker/2:cheap").Price == catalog.Dollar && c.Type("cheap").Price == catalog.Dollar/2, "the types are %+v", c.Types)
	}
}

func (r *rig) cheaperProfiles() *catalog.Catalog {
	file := &catalog.Catalog{Types: slices.Clone(r.initial.Catalog.Types)}
	file.Type("cheap").InstanceTypes, file.Type("cheap").Price = nil, catalog.Dollar/2
	return file
}

func TestALatePriceOrCatalogIsNoneForTheInstanceTypesThatAreLeft(t *testing.T) {
	r, before := onOtherInstanceTypes(t, whole)
	r.change(canaryOf("ranker/3", 0, 0))
	r.RunFor(30 * time.Second)
	r.change(edits.Edit{Retire: "ranker/2"})
	r.await("the retirement", time.Minute, func() bool { return len(r.model("").Versions) == 1 })
	for _, late := range []edits.Edit{{Prices: map[string]catalog.Money{"cheap": catalog.Dollar / 2}}, {Catalog: r.cheaperProfiles()}} {
		late.Base = &before
		_, err := r.try(late, false)
		r.expect(errors.Is(err, edits.ErrConflict), "it ended with %v", err)
	}
}

func TestALatePriceIsNoneForWhatAnotherModelHasRolledOutSince(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(100, 500))
	rollOut := func(e edits.Edit, instanceType string) {
		own := r.initial.Catalog.Types[1]
		own.Name, own.InstanceTypes = "other", []string{instanceType}
		e.Rollout.Catalog = &catalog.Catalog{Types: []catalog.Type{own}}
		r.change(e)
	}
	ads := rolloutOf("ads/1")
	ads.DemandQPS = new(300.0)
	rollOut(ads, "small.large")
	late := edits.Edit{Base: new(r.latest().Number), Prices: map[string]catalog.Money{"other": catalog.Dollar / 2}}
	r.change(edits.Edit{Retire: "ads"})
	r.await("the retirement", time.Minute, func() bool { return r.saved().Model("ads") == nil })
	rollOut(ads, "big.large")
	_, err := r.try(late, false)
	r.expect(errors.Is(err, edits.ErrConflict), "it ended with %v", err)
}

func TestALateRolloutUndoesNoCatalogOrPrice(t *testing.T) {
	t.Parallel()
	r := onEC2(t, quick(100, 500))
	for _, since := range []edits.Edit{
		{Prices: map[string]catalog.Money{"cheap": 2 * catalog.Dollar}},
		r.edited(func(c *catalog.Catalog) { c.Type("cheap").InstanceTypes = []string{"other.large"} }),
	} {
		late := canaryOf("ranker/2", 0, 0)
		late.Base, late.Rollout.Catalog = new(r.latest().Number), &r.initial.Catalog
		r.change(since)
		_, err := r.try(late, false)
		r.expect(errors.Is(err, edits.ErrConflict), "it ended with %v", err)
	}
}

func TestALateRolloutBringsBackNoTypeThatItsModelHasDropped(t *testing.T) {
	for _, onlyProfiles := range []bool{false, true} {
		r, ads := onEC2(t, quick(100, 500)), rolloutOf("ads/1")
		ads.DemandQPS = new(300.0)
		r.change(ads)
		late, dropped := canaryOf("ads/2", 0, 0), r.initial.Catalog.Types[1]
		if onlyProfiles {
			dropped.InstanceTypes = nil
		}
		late.Base, late.Rollout.Catalog = new(r.latest().Number), &catalog.Catalog{Types: []catalog.Type{dropped}}
		r.change(edits.Edit{Model: "ads", Catalog: &catalog.Catalog{Types: r.initial.Catalog.Types[:1]}})
		_, err := r.try(late, false)
		r.expect(errors.Is(err, edits.ErrConflict), "with only profiles (%v), it ended with %v", onlyProfiles, err)
	}
}

func TestALateRollbackBringsBackNoTypeThatItsModelHasDropped(t *testing.T) {
	r := onEC2(t, quick(100, 500))
	r.change(canaryOf("ranker/2", 0, 0))
	late := edits.Edit{Base: new(r.latest().Number), Rollback: &edits.RollbackEdit{}}
	r.RunFor(time.Minute)
	r.change(edits.Edit{Catalog: &catalog.Catalog{Types: r.initial.Catalog.Types[:1]}})
	_, err := r.try(late, false)
	r.expect(errors.Is(err, edits.ErrConflict), "it ended with %v", err)
}

func TestAPriceForAModelThatLacksTheTypeIsNoneForAnothers(t *testing.T) {
	t.Parallel()
	r, ads := onEC2(t, quick(100, 500)), rolloutOf("ads/1")
	ads.DemandQPS, ads.Rollout.Catalog = new(300.0), &catalog.Catalog{Types: r.initial.Catalog.Types[1:]}
	r.change(ads)
	for _, name := range []string{"ads/1:dear", "ads:dear"} {
		r.expectRefusal(edits.Edit{Prices: map[string]catalog.Money{name: catalog.Dollar}}, "no type")
	}
}

func TestAPriceFromBeforeARolloutIsNoPriceForItsInstanceTypes(t *testing.T) {
	r, before := onOtherInstanceTypes(t, whole)
	r.change(edits.Edit{Retire: "ranker/1"})
	r.await("the retirement", time.Minute, func() bool { return r.saved().Catalog.Type("cheap") == nil })
	_, err := r.try(edits.Edit{Base: &before, Prices: map[string]catalog.Money{"cheap": catalog.Dollar / 2}}, false)
	r.expect(errors.Is(err, edits.ErrConflict), "it ended with %v", err)
	r.change(edits.Edit{Base: new(r.latest().Number), Prices: map[string]catalog.Money{"cheap": catalog.Dollar / 2}})
}
