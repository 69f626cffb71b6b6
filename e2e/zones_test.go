package e2e

import (
	"testing"
	"time"
)

// These scenarios are the simulator's too.
const shopScenarios = "../lab/sim/testdata/shop/"

func TestAZoneIsLostUnderStockCallers(t *testing.T) {
	playTwice(t, shopScenarios+"zones.yaml", "grpc", func(t *testing.T, r run) {
		r.expectNoSteadyDelay(t, 200*time.Millisecond)
		r.expectRecovery(t)
		// Every zone has machines, so little crosses beside the nodes' own messages. Callers that ignored zones would give 0.67.
		most := 0.45 // a gateway that stalls sends its callers to other zones
		if r.Simulated {
			most = 0.2
		}
		if r.CrossZoneShare <= 0 || r.CrossZoneShare > most || len(r.Events) != 2 || r.LostWithZone == 0 {
			t.Errorf("%v crossed a zone, and %d queries went with one, in %+v", r.CrossZoneShare, r.LostWithZone, r.Events)
		}
	})
}

func TestStockCallersAskForSeveralModels(t *testing.T) {
	playTwice(t, shopScenarios+"models.yaml", "rest-binary", func(t *testing.T, r run) {
		r.expectNoSteadyDelay(t, 200*time.Millisecond)
		r.expectRecovery(t)
		// Real processes play on, since a starved host may be late with the last rollout, and so they may begin more.
		if len(r.Models) != 3 || len(r.ScoredBy) < 6 || r.Rollouts < 3 || r.Simulated && (len(r.ScoredBy) > 6 || r.Rollouts > 3) {
			t.Errorf("%+v, with %d rollouts, were scored by %v", r.Models, r.Rollouts, r.ScoredBy)
		}
	}, "--duration=65s")
}
