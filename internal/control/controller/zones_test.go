package controller

import (
	"errors"
	"slices"
	"testing"
	"time"

	"larkspur/internal/control/edits"
)

func TestAZoneIsInsuredAndUninsuredWhileTheClusterRuns(t *testing.T) {
	t.Parallel()
	r := ready(t, inZones(quick(100, 2000)))
	plain := len(r.live)
	r.change(edits.Edit{InsureZone: new(true)})
	r.await("the insured pool", time.Minute, func() bool { return r.steady() && r.latest().RatedQPS >= 3000 })
	r.change(edits.Edit{InsureZone: new(false)})
	r.await("the plain pool", time.Minute, func() bool { return r.steady() && len(r.live) <= plain+1 })

	r.change(edits.Edit{InsureZone: new(true)})
	r.await("the insured pool", time.Minute, func() bool { return r.steady() && r.latest().RatedQPS >= 3000 })
	r.expect(r.leader().AvoidedZones() == nil, "a zone is avoided for no reason")
	began := r.Now()
	r.swallow(30*time.Second, inZoneA)
	r.expect(r.lowestRating(began) >= 2000, "the loss left a rating of %.0f", r.lowestRating(began))
	r.expect(slices.Equal(r.leader().AvoidedZones(), []string{"a"}), "the avoided zones are %v", r.leader().AvoidedZones())
}

func TestACatalogWithoutZonesHasNoneToInsure(t *testing.T) {
	t.Parallel()
	r := ready(t, quick(100, 2000))
	_, err := r.try(edits.Edit{InsureZone: new(true)}, false)
	r.expect(errors.Is(err, edits.ErrInvalid), "got %v", err)
}

// The leader looks for silent zones once a second, so the last dispatcher joins at each point of that second. It also joins too
// late for the first plan.
func TestAZoneWhoseDispatcherHasJustJoinedIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	s, err := ReadFirst(settingsFile(`
name: shop
budget_usd_per_hour: 2
demand_qps: 400
classes: [{name: search, share: 1, deadline: 500ms, sizes: [[100, 1]]}]
models: [{name: ranker, share: 3, memory_gb: 1}, {name: ads, share: 1, memory_gb: 1}]
catalog:
  name: test
  types: [{name: small, usd_per_hour: 0.057, memory_gb: 8, zones: [b, c], curve: [[10, 3], [1000, 80]]}]
`).open())
	if err != nil {
		t.Fatal(err)
	}
	for late := time.Duration(0); late < 7*time.Second; late += 230 * time.Millisecond {
		r := newRigOn(t, 1, s, nil, func(r *rig) { r.sold = &s.Describe().Catalog })
		for i, d := range r.dispatchers {
			d.node.Kill()
			d.zone = "abc"[i : i+1]
		}
		r.RunFor(3 * time.Second)
		r.dispatchers[0].boot()
		r.dispatchers[1].boot()
		r.RunFor(late)
		r.dispatchers[2].boot()
		r.await("the first pool", time.Minute, r.steady)
		r.change(canaryOf("ranker/2", 0, 0))
		r.RunFor(15 * time.Second)
		r.expect(len(r.asked) == len(r.live), "with a dispatcher %v late, %d machines were asked for, and %d kept", late, len(r.asked), len(r.live))
	}
}
