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
	t.Parallel()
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

// protecting is a cloud that names the machines which it refuses to end, as EC2 does.
type protecting struct{ lostNodes }

func (p protecting) Release(ids []string, done func([]string, error)) {
	p.lostNodes.Release(ids, func(ended []string, err error) {
		if left := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(ended, id) }); err == nil && len(left) > 0 {
			err = &provider.ProtectedError{IDs: left, Err: errServer}
		}
		done(ended, err)
	})
}

func TestACutIsMetBesideAnyProtectedMachinesThatFitItsBudget(t *testing.T) {
	t.Parallel()
	for protected := 1; protected <= 7; protected++ {
		names := new([]string)
		r := newRigOn(t, 1, settings(7, 0), nil, func(r *rig) {
			r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return protecting{lostNodes{p, names}} }
		})
		r.await("the first pool", time.Minute, r.steady)
		c := r.leader()
		for _, m := range c.leader.fleet.Victims(c.state.Pool(), c.state.Membership.CellCount())[:protected] {
			*names = append(*names, m.Name)
		}
		r.change(edits.Edit{Budget: new(5 * catalog.Dollar)})
		least := catalog.Money(max(5, protected)) * catalog.Dollar
		r.await("the least bill", 10*time.Second, func() bool { return r.billed == least && r.cutPending == (protected > 5) })
		r.RunFor(3 * time.Minute)
		serving := catalog.Money(c.state.InStage(store.Serving)) * catalog.Dollar
		r.expect(r.billed == least && serving == 5*catalog.Dollar, "with %d protected, less serves than the budget buys", protected)
		*names = nil
		r.await("the budget's pool", 2*time.Minute, func() bool { return r.steady() && r.billed == 5*catalog.Dollar })
	}
}
