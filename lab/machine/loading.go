package machine

import (
	"fmt"
	"time"

	"larkspur/internal/base/wire"
)

// Loading is what it costs a running machine to load a model.
type Loading struct {
	Fixed        time.Duration `json:"fixed,omitempty"`
	PerGB        time.Duration `json:"per_gb,omitempty"`
	SlowsCallsBy float64       `json:"slows_calls_by"`
}

// memory is the simulated server's own account of its models, so that a worker's mistake shows as a failure.
type memory struct {
	cost    Loading
	instant bool // loads take no time, until the first order has been carried out
	loading bool
	sizes   map[wire.Model]float64 // nil unless the machine is shared
}

func (m *memory) used() (gigabytes float64) {
	for _, size := range m.sizes {
		gigabytes += size
	}
	return gigabytes
}

func (m *memory) lacks(model wire.Model) bool {
	if m.sizes == nil {
		return false
	}
	_, loaded := m.sizes[model]
	return !loaded
}

// slowdown multiplies the work of a batch that starts now.
func (m *memory) slowdown() float64 {
	if m.loading {
		return max(1, m.cost.SlowsCallsBy)
	}
	return 1
}

// Share makes it the backend of a shared machine. If preloaded, its first order takes no time. It must come before its worker starts.
func (b *Backend) Share(cost Loading, preloaded bool) {
	b.model = wire.Model{}
	b.memory = memory{cost: cost, instant: preloaded, sizes: map[wire.Model]float64{}}
}

// Load implements worker.Loader.
func (b *Backend) Load(v wire.Wanted, done func(wire.Model, error)) {
	const rounding = 1e-6
	m := &b.memory
	takes := m.cost.Fixed + time.Duration(v.MemoryGB*float64(m.cost.PerGB))
	if m.instant {
		takes = 0
	}
	m.loading = true
	b.env.NewTimer(func() {
		m.loading = false
		if room := b.profile.MemoryGB; room > 0 && m.used()+v.MemoryGB > room+rounding {
			done(wire.Model{}, fmt.Errorf("out of memory for %v", v))
		} else {
			model := wire.Model{Name: v.Name, Version: v.Version}
			m.sizes[model] = v.MemoryGB
			done(model, nil)
		}
		m.instant = m.instant && m.loading // the worker starts an order's next load inside done
	}).Set(b.env.Now() + takes)
}

// Unload implements worker.Loader.
func (b *Backend) Unload(model wire.Model, done func()) {
	delete(b.memory.sizes, model)
	b.env.NewTimer(done).Set(b.env.Now())
}
