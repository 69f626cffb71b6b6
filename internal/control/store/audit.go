package store

import (
	"cmp"
	"fmt"
	"slices"

	"larkspur/internal/control/consensus"
	"larkspur/internal/control/oldformat"
)

// Replay returns the snapshot and the version that a controller's log leads to. On the way it verifies the hash chain.
// Its error wraps consensus.ErrDamaged if the log can't be what was saved.
func Replay(log *consensus.State) ([]byte, Version, error) {
	s, err := StateOf(log)
	return s.Snapshot(), s.Version, err
}

func StateOf(log *consensus.State) (*State, error) {
	a := &auditor{State: *NewState(), unverified: log.Unverified}
	a.OnSaved, a.OnUnreadable = a.checkVersion, a.fail
	a.fail(log.Replay(a))
	if a.err != nil && log.Unverified {
		a.err = fmt.Errorf("%w: %w", consensus.ErrDamaged, a.err)
	}
	return &a.State, a.err
}

// Witness returns the state that a folder's log tells a restore of. Its last entries may or may not have been saved, so they count
// where they cut the budget or revoke a tenant, and not where they undo that.
func Witness(log *consensus.State) *State {
	s, _ := StateOf(log) // the caller has audited it
	committed := log.Committed()
	if len(committed.Entries) < len(log.Entries) {
		if sure, _ := StateOf(committed); sure.Version.Number > 0 {
			s.Limits.LoosenNothing(sure.Limits)
		}
	}
	return s
}

// Source returns the snapshot that a restore from a survivor's log starts from. The restored leader takes back a raise that isn't known to
// have been saved, unless an informant shows that it was. A lone controller's entries are all saved, and a log of format 1 doesn't say.
// One of another earlier format gets a fallback instead.
func Source(log *consensus.State) []byte {
	const notesSavedRaisesFrom = 7
	s, _ := StateOf(log) // the caller has audited it
	if log.Members() == 1 || log.Unverified {
		return s.Snapshot()
	}
	witnessed := Witness(log).Limits
	if s.format >= notesSavedRaisesFrom {
		s.Limits = witnessed
		if tenants, notes := s.Limits.Enforce(s.Settings.Tenants); len(notes) > 0 {
			s.Settings.Tenants = tenants
		}
	} else if !slices.Equal(Encode(witnessed), Encode(s.Limits)) {
		s.Restoration.Fallback = &fallback{Limits: witnessed, Members: log.Members()}
	} else if s.Epoch == 0 { // so every informant is heard anyway
		return s.Snapshot()
	}
	if sure, _ := StateOf(log.Committed()); sure.Version.Number < s.Version.Number {
		s.Restoration.SureUpTo, s.Restoration.UnsureUpTo = sure.Version.Number, s.Version.Number
	}
	return s.Snapshot()
}

// auditor is a state that is replayed to be checked. A log of format 1 is unverified, since it has no checksums.
type auditor struct {
	State
	unverified bool
	err        error // the first
}

func (a *auditor) fail(err error) { a.err = cmp.Or(a.err, err) }

// Apply implements consensus.StateMachine.
func (a *auditor) Apply(command []byte) any {
	if a.unverified {
		a.fail(oldformat.CheckChange(command, a.Version.Number, a.Version.Budget))
	}
	return a.State.Apply(command)
}

func (a *auditor) checkVersion() {
	v, n := a.Version, len(a.History)
	if !a.unverified {
		return
	}
	endsHistory := n > 0 && a.History[n-1] == v
	if !endsHistory || a.Settings.Budget != v.Budget || a.Rating.QPS != v.RatedQPS {
		a.fail(fmt.Errorf("version %d doesn't match its own summary", v.Number))
	}
}
