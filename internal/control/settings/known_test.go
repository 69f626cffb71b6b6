package settings

import (
	"testing"

	"larkspur/internal/serve/policy"
	"larkspur/lab/known"
)

func TestKnownIssueWideRowsAreRatedWithinWhatTheDispatchersCanRelay(t *testing.T) {
	known.Issue(t, "the planner counts a dispatcher's queries and products, and not their bytes")
	const relayed = 0.5e9 // bytes a second, as docs/model-servers.md gives it
	s, err := Read("peak")
	if err != nil {
		t.Fatal(err)
	}
	s.Catalog.Features, s.Dispatchers = 300, 0
	p, err := s.Plan(policy.Default)
	if err != nil {
		t.Fatal(err)
	}
	if each := p.RatedQPS * s.Workload.MeanSize() * 4 * float64(s.Catalog.Features) / float64(p.Dispatchers); each > relayed {
		t.Errorf("at the rating, each of %d dispatchers must relay %.1f GB a second", p.Dispatchers, each/1e9)
	}
}
