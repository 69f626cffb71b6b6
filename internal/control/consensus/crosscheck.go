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
	if slices.ContainsFunc(c.logs, func(log *State) bool {
		return log.Restoring || log.Founding && log.Term > c.logs[self].Term && !log.Unverified
	}) {
		return &State{}, nil // a restore replaces it, right or wrong
	}
	opponents := c.opponents(self)
	if len(opponents) == 0 {
		return c.comparedPart()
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

// shared returns the first and the last index at which two logs have the same entry, if there is one. Raft makes them
// equal up to there.
func shared(a, b *State) (first, last uint64, ok bool) {
	first = max(a.start(), b.start())
	for last = min(a.end().Index, b.end().Index); !a.Empty() && !b.Empty() && last >= first; last-- {
		if x, y := a.upTo(last), b.upTo(last); x.end() == y.end() {
			return first, last, true
		}
	}
	return 0, 0, false
}

// contradict reports whether two logs lead to different states where they should be equal. The last shared entry isn't
// enough to look at, since an entry can overwrite what is wrong in a snapshot.
func (c *crossCheck) contradict(a, b *State) bool {
	differ := func(index uint64) bool {
		x, errX := c.m.audit(new(a.upTo(index)))
		y, errY := c.m.audit(new(b.upTo(index)))
		return errX != nil || errY != nil || !bytes.Equal(x, y)
	}
	first, last, ok := shared(a, b)
	return ok && (differ(first) || differ(last))
}

// comparedPart returns the member's own log without its start, if that is older than all the others' and so could not
// be compared. The state at the first shared entry, which another member has as a snapshot, takes its place.
func (c *crossCheck) comparedPart() (*State, error) {
	own := c.logs[c.m.opts.Index]
	var firsts []uint64
	for _, log := range c.logs {
		if first, _, ok := shared(own, log); ok && log != own {
			firsts = append(firsts, first)
		}
	}
	if check := c.m.opts.CheckAlone; len(firsts) == 0 && check != nil && !slices.ContainsFunc(c.logs, func(log *State) bool { return log.end().after(own.end()) }) {
		return own, check(own)
	}
	if len(firsts) == 0 || slices.Min(firsts) == own.start() {
		return own, nil
	}
	part, err := c.m.shorten(own, slices.Min(firsts))
	return &part, err
}
