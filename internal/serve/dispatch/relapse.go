package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// A proven version may begin to crash the servers that it shares. One crash can't be told from a kill, nor two from a fatal query
// and its retry. So a crash only takes the version's proof away, and each cell runs it on one machine at a time until it has
// earned another there. That time is a relapse. The third crash of a relapse bars the version. See journal/debuts.md.
const (
	// firstBar is short, so that a sound version which was that unlucky is back within the time that a kill excuses. Later bars
	// last for barredFor.
	firstBar = 5 * time.Second
	// calmAfter is how long after a crash or a bar one scored batch is proof enough. A quiet version would otherwise be kept to one
	// machine for minutes after a kill.
	calmAfter = 5 * time.Second
)

// verdicts are what the cells tell each other of a relapse's crashes, in order.
var verdicts = []wire.Debut{wire.CrashedOnce, wire.CrashedTwice, wire.Barred}

// relapse is zero unless a server has gone down under a version since its latest proof.
type relapse struct {
	crashes int
	// since is the time of the latest crash, or the end of the latest bar. A batch that was sent before then shows nothing, since
	// one fault may take several servers at once.
	since time.Duration
}

func (b *debut) relapsed() bool { return b != nil && b.crashes > 0 }

// isNew reports whether the version has never been proven.
func (b *debut) isNew() bool { return !b.proven() && !b.relapsed() }

// downfall is the first sign that a machine's server has gone down. Other versions' calls may fail of the same crash until it ends.
type downfall struct {
	under *debut
	ends  time.Duration
}

// blameVersion takes a batch that the machine's server has just gone down under. A relapse goes further only by a crash that no other
// version explains, since a sound version is caught in all those of a bad neighbour.
func (w *worker) blameVersion(now time.Duration, b *batch) {
	d, h := w.d, b.holding
	if h.debut == nil {
		return
	}
	if now >= w.downfall.ends {
		w.downfall = downfall{under: h.debut, ends: now + time.Second}
	}
	explained := w.downfall.under != h.debut || w.runsAnotherRelapse(h.debut)
	if b.sent < h.debut.since || (h.debut.relapsed() && explained) {
		return
	}
	verdict := wire.Barred
	if !h.debut.isNew() && h.debut.crashes < len(verdicts) {
		verdict = verdicts[h.debut.crashes]
	}
	if verdict == wire.Barred {
		d.env.Log().Warn("a version gets no queries for a while, since a shared server went down under it", "version", h.model)
	}
	d.endDebut(now, h.key, verdict)
}

// takeVerdict acts on one of the verdicts, from this cell or another. Several cells may give the same one for one fault.
func (b *debut) takeVerdict(now time.Duration, verdict wire.Debut) {
	switch {
	case verdict != wire.Barred:
	case !b.isNew() && b.barredUntil == 0:
		b.barredUntil = now + firstBar
	case b.isNew() || now >= b.barredUntil:
		b.barredUntil = now + barredFor
	}
	if crashes := slices.Index(verdicts, verdict) + 1; !b.isNew() && crashes >= max(1, b.crashes) {
		b.scored, b.relapse = 0, relapse{crashes, max(now, b.barredUntil)}
	}
}

// runsAnotherRelapse reports whether a version that has relapsed must keep off the machine. Two that were caught in one crash would
// otherwise be tried side by side, and both be blamed for the next.
func (w *worker) runsAnotherRelapse(own *debut) bool {
	return own.relapsed() && slices.ContainsFunc(w.batches, func(b *batch) bool {
		return len(b.parts) > 0 && b.holding.debut != own && b.holding.debut.relapsed()
	})
}
