package settings

import (
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
	"larkspur/internal/serve/policy"
)

func TestThePlanHasDispatchersEnoughForTheProtocol(t *testing.T) {
	s, err := Read("peak")
	if err != nil {
		t.Fatal(err)
	}
	for p := range catalog.ProtocolNames {
		s.SetProtocol(catalog.Protocol(p))
		s.Dispatchers = 0
		enough, err := s.Plan(policy.Default)
		if left := enough.Relay.Rating(plan.Layout{Dispatchers: enough.Dispatchers - 1}, &s.Catalog, &s.Workload); err != nil || left < enough.RatedQPS || enough.RatedQPS < s.DemandQPS {
			t.Errorf("by %v: %+v, and %v a second once a dispatcher is lost: %v", s.Protocol, enough, left, err)
		}
		s.Dispatchers = 2
		few, err := s.Plan(policy.Default)
		if want := few.Relay.Rating(plan.Layout{Dispatchers: 2}, &s.Catalog, &s.Workload); err != nil || few.RatedQPS != want || few.MachinesQPS < s.DemandQPS {
			t.Errorf("by %v on two dispatchers: %+v, want a rating of %v: %v", s.Protocol, few, want, err)
		}
	}
}
