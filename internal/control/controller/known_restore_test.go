package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
	"larkspur/lab/known"
)

func TestKnownIssueARestoreWithNoInformantKeepsTheTypeOfTheOperatorsWorkers(t *testing.T) {
	known.Issue(t, "only an informant or the cloud tells of a type that the backup lacks")
	t.Parallel()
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

func TestKnownIssueAVersionCanBeKeptAfterARestoreFromBeforeTheFirstRollout(t *testing.T) {
	known.Issue(t, "such a backup lists no versions, so the machines of a later one are only strays")
	t.Parallel()
	r := foundedFrom(t, plainFile.with("boot: 4s", "boot: 20s", "boot: 3s", "boot: 20s"))
	backup := r.leader().Snapshot()
	r.rollOut("ranker/8")
	r.RunFor(time.Minute)
	r.restoreWith(aDispatcher, backup)
	r.await("the machines of version 8", 30*time.Second, func() bool { return len(r.leader().state.Strays()) > 0 })
	r.change(canaryOf("ranker/8", 0, 0))
}
