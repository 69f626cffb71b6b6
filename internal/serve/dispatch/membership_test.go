package dispatch_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"larkspur/internal/base/config"
)

func TestALargeMembershipReachesTheCellGradually(t *testing.T) {
	const machines = 200
	r := newRig(t, map[string]int{"small": machines})
	m := &r.snapshot.Membership
	informed := func() (n int) {
		for _, machine := range r.machines {
			if machine.Membership().Version == m.Version {
				n++
			}
		}
		return n
	}
	m.Version++
	r.publish()
	r.world.RunFor(10 * time.Millisecond)
	if informed() != machines {
		t.Fatalf("a membership of two reached %d of %d machines at once", informed(), machines)
	}

	m.Version, m.Cells = m.Version+1, 2
	for i := range 160 {
		m.Dispatchers = append(m.Dispatchers, config.Dispatcher{Name: fmt.Sprint("standby-", i), Addr: fmt.Sprint("standby-", i, ".example:7100")})
	}
	r.publish()
	r.world.RunFor(10 * time.Millisecond)
	if informed() == 0 || informed() > machines/3 {
		t.Errorf("a membership of 162 reached %d of %d machines at once", informed(), machines)
	}
	r.world.RunFor(time.Second)
	if informed() != machines {
		t.Errorf("after a second it had reached %d of %d machines", informed(), machines)
	}
}

func TestAWorkerHearsOnlyOfItsOwnVersionsLayout(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	m := &r.snapshot.Membership
	m.Version, m.Layouts = m.Version+1, maps.Clone(m.Layouts)
	m.Layouts["ads/1"] = config.Layout{Slot: 1, Cells: 1, Homes: config.Homes{"mid": {0}}}
	r.publish()
	r.world.RunFor(time.Second)
	if got := r.byID["ads/1"][0].Membership(); got.Version != m.Version || len(got.Layouts) != 1 || got.Layouts["ads/1"].Homes == nil {
		t.Errorf("its own worker has %+v", got)
	}
	if got := r.byID["ranker/2"][0].Membership(); got.Version == m.Version {
		t.Errorf("another version's worker was sent %+v", got)
	}
}
