package play

import (
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/lab/scenario"
)

func TestGeneratorsAreCountedByQueriesAndBytes(t *testing.T) {
	sized := func(products int) []catalog.Class {
		return []catalog.Class{{Share: 1, Sizes: []catalog.Size{{Products: products, Weight: 1}}}}
	}
	for name, c := range map[string]struct {
		change func(*scenario.Scenario)
		want   int
	}{
		"IDs only":          {func(s *scenario.Scenario) { s.Catalog.Features = 0 }, 2},
		"32 features":       {func(*scenario.Scenario) {}, 7},
		"and request bytes": {func(s *scenario.Scenario) { s.Catalog.Bytes.Request = 32_000 }, 11},
		"by unary gRPC":     {func(s *scenario.Scenario) { s.Protocol = catalog.GRPC }, 22},
		"queries that grow": {func(s *scenario.Scenario) { s.Events = []scenario.Event{{Classes: sized(500)}} }, 11},
		"a flood of large queries": {func(s *scenario.Scenario) {
			s.Events = []scenario.Event{{Flood: &scenario.Flood{QPS: 1000, Sizes: sized(10_000)[0].Sizes}}}
		}, 9},
	} {
		s := &scenario.Scenario{Load: scenario.Load{{QPS: 75_000}}}
		s.Catalog.Features, s.Workload.Classes = 32, sized(250)
		c.change(s)
		if got := (&Options{Scenario: s}).Generators(0); got != c.want {
			t.Errorf("%s: %d generators, want %d", name, got, c.want)
		}
	}
}
