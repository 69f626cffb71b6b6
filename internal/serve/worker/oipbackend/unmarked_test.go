package oipbackend_test

import (
	"testing"

	"larkspur/client"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

func TestKnownIssueACatalogThatIsNotMarkedRealGetsNoSimulatedScores(t *testing.T) {
	known.Issue(t, "until a real worker joins, it is the catalog of a simulation")
	c := dial(t, tiny.Start(t, tiny.Options{}).Dispatchers[0].Addr, patience)
	if r, err := c.Score(t.Context(), client.Query{Products: []uint64{1}}); err == nil {
		t.Errorf("%s gave the scores %v", r.Model, r.Scores)
	}
}
