package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/lab/known"
)

// The rig fails at a rent over the budget.
func TestKnownIssueAFoundingUnderANewTagCountsALostClusterThatIsNotListedYet(t *testing.T) {
	known.Issue(t, "it rents at once if its first listing is empty")
	r := onEC2(t, quick(10, 0))
	listedAt := r.Now() + 30*time.Second
	r.newTag, r.wrap = true, func(env node.Env, p provider.Provider) provider.Provider {
		return unlisting{ec2Like{p, env, r}, listedAt}
	}
	r.foundAnew()
	r.RunFor(2 * time.Minute)
}

func TestKnownIssueARestoreWithNoInformantKeepsTheTypeOfTheOperatorsWorkers(t *testing.T) {
	known.Issue(t, "only an informant or the cloud tells of a type that the backup lacks")
	r := ready(t, quick(100, 50))
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.change(r.edited(withoutCheap))
	r.RunFor(10 * time.Second)
	backup := r.leader().Snapshot()
	r.change(edits.Edit{Catalog: &r.initial.Catalog})
	r.startOwnRunning("w0", "ranker/1", false)
	r.restoreWith(noInformant, backup)
	r.RunFor(20 * time.Second)
	r.expect(r.saved().Catalog.Type("cheap") != nil, "dispatchers would turn the worker away")
}
