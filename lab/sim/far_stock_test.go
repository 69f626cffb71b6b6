package sim_test

import (
	"fmt"
	"strings"
	"testing"
)

// farCallers takes the delay of each hop. Its one dispatcher has no client but its own gateway.
const farCallers = `name: far-callers
protocol: grpc
catalog: larkspur
budget_usd_per_hour: 10
demand_qps: 1000
dispatchers: 1
classes: [{name: ranking, share: 1, deadline: 60ms, sizes: [[50, 3], [200, 1]]}]
load: [{at: 0s, qps: 850}, {at: 10s, qps: 850}]
events:
  - {at: 0s, noise: {delay: %dms}}`

func TestStockCallersOverAQuarterOfTheDeadlineAwayAreAnsweredInTimeAndRatedFor(t *testing.T) {
	t.Parallel()
	const hop = 9
	r, _ := playText(t, fmt.Sprintf(farCallers, hop), 1)
	for _, s := range r.Series[2:] {
		if late := s.Missed["late"]; float64(late) > 0.01*s.OfferedQPS {
			t.Errorf("at %v s, %d of %v answers were late", s.At, late, s.OfferedQPS)
		}
	}
	var rated float64
	for _, v := range r.Versions {
		if _, change, ok := strings.Cut(v.Reason, "the network's delay changed: "); ok {
			_, _ = fmt.Sscan(change, &rated) // it stays as it was if the text changes
		}
	}
	if rated < 4*hop || rated > 5*hop {
		t.Errorf("the pool is rated for %v ms of delay, and four hops take %d", rated, 4*hop)
	}
}
