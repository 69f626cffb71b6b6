package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
)

func TestAQueryThatKillsSlowlyCostsTwoServersAndNeverTheLast(t *testing.T) {
	for _, killsWorker := range []bool{false, true} {
		for servers := 2; servers <= 6; servers++ {
			for _, c := range []struct {
				qps  float64
				size int
			}{{0.1, 20}, {200, 20}, {0.1, 3000}, {200, 3000}} {
				r, f := newMortalServers(t, servers)
				f.worker, f.after = killsWorker, 3*time.Second
				f.shopper = uint64(r.send(100*time.Millisecond, "fatal", c.size, 10*time.Second, ""))
				share, most := r.offer(c.qps, 12*time.Second, 20), servers-1
				if c.size == 20 {
					most = min(most, 2)
				}
				if f.crashes > most || (c.qps > 1 && share < 0.95) {
					t.Errorf("%+v, workers too: %v: it crashed %d of %d servers, and %.3f were in time", c, killsWorker, f.crashes, servers, share)
				}
			}
		}
	}
}

func TestAQueryThatOnlyOverranItsDeadlineIsServedWhenItIsGivenMore(t *testing.T) {
	const heavy = 1 << 41
	r := newListwise(t, policy.Default, 4, func(shopper uint64) time.Duration {
		if shopper == heavy {
			return 3 * time.Second
		}
		return 0
	})
	r.offer(30, time.Second, 20)
	for _, within := range []time.Duration{500 * ms, 30 * time.Second} {
		got := r.resendWithin("", heavy, within, 10*time.Second)
		if want := within > 3*time.Second; (got == wire.Predicted) != want {
			t.Errorf("with a deadline of %v, it ended as %v", within, got)
		}
	}
}
