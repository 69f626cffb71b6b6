package kubernetes

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// modelServerPath is where this program is in the model's image.
const modelServerPath = "/model-server"

// modelScore is what the model gives a product.
func modelScore(product float64) float64 { return product / 2 }

// serveModel is a user's model server. It starts later than its worker, and at SIGTERM it drops whatever it is doing.
func serveModel() {
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM)
	say := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, text) }
	}
	http.Handle("GET /v2", say(`{"name": "test", "version": "1", "extensions": []}`))
	http.Handle("GET /v2/models/ranker/ready", say(""))
	http.Handle("GET /v2/models/ranker", say(`{"name": "ranker", "versions": ["7"], "platform": "test",
		"inputs": [{"name": "products", "datatype": "UINT64", "shape": [-1]}], "outputs": [{"name": "scores", "datatype": "FP32", "shape": [-1]}]}`))
	http.HandleFunc("POST /v2/models/ranker/infer", func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Inputs []tensor }
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		scores := tensor{Name: "scores", Datatype: "FP32", Shape: request.Inputs[0].Shape}
		for _, product := range request.Inputs[0].Data {
			scores.Data = append(scores.Data, modelScore(product))
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"model_name": "ranker", "model_version": "7", "outputs": []tensor{scores}})
	})
	time.AfterFunc(3*time.Second, func() { check(http.ListenAndServe("127.0.0.1:8000", nil)) })
	<-stop
}
