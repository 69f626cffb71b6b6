package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/store"
)

func TestACutIsMetBesideMachinesThatWillNotEnd(t *testing.T) {
	r := onEC2(t, settings(7, 0))
	lost := r.rented("cheap")[:2]
	r.protect(lost...)
	for _, name := range lost {
		r.change(edits.Edit{Drain: name})
	}
	r.change(edits.Edit{Budget: new(5 * catalog.Dollar)})
	r.await("the cut", 40*time.Second, func() bool { return !r.cutPending && r.billed == 5*catalog.Dollar })
	r.heal()
	r.await("their replacements", 2*time.Minute, func() bool { return r.leader().Config().InStage(store.Serving) == 5 })
}

func TestACloudThatEndsNothingDoesNotCostTheWholePool(t *testing.T) {
	r := onEC2(t, settings(7, 0))
	r.protect(r.rented("cheap")...)
	r.change(edits.Edit{Budget: new(6 * catalog.Dollar)})
	r.RunFor(5 * time.Minute)
	r.expect(r.leader().Config().InStage(store.Serving) == 5, "more than one machine went in the first one's place")
}
