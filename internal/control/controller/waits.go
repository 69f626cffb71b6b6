package controller

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"larkspur/internal/control/ledger"
)

// A change of leader must not start a wait again: neither the ledger's, which take minutes, nor the one for a missing machine.
// So the leader says how long each has lasted, in a command that makes no version, and each controller goes on timing it by
// its own clock.

const (
	// waitsEvery is the time between two such commands, and so the most of a wait that a change of leader can lose.
	waitsEvery = 5 * time.Second
	// missingEvery is that time when other machines are missing than in the last.
	missingEvery = time.Second
)

type waits struct {
	ledger.Waits
	// Missing has the serving machines that have been at no dispatcher for missingAfter or more.
	Missing map[string]time.Duration `json:"missing,omitempty"`
}

// resumeWaits takes over the previous leader's waits. This one still has to miss a machine itself, and then adds that time.
func (l *leader) resumeWaits() {
	l.sharedWaits = l.env.Now()
	l.ledger.Resume(l.state.Epoch, l.state.Waits.Waits, l.waitsAsOf)
	for name, lasted := range l.state.Waits.Missing {
		if _, unreported := l.health.inherited[name]; unreported {
			l.health.missedBefore[name] = lasted + l.env.Now() - l.waitsAsOf
		}
	}
}

func (l *leader) shareWaits(now time.Duration) {
	if now < l.sharedWaits+missingEvery || l.state.Version.Number == 0 {
		return
	}
	h, was := l.health, l.state.Waits
	is := waits{l.ledger.Waits(l.state.Epoch), maps.Clone(h.missedBefore)}
	maps.DeleteFunc(is.Missing, func(name string, _ time.Duration) bool { _, unreported := h.inherited[name]; return !unreported })
	for name := range h.lost {
		if stage := l.state.machines[name].Stage; (stage == Serving || stage == Warned) && h.unseen(name) >= missingAfter {
			is.Missing[name] = h.unseen(name)
		}
	}
	due := now >= l.sharedWaits+waitsEvery && !bytes.Equal(encode(is.Waits), encode(was.Waits))
	if due || !slices.Equal(sortedKeys(is.Missing), sortedKeys(was.Missing)) {
		l.sharedWaits = now
		l.propose(&change{Waits: &is}, func(any, error) {})
	}
}
