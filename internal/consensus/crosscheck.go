package consensus

import (
	"bytes"
	"fmt"
	"slices"
)

// crossCheck verifies a log of format 1. That format has no checksums, so a flipped bit may have left the log readable
// and wrong, and only the other members' copies can show it. The member gets every one of them, and
//
//   - trusts its own if none contradicts it;
//   - sets its own aside if it is outvoted, which also ends the contradiction for the others;
//   - and otherwise waits, if need be for the operator.
//
// Until then no member uses or copies the log.
type crossCheck struct {
	m       *Member
	logs    []*State // by member; nil until heard
	changed bool     // since the last verdict
	dispute string   // what the member waits for, if a log contradicts its own
}

func newCrossCheck(m *Member, own State) *crossCheck {
	c := &crossCheck{m: m, logs: make([]*State, len(m.opts.Peers)), changed: true}
	c.logs[m.opts.Index] = &own
	return c
}

// hear takes a peer's answer. first says that it is the first of its round, so that the peer may have restarted.
func (c *crossCheck) hear(peer int, a *answer, first bool) {
	if old := c.logs[peer]; a.Log != nil && old == nil {
		log := *a.Log
		log.Unverified = a.Unverified
		c.logs[peer], c.changed = &log, true
	} else if old != nil && (first || old.Unverified != a.Unverified) {
		c.logs[peer], c.dispute = nil, ""
	}
}

// verdict returns what the member's disk is now known to hold, or nil.
func (c *crossCheck) verdict() (*State, error) {
	if !c.changed || slices.Contains(c.logs, nil) {
		return nil, nil
	}
	c.changed = false
	self, peers := c.m.opts.Index, c.m.opts.Peers
	opponents := c.opponents(self)
	if len(opponents) == 0 {
		return c.logs[self], nil
	}
	for _, i := range opponents {
		theirs := c.opponents(i)
		seconded := slices.ContainsFunc(opponents, func(j int) bool { return j != i && !slices.Contains(theirs, j) })
		if !c.logs[i].Unverified || seconded && len(theirs) < len(opponents) {
			disk, err := c.m.setAside(fmt.Errorf("it contradicts the log of %s, which has been checked against others", peers[i]))
			return &disk, err
		}
	}
	c.dispute = fmt.Sprintf("the logs of %s and %s contradict each other, so one is damaged: if this lasts, restore a backup, or the right one",
		peers[self], peers[opponents[0]])
	return nil, nil
}

// opponents returns the members whose logs contradict one member's.
func (c *crossCheck) opponents(member int) (found []int) {
	for i, log := range c.logs {
		if i != member && c.contradict(c.logs[member], log) {
			found = append(found, i)
		}
	}
	return found
}

// contradict reports whether two logs lead to different states by the last entry that they share. Raft makes logs that
// share an entry equal up to it.
func (c *crossCheck) contradict(a, b *State) bool {
	if a.Empty() || b.Empty() {
		return false
	}
	for index := min(a.end().Index, b.end().Index); index >= max(a.start(), b.start()); index-- {
		if x, y := a.upTo(index), b.upTo(index); x.end() == y.end() {
			first, errFirst := c.m.audit(&x)
			second, errSecond := c.m.audit(&y)
			return errFirst != nil || errSecond != nil || !bytes.Equal(first, second)
		}
	}
	return false
}
