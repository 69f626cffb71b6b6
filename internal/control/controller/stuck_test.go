package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
)

// lostNodes is a cloud that agrees to end some machines, and never does.
type lostNodes struct {
	provider.Provider
	lost *[]string
}

func (p lostNodes) Release(ids []string, done func([]string, error)) {
	isLost := func(id string) bool { return slices.Contains(*p.lost, strings.TrimPrefix(id, idPrefix)) }
	p.Provider.Release(slices.DeleteFunc(slices.Clone(ids), isLost), done)
}

func withLostNodes(t *testing.T) (*rig, *[]string) {
	t.Helper()
	lost := new([]string)
	r := newRigOn(t, 1, settings(7, 0), nil, func(r *rig) {
		r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return lostNodes{p, lost} }
	})
	r.await("the first pool", time.Minute, r.steady)
	return r, lost
}

func TestACutIsMetBesideMachinesThatWillNotEnd(t *testing.T) {
	r, lost := withLostNodes(t)
	*lost = r.rented("cheap")[:2]
	for _, name := range *lost {
		r.change(edits.Edit{Drain: name})
	}
	r.change(edits.Edit{Budget: new(5 * catalog.Dollar)})
	r.await("the cut", 40*time.Second, func() bool { return !r.cutPending && r.billed == 5*catalog.Dollar })
	*lost = nil
	r.await("their replacements", 2*time.Minute, func() bool { return r.leader().Config().InStage(store.Serving) == 5 })
}

func TestACloudThatEndsNothingDoesNotCostTheWholePool(t *testing.T) {
	r, lost := withLostNodes(t)
	*lost = r.rented("cheap")
	r.change(edits.Edit{Budget: new(6 * catalog.Dollar)})
	r.RunFor(5 * time.Minute)
	r.expect(r.leader().Config().InStage(store.Serving) == 3, "not just half of the budget serves")

	failing := onEC2(t, settings(7, 0))
	failing.protect(failing.rented("cheap")...)
	failing.change(edits.Edit{Budget: new(6 * catalog.Dollar)})
	failing.RunFor(5 * time.Minute)
	failing.expect(failing.leader().Config().InStage(store.Serving) == 6, "the cloud's errors cost a machine")
}
