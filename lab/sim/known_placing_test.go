package sim_test

import (
	"testing"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/known"
	"larkspur/lab/scenario"
)

func TestKnownIssueSharedSlowMachinesInManyCellsHoldTheirRating(t *testing.T) {
	known.Issue(t, "a shared pool's rating takes no account of how its versions are spread over cells and zones")
	s := readScaled(t, "../../scenarios/market.yaml", 0.1)
	s.Load, s.Events = scenario.Load{{QPS: 30000}, {At: 11 * time.Second, QPS: 30000}}, nil
	s.Dispatchers = 8 // as its plan has
	keepsClause(t, s, check.InTimeQueries)
}
