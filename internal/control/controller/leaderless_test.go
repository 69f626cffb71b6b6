package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/edits"
)

func TestASavedCutIsCarriedOutWithoutAMajority(t *testing.T) {
	for survivor := range peers {
		r := ready(t, quick(20, 0))
		for _, d := range r.dispatchers {
			d.node.Pause() // so the drain takes its time
		}
		r.change(edits.Edit{Budget: new(5 * catalog.Dollar)})
		r.RunFor(200 * time.Millisecond)
		for i, n := range r.nodes {
			if i != survivor {
				n.Kill()
			}
		}
		r.expect(r.billed == r.initial.Budget, "the cut was met in time")
		r.await("the cut", 9*time.Second, func() bool { return r.billed <= 5*catalog.Dollar })
		r.expect(r.stillRented(sets.Sorted(r.pool)) == 5, "a machine of the pool was released")
	}
}
