package dispatch_test

import (
	"testing"

	"larkspur/internal/base/wire"
	"larkspur/lab/known"
)

func TestKnownIssueAQueryWithAVeryShortDeadlineGetsAResponse(t *testing.T) {
	known.Issue(t, "the outcome is due before the round trip to the registrars can show that the ID is new")
	r, table := newRig(t, few), outcomes{}
	r.sender("x", table).send(0, "q", wire.MinDeadline, "")
	r.world.RunFor(deadline)
	if responses(table["q"]) != 1 {
		t.Errorf("with no fault, it ended as %+v", table["q"])
	}
}
