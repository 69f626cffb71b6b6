package judge

import (
	"slices"
	"time"
)

const idWindow = 5 * time.Second

// responses checks promise 1.
func (e *Evidence) responses(r *Report) {
	e.eachID(func(copies []Copy) {
		for i := range copies {
			c := &copies[i]
			if c.Purpose == Stray {
				r.Add(Violation, "1.one-response", "a reply came to a query that had ended: %v", c)
				continue
			}
			e.oneCopy(r, c)
			if c.Outcome == Duplicate {
				e.duplicate(r, c, copies)
			}
			if c.Outcome > DeadlineExceeded {
				continue
			}
			for j := range i {
				if o := &copies[j]; o.Purpose != Stray && o.Outcome <= DeadlineExceeded && c.Sent-o.Sent <= idWindow {
					e.secondResponse(r, o, c)
				}
			}
		}
	})
}

func (e *Evidence) oneCopy(r *Report, c *Copy) {
	if c.Purpose == Malformed {
		if c.Outcome != Invalid && c.Outcome != Unavailable && !e.gatewayDown(c) {
			r.Add(Violation, "1.malformed", "%v", c)
		}
		return
	}
	if c.Wrong {
		r.Add(Violation, "1.right-scores", "%v", c)
	}
	if c.Outcome == Invalid {
		r.Add(Violation, "1.accepted", "%v", c)
	}
	if c.Purpose == Probe {
		return
	}
	switch over := c.Ended - c.Due - 2*c.Deadline; {
	case c.Outcome != Silence && over <= 0:
		if c.Outcome == Broken && !e.gatewayDown(c) {
			r.Add(Violation, "1.connection", "%v", c)
		}
	case e.gatewayFrozen(c):
		r.Add(Edge, "1.answered-by-frozen-gateway", "%v", c)
	case c.Outcome != Silence && e.stalled(c.Due, c.Ended) >= over:
		r.Add(Noise, "1.answered", "%v", c)
	default:
		r.Add(Violation, "1.answered", "%v", c)
	}
	if c.Local && c.Outcome == DeadlineExceeded && !e.lostDispatcher(c) {
		r.Add(e.gradeTiming(c.Due, c.Ended, c.Deadline/2), "1.local-outcome", "%v", c)
	}
}

func (e *Evidence) secondResponse(r *Report, first, second *Copy) {
	grade := Violation
	if first.Via != second.Via && (e.couldNotTell(first, second) || e.couldNotTell(second, first)) {
		grade = KnownMiss
	}
	r.Add(grade, "1.one-response", "%v and %v", first, second)
}

// gradeTiming blames the host if it stalled for that long in all.
func (e *Evidence) gradeTiming(from, to, enough time.Duration) Grade {
	if e.stalled(from, to) >= enough {
		return Noise
	}
	return Violation
}

// duplicate checks that some other copy had the ID, and that its response wasn't dropped without a fault.
func (e *Evidence) duplicate(r *Report, c *Copy, copies []Copy) {
	if !slices.ContainsFunc(copies, func(o Copy) bool { return o != *c && o.Sent <= c.Ended }) {
		r.Add(Violation, "1.accepted", "the only copy was called a duplicate: %v", c)
		return
	}
	for i := range copies {
		// The docs allow a duplicate after "unavailable", which counts as a miss.
		if o := &copies[i]; o.Outcome <= DeadlineExceeded || o.Outcome == Unavailable || e.gatewayFrozen(o) || e.gatewayHit(o, "kill") {
			return
		}
	}
	r.Add(Violation, "1.no-response", "no copy got the ID's response: %v and %v", &copies[0], &copies[len(copies)-1])
}

func (e *Evidence) gatewayHit(c *Copy, kinds ...string) bool {
	return c.Gateway != "" && e.anyFault(func(f *Fault) bool {
		return slices.Contains(kinds, f.Kind) && slices.Contains(f.Nodes, c.Gateway) && f.during(c.Sent-2*time.Second, c.Ended)
	})
}

func (e *Evidence) gatewayFrozen(c *Copy) bool {
	return c.Gateway != "" && e.anyFault(func(f *Fault) bool {
		return f.Kind == "pause" && slices.Contains(f.Nodes, c.Gateway) && f.during(c.Sent, c.Ended)
	})
}

// gatewayDown allows 2 s after a restart, for which a stock client waits before it dials again.
func (e *Evidence) gatewayDown(c *Copy) bool { return e.gatewayHit(c, "kill", "restart", "pause") }

func (e *Evidence) lostDispatcher(c *Copy) bool {
	return e.anyFault(func(f *Fault) bool {
		return f.Role == "dispatcher" && f.cutsClient(c.Via) && slices.Contains(f.Nodes, c.Dispatcher) && f.during(c.Due-e.Slack, c.Ended+e.Slack)
	})
}
