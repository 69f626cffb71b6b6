package worker

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"larkspur/internal/base/wire"
)

// strictLoader fails the test on any call that the Loader's contract forbids. The test ends each call by pending.
type strictLoader struct {
	Backend
	t       *testing.T
	sizes   map[uint64]float64
	jobs    map[uint64]bool
	pending func(fails bool)
}

const testMemoryGB = 10

func (l *strictLoader) Load(v wire.Wanted, done func(wire.Model, error)) {
	used := v.MemoryGB
	for _, size := range l.sizes {
		used += size
	}
	if l.pending != nil || used > testMemoryGB || l.sizes[v.Key()] > 0 {
		l.t.Fatalf("loading %v makes %v GB; another call is under way: %v", v, used, l.pending != nil)
	}
	l.pending = func(fails bool) {
		if fails {
			done(wire.Model{}, errors.New("a damaged file"))
			return
		}
		l.sizes[v.Key()] = v.MemoryGB
		done(wire.Model{Name: v.Name, Version: v.Version}, nil)
	}
}

func (l *strictLoader) Unload(m wire.Model, done func()) {
	if l.pending != nil || l.jobs[m.Key()] || l.sizes[m.Key()] == 0 {
		l.t.Fatalf("%v is unloaded during another call, under a job, or twice", m)
	}
	delete(l.sizes, m.Key())
	l.pending = func(bool) { done() }
}

func (l *strictLoader) endCall(fails bool) {
	if end := l.pending; end != nil {
		l.pending = nil
		end(fails)
	}
}

func TestAStoreFollowsAnyOrdersWithinItsMemory(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := &strictLoader{t: t, sizes: map[uint64]float64{}, jobs: map[uint64]bool{}}
		s := store{loader: l, memoryGB: testMemoryGB, inUse: func(key uint64) bool { return l.jobs[key] }, changed: func() {}}
		version := func(i int) wire.Wanted {
			return wire.Wanted{Name: "m", Version: fmt.Sprint(i), MemoryGB: float64(1 + i)}
		}
		const steps, versions = 200, 6
		for step := range steps {
			v := version(random.IntN(versions))
			switch random.IntN(7) {
			case 0:
				o := wire.Order{Number: uint64(max(1, step-random.IntN(20)))}
				for _, i := range random.Perm(versions)[:random.IntN(versions)] {
					o.Versions = append(o.Versions, version(i))
				}
				newest := max(o.Number, s.order.Number)
				s.follow(o)
				if s.order.Number != newest {
					t.Fatalf("seed %d: order %d undid order %d", seed, o.Number, newest)
				}
			case 1:
				m, err := s.find(v.Key())
				if err == nil && (m.Key() != v.Key() || l.sizes[v.Key()] == 0) {
					t.Fatalf("seed %d: a job of %v was given %v, with %v loaded", seed, v, m, l.sizes)
				}
				l.jobs[v.Key()] = l.jobs[v.Key()] || err == nil
			case 2:
				delete(l.jobs, v.Key())
				s.jobEnded()
			case 3:
				s.lose(wire.Model{Name: v.Name, Version: v.Version}, errors.New("its process died"))
			default:
				l.endCall(random.IntN(5) == 0)
			}
		}
		clear(l.jobs)
		s.follow(wire.Order{Number: steps})
		s.follow(wire.Order{Number: steps + 1, Versions: []wire.Wanted{version(5), version(4), version(3)}})
		for l.pending != nil {
			l.endCall(false)
		}
		if h := s.holdings(); len(h.Held) != 2 || len(h.Failed) != 1 || len(l.sizes) != 2 {
			t.Fatalf("seed %d: of 6, 5 and 4 GB, two fit in 10, and it reports %+v with %d loaded", seed, h, len(l.sizes))
		}
	}
}
