package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/lab/long"
)

func TestAnOverloadOfWholeQueriesWithTwoDeadlinesMissesNoneThatItAdmits(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, count := range []int{3, 10} {
		r := newListwise(t, policy.Default, count, onTime)
		random, limits := r.client.Rand(), []time.Duration{}
		for at := time.Duration(0); at < 15*time.Second; at += time.Duration(random.ExpFloat64() / float64(110*count) * 1e9) {
			size, limit := []int{20, 100, 200}[random.IntN(3)], 200*ms
			if random.IntN(6) == 0 {
				size, limit = []int{100, 2000, 8000}[random.IntN(3)], time.Second
			}
			r.send(at, fmt.Sprint("q", len(r.sent)), size, limit, "")
			limits = append(limits, limit)
		}
		r.world.RunFor(18 * time.Second)
		admitted, late, urgent := 0, 0, 0
		for i, s := range r.sent {
			if s.result.Outcome == wire.Overloaded {
				continue
			}
			admitted++
			if s.result.Outcome != wire.Predicted || s.took > limits[i] {
				late++
			} else if limits[i] < time.Second {
				urgent++
			}
		}
		t.Log(count, len(r.sent), admitted, late, urgent)
		if late > admitted/200 || urgent < admitted/4 {
			t.Errorf("%d machines: of %d that were admitted, %d were missed, and %d were urgent ones in time", count, admitted, late, urgent)
		}
	}
}
