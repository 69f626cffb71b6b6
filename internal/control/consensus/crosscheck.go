package consensus

import (
	"fmt"
	"slices"

	"larkspur/internal/control/consensus/format1"
)

// crossCheck gathers every member's log, for format1.Compare to judge this member's by. The member then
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

func (c *crossCheck) lacks(peer int) bool {
	return c != nil && peer < len(c.logs) && c.logs[peer] == nil
}

// hear takes a peer's answer. first says that it is the first of its round, so that the peer may have restarted.
func (c *crossCheck) hear(peer int, a *answer, first bool) {
	if peer >= len(c.logs) {
		return
	}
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
	if c.m.latest.saved() { // the members to compare it with may be gone, and the cluster has long had a checked log
		return &State{}, nil
	}
	if !c.changed || slices.Contains(c.logs, nil) {
		return nil, nil
	}
	c.changed = false
	self, peers := c.m.opts.Index, c.m.opts.Peers
	if slices.ContainsFunc(c.logs, func(log *State) bool {
		if log.Restoring {
			return true
		}
		return log.Founding && log.Term > c.logs[self].Term && !log.Unverified
	}) {
		return &State{}, nil // a restore replaces it, right or wrong
	}
	own := c.logs[self]
	switch v := format1.Compare(c.copies(), self); v.Finding {
	case format1.Outvoted:
		disk, err := c.m.setAside(fmt.Errorf("it contradicts the log of %s, which has been checked against others", peers[v.Opponent]))
		return &disk, err
	case format1.Disputed:
		c.dispute = fmt.Sprintf("the logs of %s and %s contradict each other, so one is damaged: if this lasts, restore a backup, or the right one",
			peers[self], peers[v.Opponent])
		return nil, nil
	case format1.Alone:
		superseded := slices.ContainsFunc(c.logs, func(log *State) bool { return log.end().after(own.end()) })
		if check := c.m.opts.CheckAlone; check != nil && !superseded {
			return own, check(own)
		}
	case format1.Confirmed:
		if v.From > own.start() { // nothing could confirm the states before that, so the state there takes their place
			part, err := c.m.shorten(own, v.From)
			return &part, err
		}
	}
	return own, nil
}

func (c *crossCheck) copies() (copies []format1.Copy) {
	for _, log := range c.logs {
		copies = append(copies, format1.Copy{
			Verified: !log.Unverified, Start: log.start(), End: log.end().Index,
			TermAt:  func(index uint64) uint64 { return new(log.upTo(index)).end().Term },
			StateAt: func(index uint64) ([]byte, error) { return c.m.audit(new(log.upTo(index))) },
		})
	}
	return copies
}
