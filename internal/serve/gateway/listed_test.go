package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc/credentials/insecure"

	"larkspur/client"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

func TestEveryProtocolRoutesByModelAndVersion(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{Models: true})
		var proxy tiny.Dispatcher
		proxy.HTTP, proxy.GRPC = c.AddProxy()
		fronts := append([]tiny.Dispatcher{proxy}, c.Dispatchers...)
		feature := `{"name":"features","datatype":"FP32","shape":[3,1],"data":[1,2,3]}`
		for _, d := range fronts {
			for _, model := range []string{"ranker/versions/1", "ranker/versions/2", "ads"} {
				tiny.Eventually(t, model+" answers", func() bool {
					code, _ := fetch(t, http.DefaultClient, "http://"+d.HTTP+"/v2/models/"+model+"/infer", body("", 0, shopper, products, feature))
					return code == http.StatusOK
				})
			}
			expect(t, d, "/v2/models/ranker/versions/1/infer", body("", 0), 200, scores)
			expect(t, d, "/v2/models/ranker/versions/2/infer", body("", 0), 200, `"scored_by":"ranker/2"`)
			expect(t, d, "/v2/models/ads/infer", body("", 0, shopper, products, feature), 200, `"scored_by":"ads/1"`)
			expect(t, d, "/v2/models/ads/infer", body("", 0), 400, "shape [3 1]")
			expect(t, d, "/v2/models/ads/versions/2/infer", body("", 0), 404, "no machine runs version")
			expect(t, d, "/v2/models/search/infer", body("", 0), 404, "ads/1")
			expect(t, d, "/v2/models/ads", "", 200, `"versions":["1"]`)
			expect(t, d, "/v2/models/ranker", "", 200, `"versions":["1","2"]`)
			expect(t, d, "/v2/models/ads/stats", "", 200, `"name":"ads"`)
			expect(t, d, "/v2/models/idle/ready", "", 503, "not ready")
			expect(t, d, "/v2/models/idle", "", 503, "no machine")
			expect(t, d, "/v2/models/idle/versions/1/config", "", 503, "no machine")
			expect(t, d, "/v2/models/idle/infer", body("", 0), 429, "no machine")
		}

		native, err := client.Dial(bubble.ForClient(t), client.Config{Addrs: []string{c.Dispatchers[0].Addr}, Deadline: tiny.Deadline})
		if err != nil {
			t.Fatal(err)
		}
		defer native.Close()
		stub, versions := dialGRPC(t, c.Dispatchers[1], insecure.NewCredentials()), map[string]int{}
		for id := range 20 {
			want, err := native.Score(t.Context(), client.Query{Shopper: uint64(id), Products: []uint64{1}})
			versions[want.ModelVersion]++
			if err != nil {
				t.Fatal(err)
			}
			for _, d := range fronts {
				expect(t, d, inferPath, body("", 0, strings.Replace(shopper, "42", fmt.Sprint(id), 1), products), 200, `"model_version":"`+want.ModelVersion)
			}
			m := message("")
			m.Inputs[0].Contents.Int64Contents[0] = int64(id)
			if got, err := stub.ModelInfer(t.Context(), m); err != nil || got.GetModelVersion() != want.ModelVersion {
				t.Errorf("shopper %d has version %s, and by gRPC got %v, %v", id, want.ModelVersion, got, err)
			}
		}
		ads, err := native.Score(t.Context(), client.Query{Model: "ads", Products: []uint64{1}, Features: []float32{1}})
		if len(versions) != 2 || err != nil || ads.Model != "ads" {
			t.Errorf("the shoppers got versions %v, and a query for ads %+v, %v", versions, ads, err)
		}
	})
}
