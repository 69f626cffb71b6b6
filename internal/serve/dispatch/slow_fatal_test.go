package dispatch_test

import (
	"errors"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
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

// lastOfItsVersion is a real model whose server goes down, for reasons of its own, under its first query.
type lastOfItsVersion struct{ cutShy }

func (l lastOfItsVersion) Model() wire.Model {
	m := l.cutShy.Model()
	m.Version = "0"
	return m
}

func (l lastOfItsVersion) Start(j *worker.Job) {
	*l.batches++
	l.env.Post(func() { j.Finish(l.env.Now(), errors.New(wire.LostDuring)) })
}

func TestTheSuspectsOfAVersionsLastServerGoToAnotherVersion(t *testing.T) {
	r, crashes, drains := newRig(t, nil), 0, false
	r.snapshot.Membership.Cells, r.snapshot.RealModel = 1, true
	r.publish()
	r.addBackends(map[string]int{"mid": 3}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		return draining{cutShy{Backend: b, env: env}, &drains}
	})
	r.addBackends(map[string]int{"mid": 1}, 3, func(env node.Env, b *machine.Backend) worker.Backend {
		return lastOfItsVersion{cutShy{Backend: b, env: env, batches: &crashes}}
	})
	r.world.RunFor(2 * time.Second)
	if share := r.offer(100, time.Second, 20); share < 1 || crashes == 0 {
		t.Errorf("%.3f were in time, with %d crashes", share, crashes)
	}
}
