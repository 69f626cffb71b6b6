package registrar

import (
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"pgregory.net/rapid"

	"larkspur/lab/long"
)

func newTestTable(maxKeys int) *table { return newTable(maxKeys, rand.New(rand.NewPCG(1, 2))) }

func (t *table) bytes() (n int) {
	for _, s := range t.shards {
		n += len(s.slots) * int(unsafe.Sizeof(entry{}))
	}
	return n
}

func always() bool { return true }

func (t *table) has(key Key) bool {
	_, _, found := t.find(key)
	return found
}

func (t *table) advanceTo(tick uint32) {
	for t.now < tick {
		t.advance(t.now + 1)
	}
}

func (t *table) add(hash uint64) vote {
	v, _ := t.grant(Key{Hash: hash}, 2, always)
	return v
}

// modelGrant is what a plain map would know of a key.
type modelGrant struct {
	tick, attempt                   uint32
	byClient, shared, renewed, bare bool
}

func (g modelGrant) holder() holder {
	return holder(g.attempt) | byClient*holder(flag(g.byClient)) | (shared|renewed)*holder(flag(g.renewed))
}

func TestTheTableMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rnd := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		keys := rapid.Uint64Range(1, 30_000).Draw(t, "keys")
		set, model := newTable(1<<16, rnd), map[Key]modelGrant{}
		set.advance(inUse - rapid.Uint32Range(1, 3000).Draw(t, "ticks before they wrap"))
		for _, step := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 1, 5, keepTicks, 200, 1000, memoryTicks}), 1, 30).Draw(t, "steps") {
			set.advanceTo(set.now + uint32(step))
			for range 2000 {
				key := Key{Hash: rnd.Uint64N(keys), Rest: rnd.Uint32N(2)}
				old, known := model[key]
				if age := int(set.now - old.tick); age > memoryTicks || (age > keepTicks && !set.has(key)) {
					old, known = modelGrant{}, false
				}
				switch rnd.IntN(16) {
				case 0, 1:
					off := rnd.Uint32N(2)
					set.giveBack(key, old.tick+off)
					if off == 0 && !old.shared {
						delete(model, key)
					}
				case 2:
					age := rnd.IntN(keepTicks)
					set.adopt(key, age)
					if !old.renewed {
						old = modelGrant{tick: old.tick, shared: true, bare: true}
					}
					old.tick = max(old.tick, set.now-uint32(age))
					model[key] = old
				default:
					asked := modelGrant{tick: set.now, attempt: rnd.Uint32N(4), byClient: rnd.IntN(4) == 0, renewed: rnd.IntN(4) == 0}
					asked.shared = asked.renewed
					next, want := old.after(asked, known)
					model[key] = next
					got, rival := set.grant(key, asked.holder(), always)
					if got != want || (got == held && rival != holder(old.attempt)|bare*holder(flag(old.bare))) {
						t.Fatalf("key %v, granted as %+v, got vote %d for %+v, want %d", key, old, got, asked, want)
					}
				}
			}
		}
	})
}

func (g modelGrant) after(asked modelGrant, known bool) (modelGrant, vote) {
	sameQuery := !g.bare && g.attempt/2 == asked.attempt/2
	switch {
	case !known || (g.bare && asked.renewed):
		return asked, granted
	case sameQuery && (asked.byClient || asked.renewed || (g.attempt == asked.attempt && g.byClient)):
		return modelGrant{asked.tick, g.attempt, g.byClient || asked.byClient, true, g.renewed || asked.renewed, false}, granted
	}
	return g, held
}

func TestAFullTablePassesButForgetsNothingAndStillRenews(t *testing.T) {
	const limit = 1 << 16
	set, rnd := newTestTable(limit), rand.New(rand.NewPCG(1, 1))
	var kept []uint64
	for range 4 * limit {
		if key := rnd.Uint64(); set.add(key) == granted {
			kept = append(kept, key)
		}
	}
	if len(kept) != limit || set.bytes() > 41*limit {
		t.Fatalf("granted %d keys in %d bytes, with a limit of %d keys", len(kept), set.bytes(), limit)
	}
	set.advance(uint32(keepTicks))
	for _, key := range kept {
		if set.add(key) != held || set.add(rnd.Uint64()) != full {
			t.Fatalf("key %d was forgotten, or a new one was granted", key)
		}
	}
	if v, _ := set.grant(Key{Hash: kept[0]}, 2|shared, always); v != granted {
		t.Fatalf("a renewal got vote %d", v)
	}
	set.advance(uint32(keepTicks) + fullSweepTicks)
	if set.add(rnd.Uint64()) != granted || set.add(kept[0]) != held {
		t.Fatal("the table stayed full after its keys expired, or forgot the one that was renewed")
	}
}

