package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

// These tests give model servers habits that a profile doesn't describe.

const serverDeadline = 250 * time.Millisecond

// habits change how long a server takes.
type habits struct {
	extra    time.Duration // added to every batch
	newShape time.Duration // added to the first batch of each size, as when a GPU runtime searches for an algorithm
	quota    time.Duration // if set, it runs for only this much of every 100 ms, as under a CPU quota
	fatal    *fatality
}

type habitualServer struct {
	*machine.Backend
	*habits
	env   node.Env
	curve catalog.Curve
	phase time.Duration
	seen  map[int]bool
	down  bool
}

func (s *habitualServer) Start(j *worker.Job) {
	const period = 100 * time.Millisecond
	if s.dies(j) {
		return
	}
	end := s.env.Now() + s.curve.Time(j.Products) + s.extra + time.Duration(s.env.Rand().ExpFloat64()*float64(500*time.Microsecond))
	if !s.seen[j.Products] {
		s.seen[j.Products], end = true, end+s.newShape
	}
	if phase := (end + s.phase) % period; s.quota > 0 && phase > s.quota {
		end += period - phase
	}
	for i := range j.Parts {
		j.Scores = twotower.Append(j.Scores, &j.Parts[i])
	}
	s.env.NewTimer(func() { j.Finish(end, nil) }).Set(end)
}

// newServers returns a rig with that many servers, each of which takes 11 ms for a small batch and 31 ms for its largest.
func newServers(t *testing.T, seed uint64, policyName string, count int, h *habits) *rig {
	t.Helper()
	r := newCellsUnder(t, policyName, seed, "a", "b")
	kind := catalog.Type{Name: "cpu", Slots: 1, NoiseCV: 0.05, Curve: catalog.Curve{{Products: 1, Time: 11 * time.Millisecond}, {Products: 1000, Time: 31 * time.Millisecond}}}
	r.snapshot.Catalog.Types = []catalog.Type{kind}
	r.snapshot.Workload = catalog.Workload{GapCV: 1, Classes: []catalog.Class{{Share: 1, Deadline: serverDeadline, Sizes: []catalog.Size{{Products: 20, Weight: 1}}}}}
	r.snapshot.Membership.Cells, r.snapshot.RealModel = 1, h.fatal != nil
	r.publish()
	r.world.RunFor(100 * time.Millisecond)
	phase := time.Duration(0)
	r.addBackends(map[string]int{"cpu": count}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		phase += 37 * time.Millisecond
		return &habitualServer{b, h, env, kind.Curve, phase, map[int]bool{}, false}
	})
	r.connect()
	return r
}

// offer plays Poisson load with those sizes, and returns the share in time.
func (r *rig) offer(qps float64, lasts time.Duration, sizes ...int) float64 {
	first, random := len(r.sent), rand.New(rand.NewPCG(uint64(len(r.sent)), r.client.Rand().Uint64()))
	for at := time.Duration(0); at < lasts; at += time.Duration(random.ExpFloat64() / qps * 1e9) {
		r.send(at, fmt.Sprint("q", len(r.sent)), sizes[random.IntN(len(sizes))], serverDeadline, "")
	}
	r.world.RunFor(lasts + 2*serverDeadline)
	inTime := 0
	for _, s := range r.sent[first:] {
		if s.result != nil && s.result.Outcome == wire.Predicted && s.took <= serverDeadline {
			inTime++
		}
	}
	return float64(inTime) / float64(len(r.sent)-first)
}

func TestAnIdleCellWithASlowerModelAnswersALargeQuery(t *testing.T) {
	for _, extra := range []time.Duration{20, 30, 50, 70} {
		for _, servers := range []int{1, 4} {
			h := &habits{}
			r := newServers(t, 1, policy.Default, servers, h)
			r.offer(50, 2*time.Second, 20)
			h.extra = extra * time.Millisecond
			r.offer(20, 5*time.Second, 20)
			for _, size := range []int{200, 1000, 1000 * servers} {
				i := r.send(0, fmt.Sprint("large", len(r.sent)), size, serverDeadline, "")
				r.world.RunFor(time.Second)
				if s := r.sent[i]; s.result.Outcome != wire.Predicted || s.took > serverDeadline {
					t.Errorf("with %d servers that are %v slower, %d products ended after %v as %v %.60q", servers, h.extra, size, s.took, s.result.Outcome, s.result.Body)
				}
			}
		}
	}
}

// noWorseThanABalancer plays the same load under the default policy and under least-request, and compares their shares in time.
func noWorseThanABalancer(t *testing.T, play func(seed uint64, policyName string) float64) {
	t.Helper()
	const seeds = 3
	var ours, balancer float64
	for seed := range uint64(seeds) {
		ours, balancer = ours+play(seed, policy.Default)/seeds, balancer+play(seed, "least-request")/seeds
	}
	t.Logf("%.4f in time, against %.4f", ours, balancer)
	if ours < balancer {
		t.Error("least-request does better")
	}
}

func TestServersUnderACPUQuotaAreUsedAsWellAsByABalancer(t *testing.T) {
	noWorseThanABalancer(t, func(seed uint64, policyName string) (share float64) {
		h := &habits{}
		r := newServers(t, seed, policyName, 3, h)
		for _, h.quota = range []time.Duration{0, 50 * time.Millisecond, 20 * time.Millisecond, 0} {
			share += r.offer(50, 15*time.Second, 20) / 4
		}
		return share
	})
}

func TestServersThatStallOnEachNewSizeAreUsedAsWellAsByABalancer(t *testing.T) {
	noWorseThanABalancer(t, func(seed uint64, policyName string) float64 {
		r := newServers(t, seed, policyName, 3, &habits{newShape: 300 * time.Millisecond})
		return (r.offer(100, 30*time.Second, 20) + r.offer(100, 30*time.Second, 20, 50, 100)) / 2
	})
}
