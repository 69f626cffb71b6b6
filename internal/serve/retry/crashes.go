package retry

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

const (
	// After one crash a content is a suspect for suspectFor. After a second it is refused for twice as long, and so on,
	// and is then a suspect until it is scored, or until rememberFor has passed without a crash.
	suspectFor, rememberFor = 30 * time.Second, time.Hour
	// Workers are lost by themselves far more often than servers crash. So one query's lost workers count only for lostFor,
	// which is within the 10 s that a fault excuses. A content counts as scored lately for as long.
	lostFor = 8 * time.Second
	// After mostUnsure servers have gone under one content, that is no coincidence, however they went.
	mostUnsure = 4
	// maxRecords bounds the memory.
	maxRecords = 1 << 12
	// Sample hashes at most one content for each sampleEvery, and one byte for each byteEvery: 1,000 contents and 10 MB a
	// second, which is about a thousandth of a core. It may catch up on sampleBurst at once.
	sampleEvery, byteEvery, sampleBurst = time.Millisecond, 100 * time.Nanosecond, 100 * time.Millisecond
)

// Crashes remembers the contents that servers have gone down under, since a caller whose query has failed may well send it
// again under a new ID. While it has none, it reads no query. The zero value is empty.
type Crashes struct {
	records  map[uint64]record // by Content.key
	glimpses map[uint16]int    // how many records have each
	untold   wire.Crashes

	scored     map[uint64]time.Duration // some contents that were scored lately, and when
	nextSample time.Duration
}

type record struct {
	count    int
	at       time.Duration // of the latest loss
	on, then Machine       // the latest machine to go, and the one before it
	// workersOnly says that all that is known is that workers went under one query, as they do together in a partition or
	// with their host. The last of them had been silent for that long by at.
	workersOnly bool
	silent      time.Duration
	// unsure says that a server may only have been draining or busy. The content is then refused only while both are away.
	unsure bool
	// vouched says that the content was scored just before these losses began. A popular one is on every server that a fault takes.
	vouched bool
}

// holds reports whether the record is recent enough to make its content a suspect, or with two crashes, to refuse it.
func (r record) holds(now time.Duration) bool {
	if r.workersOnly || r.vouched {
		return now-r.at+r.silent < lostFor
	}
	return r.count > 0 && now-r.at < suspectFor<<min(r.count-1, 10)
}

// Crash is a loss that has counted against a query.
type Crash struct {
	Content   Content
	Arrived   time.Duration // the query
	On, First Machine       // as Suspicion.Add had them
	How       Loss
	Silent    time.Duration // since On was last heard
}

// Note remembers a crash. A content that was scored lately is allowed one, and more refuse it only for lostFor.
func (c *Crashes) Note(now time.Duration, crash Crash) {
	key := crash.Content.key()
	old := c.records[key]
	r := record{count: old.count, at: now, on: crash.On, then: old.on, silent: crash.Silent}
	if old.on != crash.On {
		r.count++
	}
	if crash.First != (Machine{}) { // which may have been in another cell
		r.count = max(r.count, 2)
	}
	if crash.First.Name != "" {
		r.then = crash.First
	}
	resent := old.count > 0 && old.at <= crash.Arrived // and so has had its allowance
	_, scored := c.scored[key]
	if scored && !resent {
		r.count--
	}
	if !resent { // however many copies one fault takes, it is one trial
		r.count = min(r.count, max(old.count, 2))
	}
	r.vouched = scored || (old.vouched && old.holds(crash.Arrived))
	if r.count < 1 {
		return
	}
	ambiguous := crash.How == Stalled || crash.How == TurnedAway
	r.unsure = (ambiguous || old.unsure) && r.count <= mostUnsure
	oneQuery := !resent && (old.workersOnly || old.count == 0)
	r.workersOnly = crash.How == WorkerLost && (r.count == 1 || oneQuery)
	c.put(key, r)
	switch {
	case r.workersOnly || r.vouched:
		c.tell(key, 0)
	case r.unsure:
		c.tell(key, 1)
	default:
		c.tell(key, uint8(min(r.count, wire.Cleared-1)))
	}
}

// Standing is what is remembered of a new query's content.
type Standing int

// The standings.
const (
	Unknown   Standing = iota
	Suspect            // it is tried as one
	Withheld           // two machines have gone under it, perhaps by chance, and it isn't tried for now
	Condemned          // it has crashed two servers, and isn't tried for now
)

