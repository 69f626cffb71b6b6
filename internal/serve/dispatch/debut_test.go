package dispatch_test

import (
	"errors"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/lab/known"
	"larkspur/lab/long"
	"larkspur/lab/machine"
)

// newDebutRig has three cells of machines with one server each. They hold two new versions, whose debuts are in the first cell.
func newDebutRig(t *testing.T, seed uint64, fault func(seat int, j *worker.Job) error) *sharedRig {
	r := newSharedRig(t, seed, 2, "a", "b", "c")
	r.oneServer, r.snapshot.RealModel = true, true
	r.publishToAll()
	r.wrap = func(seat int, env node.Env, b *machine.Backend) worker.Loader {
		return faultyLoader{b, env, true, func(j *worker.Job) error { return fault(seat, j) }}
	}
	r.checked = true
	r.rent("mid", 12)
	for _, b := range r.boxes {
		debut := wire.Elsewhere
		if b.Dispatcher() == "a" {
			debut = wire.Here
		}
		for model := range 2 {
			b.order.Versions = append(b.order.Versions, wire.Wanted{Name: modelName(model), Version: "1", MemoryGB: 1, Debut: debut})
		}
	}
	r.sendOrders(r.boxes...)
	r.world.RunFor(time.Second)
	return r
}

// offerShare sends each model queries of 50 products, which together come to that share of the machines' limit.
func (r *sharedRig) offerShare(share float64, length time.Duration) {
	const products = 50
	qps := share * float64(len(r.boxes)) * r.boxes[0].kind.Limit(deadline, 1) / products / float64(len(r.snapshot.Models))
	for model := range r.snapshot.Models {
		r.offer(stream{model: model, qps: qps, products: products, until: length})
	}
	r.world.RunFor(length + time.Second)
}

// serversCrashed plays a busy version that crashes on every batch of queries but its first few.
func serversCrashed(t *testing.T, seed uint64, soundBatches int) int {
	crashed := map[int]bool{}
	r := newDebutRig(t, seed, func(seat int, j *worker.Job) error {
		if isTrial := j.Parts[0].Format.IDBytes == 0; isTrial || j.Model.Name != modelName(0) {
			return nil
		}
		soundBatches--
		if soundBatches >= 0 {
			return nil
		}
		crashed[seat] = true
		return worker.Fail(wire.Crashed, errors.New("a segmentation fault"))
	})
	r.offerShare(0.8, time.Second)
	return len(crashed)
}

func TestABusyVersionThatCrashesOnItsFirstQueriesReachesOneMachine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		if crashed := serversCrashed(t, seed, int(seed%2)); crashed != 1 {
			t.Errorf("seed %d: it crashed %d servers", seed, crashed)
		}
	}
}

func TestSoundVersionsKeepTheirPromiseThroughADebutAtFullLoad(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newDebutRig(t, 1, func(int, *worker.Job) error { return nil })
	r.offerShare(0.8, 10*time.Second)
	for model, m := range r.tallies() {
		t.Logf("%+v", m)
		if m.share() < 0.99 {
			t.Errorf("model %d has %.2f%% in time in its first window", model, 100*m.share())
		}
	}
}

func TestKnownIssueAVersionThatBeginsToCrashOnceProvenCostsOneSharedServer(t *testing.T) {
	known.Issue(t, "a proven version runs on all its machines at once, and one crash can't be told from a kill")
	if crashed := serversCrashed(t, 1, 100); crashed != 1 {
		t.Errorf("it crashed %d servers", crashed)
	}
}
