package sim_test

import (
	"testing"
	"time"

	"larkspur/lab/long"
	"larkspur/lab/scenario"
)

// About 35 machines are left for 100 models, and nearly every model is still within its share of its own.
func TestSharedModelsThatLoseAZoneAreShortenedAndNotRefused(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := readScaled(t, "../../scenarios/extra/market-short.yaml", 0.01)
	s.Dispatchers, s.Load = 3, scenario.Load{{QPS: 3000}, {At: 42 * time.Second, QPS: 3000}}
	if _, r := playShop(t, s, 200); r.LowestAnsweredShare < 0.99 || r.ScoredShare < 0.9 {
		t.Errorf("%.4f were answered in the worst 10 s, and %.3f of the products were scored", r.LowestAnsweredShare, r.ScoredShare)
	}
}
