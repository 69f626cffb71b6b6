package worker

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"larkspur/internal/base/wire"
)

// slowLoader keeps each call open until the test ends it. A version takes memory from the start of its load.
type slowLoader struct {
	Backend
	sizes map[uint64]float64
	twice bool
	open  []func(err error)
}

func (l *slowLoader) Load(v wire.Wanted, done func(wire.Model, error)) {
	l.twice = l.twice || l.sizes[v.Key()] > 0
	l.sizes[v.Key()] = v.MemoryGB
	l.open = append(l.open, func(err error) {
		if err != nil {
			delete(l.sizes, v.Key())
		}
		done(wire.Model{Name: v.Name, Version: v.Version}, err)
	})
}

func (l *slowLoader) Unload(m wire.Model, done func()) {
	l.open = append(l.open, func(error) {
		delete(l.sizes, m.Key())
		done()
	})
}

func (l *slowLoader) end(i int, err error) {
	call := l.open[i]
	l.open = slices.Delete(l.open, i, i+1)
	call(err)
}

func TestOverdueLoadsKeepTheirMemoryAndEndInAnyOrder(t *testing.T) {
	const steps, versions = 200, 6
	version := func(i int) wire.Wanted {
		return wire.Wanted{Name: "m", Version: fmt.Sprint(i), MemoryGB: float64(1 + i)}
	}
	for seed := range uint64(200) {
		random, l := rand.New(rand.NewPCG(seed, 0)), &slowLoader{sizes: map[uint64]float64{}}
		s := store{loader: l, memoryGB: testMemoryGB, inUse: func(uint64) bool { return false }, changed: func() {}}
		for step := range uint64(steps) {
			switch choice := random.IntN(6); {
			case choice == 0:
				o := wire.Order{Number: step}
				for _, i := range random.Perm(versions)[:random.IntN(versions)] {
					o.Versions = append(o.Versions, version(i))
				}
				s.follow(o)
			case choice <= 2 && s.loading != wire.Wanted{}:
				s.overtake(s.loading)
			case choice == 3:
				s.reload(wire.Model{Name: "m", Version: fmt.Sprint(random.IntN(versions))})
			case len(l.open) > 0:
				l.end(random.IntN(len(l.open)), []error{nil, nil, errors.New("a damaged file")}[random.IntN(3)])
			}
			used := 0.0
			for _, size := range l.sizes {
				used += size
			}
			if used > testMemoryGB || l.twice || len(l.open) > maxOverdue+1 {
				t.Fatalf("seed %d: %v GB are used by %d calls; a version was loaded twice: %v", seed, used, len(l.open), l.twice)
			}
		}
		s.follow(wire.Order{Number: steps})
		s.follow(wire.Order{Number: steps + 1, Versions: []wire.Wanted{version(5), version(3)}})
		for len(l.open) > 0 {
			l.end(0, nil)
		}
		if h := s.holdings(); len(h.Held) != 2 || len(h.Overdue) > 0 || len(l.sizes) != 2 {
			t.Fatalf("seed %d: it reports %+v, with %d loaded", seed, h, len(l.sizes))
		}
	}
}
