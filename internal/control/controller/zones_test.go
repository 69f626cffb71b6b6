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
