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
		n += len(s.slots)*int(unsafe.Sizeof(entry{})) + len(s.spaces)*numberBytes
	}
	return n
}

func (t *table) add(hash uint64) vote {
	v, _ := t.grant(Key{Hash: hash}, 2, keepTicks)
	return v
}

// modelGrant is what a plain map would know of a key.
type modelGrant struct {
	tick, end, attempt     uint32
	byClient, shared, bare bool
}

func TestTheTableMatchesAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rnd := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		keys := rapid.Uint64Range(1, 30_000).Draw(t, "keys")
		set, model := newTable(1<<16, rnd), map[Key]modelGrant{}
		tick := -rapid.Uint32Range(1, 3000).Draw(t, "ticks before they wrap") & 0xffff
		for _, step := range rapid.SliceOfN(rapid.SampledFrom([]uint32{0, 1, 1, 5, keepTicks, 200, 256, 1000}), 1, 30).Draw(t, "steps") {
			tick += step
			set.advance(tick)
			for range 2000 {
				key := Key{Hash: rnd.Uint64N(keys), Rest: 1 + uint32(rnd.IntN(2))}
				old, known := model[key]
				if known && tick > old.end {
					old, known = modelGrant{}, false
				}
				life := keepTicks + rnd.Uint32N(2)*rnd.Uint32N(longestPin)
				switch rnd.IntN(16) {
				case 0, 1:
					off := rnd.Uint32N(2)
					set.giveBack(key, old.tick+off)
					if off == 0 && !old.shared {
						delete(model, key)
					}
				case 2:
					set.adopt(key, uint16(life))
					model[key] = modelGrant{tick: tick, end: max(old.end, tick+life), shared: true, bare: true}
				default:
					asked := modelGrant{tick: tick, end: tick + life, attempt: rnd.Uint32N(4), byClient: rnd.IntN(4) == 0}
					asked.shared = !asked.byClient && rnd.IntN(4) == 0
					next, want := old.after(asked, known)
					model[key] = next
					got, rival := set.grant(key, holder(asked.attempt)|byClient*holder(flag(asked.byClient))|shared*holder(flag(asked.shared)), life)
					if got != want || (got == held && rival != holder(old.attempt)|bare*holder(flag(old.bare))) {
						t.Fatalf("key %v, granted as %+v, got vote %d for %+v, want %d", key, old, got, asked, want)
					}
				}
			}
		}
	})
}

func (old modelGrant) after(asked modelGrant, known bool) (modelGrant, vote) {
	sameQuery := !old.bare && old.attempt/2 == asked.attempt/2
	switch {
	case !known:
		return asked, granted
	case old.bare && asked.shared:
		asked.end = max(asked.end, old.end)
		return asked, granted
	case sameQuery && (asked.byClient || asked.shared || (old.attempt == asked.attempt && old.byClient)):
		return modelGrant{asked.tick, max(old.end, asked.end), old.attempt, old.byClient || asked.byClient, true, false}, granted
	}
	return old, held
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
	if len(kept) != limit || set.bytes() > 33*limit {
		t.Fatalf("granted %d keys in %d bytes, with a limit of %d keys", len(kept), set.bytes(), limit)
	}
	set.advance(keepTicks)
	for _, key := range kept {
		if set.add(key) != held || set.add(rnd.Uint64()) != passed {
			t.Fatalf("key %d was forgotten, or a new one was granted", key)
		}
	}
	if v, _ := set.grant(Key{Hash: kept[0]}, 2|shared, keepTicks); v != granted {
		t.Fatalf("a renewal got vote %d", v)
	}
	set.advance(keepTicks + fullSweepTicks)
	if set.add(rnd.Uint64()) != granted || set.add(kept[0]) != held {
		t.Fatal("the table stayed full after its keys expired, or forgot the one that was renewed")
	}
}

func TestABusyTableKeepsNoExpiredKey(t *testing.T) {
	const perTick = 2000
	set, rnd := newTestTable(1<<21), rand.New(rand.NewPCG(1, 1))
	for tick := range 3 * keepTicks {
		set.advance(tick)
		for range perTick {
			set.add(rnd.Uint64())
		}
		if most := 1<<19 + 32*perTick*int(min(tick, keepTicks)+1); set.bytes() > most {
			t.Fatalf("%d bytes in tick %d, want at most %d", set.bytes(), tick, most)
		}
	}
}

func TestMemoryFollowsTheLoad(t *testing.T) {
	long.Test(t)
	const perTick, idle = 2000, 8 << shardBits * int(unsafe.Sizeof(entry{}))
	set, rnd := newTestTable(DefaultMaxKeys), rand.New(rand.NewPCG(1, 1))
	for tick := range 8 * keepTicks {
		set.advance(tick)
		for range perTick {
			set.add(rnd.Uint64())
		}
		if most := idle + 36*min(perTick*int(tick+1), idleShardKeys<<shardBits); set.bytes() > most {
			t.Fatalf("%d bytes in tick %d, want at most %d", set.bytes(), tick, most)
		}
	}
	for range int(keepTicks) + memoryTicks + 1<<shardBits {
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
	n := session{server: &Server{keys: set}}
	n.eachKey(keys, reservationBytes, func(i int, key Key) { set.grant(key, holder(i), keepTicks) })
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

// BenchmarkTable times a table in its steady state, at a number of new keys a second. Each round is long enough to sweep every shard.
func BenchmarkTable(b *testing.B) {
	for _, perSecond := range []int{300_000, 1_000_000, 3_000_000} {
		b.Run(strconv.Itoa(perSecond), func(b *testing.B) {
			set, rnd, keys := newTestTable(DefaultMaxKeys), rand.New(rand.NewPCG(1, 1)), make([]byte, reservationBytes*perBatch)
			var now time.Duration
			play := func(length time.Duration) {
				for end := now + length; now < end; now += perBatch * time.Second / time.Duration(perSecond) {
					addBatch(set, now, rnd, keys)
				}
			}
			play(warmUp)
			for b.Loop() {
				play(measureFor)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*perSecond)/measureFor.Seconds(), "ns/key")
			b.ReportMetric(float64(set.bytes())/float64(perSecond)/Keep.Seconds(), "B/key")
		})
	}
}
