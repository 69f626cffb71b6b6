package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
)

func TestAVersionThatARestoreGaveUpIsRentedByNameOnceAFileListsIt(t *testing.T) {
	t.Parallel()
	for _, listed := range []bool{true, false} {
		first := plainFile.with("boot: 4s", "boot: 20s", "boot: 3s", "boot: 20s")
		r, next := foundedFrom(t, first), first+"models: [{name: ranker, version: v8, canary: 0}]\n"
		backup := r.leader().Snapshot()
		r.apply(next)
		r.RunFor(time.Minute)
		if !listed {
			r.cloudNode.Kill()
		}
		r.restoreWith(aDispatcher, backup)
		r.await("the machines of v8", 30*time.Second, func() bool {
			l := r.leader().leader
			return l != nil && len(l.presence.ServingVersions(false)) > 0 && (len(l.state.Strays()) > 0) == listed
		})
		r.apply(next)
		runs := r.saved().Runs("cheap")
		r.expect(runs != nil && runs.Version == "v8", "new machines are told to run %+v", runs)
	}
}

// A Pod's template takes the version from the catalog, unless the request names one.
func TestTheFirstVersionIsRentedByNameOnceTheCatalogDescribesAnother(t *testing.T) {
	r := ready(t, quick(100, 5))
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.startOwnRunning("w1", "ranker/7", true)
	r.RunFor(15 * time.Second)
	describe := func(version string) {
		c := r.saved().Describe().Catalog
		c.Version = version
		r.change(edits.Edit{Catalog: &c})
	}
	describe("7")
	r.change(canaryOf("ranker/8", 0, 0))
	describe("9")
	runs := r.saved().Runs("cheap")
	r.expect(r.saved().Catalog.Version == "9" && runs != nil && runs.Version == "7", "new machines are told to run %+v", runs)
}
