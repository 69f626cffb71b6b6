package controller

import (
	"bytes"
	"slices"
	"time"

	"larkspur/internal/base/sets"
	"larkspur/internal/control/store"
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

// resumeWaits takes over the previous leader's waits. This one still has to miss a machine itself, and then adds that time.
func (l *leader) resumeWaits() {
	l.sharedWaits = l.env.Now()
	l.ledger.Resume(l.state.Epoch, l.state.Waits.Waits, l.waitsAsOf)
	l.presence.ResumeMissing(l.state.Waits.Missing, l.env.Now()-l.waitsAsOf)
}

func (l *leader) shareWaits(now time.Duration) {
	pause := missingEvery
	countIsNews := l.state.Waits.Epoch != l.state.Epoch && l.ledger.CountsIn() > 0
	if countIsNews { // or leaders that each last a moment would all start it again
		pause = roundEvery
	}
	if now < l.sharedWaits+pause || l.state.Version.Number == 0 {
		return
	}
	was, is := l.state.Waits, l.waits()
	due := now >= l.sharedWaits+waitsEvery && !bytes.Equal(store.Encode(is.Waits), store.Encode(was.Waits))
	if due || countIsNews || !slices.Equal(sets.Sorted(is.Missing), sets.Sorted(was.Missing)) {
		l.sharedWaits = now
		l.propose(&store.Change{Waits: &is}, func(any, error) {})
	}
}

func (l *leader) waits() store.Waits {
	return store.Waits{Waits: l.ledger.Waits(l.state.Epoch), Missing: l.presence.Missing()}
}
