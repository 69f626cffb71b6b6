package sim_test

import (
	"slices"
	"testing"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/known"
	"larkspur/lab/long"
	"larkspur/lab/scenario"
)

func keepsClause(t *testing.T, s *scenario.Scenario, clause check.Clause) {
	t.Helper()
	_, r := playShop(t, s, 200)
	if i := slices.IndexFunc(r.Violations, func(v check.Violation) bool { return v.Clause == clause }); i >= 0 {
		t.Error(r.Violations[i])
	}
}

func TestALostZonesMachinesAreReplacedElsewhere(t *testing.T) {
	long.Test(t)
	s := readScaled(t, "testdata/shop/zones.yaml", 1)
	s.Load[1].At, s.Events = 2*time.Minute, []scenario.Event{{At: 10 * time.Second, LoseZone: &scenario.LoseZone{Zone: "a", Silent: true}}}
	keepsClause(t, s, check.InTimeQueries)
}

func TestEachModelServesFromItsFewestZones(t *testing.T) {
	long.Test(t)
	s := readScaled(t, "testdata/shop/models.yaml", 1)
	s.Models.MinZones, s.Models.RefreshEvery, s.Events = 2, 0, nil
	for i := range s.FirstModels { // as reading a file with min_zones does
		s.FirstModels[i].MinZones = 2
	}
	s.DemandQPS, s.Load = 30, scenario.Load{{QPS: 10}, {At: time.Minute, QPS: 10}} // one machine is enough for each
	keepsClause(t, s, check.ModelZones)
}

func TestKnownIssueAFixedDemandFollowsTheModelsShares(t *testing.T) {
	known.Issue(t, "a model whose share rises has to wait for machines of its own to boot")
	s := readScaled(t, "testdata/shop/models.yaml", 1)
	s.Models.Zipf, s.Models.RefreshEvery, s.Events = 2, 0, s.Events[:1]
	s.Load = scenario.Load{{QPS: 1400}, {At: time.Minute, QPS: 1400}}
	keepsClause(t, s, check.ModelShare)
}
