package machine

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/catalog"
	"larkspur/internal/lab/twotower"
	"larkspur/internal/node"
	"larkspur/internal/worker"
)

// Backend is a simulated model server. It computes real scores, and holds them for as long as its type would take.
type Backend struct {
	env      node.Env
	profile  catalog.Type
	timeline *catalog.Timeline
	rand     *rand.Rand

	multiplier, slow float64
	sigma            float64 // of the noise's logarithm

	running []run // earliest finish first
	timer   node.Timer
}

type run struct {
	job    *worker.Job
	finish time.Duration
}

// NewBackend boots a machine. Its speed and noise follow from the seed and the node's name.
func NewBackend(env node.Env, t catalog.Type, seed uint64) *Backend {
	b := &Backend{env: env, profile: t, slow: 1, sigma: math.Sqrt(math.Log1p(t.NoiseCV * t.NoiseCV))}
	b.timeline = catalog.NewTimeline(&b.profile, env.Now())
	b.rand = rand.New(rand.NewPCG(seed, xxhash.Sum64String(env.Self().Name)))
	b.multiplier = 1 + t.SpeedSpread*(2*b.rand.Float64()-1)
	b.timer = env.NewTimer(b.finishDue)
	return b
}

// Slow multiplies the work of calls that start from now on. A factor of 1 ends the slowdown.
func (b *Backend) Slow(factor float64) { b.slow = factor }

// Throttled reports whether the latest call was throttled. It is for checkers: serving code never sees it.
func (b *Backend) Throttled() bool { return b.timeline.Throttled() }

// Slots implements worker.Backend.
func (b *Backend) Slots() int { return b.profile.Slots }

// Check implements worker.Backend.
func (b *Backend) Check(j *worker.Job) error { return j.Fits(&b.profile) }

// Start implements worker.Backend.
func (b *Backend) Start(j *worker.Job) {
	noise := math.Exp(b.sigma*b.rand.NormFloat64() - b.sigma*b.sigma/2)
	work := float64(b.profile.Curve.Time(j.Products)) * b.multiplier * noise * b.slow
	r := run{job: j}
	j.Started, r.finish = b.timeline.Run(j.Started, time.Duration(work))
	j.Expected = r.finish
	for i := range j.Parts {
		j.Scores = twotower.Append(j.Scores, &j.Parts[i])
	}
	i := len(b.running)
	for i > 0 && b.running[i-1].finish > r.finish {
		i--
	}
	if b.running = slices.Insert(b.running, i, r); i == 0 {
		b.timer.Set(r.finish)
	}
}

func (b *Backend) finishDue() {
	for now := b.env.Now(); len(b.running) > 0; {
		r := b.running[0]
		if r.finish > now {
			b.timer.Set(r.finish)
			return
		}
		b.running = slices.Delete(b.running, 0, 1)
		r.job.Finish(r.finish, nil)
	}
}
