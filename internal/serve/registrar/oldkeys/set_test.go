package oldkeys

import (
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

const keep = 7200

// crowd draws keys that fall into the first few parts of a set, as those of a set that is 16,000 times as large do.
const crowd = 4

func draw(s *Set, rnd *rand.Rand, of uint64) Print {
	n := rnd.Uint64N(of)
	return Print{rand.NewPCG(n/2, 0).Uint64() / (Parts / crowd) * s.inverse, uint8(n)}
}

// model has the tick of each key's last grant.
type model map[Print]int

func (m model) add(key Print, tick int) {
	if had, ok := m[key]; !ok || tick > had {
		m[key] = tick
	}
}

func (m model) check(t *rapid.T, s *Set, now int, key Print) {
	age, found := s.Age(key, uint32(now))
	if tick, has := m[key]; found != has || (has && (age > now-tick || age <= now-tick-Grain)) {
		t.Fatalf("in tick %d, %v is found: %v, at age %d. It is wanted: %v, from tick %d", now, key, found, age, has, tick)
	}
}

func TestTheSetMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rnd := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		s, m, keys, now := New(rnd.Uint64()|1), model{}, rapid.Uint64Range(1, 20_000).Draw(t, "keys"), 0
		for _, step := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, Grain, 500, keep}), 1, 20).Draw(t, "steps") {
			now += step
			had := len(m)
			for key, tick := range m {
				if now-(tick|(Grain-1)) > keep {
					delete(m, key)
				}
			}
			if dropped := s.Expire(0, crowd, keep, uint32(now)); dropped != (len(m) < had) {
				t.Fatalf("of %d keys %d stay, and it has dropped some: %v", had, len(m), dropped)
			}
			for range rnd.IntN(600) {
				key, age := draw(s, rnd, keys), rnd.IntN(keep)
				m.check(t, s, now, key)
				s.Add(key, age, uint32(now))
				m.add(key, now-age)
			}
			if rnd.IntN(2) == 0 {
				s.Settle(0, crowd, uint32(now))
				if s.Len(0, crowd) != len(m) {
					t.Fatalf("it has %d entries for %d keys", s.Len(0, crowd), len(m))
				}
			}
		}
		other := New(rnd.Uint64() | 1)
		s.Each(0, crowd, keep, uint32(now), func(key Print, age int) { other.Add(key, age, uint32(now)) })
		for key := range m {
			m.check(t, s, now, key)
			m.check(t, other, now, key)
		}
	})
}

func TestWhatIsLoadedJoinsWhatTheSetHas(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const now = 100
		rnd := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		s, m, keys := New(rnd.Uint64()|1), model{}, rapid.Uint64Range(1, 20_000).Draw(t, "keys")
		l := s.NewLoader(rapid.IntRange(0, 3000).Draw(t, "expected")*Parts, 1<<32)
		batches := []*Batch{l.NewBatch(), l.NewBatch()}
		for range 3 {
			for range rnd.IntN(3000) {
				key, age := draw(s, rnd, keys), rnd.IntN(keep)
				[]func(Print, int, uint32){s.Add, batches[0].Add, batches[1].Add}[rnd.IntN(3)](key, age, now)
				m.add(key, now-age)
			}
			l.Take(batches, now, 2)
		}
		fit := l.Finish(now, 2)
		s.Absorb(l, 0, crowd, now)
		for key := range m {
			m.check(t, s, now, key)
		}
		if n := s.Len(0, crowd); !fit || n != len(m) {
			t.Fatalf("it has %d entries for %d keys, which fit: %v", n, len(m), fit)
		}
		s.Expire(0, crowd, keep/2, now)
		s.Each(0, crowd, keep, now, func(_ Print, age int) {
			if age > keep/2 {
				t.Fatalf("a key of age %d stays", age)
			}
		})
	})
}

func TestALoaderSaysWhenKeysDoNotFitButNotForRepeats(t *testing.T) {
	for keys, want := range map[uint64]bool{100: true, 100_000: false} {
		s, rnd := New(1), rand.New(rand.NewPCG(1, 1))
		l := s.NewLoader(0, 1000*Parts)
		b := l.NewBatch()
		for range 20_000 {
			b.Add(draw(s, rnd, keys), 0, 0)
		}
		l.Take([]*Batch{b}, 0, 1)
		if fit := l.Finish(0, 1); fit != want || l.set.Bytes() > 8*1200*crowd {
			t.Errorf("%d keys take %d bytes, and fit: %v", keys, l.set.Bytes(), fit)
		}
	}
}

func TestMemoryFollowsTheKeys(t *testing.T) {
	s, rnd := New(1), rand.New(rand.NewPCG(1, 1))
	for range 8200 * crowd {
		s.Add(draw(s, rnd, 1<<60), 0, 0)
	}
	if perKey := float64(s.Bytes()) / (8200 * crowd); perKey > 9.1 {
		t.Errorf("a key takes %.2f bytes", perKey)
	}
	s.Expire(0, crowd, keep, keep+Grain)
	s.Settle(0, crowd, keep+Grain)
	if s.Bytes() != 0 {
		t.Errorf("an empty set has %d bytes", s.Bytes())
	}
}

// BenchmarkMiss searches 1 GB of parts that are as large as those of 300,000 IDs a second.
func BenchmarkMiss(b *testing.B) {
	const parts, perPart = Parts / 4, 8200
	s, rnd := New(1), rand.New(rand.NewPCG(1, 1))
	for i := range uint64(parts * perPart) {
		s.Add(Print{Hash: i/perPart<<48 | rnd.Uint64()>>PartBits}, 0, 0)
	}
	s.Settle(0, parts, 0)
	hashes, guesses := make([]uint64, 64), make([]int, 64)
	for b.Loop() {
		for i := range hashes {
			hashes[i] = rnd.Uint64() / (Parts / parts)
		}
		s.Warm(hashes, guesses)
		for _, h := range hashes {
			s.Age(Print{Hash: h}, 0)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(hashes)), "ns/key")
}
