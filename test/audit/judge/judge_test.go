package judge

import (
	"slices"
	"testing"
	"time"
)

func TestPlantedViolationsAreFound(t *testing.T) {
	if _, err := SelfTest(); err != nil {
		t.Fatal(err)
	}
}

// TestKnownMissesAreCountedAndNarrow plants each known miss, and its neighbours that must stay violations.
func TestKnownMissesAreCountedAndNarrow(t *testing.T) {
	// A local outcome at 2.5 s, and another client's copy predicted at 4.005 s.
	secondResponse := func(kind string, until time.Duration, from ...string) func(*Evidence) {
		return func(e *Evidence) {
			e.Copies[500].Outcome, e.Copies[500].Local = DeadlineExceeded, true
			e.Copies[801].ID = 500
			e.Faults = []Fault{kill("dispatcher", "d0"), {Kind: kind, Role: "dispatcher", Nodes: []string{"d1"}, From: from, At: 2 * time.Second, Until: until}}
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
	for _, c := range []struct {
		name, clause string
		want         Grade
		plant        func(*Evidence)
	}{
		{"just after a heal", "1.one-response", KnownMiss, secondResponse("partition", 3900*time.Millisecond, "registrar")},
		{"long after a heal", "1.one-response", Violation, secondResponse("partition", 3*time.Second, "registrar")},
		{"after a cut that holds up no mark", "1.one-response", Violation, secondResponse("partition", 3900*time.Millisecond, "worker")},
		{"after a graceful restart", "1.one-response", Violation, secondResponse("restart", 3900*time.Millisecond)},
		{"as the rating falls to 0", "2.shedding", KnownMiss, ratedZero(1000, 1011)},
		{"as a machine is released", "2.shedding", KnownMiss, func(e *Evidence) { ratedZero(4000, 4011)(e); e.Ledger[0].Ended = 20 * time.Second }},
		{"long after it fell", "2.shedding", Violation, ratedZero(4000, 4011)},
	} {
		t.Run(c.name, func(t *testing.T) {
			e := clean()
			c.plant(e)
			var got []Grade
			for _, f := range Judge(e).Findings {
				if f.Clause == c.clause {
					got = append(got, f.Grade)
				}
			}
			if !slices.Equal(got, []Grade{c.want}) {
				t.Errorf("%s is graded %v, want %v", c.clause, got, c.want)
			}
		})
	}
}
