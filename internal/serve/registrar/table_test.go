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

	"larkspur/internal/base/memory"
	"larkspur/internal/serve/registrar/oldkeys"
	"larkspur/lab/long"
)

func newTestTable(maxKeys int) *table { return newTable(maxKeys, rand.New(rand.NewPCG(1, 2))) }

func (t *table) bytes() (n int) {
	for _, s := range t.shards {
		n += cap(s.slots)*int(unsafe.Sizeof(entry{})) + cap(s.pointers)*int(unsafe.Sizeof(pointer(0)))
	}
	return n + t.old.Bytes()
}

func always() bool { return true }

func (t *table) has(key Key) bool {
	_, _, found := t.find(key)
	return found
}

// recalls reports whether either tier has the key.
func (t *table) recalls(key Key) bool {
	s, _ := t.home(key.Hash)
	return t.has(key) || t.isOld(s, key)
}

func (t *table) advanceTo(tick uint32) {
	for t.now < tick {
		t.advance(t.now + 1)
	}
}

func (t *table) add(hash uint64) vote {
	v, _ := t.grant(Key{Hash: hash}, 2, 0, always)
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
		set, model := newTable(1<<18, rnd), map[Key]modelGrant{}
		set.idleLimit = rapid.SampledFrom([]int{0, 100, set.limit}).Draw(t, "idle limit")
		set.advance(inUse - rapid.Uint32Range(1, 3000).Draw(t, "ticks before they wrap"))
		for _, step := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 1, 5, keepTicks, 200, 1000, memoryTicks}), 1, 30).Draw(t, "steps") {
			set.advanceTo(set.now + uint32(step))
			for range 2000 {
				key := Key{Hash: rnd.Uint64N(keys), Rest: rnd.Uint32N(2)}
				old, known := model[key]
				set.place(key) // which may sweep
				_, isOld := set.old.Age(key.print(), set.now)
				if age := int(set.now - old.tick); age > memoryTicks || (!set.has(key) && (age > keepTicks || (age > exactTicks && isOld))) {
					old, known = modelGrant{}, false
				}
				switch rnd.IntN(16) {
				case 0, 1:
					off := rnd.Uint32N(2)
					set.giveBack(key, old.tick+off)
					if off == 0 && known && !old.shared {
						delete(model, key)
					}
				case 2:
					age := rnd.IntN(keepTicks)
					set.adopt(key, plainKey, age)
					if !old.renewed {
						old = modelGrant{tick: old.tick, shared: true, bare: true}
					}
					old.tick = max(old.tick, set.now-uint32(age))
					model[key] = old
				default:
					asked := modelGrant{tick: set.now, attempt: rnd.Uint32N(4), byClient: rnd.IntN(4) == 0, renewed: rnd.IntN(4) == 0}
					asked.shared = asked.renewed
					next, want := old.after(asked, known)
					if want == granted && isOld && !next.renewed {
						want = used
					} else {
						model[key] = next
					}
					got, rival := set.grant(key, asked.holder(), 0, always)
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
	const maxKeys, limit = 1 << 16, 1 << 16 * BytesPerKey / exactBytes // of exact keys
	set, rnd := newTestTable(maxKeys), rand.New(rand.NewPCG(1, 1))
	var kept []uint64
	for range 4 * limit {
		if key := rnd.Uint64(); set.add(key) == granted {
			kept = append(kept, key)
		}
	}
	if len(kept) < limit-len(set.shards) || len(kept) > limit || set.bytes() > BytesPerKey*maxKeys {
		t.Fatalf("granted %d keys in %d bytes, with a limit of %d keys", len(kept), set.bytes(), limit)
	}
	set.advance(uint32(exactTicks))
	for _, key := range kept {
		if set.add(key) != held || set.add(rnd.Uint64()) != full {
			t.Fatalf("key %d was forgotten, or a new one was granted", key)
		}
	}
	if v, _ := set.grant(Key{Hash: kept[0]}, 2|shared|renewed, 0, always); v != granted {
		t.Fatalf("a renewal got vote %d", v)
	}
	for tick := 2 * exactTicks; tick < keepTicks; tick += 2 * exactTicks {
		set.advance(uint32(tick))
		for range limit {
			if key := rnd.Uint64(); set.add(key) == granted {
				kept = append(kept, key)
			}
		}
	}
	if len(kept) < maxKeys || set.bytes() > BytesPerKey*maxKeys {
		t.Fatalf("granted %d keys in all, in %d bytes", len(kept), set.bytes())
	}
	set.advance(uint32(keepTicks))
	for _, key := range kept {
		if !set.recalls(Key{Hash: key}) {
			t.Fatalf("key %d was forgotten", key)
		}
	}
	set.advance(uint32(oldTicks + 2*oldkeys.Grain))
	if set.add(rnd.Uint64()) != granted || !set.recalls(Key{Hash: kept[0]}) {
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
		if most := idle + exactBytes*min(perTick*int(tick+1), idleKeys); set.bytes() > most {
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
	set.each(keys, reservationBytes, func(i int, key Key, _ []byte) { set.grant(key, holder(i), 0, always) })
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
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	b.ReportMetric(worst.Seconds()*1e3, "worst-ms")
	b.ReportMetric(float64(busy)/float64(b.N*perBatch*int(warmUp/batchEvery)), "ns/key")
	b.ReportMetric(float64(heap.HeapSys)/1e6, "MB")
}

// fillOld gives the old set what so many keys a second leave there.
func (t *table) fillOld(perSecond int) {
	inverse := t.multiplier
	for range 5 {
		inverse *= 2 - t.multiplier*inverse
	}
	perPart := perSecond * int((Keep - exactFor).Seconds()) / oldkeys.Parts
	loader := t.old.NewLoader(perPart*oldkeys.Parts, t.capacity())
	batches := []*oldkeys.Batch{loader.NewBatch()}
	for part := range uint64(oldkeys.Parts) {
		for range perPart {
			place := part<<(64-oldkeys.PartBits) | t.random.Uint64()>>oldkeys.PartBits
			batches[0].Add(oldkeys.Print{Hash: place * inverse}, t.random.IntN(keepTicks-exactTicks), t.now)
		}
		if part%16 == 15 {
			loader.Take(batches, t.now, 1)
		}
	}
	t.takeLoaded(loader)
}

func (t *table) takeLoaded(loader *oldkeys.Loader) {
	loader.Finish(t.now, runtime.GOMAXPROCS(0))
	t.old.Absorb(loader, 0, oldkeys.Parts, t.now)
	for i := range t.shards {
		t.shards[i].old = t.old.Len(t.partsOf(&t.shards[i]))
	}
}

// BenchmarkTable times a table in its steady state, at a number of new keys a second. The highest takes 38 GB.
func BenchmarkTable(b *testing.B) {
	for _, perSecond := range []int{30_000, 300_000, 2_090_000} {
		b.Run(strconv.Itoa(perSecond), func(b *testing.B) {
			memory.KeepHeapWarm(b.Context().Done(), MemoryFor(float64(perSecond)))
			set, rnd, keys := newTestTable(KeysFor(float64(perSecond))), rand.New(rand.NewPCG(1, 1)), make([]byte, reservationBytes*perBatch)
			var now time.Duration
			play := func(length time.Duration) {
				for end := now + length; now < end; now += perBatch * time.Second / time.Duration(perSecond) {
					addBatch(set, now, rnd, keys)
				}
			}
			play(exactFor + measureFor)
			set.fillOld(perSecond)
			play(2 * measureFor) // in which every part is moved to make room
			for b.Loop() {
				play(2 * measureFor)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(2*b.N*perSecond)/measureFor.Seconds(), "ns/key")
			b.ReportMetric(float64(set.bytes())/float64(perSecond)/Keep.Seconds(), "B/key")
		})
	}
}

// BenchmarkFlood times a table that grows, in the first 20 s of 1,000,000 keys a second.
func BenchmarkFlood(b *testing.B) {
	const perSecond, length = 1_000_000, 20 * time.Second
	memory.KeepHeapWarm(b.Context().Done(), MemoryFor(300_000))
	rnd, keys := rand.New(rand.NewPCG(1, 1)), make([]byte, reservationBytes*perBatch)
	for b.Loop() {
		set := newTestTable(KeysFor(300_000))
		for now := time.Duration(0); now < length; now += perBatch * time.Second / perSecond {
			addBatch(set, now, rnd, keys)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*perSecond)/length.Seconds(), "ns/key")
}
