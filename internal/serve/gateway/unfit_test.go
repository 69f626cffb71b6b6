package gateway_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

func TestQueriesThatAModelDoesNotTakeAreCountedForIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		rejected := map[catalog.ModelID]uint64{}
		c := start(t, tiny.Options{Models: true, Summarized: func(s *config.Summary) {
			mu.Lock()
			defer mu.Unlock()
			for _, u := range s.Unfit {
				rejected[u.ModelID] += u.Rejected
			}
		}})
		time.Sleep(2 * time.Second)
		for range 3 {
			expect(t, c.Dispatchers[0], "/v2/models/ads/infer", body("", 0), http.StatusBadRequest, "shape [3 1]")
		}
		expect(t, c.Dispatchers[1], "/v2/models/ranker/versions/2/infer", body("", 0, shopper), http.StatusBadRequest, "both needed")
		time.Sleep(2 * time.Second)
		mu.Lock()
		defer mu.Unlock()
		if len(rejected) != 2 || rejected[catalog.ParseModelID("ads/1")] != 3 || rejected[catalog.ParseModelID("ranker/2")] != 1 {
			t.Errorf("the controllers were told of %v", rejected)
		}
	})
}
