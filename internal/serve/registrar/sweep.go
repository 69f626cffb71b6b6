package registrar

import (
	"math/rand/v2"
	"slices"
	"sync"

	"larkspur/internal/serve/registrar/oldkeys"
)

// A table has two tiers. A key that this run has granted is exact for exactFor at least, and for as long as it is anchored. It stays so while there
// is little load. Otherwise a timed key is dropped (floor.go), and a plain one moves to the old set, which has only its fingerprint.
// So a plain key is in one tier or both at every moment until Keep after its last grant.
//
// Each shard has its own range of the old set's parts, and a sweep does all the moving and dropping in one step.

// oldTicks is how long the old set keeps a key. The extra epoch makes up for what adoptOld overlooks.
const oldTicks = keepTicks + oldkeys.Grain

func (k Key) print() oldkeys.Print { return oldkeys.Print{Hash: k.Hash, Rest: uint8(k.Rest)} }

// partsOf returns a shard's range of the old set.
func (t *table) partsOf(s *shard) (from, to int) {
	each := oldkeys.Parts / len(t.shards)
	return int(s.index) * each, (int(s.index) + 1) * each
}

// exactLimit returns how many exact keys a shard may have in the memory that its old ones leave.
func (t *table) exactLimit(s *shard) int { return (t.limit*BytesPerKey - s.old*oldBytes) / exactBytes }

// isOld reports whether the old set has a key's fingerprint.
func (t *table) isOld(s *shard, key Key) bool {
	if s.old == 0 {
		return false
	}
	_, found := t.old.Age(key.print(), t.now)
	return found
}

// addOld adds a key to the old set, whether or not there is room.
func (t *table) addOld(s *shard, key Key, age int) {
	t.old.Add(key.print(), age, t.now)
	s.old++
	t.noteThinned(age)
}

// adoptOld takes a fingerprint of that age from another registrar, and reports whether there was room. The two have rounded the age
// differently, so it is news only if it is over an epoch younger. One that has only just come from a third is added again, which is harmless.
func (t *table) adoptOld(key Key, age int) bool {
	if had, found := t.old.SettledAge(key.print(), t.now); found && had <= age+oldkeys.Grain {
		return true
	}
	s, _ := t.home(key.Hash)
	if len(s.slots) >= t.exactLimit(s) && (s.old-s.oldLeft > s.left/32 || len(s.slots)-s.left > s.left/32 || t.now-s.swept >= fullSweepTicks) {
		t.sweep(s)
	}
	if len(s.slots) >= t.exactLimit(s) {
		return false
	}
	t.addOld(s, key, age)
	t.note(key, bare|shared, oldKey.at(age))
	return true
}

// exactUpTo returns the age up to which a shard's keys stay exact. Those over exactFor never take the last quarter of its room, which copies need:
// a key that is exact at one registrar and old at another is in both tiers for a while.
func (t *table) exactUpTo(s *shard) int {
	spare := min(t.idleLimit, t.exactLimit(s)*3/4)
	if len(s.slots) <= spare {
		return memoryTicks
	}
	t.ages = t.ages[:0]
	for i := len(s.slots) - 1; i >= 0 && spare >= 0; i-- { // the young come last
		switch e := &s.slots[i]; {
		case e.holder() == givenBack:
		case t.age(e) <= exactTicks:
			spare--
		case t.age(e) <= memoryTicks:
			t.ages = append(t.ages, t.age(e))
		}
	}
	if len(t.ages) <= spare {
		return memoryTicks
	}
	if spare <= 0 {
		return exactTicks
	}
	slices.Sort(t.ages)
	return t.ages[spare] - 1
}

// shed leaves a shard only the keys that stay exact, which must then be indexed again. It moves the others to the old set, or drops them.
func (t *table) shed(s *shard) {
	entries, exactUpTo, n := s.slots, t.exactUpTo(s), 0
	for i := range entries {
		e := &entries[i]
		switch age := t.age(e); {
		case e.holder() == givenBack, age > memoryTicks:
		case age <= min(exactUpTo, keepTicks), e.kind() == plainKey && (age <= exactUpTo || e.holder().isAnchored()):
			entries[n] = *e
			n++
		case e.kind() == timedKey:
			t.noteThinned(age)
		case age <= keepTicks:
			t.addOld(s, readKey(e.key[:]), age)
		default:
			t.completeFrom = max(t.completeFrom, int64(t.now)-int64(age)+1)
		}
	}
	s.slots = entries[:n]
}

// sweep tidies a shard, and fits its size to the keys that stay.
func (t *table) sweep(s *shard) {
	t.refreshAnchors(s)
	t.shed(s)
	if from, to := t.partsOf(s); s.old > 0 {
		if t.old.Expire(from, to, oldTicks, t.now) {
			t.completeFrom = int64(t.now) - int64(keepTicks)
		}
		t.old.Settle(from, to, t.now)
		s.old = t.old.Len(from, to)
	}
	s.resize(t.random, len(s.slots) == cap(s.slots) && t.now-s.swept <= fastFillTicks)
	s.room, s.swept = min(cap(s.slots), t.exactLimit(s)), t.now
	s.left, s.oldLeft = len(s.slots), s.old
	for slot := range s.slots {
		_, at := t.home(le.Uint64(s.slots[slot].key[:]))
		s.point(at, slot)
	}
}

// Sweeps are a third of the work once the old set is full. So shards that have old keys are swept a little before they fill, sweptTogether at a
// time, on as many cores as there are sweepers. The loop waits for that, so nothing else sees a shard meanwhile.
const sweptTogether, sweepers = 8, 4

// noteFilling comes after a key has been added to a shard.
func (t *table) noteFilling(s *shard) {
	if s.old > 0 && !s.isDue && s.isNearlyFull() {
		s.isDue, t.due = true, append(t.due, s)
	}
}

func (s *shard) isNearlyFull() bool {
	return len(s.slots) >= s.room-(s.room-s.left)/16 && len(s.slots)-s.left > s.left/32
}

// sweepDue sweeps the shards that are nearly full, if there are enough.
func (t *table) sweepDue() {
	if len(t.due) < sweptTogether {
		return
	}
	due := slices.DeleteFunc(t.due[:sweptTogether], func(s *shard) bool {
		s.isDue = false
		t.refreshAnchors(s) // which writes to the disk
		return !s.isNearlyFull()
	})
	// A sweeper is a table that shares this one's shards, and has its own scratch space.
	for len(t.sweepers) < sweepers {
		t.sweepers = append(t.sweepers, &table{
			random: rand.New(rand.NewPCG(t.random.Uint64(), 0)), multiplier: t.multiplier, shards: t.shards, old: t.old.Share(), limit: t.limit,
		})
	}
	var running sync.WaitGroup
	for first, w := range t.sweepers {
		w.now, w.idleLimit, w.completeFrom = t.now, t.idleLimit, t.completeFrom
		running.Go(func() {
			for i := first; i < len(due); i += sweepers {
				w.sweep(due[i])
			}
		})
	}
	running.Wait()
	for _, w := range t.sweepers {
		t.completeFrom, t.thinUntil = max(t.completeFrom, w.completeFrom), max(t.thinUntil, w.thinUntil)
	}
	t.due = slices.Delete(t.due, 0, sweptTogether)
}
