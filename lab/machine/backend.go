package machine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/lab/twotower"
)

// Backend is a simulated model server. It computes real scores, and holds them for as long as its type would take.
type Backend struct {
	env     node.Env
	profile catalog.Type
	model   wire.Model
	box     *catalog.Box
	slow    float64
	memory  memory

	running  []run // earliest finish first
	timer    node.Timer
	batches  uint64
	counters *Counters
}

type run struct {
	job    *worker.Job
	finish time.Duration
	scored chan struct{} // closed once another goroutine has computed the scores, or nil if none does
}

// asideBytes of rows take about 100 µs to score. From there on another goroutine scores a batch, as a real server would on its
// own cores. The worker's loop would otherwise read nothing meanwhile, which was two fifths of a very fast machine's time.
const asideBytes = 1 << 20

// score computes a job's scores, or starts to, and returns what run.scored holds.
func score(model wire.Model, j *worker.Job) (scored chan struct{}) {
	bytes := 0
	for i := range j.Parts {
		bytes += len(j.Parts[i].Features)
	}
	if bytes < asideBytes {
		appendScores(model, j)
		return nil
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		appendScores(model, j)
	}()
	return done
}

func appendScores(model wire.Model, j *worker.Job) {
	for i := range j.Parts {
		j.Scores = twotower.AppendAs(model, j.Scores, &j.Parts[i])
	}
}

// NewBackend boots a machine. Its speed and noise follow from the seed and the node's name.
func NewBackend(env node.Env, t catalog.Type, seed uint64) *Backend {
	random := rand.New(rand.NewPCG(seed, xxhash.Sum64String(env.Self().Name)))
	b := &Backend{env: env, profile: t, model: twotower.Model, slow: 1, box: catalog.NewBox(&t, env.Now(), random.Float64(), random)}
	b.timer = env.NewTimer(b.finishDue)
	return b
}

// Run makes it another model version, with other scores, unless the ID is zero. It must come before its worker starts.
func (b *Backend) Run(id catalog.ModelID) {
	if id != (catalog.ModelID{}) {
		b.model = wire.Model{Name: id.Model, Version: id.Version}
	}
}

// Slow multiplies the work of batches that start from now on. A factor of 1 ends the slowdown.
func (b *Backend) Slow(factor float64) { b.slow = factor }

// Throttled reports whether the latest batch was throttled. It is for checkers: serving code never sees it.
func (b *Backend) Throttled() bool { return b.box.Throttled() }

// Batches is how many batches it has started.
func (b *Backend) Batches() uint64 { return b.batches }

// Model implements worker.Backend.
func (b *Backend) Model() wire.Model { return b.model }

// Slots implements worker.Backend.
func (b *Backend) Slots() int { return max(b.profile.Slots, b.profile.Calls) }

// Check implements worker.Backend.
func (b *Backend) Check(j *worker.Job) error {
	if b.memory.lacks(j.Model) {
		return fmt.Errorf("model %v is not loaded", j.Model)
	}
	for i := range j.Parts {
		if j.Parts[i].Format.IsColumnar() {
			return errors.New("simulated machines take only a shopper, products and features")
		}
	}
	if len(j.Parts) == 1 && j.Products > 0 && len(j.Parts[0].Columns) > 0 { // a bulky query may go whole
		return nil
	}
	return j.Fits(&b.profile)
}

// Start implements worker.Backend.
func (b *Backend) Start(j *worker.Job) {
	r := run{job: j}
	b.batches++
	b.box.Slow = b.slow * b.memory.slowdown()
	var started time.Duration
	started, r.finish = b.box.Batch(j.Started, j.Products, len(j.Parts))
	j.Expected = r.finish
	if b.profile.Calls == 0 { // a worker can't see a wait inside its server
		j.Started = started
	}
	b.counters.count(&b.profile, j.Products, r.finish-started)
	model := b.model
	if b.memory.sizes != nil {
		model = j.Model
	}
	r.scored = score(model, j)
	i := len(b.running)
	for i > 0 && b.running[i-1].finish > r.finish {
		i--
	}
	b.running = slices.Insert(b.running, i, r)
	b.arm()
}

// arm sets the timer for the next job's end, or for a later one's that its result may wait for.
func (b *Backend) arm() {
	at, limit := node.Never, node.Never
	for _, r := range b.running {
		if r.finish > limit {
			break
		}
		at, limit = r.finish, min(limit, r.finish+r.job.FlushDelay)
	}
	b.timer.Set(at)
}

func (b *Backend) finishDue() {
	for now := b.env.Now(); len(b.running) > 0 && b.running[0].finish <= now; {
		r := b.running[0]
		b.running = slices.Delete(b.running, 0, 1)
		if r.scored != nil {
			<-r.scored
		}
		r.job.Finish(r.finish, nil)
	}
	b.arm()
}
