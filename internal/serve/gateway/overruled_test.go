package gateway_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

func TestAnExplanationNamesTheModelAndShowsADuplicate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, tiny.Options{Models: true})
		time.Sleep(2 * time.Second)
		feature := `{"name":"features","datatype":"FP32","shape":[3,1],"data":[1,2,3]}`
		expect(t, c.Dispatchers[0], "/v2/models/ranker/versions/2/infer", body("page", 0), http.StatusOK, "ranker/2")
		expect(t, c.Dispatchers[1], "/v2/models/ads/infer", body("page", 0, shopper, products, feature), http.StatusConflict, "duplicate")
		var all []config.Explanation
		for _, d := range c.Dispatchers {
			var its []config.Explanation
			_, text := fetch(t, http.DefaultClient, "http://"+d.HTTP+gateway.ExplainPath+"?id=page", "")
			if err := json.Unmarshal([]byte(text), &its); err != nil {
				t.Fatal(err)
			}
			all = append(all, its...)
		}
		first := func(e config.Explanation) bool {
			return e.Model == "ranker" && e.ModelVersion == "2" && e.Outcome == wire.Predicted.String() && !e.AtGateway
		}
		second := func(e config.Explanation) bool {
			return e.Model == "ads" && e.Outcome == wire.Duplicate.String() && e.AtGateway
		}
		if !slices.ContainsFunc(all, first) || !slices.ContainsFunc(all, second) {
			t.Errorf("got %+v", all)
		}
	})
}
