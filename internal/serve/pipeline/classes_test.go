package pipeline_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
)

// labeller is a server with that name. Its scores are its input, and it answers any request for classes with a label.
func labeller(name string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v2" {
			_ = json.NewEncoder(w).Encode(map[string]any{"name": name})
			return
		} else if r.Method == http.MethodGet {
			inputs, outputs := []tensor.Spec{spec("x", tensor.Float32, -1)}, []tensor.Spec{spec("scores", tensor.Float32, -1)}
			_ = json.NewEncoder(w).Encode(map[string]any{"name": "m", "inputs": inputs, "outputs": outputs})
			return
		}
		body, _ := io.ReadAll(r.Body) // a short one doesn't parse
		request, err := oip.ReadRequest(r.Header, body)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		y := request.Inputs[0]
		y.Name = "scores"
		if request.OutputParameters["scores"].Classifies() {
			y = client.NewTensor("scores", []string{"7.000000:1:boots"}, 1)
		}
		response := oip.Response{Model: "m", Version: "1", Outputs: []oip.Tensor{y}}
		_, _ = w.Write(response.Write(w.Header(), request.Binary)) // it fails only if the worker has gone
	}
}

func TestAServerThatGivesClassesKeepsItsLabels(t *testing.T) {
	t.Parallel()
	const want = "[7.000000:1:boots]"
	for _, name := range []string{"triton", "shop"} {
		t.Run(name, func(t *testing.T) {
			withModelServers(t, func(t *testing.T) {
				cluster := tiny.Start(t, tiny.Options{RealModel: true, Deadline: longDeadline})
				cluster.AddServer(mockmodel.Serve(t, labeller(name)).URL + "/v2/models/m")
				r := oip.Request{Model: "m", Inputs: []oip.Tensor{client.NewTensor("x", []float32{2, 7, 3}, 3)}, Outputs: []string{"scores"}}
				classes, _ := client.NewParameters(map[string]any{"classification": 1})
				r.SetOutputParameters("scores", classes)
				for _, call := range []caller{byREST(t, cluster.Dispatchers[0].HTTP), byGRPC(t, cluster.Dispatchers[1].GRPC)} {
					var response *oip.Response
					tiny.Eventually(t, "the model answers", func() bool {
						response, _ = call(r)
						return response != nil
					})
					if got := fmt.Sprint(values[string](response.Outputs, "scores")); got != want {
						t.Errorf("got %s, want %s", got, want)
					}
				}
			})
		})
	}
}

func TestTheClusterGivesARankingQuerysClasses(t *testing.T) {
	withModelServers(t, func(t *testing.T) {
		cluster := tiny.Start(t, tiny.Options{RealModel: true, Features: 2, Deadline: longDeadline})
		cluster.AddServer(mockmodel.Serve(t, newModels()["large"]).URL + "/v2/models/large?per_row=*")
		few := list{cheap: make([]float32, 3), dear: []float32{0, 1, 0, 7, 0, 3}}
		r := oip.Request{Model: "ranker", Inputs: few.ranking(), Outputs: []string{"scores"}}
		classes, _ := client.NewParameters(map[string]any{"classification": 2})
		r.SetOutputParameters("scores", classes)
		var response *oip.Response
		tiny.Eventually(t, "the model answers", func() bool {
			response, _ = byREST(t, cluster.Dispatchers[0].HTTP)(r)
			return response != nil
		})
		if got := fmt.Sprint(values[string](response.Outputs, "scores")); got != "[7.000000:1 3.000000:2]" {
			t.Errorf("got %s", got)
		}
	})
}
