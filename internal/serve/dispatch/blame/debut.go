package blame

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// A version may pass its trial batches, and crash on its first real query. Where a machine's versions share one server, it would
// then take every server that holds it, and the other models with them. So until it is proven, which takes wire.ProvenAfter
// scored queries, it runs on one machine at a time, and on none once a server has gone down under it. That time is its debut.
// The leader picks the one cell for it (wire.Debut).
//
// A proven version may begin to crash too. One crash can't be told from a kill, nor two from a fatal query and its retry. So a
// crash only takes the version's proof away, and each cell runs it on one machine at a time until it has earned another there.
// That time is a relapse. The third crash of a relapse bars the version. See journal/debuts.md.
const (
	// barredFor is how long a cell itself holds back a version that has crashed in its debut. The leader may do so for longer.
	barredFor = time.Minute
	// firstBar is a relapse's first. It is short, so that a sound version which was that unlucky is back within the time that a
	// kill excuses. Later bars last for barredFor.
	firstBar = 5 * time.Second
	// calmAfter is how long after a crash or a bar one scored batch is proof enough. A quiet version would otherwise be kept to one
	// machine for minutes after a kill.
	calmAfter = 5 * time.Second
)

// relapseVerdicts are what the cells tell each other of a relapse's crashes, in order.
var relapseVerdicts = []wire.Debut{wire.CrashedOnce, wire.CrashedTwice, wire.Barred}

// Debut is what a cell knows of whether a version is safe for the servers that it shares. The nil Debut is of one that shares none.
type Debut struct {
	// Latest belongs to the cell, which notes there the machine that it last sent a batch. A proof clears it.
	Latest any

	scored      int // parts of queries
	barredUntil time.Duration
	crashes     int // since its latest proof, if it has had one
	// since is the time of the latest such crash, or the end of the latest bar. A batch that was sent before then shows nothing,
	// because one fault may take several servers at once.
	since time.Duration
}

// Proven reports whether the version may run on any number of machines.
func (b *Debut) Proven() bool { return b == nil || b.scored >= wire.ProvenAfter }

// Relapsed reports whether a server has gone down under the version since its latest proof.
func (b *Debut) Relapsed() bool { return b != nil && b.crashes > 0 }

// IsNew reports whether the version has never been proven.
func (b *Debut) IsNew() bool { return !b.Proven() && !b.Relapsed() }

// HearProven takes the word of the leader or another cell, which ends no relapse.
func (b *Debut) HearProven() {
	if !b.Relapsed() {
		b.prove()
	}
}

func (b *Debut) prove() { *b = Debut{scored: wire.ProvenAfter} }

// Withheld reports whether the cell may send the version no query at all, given the leader's order. Only a leader can move a debut
// from a cell that is lost, so without one each cell has its own.
func (b *Debut) Withheld(now time.Duration, ordered wire.Debut, hasLeader bool) bool {
	switch {
	case b.Proven():
		return false
	case ordered == wire.Barred || now < b.barredUntil:
		return true
	}
	return ordered == wire.Elsewhere && !b.Relapsed() && hasLeader
}

// Scored counts a batch of so many parts of queries, which was sent at that time. It reports whether that is the version's first proof.
func (b *Debut) Scored(now, sent time.Duration, parts int) (firstProof bool) {
	if b.Proven() || sent < b.since {
		return false
	}
	b.scored += parts
	if !b.Relapsed() {
		return b.Proven()
	}
	if calm := parts > 0 && now > b.since+calmAfter; calm || b.Proven() {
		b.prove()
	}
	return false
}

// Crashed returns the verdict on a crash under a batch that was sent at that time, if that counts. explained says that another version
// may be the cause. Such a crash takes a relapse no further, since a sound version is caught in all those of a bad neighbour.
func (b *Debut) Crashed(sent time.Duration, explained bool) (verdict wire.Debut, counts bool) {
	switch {
	case sent < b.since || (b.Relapsed() && explained):
		return verdict, false
	case !b.IsNew() && b.crashes < len(relapseVerdicts):
		return relapseVerdicts[b.crashes], true
	}
	return wire.Barred, true
}

// take acts on a verdict, from this cell or another. Several cells may give the same one for one fault.
func (b *Debut) take(now time.Duration, verdict wire.Debut) {
	switch {
	case verdict == wire.Proven:
		b.HearProven()
		return
	case verdict != wire.Barred:
	case !b.IsNew() && b.barredUntil == 0:
		b.barredUntil = now + firstBar
	case b.IsNew() || now >= b.barredUntil:
		b.barredUntil = now + barredFor
	}
	if crashes := slices.Index(relapseVerdicts, verdict) + 1; !b.IsNew() && crashes >= max(1, b.crashes) {
		b.scored, b.crashes, b.since = 0, crashes, max(now, b.barredUntil)
	}
}

// Downfall is the first sign that a machine's server has gone down. Other versions' calls may fail of the same crash for a second.
type Downfall struct {
	under *Debut
	ends  time.Duration
}

// Note takes a batch of a version that the server has gone down under, and reports whether another version's was first.
func (f *Downfall) Note(now time.Duration, under *Debut) (anotherWasFirst bool) {
	if now >= f.ends {
		f.under, f.ends = under, now+time.Second
	}
	return f.under != under
}
