package ledger

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
)

// Debt is a request that was open in a version which a restore gave up. A copy of it may still land, so its money is held until the
// listings show what it launched, or it has expired. Those machines are orphans like any others.
type Debt struct {
	Token    string        `json:"token"`
	Machines int           `json:"machines"`
	MaxPrice catalog.Money `json:"max_price"`
	// Epoch and Version name the latest version that is known to have had it open.
	Epoch   uint64 `json:"epoch"`
	Version uint64 `json:"version"`
	// Request is set only if that version is the one that was restored. It is then sent once more, since its outcome frees the money
	// long before it would expire. An informant tells too little for a repeat to be the same request.
	Request *provider.Request `json:"request,omitempty"`
}

// owing is what a leader knows of a debt.
type owing struct {
	since  time.Duration       // no copy was sent after this
	landed time.Duration       // when a listing first showed its token, or Never
	listed map[string]struct{} // the IDs that have that token
	// sent says that this leader has begun to repeat it, ended that that call is over, and settled that it gave an outcome.
	sent, ended, settled bool
}

func (l *Ledger) owing(token string) *owing {
	if l.debts[token] == nil {
		l.debts[token] = &owing{since: l.env.Now(), landed: node.Never, listed: map[string]struct{}{}}
	}
	return l.debts[token]
}

// readOwed notes an instance that a debt has launched.
func (l *Ledger) readOwed(saved *Saved, got provider.Instance) {
	if slices.ContainsFunc(saved.Debts, func(d Debt) bool { return d.Token == got.Token }) {
		o := l.owing(got.Token)
		o.listed[got.ID], o.landed = struct{}{}, min(o.landed, l.env.Now())
	}
}

// unlisted returns how many machines a debt may launch, or have launched, that no listing has shown.
func (l *Ledger) unlisted(d Debt) int {
	o := l.owing(d.Token)
	if l.listedFrom >= 0 {
		// A cloud that states no Doubt drops a late launch, or has that in its Lag.
		expired := l.listedFrom-o.since > max(l.terms.Doubt, launchWait+l.terms.Lag)
		if expired || o.settled || l.listedFrom-l.terms.Lag >= o.landed {
			return 0
		}
	}
	return max(0, d.Machines-len(o.listed))
}

// Debts returns those of the saved debts that may still add to the bill. That includes one whose machines only this leader counts,
// since the next one's listings may lack them.
func (l *Ledger) Debts() []Debt {
	return slices.DeleteFunc(slices.Clone(l.keeper.Saved().Debts), func(d Debt) bool {
		for id := range l.owing(d.Token).listed {
			if orphan, is := l.orphans[id]; is && l.Billed(id) && !l.keeper.Owns(orphan) {
				return false
			}
		}
		return l.listedFrom >= 0 && l.unlisted(d) == 0
	})
}

// owed returns the most that they can add.
func (l *Ledger) owed() (sum catalog.Money) {
	for _, d := range l.keeper.Saved().Debts {
		sum += catalog.Money(l.unlisted(d)) * d.MaxPrice
	}
	return sum
}

// mayRepeat reports whether a debt is to be repeated once the cloud has been counted. The restored pool must be able to take its machines.
func (l *Ledger) mayRepeat(d Debt) bool {
	o := l.owing(d.Token)
	untraced := !o.sent && l.unlisted(d) == d.Machines
	return d.Request != nil && untraced && l.keeper.MayRepeat(*d.Request) && l.orphansFit()
}

// Repeating reports whether such a repeat is due or under way.
func (l *Ledger) Repeating() bool {
	return slices.ContainsFunc(l.keeper.Saved().Debts, func(d Debt) bool {
		o := l.owing(d.Token)
		return l.mayRepeat(d) || (o.sent && !o.ended)
	})
}

// callDebts begins the repeats that are due.
func (l *Ledger) callDebts() {
	saved := l.keeper.Saved()
	if len(saved.Debts) == 0 || !saved.Counted || l.listedFrom < 0 || l.keeper.Cutting() || len(l.Orphans()) > 0 {
		return
	}
	for _, d := range saved.Debts {
		if l.mayRepeat(d) {
			l.repeat(*d.Request, l.owing(d.Token))
		}
	}
}

func (l *Ledger) repeat(r provider.Request, o *owing) {
	began := l.env.Now()
	o.sent, o.since, l.launches.last = true, began, began
	l.confirmed(func() { o.ended = true }, func() {
		l.begin().Launch(r, began+launchLife, func(outcome provider.Outcome, err error) {
			o.since, o.ended, o.settled = l.env.Now(), true, l.end("launch", err)
			for i, got := range outcome.Instances {
				got.Machine = r.Machines[i]
				if r.Runs != nil {
					got.Runs = r.Runs.ModelID
				}
				l.readOwn(new(l.keeper.Saved()), got)
			}
			l.keeper.Wake()
		})
	})
}
