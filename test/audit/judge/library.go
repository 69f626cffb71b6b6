package judge

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// redial is how long a client or a dispatcher may take to find a way again, once a fault has ended.
const redial = time.Second

// notice is how long after a fault begins the library may still send a query to its victim.
func notice(deadline time.Duration) time.Duration { return max(3*deadline, 250*time.Millisecond) }

// library checks the outcomes that the client library gave by itself, and counts them by cause.
func (e *Evidence) library(r *Report) {
	var queries, played, stalled, unavailable int
	e.eachID(func(attempts []Attempt) {
		queries++
		for i := range attempts {
			c := &attempts[i]
			deserved := c.Outcome == Invalid || c.Purpose == SentBack && c.Outcome == Duplicate
			if !c.Local || c.Purpose == Probe || deserved {
				continue
			}
			switch {
			case c.Outcome < DeadlineExceeded || c.Outcome == ModelError:
				r.Add(Violation, "1.local-outcome", "only a dispatcher can say this: %v", c)
			case c.Dispatcher == "": // it was never sent, for want of a dispatcher
				if (c.Outcome == DeadlineExceeded) != c.Generated || !e.stranded(c, true) {
					r.Add(e.gradeTiming(c.Due-redial, c.Ended, c.Deadline/2), "1.unavailable", "the client had a dispatcher, or gave the wrong outcome: %v", c)
				} else if e.stranded(c, false) {
					played++
				} else {
					stalled++
				}
				continue
			case e.lostDispatcher(c) || e.stranded(c, false):
				played++
			case e.stood(c, c.Dispatcher, c.Due):
				stalled++
			default:
				r.Add(e.gradeTiming(c.Due, c.Ended, c.Deadline/2), "1.local-outcome", "%v", c)
			}
			if c.Outcome != Unavailable {
				continue
			}
			unavailable++
			twice := slices.ContainsFunc(attempts, func(o Attempt) bool { return o != *c && o.Purpose != Stray && o.Sent < c.Ended })
			if c.Generated {
				r.Add(Violation, "1.unavailable", "its ID was generated: %v", c)
			} else if !twice && e.hasWay(c) {
				r.Add(e.gradeTiming(c.Due, c.Ended, c.Deadline/4), "1.unavailable", "it was sent once, and the registrars were in reach: %v", c)
			}
		}
	})
	if 1000*stalled > queries {
		r.Add(Void, "library", "stalls made the library end %d of %d queries, which is over 0.1%%", stalled, queries)
	}
	r.Summary += fmt.Sprintf("; the library ended %d in faults and %d in stalls, %d as unavailable", played, stalled, unavailable)
}

// lostDispatcher reports whether the attempt went to the victim of a fault that had only just begun.
func (e *Evidence) lostDispatcher(c *Attempt) bool {
	return e.anyFault(func(f *Fault) bool {
		lost := f.Role == "dispatcher" && f.cutsClient(c.Via) && slices.Contains(f.Nodes, c.Dispatcher)
		return lost && f.during(c.Due-e.Slack-f.backoff(), c.Ended+e.Slack) && c.Due <= f.At+notice(c.Deadline)+e.Slack
	})
}

// stranded reports whether the attempt's client could reach no working dispatcher at some moment, from redial before the
// attempt was due until it ended. Faults may be the cause, and stalls too if asked.
func (e *Evidence) stranded(c *Attempt, orStalls bool) bool {
	from, to := c.Due-redial-e.Slack, c.Ended+e.Slack
	away, moments := map[string][]Span{}, []time.Duration{from}
	add := func(node string, s Span) {
		if s.From <= to && s.To >= from {
			away[node], moments = append(away[node], s), append(moments, max(s.From, from))
		}
	}
	for _, s := range e.Used {
		if _, ok := away[s.Node]; !ok {
			away[s.Node] = nil
			if s.At > e.Start {
				add(s.Node, Span{e.Start, s.At}) // it was added during the run
			}
		}
	}
	caused := false // a graceful restart is no cause by itself
	for node := range away {
		for i := range e.Faults {
			f := &e.Faults[i]
			isVictim := f.Role == "dispatcher" && slices.Contains(f.Nodes, node)
			if isVictim && (f.Kind == "restart" || f.cutsClient(c.Via)) {
				back := min(e.back(f, node), Never-f.backoff()) + f.backoff()
				add(node, Span{f.At, back})
				overlaps := f.At <= to && back >= from
				caused = caused || f.Kind != "restart" && overlaps
			}
		}
		for _, s := range e.Stalls {
			overlaps := s.At <= to && s.Until >= from
			if orStalls && overlaps && e.parts(s, c, node) {
				add(node, Span{s.At, s.Until})
				caused = true
			}
		}
	}
	return caused && slices.ContainsFunc(moments, func(at time.Duration) bool {
		for _, spans := range away {
			if !slices.ContainsFunc(spans, func(s Span) bool { return s.From <= at && at <= s.To }) {
				return false
			}
		}
		return true
	})
}

