package ledger

import (
	"maps"
	"time"

	"larkspur/internal/control/provider"
)

// A founding, a restore and a restart of most controllers each begin an epoch, whose first version may lack machines that run.
// To a listing that lags, a first start looks just like one beside a cluster that was lost a moment ago. So an epoch rents
// nothing until it has counted the cloud: until it has read a whole listing that began Terms.Lag after the epoch did.

// Counted reports whether this ledger has read such a listing. Its keeper then saves the proof, which holds for later leaders.
func (l *Ledger) Counted() bool {
	return l.listed && l.listedFrom >= max(0, l.countingSince+l.terms.Lag)
}

// CountsIn returns how long it is until a listing can give the proof. At 0, only the cloud's answer is lacking.
func (l *Ledger) CountsIn() time.Duration {
	if l.terms == nil || l.keeper.Saved().Counted {
		return 0
	}
	return max(0, l.countingSince+l.terms.Lag-l.env.Now())
}

// Waits says how long some waits have lasted. They take minutes, so the next leader must not start them again.
type Waits struct {
	// Counting is the wait for the proof in an Epoch.
	Epoch    uint64        `json:"epoch,omitempty"`
	Counting time.Duration `json:"counting,omitempty"`
	// Denied is as in provider.DenialTimer.
	Denied map[string]time.Duration `json:"denied,omitempty"`
}

// Waits returns the waits so far in an epoch.
func (l *Ledger) Waits(epoch uint64) (w Waits) {
	if l.terms != nil && l.terms.Lag > 0 && !l.keeper.Saved().Counted {
		w.Epoch, w.Counting = epoch, l.terms.Lag-l.CountsIn()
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
	if p, ok := l.cloud.(provider.DenialTimer); ok {
		denied := maps.Clone(w.Denied)
		for id := range denied {
			denied[id] += l.env.Now() - asOf
		}
		p.ResumeDenied(denied)
	}
}
