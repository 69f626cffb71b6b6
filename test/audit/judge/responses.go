package judge

import (
	"slices"
	"strings"
	"time"
)

const (
	idWindow = 5 * time.Second
	// A copy that was sent within the window may be held up for cover, or for leastCover if the registrars have lost their memory.
	cover, leastCover = 50 * time.Second, 3 * time.Second
)

// holdsID reports whether an attempt's ID had to be remembered when another left. No server can tell an undated request
// that left late from one that was held up, so the cover counts for it too. A Go client dates its own.
func (e *Evidence) holdsID(c, other *Attempt) bool {
	until := max(c.departed()+idWindow, min(c.Ended, c.departed()+2*c.Deadline))
	if other.Gateway == "" {
		return other.departed() <= until
	}
	held := cover
	if e.lostMemory(c.Sent, other.Ended) {
		held = leastCover
	}
	return other.departed() <= until || other.Ended <= until+held
}

// lostMemory reports whether two of the three registrars were down, or had yet to vote again, at one moment of a span.
// A rolling restart never counts, since each registrar votes before the next one stops.
// One that is paused or cut off forgets nothing. It counts only beside one that has restarted, which can't tell it from a dead one.
func (e *Evidence) lostMemory(from, to time.Duration) bool {
	type absence struct {
		Span
		node    string
		forgets bool
	}
	var away []absence
	for i := range e.Faults {
		f := &e.Faults[i]
		if f.Role != "registrar" || f.Kind != "restart" && !f.cuts("dispatcher") {
			continue
		}
		for _, node := range f.Nodes {
			a := absence{Span{max(f.At, from), min(e.back(f, node), to)}, node, f.Kind == "kill" || f.Kind == "restart"}
			for _, o := range away {
				overlaps := max(a.From, o.From) < min(a.To, o.To)
				eitherForgets := a.forgets || o.forgets
				if overlaps && o.node != node && eitherForgets {
					return true
				}
			}
			away = append(away, a)
		}
	}
	return false
}

// responses checks promise 1, but for the library's own outcomes.
func (e *Evidence) responses(r *Report) {
	var rejected []*Attempt
	for i := range e.Attempts {
		if p := e.Attempts[i].Purpose; p == Rejected || p == Failing {
			rejected = append(rejected, &e.Attempts[i])
		}
	}
	e.eachID(func(attempts []Attempt) {
		for i := range attempts {
			c := &attempts[i]
			if c.Purpose == Stray {
				r.Add(Violation, "1.one-response", "a reply came to a query that had ended: %v", c)
				continue
			}
			e.oneAttempt(r, c)
			e.bystander(r, c, rejected)
			if c.Outcome == Duplicate {
				e.duplicate(r, c, attempts)
			}
			for j := range i {
				o := &attempts[j]
				if !c.responded() || !o.responded() {
					continue
				}
				if e.holdsID(c, o) && e.holdsID(o, c) || c.Purpose == SentBack {
					r.Add(Violation, "1.one-response", "%v and %v", o, c)
				}
			}
		}
	})
}

func (e *Evidence) oneAttempt(r *Report, c *Attempt) {
	if c.Purpose == Malformed {
		if c.Outcome != Invalid && c.Outcome != Unavailable && !e.gatewayDown(c) {
			r.Add(Violation, "1.malformed", "%v", c)
		}
		return
	}
	if c.Wrong {
		r.Add(Violation, "1.right-scores", "%v", c)
	}
	if c.Misnamed {
		r.Add(Violation, "1.model-version", "%v", c)
	}
	e.modelsWord(r, c)
	// An undated request's deadline counts from its arrival, which a partition or a full window delays, and a pause doesn't.
	arrived := *c
	arrived.Connected = max(c.Connected, c.Written)
	if held := e.waited(&arrived, (*Fault).pausesGateway); c.Outcome == Predicted && held > 2*c.Deadline {
		r.Add(Violation, "1.held-up", "predicted after %v at a frozen gateway: %v", held, c)
	}
	if c.Purpose == Probe {
		return
	}
	switch over := c.Ended - c.Due - 2*c.Deadline; {
	case c.Outcome != Silence && over <= 0:
		if c.Outcome == Broken && !e.gatewayDown(c) {
			r.Add(Violation, "1.connection", "%v", c)
		}
	case e.gatewayAway(c, 0):
		r.Add(Edge, "1.answered-by-absent-gateway", "%v", c)
	case c.Outcome != Silence && e.stalled(c.Due, c.Ended) >= over:
		r.Add(Void, "1.answered", "%v", c)
	default:
		r.Add(Violation, "1.answered", "%v", c)
	}
}