// stood reports whether a stall of half a deadline parted the attempt's client from a node, between a time and the attempt's end.
func (e *Evidence) stood(c *Attempt, node string, from time.Duration) bool {
	return slices.ContainsFunc(e.Stalls, func(s Stall) bool {
		return s.Until >= from-e.Slack && s.At <= c.Ended+e.Slack && e.parts(s, c, node)
	})
}

// parts reports whether a stall lasted half of the attempt's deadline, and lay between its client and a node.
func (e *Evidence) parts(s Stall, c *Attempt, node string) bool {
	witnessed := func(name string, holds func(*Host) bool) bool {
		return slices.ContainsFunc(e.Hosts, func(h Host) bool { return h.Name == name && h.Witness != "none" && holds(&h) })
	}
	isClient := func(h *Host) bool { return slices.Contains(h.Clients, c.Via) }
	isNode := func(h *Host) bool { return slices.Contains(h.Nodes, node) }
	switch {
	case s.Until-s.At < c.Deadline/2:
		return false
	case s.Node != "":
		return s.Node == node
	case s.Peer == "":
		return witnessed(s.Host, isClient) || witnessed(s.Host, isNode)
	}
	if witnessed(s.Host, isNode) && witnessed(s.Peer, isClient) {
		return true
	}
	return witnessed(s.Host, isClient) && witnessed(s.Peer, isNode)
}

// hasWay reports whether, all the while that an attempt was open, its client could reach a dispatcher other than the attempt's,
// and two of the three registrars through it. If only graceful restarts were in its way, it should have had one.
func (e *Evidence) hasWay(c *Attempt) bool {
	from := c.Due - redial
	closed, away := map[string]bool{c.Dispatcher: true}, map[string]bool{}
	caused := e.stood(c, c.Dispatcher, from)
	for i := range e.Faults {
		f := &e.Faults[i]
		for _, node := range f.Nodes {
			onPath := f.Role == "dispatcher" || f.Role == "registrar"
			if !onPath || f.At > c.Ended+e.Slack || e.back(f, node) < from-f.backoff() {
				continue
			}
			switch gone := f.Kind == "restart"; {
			case f.Role == "dispatcher" && (gone || f.cutsEitherSide(c.Via)):
				closed[node], caused = true, caused || !gone
			case f.Role == "registrar" && (gone || f.cuts("dispatcher")):
				away[node], caused = true, caused || !gone
			}
		}
	}
	for _, s := range e.Stalls {
		overlaps := s.Until >= c.Due && s.At <= c.Ended
		if strings.HasPrefix(s.Node, "registrar") && overlaps && e.stood(c, s.Node, c.Due) {
			away[s.Node], caused = true, true
		}
	}
	return !caused || len(away) < 2 && slices.ContainsFunc(e.Used, func(s Sighting) bool {
		return s.At <= max(from, e.Start) && !closed[s.Node] && !e.stood(c, s.Node, from)
	})
}

// cutsEitherSide reports whether the fault parts a dispatcher from a client or from the registrars.
func (f *Fault) cutsEitherSide(client string) bool {
	return f.cutsClient(client) || f.cuts("registrar")
}

// back is when a node was of use again. After a start a dispatcher needs a version, and a registrar must vote.
func (e *Evidence) back(f *Fault, node string) time.Duration {
	if f.Until == Never || f.Kind != "kill" && f.Kind != "restart" {
		return f.Until
	}
	signs := e.Used
	if f.Role == "registrar" {
		signs = e.Voting
		if signs == nil {
			return f.Until + 8*time.Second // a record doesn't say, so this is from the registrar's help
		}
	}
	back := Never
	for _, s := range signs {
		if s.Node == node && s.At >= f.Until {
			back = min(back, s.At)
		}
	}
	return back
}
