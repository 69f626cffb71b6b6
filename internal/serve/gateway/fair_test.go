package gateway

import (
	"math"
	"slices"
	"testing"

	"larkspur/internal/base/config"
)

func TestAnAnswerIsEncodedAheadOfAFloodOfSmallerOnesAndOfItsOwnTenantsLargerOnes(t *testing.T) {
	for _, bulkPart := range []float64{0, 0.5} {
		e, web, bulk := new(encoders), &tenant{Tenant: config.Tenant{Name: "web"}}, &tenant{Tenant: config.Tenant{Name: "bulk"}}
		web.part.Store(math.Float64bits(1 - bulkPart))
		bulk.part.Store(math.Float64bits(bulkPart))
		var flood []*turn
		for range 100 {
			flood = append(flood, e.join(bulk, 1<<20))
		}
		e.begin(flood[20])
		large, small := e.join(web, 2<<20), e.join(web, 100<<10)
		if ahead := slices.IndexFunc(flood[20:], large.before); ahead < 0 || ahead > 2 || !small.before(large) || !small.before(flood[20]) {
			t.Errorf("beside a share of %v, %d of the flood go before the large answer; the small one goes first: %v", bulkPart, ahead, small.before(large))
		}
	}
}
