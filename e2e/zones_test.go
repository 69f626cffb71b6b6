package e2e

import (
	"testing"
)

// These scenarios are the simulator's too.
const shopScenarios = "../lab/sim/testdata/shop/"

func TestAZoneIsLostUnderStockCallers(t *testing.T) {
	playTwice(t, shopScenarios+"zones.yaml", "grpc", func(t *testing.T, r run) {
		expectMedianWithin(t, r, 200)
		// Every zone has machines, so little crosses beside the nodes' own messages. Callers that ignored zones would give 0.67.
		if r.CrossZoneShare <= 0 || r.CrossZoneShare > 0.45 || len(r.Events) != 2 || r.isTimed && (r.CrossZoneShare > 0.2 || r.LostWithZone == 0) {
			t.Errorf("%v crossed a zone, and %d queries went with one, in %+v", r.CrossZoneShare, r.LostWithZone, r.Events)
		}
	})
}

func TestStockCallersAskForSeveralModels(t *testing.T) {
	playTwice(t, shopScenarios+"models.yaml", "rest-binary", func(t *testing.T, r run) {
		expectMedianWithin(t, r, 200)
		if len(r.Models) != 3 || r.Rollouts == 0 || r.isTimed && (len(r.ScoredBy) != 6 || r.Rollouts != 3) {
			t.Errorf("%+v, with %d rollouts, were scored by %v", r.Models, r.Rollouts, r.ScoredBy)
		}
	})
}
