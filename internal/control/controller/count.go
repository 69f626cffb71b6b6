package controller

import (
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/ledger"
)

// waitsEvery is the time between two commands that share the ledger's waits, and so the most of a wait that a change of leader can lose.
const waitsEvery = 5 * time.Second

// Counted reports whether the version has the proof that it knows the whole bill, without which nothing is rented. The proof
// names an epoch, so whatever begins another ends it.
func (c *Config) Counted() bool { return c.CountedEpoch != 0 && c.CountedEpoch == c.Epoch }

// saveCount writes into a draft the proof, once the ledger has it, and the predecessors' bill. It reports whether that bill
// has risen, which is as urgent as a cut.
func (l *leader) saveCount(d *draft) bool {
	if !d.base.Counted() && l.ledger.Counted() {
		d.change.CountedEpoch = d.base.Epoch
		d.note("the cloud has been counted, so machines may be rented")
	}
	was, is := d.base.Predecessors, l.ledger.Predecessors()
	switch {
	case !slices.Equal(is.Later, was.Later):
		d.note("cluster %s came later under this one's tag, and isn't counted", strings.Join(is.Later, ", "))
	case is.Bill == was.Bill && slices.Equal(is.Clusters, was.Clusters):
		return false
	case is.Bill > 0 && is.Bill != was.Bill:
		d.note("machines that cluster %s left under this one's tag take $%.2f an hour of the budget", strings.Join(is.Clusters, ", "), is.Bill.USD())
	case is.Bill != was.Bill:
		d.note("the machines of cluster %s have ended", strings.Join(is.Clusters, ", "))
	}
	d.change.Predecessors = &is // without a note, it waits for a version that is saved anyway
	return is.Bill > was.Bill
}

// spendable returns the part of the whole budget that the predecessors leave.
func (d *draft) spendable() catalog.Money {
	settings, bill := d.settings(), d.base.Predecessors.Bill
	if in := d.scope; in != nil {
		settings = in.whole.Settings
		if settings == nil {
			settings = &in.whole.base.Settings
		}
	}
	if p := d.change.Predecessors; p != nil {
		bill = p.Bill
	}
	return max(0, settings.Budget-bill)
}

// noteWaits is called on every controller with each command of shareWaits, and with a snapshot that has replaced the last.
func (s *state) noteWaits(w ledger.Waits) {
	s.waits = w
	if s.onWaits != nil {
		s.onWaits()
	}
}

func (c *Controller) timeWaits() { c.waitsAsOf = c.env.Now() }

// shareWaits says how long the ledger's waits have lasted, in a command that makes no version. Each controller goes on timing
// them by its own clock.
func (l *leader) shareWaits(now time.Duration) {
	if now < l.nextWaits || l.state.Version.Number == 0 {
		return
	}
	l.nextWaits = now + waitsEvery
	if w := l.ledger.Waits(l.state.Epoch); !slices.Equal(encode(w), encode(l.state.waits)) {
		l.propose(&change{Waits: &w}, func(any, error) {})
	}
}
