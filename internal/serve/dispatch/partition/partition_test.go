package partition_test

import (
	"testing"
	"time"

	"larkspur/internal/serve/dispatch/partition"
)

const every = 100 * time.Millisecond

// review plays some dispatchers for 10 s, each of which hears the highest bid. It returns the first one's first advice other than
// Stay, and when that came.
func review(all ...partition.Facts) (partition.Advice, time.Duration) {
	watches := make([]partition.Watch, len(all))
	for now := every; now <= 10*time.Second; now += every {
		highest := 0
		for i := range all {
			f := &all[i]
			f.Now, f.Every, f.Span = now, every, every
			if f.Leaderless > 0 {
				f.Leaderless = now
			}
			highest = max(highest, f.Clients, watches[i].Bid(f))
		}
		if advice := watches[0].Review(&all[0], highest); advice != partition.Stay {
			return advice, now
		}
	}
	return partition.Stay, 0
}

func TestOnlyADispatcherThatIsCutOffGivesItsMachinesUp(t *testing.T) {
	well := partition.Facts{Machines: 10, Capacity: 1000, Peers: 2, PeersHeard: 2}
	with := func(change func(*partition.Facts)) partition.Facts {
		f := well
		change(&f)
		return f
	}
	called := with(func(f *partition.Facts) { f.Clients = 1 })
	cutOff := with(func(f *partition.Facts) { f.PeersHeard = 0 })
	refusing := with(func(f *partition.Facts) { f.Short, f.Refused, f.PeersHeard = true, 50, 1 })
	for _, c := range []struct {
		name       string
		own, other partition.Facts
		want       partition.Advice
		at         time.Duration
	}{
		{"nobody has callers", well, well, partition.Stay, 0},
		{"both have callers", called, called, partition.Stay, 0},
		{"only the other has callers", well, called, partition.Evict, every + partition.CutOffAfter},
		{"it has lost the registrars", with(func(f *partition.Facts) { f.OthersReachRegistrars = true }), well, partition.Evict, every + partition.CutOffAfter},
		{"it is idle and cut off, and the other refuses", cutOff, refusing, partition.Yield, 2*time.Second - every},
		{"it is cut off, and busy", with(func(f *partition.Facts) { f.PeersHeard, f.Load = 0, 500 }), refusing, partition.Stay, 0},
		{"it is idle, and in reach", well, refusing, partition.Stay, 0},
		{"no controller leads", with(func(f *partition.Facts) { f.Leaderless = 1 }), well, partition.Stay, 0},
		{"the leader may be on the other side", with(func(f *partition.Facts) { f.Leaderless, f.PeersHeard = 1, 1 }), well, partition.Scout, 3 * time.Second},
	} {
		if got, at := review(c.own, c.other); got != c.want || at != c.at {
			t.Errorf("%s: advice %d after %v, and want %d after %v", c.name, got, at, c.want, c.at)
		}
	}
}
