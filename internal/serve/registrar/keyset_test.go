package registrar

import (
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"pgregory.net/rapid"
)

func TestKeySetMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rnd := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		keys := rapid.Uint64Range(1, 30_000).Draw(t, "keys")
		type grant struct {
			tick, attemptNumber uint32
			byClient, shared    bool
		}
		set, model := newKeySet(1<<16, rnd.Uint64()), map[uint64]grant{}
		set.oldest = -rapid.Uint32Range(0, 50_000).Draw(t, "grants before places wrap")
		set.next = set.oldest
		var tick uint32
		for _, step := range rapid.SliceOfN(rapid.SampledFrom([]uint32{0, 1, 1, 5, keepTicks, 200, 256, 1000}), 1, 30).Draw(t, "steps") {
			tick += step
			for range 2000 {
				key := rnd.Uint64N(keys)
				old, known := model[key]
				if rnd.IntN(8) == 0 {
					off := rnd.Uint32N(2)
					set.giveBack(Key{Hash: key}, old.tick+off)
					if off == 0 && !old.shared {
						delete(model, key)
					}
					continue
				}
				asked := grant{tick: tick, attemptNumber: rnd.Uint32N(4), byClient: rnd.IntN(4) == 0}
				h, want := holder(asked.attemptNumber), granted
				if asked.byClient {
					h |= byClient
				}
				switch {
				case !known || tick-old.tick > keepTicks:
					model[key] = asked
				case (old.attemptNumber == asked.attemptNumber && old.byClient) || (old.attemptNumber/2 == asked.attemptNumber/2 && asked.byClient):
					model[key] = grant{old.tick, old.attemptNumber, true, true}
				default:
					want = held
				}
				if got, rival := set.add(key, h, tick); got != want || (got == held && rival != holder(old.attemptNumber)) {
					t.Fatalf("key %d, granted as %+v, got vote %d for %+v, want %d", key, old, got, asked, want)
				}
			}
		}
	})
}

func (k *keySet) bytes() int {
	chunks := len(k.spare)
	for _, c := range k.chunks {
		if c != nil {
			chunks++
		}
	}
	return chunks * int(unsafe.Sizeof(chunk{}))
}

func TestFullSetPassesAndForgetsNothing(t *testing.T) {
	const limit = 1 << 16
	set, rnd := newKeySet(limit, 12345), rand.New(rand.NewPCG(1, 1))
	var kept []uint64
	for range 4 * limit {
		key := rnd.Uint64()
		if v, _ := set.add(key, 0, 0); v == granted {
			kept = append(kept, key)
		}
	}
	if len(kept) != limit || set.bytes() > 25*limit {
		t.Fatalf("granted %d keys in %d bytes, with a limit of %d keys", len(kept), set.bytes(), limit)
	}
	for _, key := range kept {
		if v, _ := set.add(key, 0, keepTicks); v != held {
			t.Fatalf("key %d was forgotten", key)
		}
	}
	if v, _ := set.add(rnd.Uint64(), 0, keepTicks+1); v != granted {
		t.Fatal("the set stayed full after its keys expired")
	}
}

func TestMemoryIsFlat(t *testing.T) {
	const perTick = 4000
	set, rnd := newKeySet(DefaultMaxKeys, 12345), rand.New(rand.NewPCG(1, 1))
	for tick := range uint32(600) {
		for range perTick {
			set.add(rnd.Uint64(), 0, tick)
		}
		if most := 21 * perTick * int(keepTicks+1); set.bytes() > most {
			t.Fatalf("%d bytes in tick %d, want at most %d", set.bytes(), tick, most)
		}
	}
}

// BenchmarkStepToAMillion offers a new set 1,000,000 keys a second for 20 s of real time, and reports how far it fell behind.
// Every registrar sees the same keys, so what stalls one stalls all.
func BenchmarkStepToAMillion(b *testing.B) {
	const perBatch, batchEvery, length = 250, 250 * time.Microsecond, 20 * time.Second
	rnd, keys := rand.New(rand.NewPCG(1, 1)), make([]byte, reservationBytes*perBatch)
	var worst, busy time.Duration
	for b.Loop() {
		set, start := newKeySet(DefaultMaxKeys, 12345), time.Now()
		for due := time.Duration(0); due < length; due += batchEvery {
			for i := range perBatch {
				le.PutUint64(keys[reservationBytes*i:], rnd.Uint64())
			}
			time.Sleep(due - time.Since(start))
			began := time.Now()
			set.warm(keys, reservationBytes)
			for i := range perBatch {
				set.add(le.Uint64(keys[reservationBytes*i:]), holder(i), uint32(due/tickLength))
			}
			busy, worst = busy+time.Since(began), max(worst, time.Since(start)-due)
		}
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(worst.Seconds()*1e3, "worst-ms")
	b.ReportMetric(float64(busy)/float64(b.N*perBatch*int(length/batchEvery)), "ns/key")
	b.ReportMetric(float64(memory.HeapSys)/1e6, "MB")
}

// BenchmarkKeySet times a set in its steady state, at a number of new keys a second.
func BenchmarkKeySet(b *testing.B) {
	const perBatch = 250
	for _, perSecond := range []int{300_000, 1_000_000, 3_000_000} {
		b.Run(strconv.Itoa(perSecond), func(b *testing.B) {
			set, rnd, keys := newKeySet(DefaultMaxKeys, 12345), rand.New(rand.NewPCG(1, 1)), make([]byte, reservationBytes*perBatch)
			var now time.Duration
			addBatch := func() {
				now += perBatch * time.Second / time.Duration(perSecond)
				for i := range perBatch {
					le.PutUint64(keys[reservationBytes*i:], rnd.Uint64())
				}
				set.warm(keys, reservationBytes)
				for i := range perBatch {
					set.add(le.Uint64(keys[reservationBytes*i:]), holder(i), uint32(now/tickLength))
				}
			}
			for now < warmUp {
				addBatch()
			}
			for b.Loop() {
				addBatch()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*perBatch), "ns/key")
		})
	}
}
