package controller

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/consensus"
)

// Replay returns the snapshot and the version that a controller's log leads to. On the way it verifies the hash chain.
// Its error wraps consensus.ErrDamaged if the log can't be what was saved.
func Replay(log *consensus.State) ([]byte, Version, error) {
	s, err := replay(log)
	return s.Snapshot(), s.Version, err
}

func replay(log *consensus.State) (*state, error) {
	a := &auditor{unverified: log.Unverified}
	a.state = state{Config: newConfig(), onSaved: a.checkVersion, onUnreadable: a.fail, onHalted: func() {}}
	a.fail(log.Replay(a))
	if a.err != nil && log.Unverified {
		a.err = fmt.Errorf("%w: %w", consensus.ErrDamaged, a.err)
	}
	return &a.state, a.err
}

// checkAlone is consensus.Options.CheckAlone. Nothing in such a log repeats the first budget, so the settings have to.
func (c *Controller) checkAlone(log *consensus.State) error {
	s, err := replay(log)
	budget := s.Settings.Budget
	if err != nil || s.Version.Number == 0 || (c.opts.NoInitial == nil && budget == c.opts.Initial.Budget) ||
		slices.ContainsFunc(s.history, func(v Version) bool { return setsBudget(v.Reason, budget) }) {
		return err
	}
	return cmp.Or(c.opts.NoInitial, fmt.Errorf("the log has a budget of $%v an hour and the settings $%v, and no saved reason says why. "+
		"A log of format 1 has no checksums, so it may be damaged. If its budget is right, put that in the settings, and otherwise restore a backup",
		budget.USD(), c.opts.Initial.Budget.USD()))
}

func setsBudget(reason string, budget catalog.Money) bool {
	return strings.Contains(reason, fmt.Sprintf("budget set to $%.2f ", budget.USD()))
}

// auditor is a state that is replayed to be checked. A log of format 1 has neither checksums nor a chain to verify, but
// it says some things twice, the budget among them. For a lone controller, that and checkAlone are the only checks.
type auditor struct {
	state
	unverified bool
	err        error // the first
}

func (a *auditor) fail(err error) { a.err = cmp.Or(a.err, err) }

// Apply implements consensus.StateMachine.
func (a *auditor) Apply(command []byte) any {
	var ch change
	if v := a.Version; a.unverified && json.Unmarshal(command, &ch) == nil {
		if ch.Base > v.Number {
			a.fail(fmt.Errorf("the versions between %d and %d are missing", v.Number, ch.Base+1))
		}
		if s := ch.Settings; s != nil && v.Number > 0 && ch.Base == v.Number && (s.Budget != v.Budget || strings.Contains(ch.Reason, "budget set to")) &&
			!setsBudget(ch.Reason, s.Budget) {
			a.fail(fmt.Errorf("version %d has a budget of $%v, and its reason is %q", v.Number+1, s.Budget.USD(), ch.Reason))
		}
	}
	return a.state.Apply(command)
}

func (a *auditor) checkVersion() {
	v, n := a.Version, len(a.history)
	if a.unverified && (n == 0 || a.history[n-1] != v || a.Settings.Budget != v.Budget || a.Rating.QPS != v.RatedQPS) {
		a.fail(fmt.Errorf("version %d doesn't match its own summary", v.Number))
	}
}