func TestABusyTableKeepsNoExpiredKey(t *testing.T) {
	const perTick = 150
	set, rnd := newTestTable(1<<21), rand.New(rand.NewPCG(1, 1))
	for tick := range uint32(3 * keepTicks) {
		set.advance(tick)
		for range perTick {
			set.add(rnd.Uint64())
		}
		if most := 1<<19 + 36*perTick*(min(int(tick), keepTicks)+1); set.bytes() > most {
			t.Fatalf("%d bytes in tick %d, want at most %d", set.bytes(), tick, most)
		}
	}
}

func TestMemoryFollowsTheLoad(t *testing.T) {
	long.Test(t)
	const perTick, idle = 500, DefaultMaxKeys / largeShard * 8 * int(unsafe.Sizeof(entry{}))
	set, rnd := newTestTable(DefaultMaxKeys), rand.New(rand.NewPCG(1, 1))
	for tick := range uint32(2 * keepTicks) {
		set.advance(tick)
		for range perTick {
			set.add(rnd.Uint64())
		}
		if most := idle + BytesPerKey*min(perTick*int(tick+1), idleKeys); set.bytes() > most {
			t.Fatalf("%d bytes in tick %d, want at most %d", set.bytes(), tick, most)
		}
	}
	for range memoryTicks + 2*roundTicks {
		set.advance(set.now + 1)
	}
	if set.bytes() > idle {
		t.Errorf("an idle table keeps %d bytes", set.bytes())
	}
}

const perBatch = 250

// addBatch grants new keys as a session does.
func addBatch(set *table, now time.Duration, rnd *rand.Rand, keys []byte) {
	for i := range perBatch {
		le.PutUint64(keys[reservationBytes*i:], rnd.Uint64())
	}
	if tick := uint32(now / tickLength); tick != set.now {
		set.advance(tick)
	}
	set.each(keys, reservationBytes, func(i int, key Key, _ []byte) { set.grant(key, holder(i), always) })
}

// BenchmarkStepToAMillion offers a new table 1,000,000 keys a second in real time until it is full of them, and reports how far it
// fell behind. Every registrar sees the same keys, so what stalls one stalls all.
func BenchmarkStepToAMillion(b *testing.B) {
	const batchEvery = 250 * time.Microsecond
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	rnd, keys := rand.New(rand.NewPCG(1, 1)), make([]byte, reservationBytes*perBatch)
	var worst, busy time.Duration
	for b.Loop() {
		set, start := newTestTable(DefaultMaxKeys), time.Now()
		for due := time.Duration(0); due < warmUp; due += batchEvery {
			time.Sleep(due - time.Since(start))
			began := time.Now()
			addBatch(set, due, rnd, keys)
			busy, worst = busy+time.Since(began), max(worst, time.Since(start)-due)
		}
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(worst.Seconds()*1e3, "worst-ms")
	b.ReportMetric(float64(busy)/float64(b.N*perBatch*int(warmUp/batchEvery)), "ns/key")
	b.ReportMetric(float64(memory.HeapSys)/1e6, "MB")
}

// BenchmarkTable times a table in its steady state, at a number of new keys a second. The higher takes 20 GB.
func BenchmarkTable(b *testing.B) {
	for _, perSecond := range []int{30_000, 300_000} {
		b.Run(strconv.Itoa(perSecond), func(b *testing.B) {
			set, rnd, keys := newTestTable(DefaultMaxKeys), rand.New(rand.NewPCG(1, 1)), make([]byte, reservationBytes*perBatch)
			var now time.Duration
			play := func(length time.Duration) {
				for end := now + length; now < end; now += perBatch * time.Second / time.Duration(perSecond) {
					addBatch(set, now, rnd, keys)
				}
			}
			play(Keep + Keep/4)
			for b.Loop() {
				play(measureFor)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*perSecond)/measureFor.Seconds(), "ns/key")
			b.ReportMetric(float64(set.bytes())/float64(perSecond)/Keep.Seconds(), "B/key")
		})
	}
}
