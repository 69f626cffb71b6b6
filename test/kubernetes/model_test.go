package kubernetes

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

// modelServerPath is where this program is in the model's image.
const modelServerPath = "/model-server"

// modelScore is what the model gives a product.
func modelScore(product float64) float64 { return product / 2 }

// versionOf returns the server's own version of the model that a call names. The manual has each NAME-VERSION in a folder 1.
func versionOf(r *http.Request) string {
	if r.PathValue("name") == "ranker" {
		return os.Getenv("VERSION")
	}
	return "1"
}

// serveModel is a user's model server. It starts later than its worker, and at SIGTERM it drops whatever it is doing.
func serveModel() {
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM)
	say := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, text) }
	}
	http.Handle("GET /v2", say(`{"name": "test", "version": "1", "extensions": ["model_repository"]}`))
	// Its repository also has a model NAME-VERSION for each version.
	var loaded sync.Map
	loaded.Store("ranker", true)
	http.HandleFunc("POST /v2/repository/models/{name}/{verb}", func(_ http.ResponseWriter, r *http.Request) {
		loaded.Store(r.PathValue("name"), r.PathValue("verb") == "load")
	})
	ofModel := func(pattern string, handle http.HandlerFunc) {
		http.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if is, _ := loaded.Load(r.PathValue("name")); is == true {
				handle(w, r)
			} else {
				http.NotFound(w, r)
			}
		})
	}
	http.Handle("GET /v2/health/", say(""))
	ofModel("GET /v2/models/{name}/ready", say(""))
	ofModel("GET /v2/models/{name}", func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprintf(w, `{"name": %q, "versions": [%q], "platform": "test", "inputs": [{"name": "products", "datatype": "UINT64", "shape": [-1]}],
			"outputs": [{"name": "scores", "datatype": "FP32", "shape": [-1]}]}`, r.PathValue("name"), versionOf(r))
	})
	ofModel("POST /v2/models/{name}/infer", func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Inputs []tensor }
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		scores := tensor{Name: "scores", Datatype: "FP32", Shape: request.Inputs[0].Shape}
		for _, product := range request.Inputs[0].Data {
			scores.Data = append(scores.Data, modelScore(product))
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"model_name": r.PathValue("name"), "model_version": versionOf(r), "outputs": []tensor{scores}})
	})
	time.AfterFunc(3*time.Second, func() { check(http.ListenAndServe("127.0.0.1:8000", nil)) })
	<-stop
}
