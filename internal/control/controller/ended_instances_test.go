package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/lab/cloud"
)

// undatedBills is a cloud that doesn't say when an instance's bill began, like EC2 in an instance's first minutes.
type undatedBills struct{ provider.Provider }

func (p undatedBills) List(page string, done func(provider.Page, error)) {
	p.Provider.List(page, func(got provider.Page, err error) {
		for i := range got.Instances {
			got.Instances[i].Age = 0
		}
		done(got, err)
	})
}

func TestARestartOfAllControllersCountsNoEndedInstanceAgain(t *testing.T) {
	r := newRigOn(t, 1, quick(10, 0), &cloud.Habits{MinimumBill: 20 * time.Second, ListLag: time.Second}, func(r *rig) {
		r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return undatedBills{p} }
	})
	r.await("the first pool", time.Minute, r.steady)
	r.change(edits.Edit{Budget: new(5 * catalog.Dollar)})
	r.RunFor(30 * time.Second)
	r.killControllers()
	r.startControllers()
	r.RunFor(10 * time.Second)
	bill := r.leader().Status().LedgerRate
	r.expect(bill <= 5*catalog.Dollar, "the leader counts $%.2f on a budget of $5", bill.USD())
}
