package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/lab/cut"
)

// As in a restore, a version leaves the list while it has shoppers. The client's queries for it are already on their way.
func TestAVersionThatTheRouterChoseNeverMakesAQueryInvalid(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	r.client.Cut(cut.Rule{ID: 1})
	unnamed, named := r.stream(1000, "", "", ""), r.stream(5, "ranker", "2", "")
	r.world.RunFor(20 * ms)
	model := &r.snapshot.Models[0]
	model.Versions = model.Versions[:1]
	model.Versions[0].Weight = config.WholeWeight
	r.publish()
	r.world.RunFor(ms)
	r.client.Heal(1)
	r.world.RunFor(2 * time.Second)
	for i, a := range r.asks[unnamed:] {
		if (a.got == wire.Invalid.String()) != (unnamed+i >= named) {
			t.Errorf("query %d got %s", i, a.got)
		}
	}
}
