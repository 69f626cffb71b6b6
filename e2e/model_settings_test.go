package e2e

import (
	"encoding/json"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"larkspur/lab/calm"
	"larkspur/lab/mocktriton"
)

// Only m1 has the input "history", so no setting in the server's one URL could name it.
func TestModelsOnOneServerHaveSettingsOfTheirOwn(t *testing.T) {
	u := newUser(t)
	s, settings := newSharedShop(u, "load_timeout: 30s")
	s.put(1, 1, mocktriton.Weights{Input: "history"})
	text, err := os.ReadFile(settings)
	if err != nil {
		t.Fatal(err)
	}
	u.write("shop.yaml", strings.NewReplacer("name: m0,", "name: m0, per_row: '*',", "name: m1,", "name: m1, per_query: history,").Replace(string(text)))
	s.renter = u.startRenter(settings, "controller")
	server, err := mocktriton.Start(mocktriton.Options{Repository: s.repository})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	// With the URL's setting alone, only the models that have no settings of their own would load.
	worker := u.start("worker", "--dispatchers", s.dispatcher.addr("addr"), "--catalog", u.path("catalog.yaml"),
		"--model", "http://"+server.HTTP+"/v2/models/{model}-{version}?per_query=features")

	ask := func(model, body string, flags ...string) *command {
		return s.operate(append([]string{"query", "--model", model, "--deadline=5s", "--request", u.write("request.json", body)}, flags...)...)
	}
	const history = "\ufeff" + `{"inputs": [{"name": "history", "datatype": "FP32", "shape": [2, 3], "data": [1, 0, 0, 2.5, 0, 0]}]}`
	u.await("m1's answer", func() bool { return ask("m1", history).exit() == 0 })
	// answered returns what a query printed. One that a stall overlapped may be refused.
	answered := func(model, body string, flags ...string) (printed string, ok bool) {
		query, c := calm.Begin(), ask(model, body, flags...)
		if c.wasRefusedInAStall(query) {
			return "", false
		}
		return c.succeed(), true
	}
	var answer struct{ Outputs []struct{ Data []float32 } }
	printed, ok := answered("m1", history, "--json")
	want := []float32{offsetOf(1, 1) + 1, offsetOf(1, 1) + 2.5}
	if err := json.Unmarshal([]byte(printed), &answer); ok && (err != nil || len(answer.Outputs) != 1 || !slices.Equal(answer.Outputs[0].Data, want)) {
		t.Errorf("query printed %s: %v", printed, err)
	}
	const features = `{"inputs": [{"name": "features", "datatype": "FP32", "shape": [1, 2], "data": [7, 0]}]}`
	u.await("m0's answer", func() bool { return ask("m0", features).exit() == 0 })
	if table, ok := answered("m0", features); ok && !strings.Contains(table, "[100007]") {
		t.Errorf("query printed %s", table)
	}
	if log := worker.stderr.String(); regexp.MustCompile(`queries go whole.* model=m0 `).MatchString(log) {
		t.Errorf("m0 has per_row, and the worker's log is %s", log)
	}
	ask("m0", `{"inputs": [`).awaitText("request.json")
}
