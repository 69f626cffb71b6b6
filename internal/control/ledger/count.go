package ledger

import (
	"maps"
	"time"

	"larkspur/internal/control/provider"
)

// A founding, a restore and a restart of most controllers each begin an epoch, whose first version may lack machines that run.
// To a listing that lags, a first start looks just like one beside a cluster that was lost a moment ago. So an epoch rents
// nothing until it has counted the cloud: until it has read a whole listing that began Terms.Lag after the epoch did.
//
// Only the operator can know that a founding is a first start. On that word one whole listing is proof enough, unless it shows
// another cluster's machines. The leader still looks for those for a lag, and counts any that it finds.

// wait returns how long after the start of an epoch a listing shows all that is billed from before it.
func (l *Ledger) wait() time.Duration {
	t := l.terms
	// A restore has forgotten the machines that have ended, and the listings may drop one before its minimum bill is over.
	if l.keeper.Saved().Rebuilding && t.MinimumBill > t.ListsEnded {
		return t.Lag + t.MinimumBill
	}
	return t.Lag
}

// Waited reports whether this ledger has read a whole listing that began after that wait.
func (l *Ledger) Waited() bool { return l.listed && l.listedFrom >= max(0, l.countingSince+l.wait()) }

// Counted reports whether it has the proof. Its keeper then saves that, and it holds for later leaders.
func (l *Ledger) Counted() bool { return l.Waited() || (l.isFirst() && l.listedFrom >= 0) }

// isFirst reports whether the operator has declared that no cluster came before this one, and no listing has shown otherwise.
func (l *Ledger) isFirst() bool {
	saved := l.keeper.Saved()
	return saved.First && len(l.foreigners.predecessors)+len(saved.Predecessors.Clusters) == 0
}

// CountsIn returns how long it is until a listing can give the proof. At 0, only the cloud's answer is lacking.
func (l *Ledger) CountsIn() time.Duration {
	if l.terms == nil || l.keeper.Saved().Counted || l.isFirst() {
		return 0
	}
	return max(0, l.countingSince+l.wait()-l.env.Now())
}

// Waits says how long some waits have lasted. They take minutes, so the next leader must not start them again.
type Waits struct {
	// Counting is the wait for the proof in an Epoch.
	Epoch    uint64        `json:"epoch,omitempty"`
	Counting time.Duration `json:"counting,omitempty"`
	// Denied is as in provider.DenialTimer.
	Denied map[string]time.Duration `json:"denied,omitempty"`
	// Unsent says for how long no copy of each debt has been sent, by token.
	Unsent map[string]time.Duration `json:"unsent,omitempty"`
}

// Waits returns the waits so far in an epoch.
func (l *Ledger) Waits(epoch uint64) (w Waits) {
	saved, now := l.keeper.Saved(), l.env.Now()
	if l.terms != nil && l.wait() > 0 && (!saved.Counted || saved.Founding) {
		w.Epoch, w.Counting = epoch, min(l.wait(), now-l.countingSince)
	}
	w.Unsent = map[string]time.Duration{}
	for _, d := range saved.Debts {
		w.Unsent[d.Token] = now - l.owing(d.Token).since
	}
	if p, ok := l.cloud.(provider.DenialTimer); ok {
		w.Denied = p.Denied()
	}
	return w
}

// Resume takes over, in an epoch, the waits that an earlier leader had at a time.
func (l *Ledger) Resume(epoch uint64, w Waits, asOf time.Duration) {
	if w.Counting > 0 && w.Epoch == epoch {
		l.countingSince = asOf - w.Counting
	}
	for token, lasted := range w.Unsent {
		l.owing(token).since = asOf - lasted
	}
	if p, ok := l.cloud.(provider.DenialTimer); ok {
		denied := maps.Clone(w.Denied)
		for id := range denied {
			denied[id] += l.env.Now() - asOf
		}
		p.ResumeDenied(denied)
	}
}
