package baseline_test

import (
	"math/rand/v2"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
	"larkspur/lab/virtual"
)

// rig drives one policy as a dispatcher would, on machines that follow their types.
type rig struct {
	*virtual.World
	policy   match.Policy
	rand     *rand.Rand
	link     match.Link
	machines []*match.Machine
	wake     time.Duration

	sent                      []batch
	offered, inTime, departed int
	throttled                 int // batches
}

type batch struct {
	machine *match.Machine
	sizes   []int
}

func newRig(f match.Factory, c *catalog.Catalog, w *catalog.Workload, pool ...int) *rig {
	r := &rig{World: virtual.NewWorld(1), policy: f(c, w), rand: rand.New(rand.NewPCG(1, 2)), link: match.Link{Hop: virtual.Hop}}
	for i, count := range pool {
		for t := &c.Types[i]; count > 0; count-- {
			m := match.NewMachine(t, &r.link, 0)
			m.Owner = catalog.NewBox(t, 0, r.rand.Float64(), r.rand)
			r.machines = append(r.machines, m)
			r.policy.Add(m)
		}
	}
	return r
}

func (r *rig) match() {
	if at := r.policy.Match(r.Now(), r); at != node.Never && (at < r.wake || r.wake <= r.Now()) {
		r.wake = max(at, r.Now()+1)
		r.At(r.wake, r.match)
	}
}

// offer admits queries that arrive together.
func (r *rig) offer(deadline time.Duration, sizes ...int) {
	for _, size := range sizes {
		q := &match.Query{Arrived: r.Now() - virtual.Hop, Deadline: r.Now() + deadline - 2*virtual.Hop, Size: size}
		r.offered++
		r.policy.Admit(r.Now(), q)
		r.At(q.Deadline+1, func() { q.Ended = true })
	}
	r.match()
}

// stream offers Poisson arrivals of one class for a while, and returns the share that was in time.
func (r *rig) stream(class *catalog.Class, qps float64, span time.Duration) float64 {
	for end := r.Now() + span; r.Now() < end; {
		i := 0
		for u := r.rand.Float64(); i < len(class.Sizes)-1 && u > class.Sizes[i].Weight; i++ {
			u -= class.Sizes[i].Weight
		}
		r.offer(class.Deadline, class.Sizes[i].Products)
		r.RunFor(time.Duration(r.rand.ExpFloat64() / qps * float64(time.Second)))
	}
	r.RunFor(2 * class.Deadline)
	return float64(r.inTime) / float64(r.offered)
}

func (r *rig) Drop(p match.Part) {
	r.departed++
	p.Query.Ended = true
}

func (r *rig) Send(m *match.Machine, parts []match.Part) {
	c, size, queries := batch{machine: m}, 0, []*match.Query{}
	for _, p := range parts {
		c.sizes, size, queries = append(c.sizes, p.Count), size+p.Count, append(queries, p.Query)
	}
	r.sent, r.departed = append(r.sent, c), r.departed+len(parts)
	h, ticket := m.Owner.(*catalog.Box), m.Book(r.Now(), size, 1)
	start, finish := h.Batch(r.Now()+virtual.Hop, size, 1)
	if h.Throttled() {
		r.throttled++
	}
	r.At(finish+virtual.Hop, func() {
		for _, q := range queries {
			if !q.Ended {
				r.inTime++
			}
		}
		m.Finish(ticket, start, finish)
		r.policy.Freed(r.Now(), m)
		r.match()
	})
}
