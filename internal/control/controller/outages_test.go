package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
	"larkspur/lab/long"
)

// inZones puts every type in the zones a, b and c.
func inZones(s store.Settings) store.Settings {
	var types []catalog.Type
	for _, t := range s.Catalog.Types {
		for _, zone := range []string{"a", "b", "c"} {
			zoned := t
			zoned.Name, zoned.Zone = t.Name+"/"+zone, zone
			types = append(types, zoned)
		}
	}
	s.Catalog.Types = types
	return s
}

// swallow runs for a while in which no machine of some types answers, and returns the most of them that were rented at once.
func (r *rig) swallow(span time.Duration, matches func(machineType string) bool) (most int) {
	for end := r.Now() + span; r.Now() < end; r.RunFor(time.Second) {
		rented := 0
		for name, machineType := range r.live {
			if matches(machineType) {
				r.frozen[name] = true
				rented++
			}
		}
		most = max(most, rented)
	}
	return most
}

func inZoneA(machineType string) bool { return strings.HasSuffix(machineType, "/a") }

func TestADarkZonesMachinesAreReplacedElsewhereAndOneProbes(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := ready(t, inZones(settings(100, 2000)))
	r.expect(r.swallow(50*time.Second, inZoneA) > 1, "the zone had no share of the pool")
	r.expect(r.latest().RatedQPS >= 2000, "the replacements don't serve")
	most := r.swallow(12*time.Minute, inZoneA)
	r.expect(most == 1 && r.latest().RatedQPS >= 2000, "%d machines probed at once", most)

	r.RunFor(3 * time.Minute)
	r.change(edits.Edit{DemandQPS: new(3000.0)})
	r.await("the larger pool", 45*time.Second, func() bool { return r.latest().RatedQPS >= 3000 })
	r.expect(len(r.rented("cheap/a")) > 5, "the zone is back, and the pool is %v", r.live)
}

func TestLaunchesThatNeverComeUpAreMadeElsewhere(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		settings store.Settings
		broken   func(string) bool
	}{
		"a type":                     {settings(100, 500), func(t string) bool { return t == "cheap" }},
		"a zone":                     {inZones(settings(100, 500)), inZoneA},
		"a type, on a tight budget":  {settings(40, 500), func(t string) bool { return t == "cheap" }},
		"a type in all of the zones": {inZones(settings(100, 500)), func(t string) bool { return strings.HasPrefix(t, "cheap") }},
	} {
		t.Run(name, func(t *testing.T) {
			r := ready(t, c.settings)
			old := sets.Sorted(r.live)
			r.change(edits.Edit{DemandQPS: new(1500.0)})
			for end := r.Now() + 150*time.Second; r.Now() < end; r.RunFor(time.Second) {
				for name, machineType := range r.live {
					r.frozen[name] = c.broken(machineType) && !slices.Contains(old, name)
				}
			}
			r.expect(r.latest().RatedQPS >= 1500, "the demand isn't met")
		})
	}
}

func TestADrySpotPoolReleasesNoSpotMachineInAnotherZone(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, budget := range []catalog.Money{40, 50, 60, 100} {
		for _, notice := range []time.Duration{0, 20 * time.Second, 2 * time.Minute} {
			r := ready(t, inZones(settings(budget, 3000)))
			healthy := slices.Concat(r.rented("cheap/b"), r.rented("cheap/c"))
			_, err := r.cloud.Reclaim(cloud.Reclaim{Type: "cheap/a", Share: 1, Notice: notice, SoldOutFor: time.Hour})
			r.must(err)
			r.RunFor(5 * time.Minute)
			kept := slices.DeleteFunc(slices.Clone(healthy), func(name string) bool { return r.live[name] == "" })
			r.expect(len(healthy) > 0 && len(kept) == len(healthy) && r.latest().RatedQPS >= 3000,
				"on $%d with a notice of %v, %d of %d are left", budget, notice, len(kept), len(healthy))
		}
	}
}

func TestAFirstPoolThatWaitsForTheCountIsNotRationed(t *testing.T) {
	habits := cloud.Habits{ListLag: 20 * time.Second, Rents: cloud.Limit{Burst: 10, PerSecond: 0.02}}
	r := newRigOn(t, 1, settings(100, 3000), &habits, func(r *rig) { r.givenTag = true })
	r.await("the first pool", time.Minute, r.steady)
	r.expect(len(r.rented("dear")) == 0 && r.latest().RatedQPS >= 3000, "the pool is %v", r.live)
}
