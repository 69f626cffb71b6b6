package check

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/record"
)

// amnesia kills a majority of the registrars for a moment, just after row 100 is sent.
func amnesia(r *run) { fault(r, record.Kill, node.Registrar, s, 2*s, "r0", "r1") }

func TestIDsAreRememberedPastTheWindow(t *testing.T) {
	answered := func(after time.Duration) func(*run) { return func(r *run) { resend(r, after, wire.Predicted, 0) } }
	hit := func(kind record.Kind, at time.Duration, victims ...string) func(*run) {
		return func(r *run) { fault(r, kind, node.Registrar, at, at+s, victims...) }
	}
	tryPlants(t, []plant{
		{"answered again just after the window", answered(IDWindow + ms), breaks(OneResponse)},
		{"at the end of the memory", answered(IDMemory), breaks(OneResponse)},
		{"after it", answered(IDMemory + ms), nil},
		{"after a majority was down", all(amnesia, answered(20*s)), nil},
		{"which doesn't shorten the window", all(amnesia, answered(IDWindow)), breaks(OneResponse)},
		{"before it was", all(hit(record.Kill, 21*s, "r0", "r1"), answered(20*s)), breaks(OneResponse)},
		{"after two were down in turn", all(hit(record.Kill, s, "r0"), hit(record.Kill, 9*s, "r1"), answered(20*s)), breaks(OneResponse)},
		{"after a majority was paused", all(hit(record.Pause, s, "r0", "r1"), answered(20*s)), breaks(OneResponse)},
		{"or cut off", all(hit(record.Partition, s, "r0", "r1"), answered(20*s)), breaks(OneResponse)},
		{"after one was paused while one was down", all(hit(record.Pause, s, "r0"), hit(record.Kill, s, "r1"), answered(20*s)), nil},
		{"after a rolling restart", all(hit(record.Restart, s, "r0", "r1", "r2"), answered(20*s)), breaks(OneResponse)},
	})
}

func TestModelErrors(t *testing.T) {
	realModel := func(r *run) {
		r.Run.Scenario.Actual.Types = []catalog.Type{r.Run.Scenario.Actual.Types[0]}
		r.Run.Scenario.Actual.Types[0].Start = []string{"server"}
	}
	fail := func(q *record.Query) { q.Outcome, q.Flags = wire.ModelError, 0 }
	failOne := func(r *run) { fail(&r.Rows[100]) }
	tryPlants(t, []plant{
		{"a real model may give one", all(realModel, failOne), nil},
		{"a simulated one never does", failOne, breaks(Accepted)},
		{"it spends the ID", all(realModel, failOne, func(r *run) { resend(r, s, wire.Predicted, 0) }), breaks(OneResponse)},
		{"it may not follow a response", all(realModel, func(r *run) { resend(r, s, wire.ModelError, 0) }), breaks(OneResponse)},
		{"only a dispatcher gives one", all(realModel, failOne, func(r *run) { r.Rows[100].Flags = record.Local }), breaks(LocalOutcome)},
		{"it is a miss", all(realModel, func(r *run) { r.Each(4, 15*s, 15*s+404*ms, fail) }), breaks(InTimeQueries)},
	})
}