// modelsWord checks that a query gets the model's reason only if the model fails on it, and is invalid only if it was blamed.
func (e *Evidence) modelsWord(r *Report, c *Attempt) {
	want, bad := map[Purpose]Outcome{Rejected: Invalid, Failing: ModelError}[c.Purpose]
	judged := c.Outcome == Invalid || c.Outcome == ModelError
	explained := c.Outcome == want && strings.Contains(c.Text, e.Reason)
	// A rejection that there was no time or machine to confirm is a model error that says so. It is judged as a refusal would be.
	if c.Purpose == Rejected && c.Outcome == ModelError && strings.Contains(c.Text, e.Reason) && strings.Contains(c.Text, "may be at fault") {
		if !e.excused(c.Due, c.Ended) {
			r.Add(e.gradeTiming(c.Due, c.Ended, c.Deadline/4), "1.rejected", "nothing kept its rejection from being confirmed: %v", c)
		}
		return
	}
	switch {
	case c.Purpose == Fatal && c.Outcome == ModelError:
	case !bad && judged:
		r.Add(Violation, "1.accepted", "%v", c)
	case !bad || explained:
	case judged || c.Outcome == Predicted:
		r.Add(Violation, "1.rejected", "the model fails on it, saying %q, so it should be %v: %v", e.Reason, want, c)
	case c.responded() && !e.excused(c.Due, c.Ended):
		r.Add(e.gradeTiming(c.Due, c.Ended, c.Deadline/4), "1.rejected", "it didn't get the model's reason: %v", c)
	}
}

// waited is how long a stock request waited for the end of a fault that had begun before it left.
func (e *Evidence) waited(c *Attempt, holds func(*Fault, *Attempt) bool) (longest time.Duration) {
	for i := range e.Faults {
		if f := &e.Faults[i]; holds(f, c) && f.At+e.Slack <= c.departed() && f.Until <= c.Ended+e.Slack {
			longest = max(longest, f.Until-c.departed())
		}
	}
	return longest
}

func (f *Fault) partsStock(c *Attempt) bool {
	return f.Kind == "partition" && slices.Contains(f.From, "stock") && slices.Contains(f.Nodes, c.Gateway)
}

func (f *Fault) pausesGateway(c *Attempt) bool {
	return f.Kind == "pause" && slices.Contains(f.Nodes, c.Gateway)
}

// bystander checks that a good query doesn't fail beside one that the model rejects.
func (e *Evidence) bystander(r *Report, c *Attempt, rejected []*Attempt) {
	goodQueryFailed := c.Purpose == Load && c.responded() && c.Outcome != Predicted
	if !goodQueryFailed || e.excused(c.Due, c.Ended) {
		return
	}
	if i := slices.IndexFunc(rejected, func(o *Attempt) bool { return o.Sent <= c.Ended && c.Sent <= o.Ended }); i >= 0 {
		r.Add(e.gradeTiming(c.Due, c.Ended, c.Deadline/4), "1.bystander", "%v beside %v", c, rejected[i])
	}
}

// gradeTiming blames the host if it stalled for that long in all.
func (e *Evidence) gradeTiming(from, to, enough time.Duration) Grade {
	if e.stalled(from, to) >= enough {
		return Void
	}
	return Violation
}

// duplicate checks that some other attempt had the ID, and that its response wasn't dropped without a fault.
func (e *Evidence) duplicate(r *Report, c *Attempt, attempts []Attempt) {
	if !slices.ContainsFunc(attempts, func(o Attempt) bool { return o != *c && o.Sent <= c.Ended }) {
		r.Add(Violation, "1.accepted", "the only attempt was called a duplicate: %v", c)
		return
	}
	for i := range attempts {
		o := &attempts[i]
		// The docs allow a duplicate after "unavailable", which counts as a miss.
		mayHaveSpentID := o.Outcome.spendsID() || o.Outcome == Unavailable || o.Outcome == Invalid
		if mayHaveSpentID || e.gatewayAway(o, 0) || e.gatewayHit(o, "kill") {
			return
		}
	}
	r.Add(Violation, "1.no-response", "no attempt got the ID's response: %v and %v", &attempts[0], &attempts[len(attempts)-1])
}

func (e *Evidence) gatewayHit(c *Attempt, kinds ...string) bool {
	return c.Gateway != "" && e.anyFault(func(f *Fault) bool {
		return slices.Contains(kinds, f.Kind) && slices.Contains(f.Nodes, c.Gateway) && f.during(c.Sent-2*time.Second, c.Ended)
	})
}

// gatewayAway reports whether a stock client's dispatcher was frozen or cut off from it while the attempt was open.
func (e *Evidence) gatewayAway(c *Attempt, before time.Duration) bool {
	return c.Gateway != "" && e.anyFault(func(f *Fault) bool {
		return (f.partsStock(c) || f.pausesGateway(c)) && f.during(c.Sent-before-f.backoff(), c.Ended)
	})
}

// gatewayDown allows 2 s after a restart, for which a stock client waits before it dials again.
func (e *Evidence) gatewayDown(c *Attempt) bool {
	return e.gatewayHit(c, "kill", "restart") || e.gatewayAway(c, 2*time.Second)
}
