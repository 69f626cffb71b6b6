package judge

import (
	"testing"
	"time"
)

func TestPlantedViolationsAreFound(t *testing.T) {
	if _, err := SelfTest(); err != nil {
		t.Fatal(err)
	}
}

// TestOnlyTheStatedMissesAreLetPass plants each miss that docs/promises.md admits, and what must be violations beside it.
func TestOnlyTheStatedMissesAreLetPass(t *testing.T) {
	const ms = time.Millisecond
	// Client 0 loses d0, and ends a query at 2.501 s. Copy n is due at 5n ms, from client n%5, and is predicted.
	secondResponse := func(n int, faults ...Fault) func(*Evidence) {
		return func(e *Evidence) {
			e.Copies[500].Outcome, e.Copies[500].Local = DeadlineExceeded, true
			e.Copies[n].ID, e.Slack = 500, 100*ms
			e.Used = append(e.Used, Sighting{0, "d1", 1, "a"})
			e.Faults = append([]Fault{kill("dispatcher", "d0")}, faults...)
		}
	}
	atOther := func(kind string, until time.Duration, client string, from ...string) Fault {
		return Fault{Kind: kind, Role: "dispatcher", Nodes: []string{"d1"}, From: from, Client: client, At: 2 * time.Second, Until: until}
	}
	cutOff := func(until time.Duration) Fault { return atOther("partition", until, "", "registrar") }
	restarted := func(votes time.Duration) func(*Evidence) {
		return func(e *Evidence) {
			secondResponse(401, kill("registrar", "r0"), Fault{Kind: "kill", Role: "registrar", Nodes: []string{"r1"}, Until: ms})(e)
			e.Voting = []Sighting{{At: votes, Node: "r1"}}
		}
	}
	// The rating falls to 0 at 5 s, where copy 1000 is due.
	ratedZero := func(from, to int) func(*Evidence) {
		return func(e *Evidence) {
			e.Versions[1].RatedQPS = 0
			e.spoil(980, 6000, 1, Overloaded)
			e.spoil(from, to, 1, DeadlineExceeded)
		}
	}
	// A dispatcher stutters from 2 s to 18 s, where copy 3600 is due. Every third copy is refused.
	stutter := func(name string) func(*Evidence) {
		return func(e *Evidence) {
			e.Faults = []Fault{{Kind: "slow", Role: "dispatcher", Nodes: []string{name}, At: 2 * time.Second, Until: 18 * time.Second}}
			e.spoil(400, 3600, 3, Overloaded)
		}
	}
	for _, c := range []struct {
		name, clause string
		want         Grade
		plant        func(*Evidence)
	}{
		{"an earlier copy, and no one to ask", "1.one-response", KnownMiss, secondResponse(401, cutOff(Never))},
		{"an earlier copy, and someone to ask", "1.one-response", Violation, secondResponse(401)},
		{"a copy meanwhile, and someone to ask", "1.one-response", Violation, secondResponse(501)},
		{"the same client's copy", "1.one-response", Violation, secondResponse(400, cutOff(Never))},
		{"this client cut off", "1.one-response", KnownMiss, secondResponse(401, atOther("partition", Never, "0", "client"))},
		{"another client cut off", "1.one-response", Violation, secondResponse(401, atOther("partition", Never, "1", "client"))},
		{"one registrar down", "1.one-response", Violation, secondResponse(401, kill("registrar", "r0"))},
		{"two registrars down", "1.one-response", KnownMiss, secondResponse(401, kill("registrar", "r0", "r1"))},
		{"one down, and one not yet voting", "1.one-response", KnownMiss, restarted(6000 * ms)},
		{"one down, and one voting again", "1.one-response", Violation, restarted(1000 * ms)},
		{"a later copy, before the heal", "1.one-response", KnownMiss, secondResponse(801, cutOff(Never))},
		{"the same client's, before the heal", "1.one-response", Violation, secondResponse(800, cutOff(Never))},
		{"a later copy, in a second cut", "1.one-response", Violation, func(e *Evidence) {
			secondResponse(801, cutOff(3000*ms), cutOff(Never))(e)
			e.Faults[2].At = 3500 * ms
		}},
		{"a refusal that the library made", "1.one-response", Violation, func(e *Evidence) {
			secondResponse(401, cutOff(Never))(e)
			e.Copies[500].Outcome = Overloaded
		}},
		{"as a cut heals", "1.one-response", KnownMiss, secondResponse(801, cutOff(3950*ms))},
		{"0.2 s after a heal", "1.one-response", Violation, secondResponse(801, cutOff(3800*ms))},
		{"long after a heal", "1.one-response", Violation, secondResponse(801, cutOff(3000*ms))},
		{"after a cut that holds up no mark", "1.one-response", Violation, secondResponse(801, atOther("partition", 3950*ms, "", "worker"))},
		{"after a graceful restart", "1.one-response", Violation, func(e *Evidence) {
			secondResponse(801, atOther("restart", 3800*ms, ""))(e)
			e.Used = append(e.Used, Sighting{3800 * ms, "d1", 1, "a"})
		}},
		{"a lone cell stutters", "2.queries", Violation, stutter("d0")},
		{"its products", "2.products", Violation, stutter("d0")},
		{"its groups", "2.group", Violation, stutter("d0")},
		{"a standby stutters", "2.queries", Violation, stutter("d1")},
		{"a stutter above the rating", "2.goodput", Violation, func(e *Evidence) { stutter("d0")(e); e.overload() }},
		{"as the rating falls to 0", "2.shedding", Violation, ratedZero(1000, 1011)},
		{"as a machine is released", "2.shedding", Violation, func(e *Evidence) { ratedZero(4000, 4011)(e); e.Ledger[0].Ended = 20 * time.Second }},
		{"long after it fell", "2.shedding", Violation, ratedZero(4000, 4011)},
	} {
		t.Run(c.name, func(t *testing.T) {
			e := clean()
			c.plant(e)
			var got Grade // the gravest
			for _, f := range Judge(e).Findings {
				if f.Clause == c.clause && got != Violation {
					got = f.Grade
				}
			}
			if got != c.want {
				t.Errorf("%s is graded %v, want %v", c.clause, got, c.want)
			}
		})
	}
}