// Recall returns the standing of a new query, and the machine that last went under its content. Serves reports whether the
// machine with a name is in the pool.
func (c *Crashes) Recall(now time.Duration, content Content, serves func(name string) bool) (Standing, Machine) {
	_, r := c.find(content)
	switch {
	case r.count == 0 || (r.count == 1 && !r.holds(now)):
		return Unknown, Machine{}
	case r.count == 1 || !r.holds(now):
		return Suspect, r.on
	case r.unsure && (serves(r.on.Name) || serves(r.then.Name)):
		return Suspect, r.on
	case r.unsure || r.workersOnly || r.vouched:
		return Withheld, r.on
	}
	return Condemned, r.on
}

// Empty reports whether every content is Unknown.
func (c *Crashes) Empty() bool { return len(c.records) == 0 }

// find hashes a content only if some record has its glimpse.
func (c *Crashes) find(content Content) (uint64, record) {
	if c.Empty() || c.glimpses[content.glimpse()] == 0 {
		return 0, record{}
	}
	key := content.key()
	return key, c.records[key]
}

// Scored clears a content, at the other dispatchers too. They would otherwise add up crashes that only coincided with it.
func (c *Crashes) Scored(content Content) {
	if key, r := c.find(content); r.count > 0 {
		c.remove(key)
		c.tell(key, wire.Cleared)
	}
}

// Sample notes that a content has been scored, as far as its budget goes. That finds the popular ones, which would
// otherwise be blamed for every fault.
func (c *Crashes) Sample(now time.Duration, content Content) {
	if now < c.nextSample {
		return
	}
	if c.scored == nil {
		c.scored = map[uint64]time.Duration{}
	}
	c.scored[content.key()] = now
	c.nextSample = max(c.nextSample, now-sampleBurst) + max(sampleEvery, time.Duration(content.Rows.PayloadBytes())*byteEvery)
}

// Explain clears the contents whose one crash was of those machines, since a culprit has been found for them.
func (c *Crashes) Explain(culprit Content, machines ...Machine) {
	except := culprit.key()
	c.removeIf(func(key uint64, r record) bool {
		return key != except && r.count == 1 && slices.Contains(machines, r.on)
	})
}

// Sweep forgets what no longer matters. Call it several times a second.
func (c *Crashes) Sweep(now time.Duration) {
	maps.DeleteFunc(c.scored, func(_ uint64, at time.Duration) bool { return now-at >= lostFor })
	c.removeIf(func(_ uint64, r record) bool { return now-r.at >= rememberFor || (r.count == 1 && !r.holds(now)) })
}

// Untold returns what the other dispatchers have yet to hear, or nil. Any of them may get the content next.
func (c *Crashes) Untold() wire.Crashes {
	untold := c.untold
	c.untold = nil
	return untold
}

// HasUntold reports whether Untold would return any.
func (c *Crashes) HasUntold() bool { return c.untold != nil }

// Hear takes what another dispatcher's Untold has returned.
func (c *Crashes) Hear(now time.Duration, told wire.Crashes) {
	for _, key := range slices.Sorted(maps.Keys(told)) {
		r, count := c.records[key], int(told[key])
		if count == wire.Cleared {
			c.remove(key)
		} else if count > r.count || (r.count < 2 && !r.holds(now)) {
			c.put(key, record{count: max(1, count), at: now, on: Machine{Since: -1 - now}, workersOnly: count == 0})
		}
	}
}

func (c *Crashes) tell(key uint64, count uint8) {
	if c.untold == nil {
		c.untold = wire.Crashes{}
	}
	c.untold[key] = count
}

func (c *Crashes) put(key uint64, r record) {
	c.remove(key)
	if len(c.records) >= maxRecords {
		c.removeIf(func(_ uint64, old record) bool { return old.count < 2 })
	}
	if c.records == nil || len(c.records) >= maxRecords {
		c.records, c.glimpses = map[uint64]record{}, map[uint16]int{}
	}
	c.records[key] = r
	c.glimpses[glimpseOf(key)]++
}

func (c *Crashes) remove(key uint64) {
	if _, known := c.records[key]; !known {
		return
	}
	delete(c.records, key)
	c.glimpses[glimpseOf(key)]--
	if c.glimpses[glimpseOf(key)] == 0 {
		delete(c.glimpses, glimpseOf(key))
	}
}

func (c *Crashes) removeIf(gone func(uint64, record) bool) {
	for key, r := range c.records {
		if gone(key, r) {
			c.remove(key)
		}
	}
}
