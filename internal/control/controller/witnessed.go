package controller

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
)

// A command waits for the registrars for witnessedWithin, and has them asked once in askWitnessesEvery.
const witnessedWithin, askWitnessesEvery = 10 * time.Second, 20 * time.Millisecond

// ErrUnwitnessed is wrapped by the error of a command whose edit is saved and in force, but might not outlast the controllers' disks.
var ErrUnwitnessed = errors.New("the change is saved and in force, but could be lost with the controllers' disks")

// Command is Change for an operator who is to be told that the edit will last. If it is about a limit, done is called only once most
// registrars have synced all that has tightened those (store/witnessed.go). With ErrUnwitnessed, done gets the outcome too.
func (c *Controller) Command(e edits.Edit, dryRun bool, done func(edits.Outcome, error)) {
	c.Change(e, dryRun, func(o edits.Outcome, err error) {
		if err != nil || dryRun || !e.MayTighten() {
			done(o, err)
			return
		}
		c.awaitWitnesses(c.state.Tightened, c.env.Now()+witnessedWithin, func(err error) { done(o, err) })
	})
}

func (c *Controller) awaitWitnesses(version uint64, until time.Duration, done func(error)) {
	l := c.leader
	switch {
	case !c.state.HasRegistrars(), version <= c.state.Witnessed, l != nil && version <= l.members.Witnessed():
		done(nil)
	case l == nil && (c.rollCall == nil || c.env.Now() >= until):
		done(consensus.ErrInDoubt) // so the command is sent again, and waits at the next leader
	case c.env.Now() >= until:
		done(fmt.Errorf("%w: %s", ErrUnwitnessed, l.awaitedWitnesses()))
	default:
		if l != nil {
			l.members.HurryWitnesses(version)
		}
		c.env.NewTimer(func() { c.awaitWitnesses(version, until, done) }).Set(c.env.Now() + askWitnessesEvery)
	}
}

// awaitedWitnesses tells the operator of a limit that too few registrars have synced, or returns "".
func (l *leader) awaitedWitnesses() string {
	s := &l.state
	if !s.HasRegistrars() || s.Tightened <= max(s.Witnessed, l.members.Witnessed()) {
		return ""
	}
	return fmt.Sprintf("most registrars have yet to sync the budget, prices and tokens of version %d. Start %s, or mend their disks. "+
		"Until then, keep a new 'larkspur backup'", s.Tightened, strings.Join(l.members.Lacking(s.Tightened), ", "))
}
