package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/lab/check"
	"larkspur/lab/mockmodel"
)

// modelScenario writes a scenario whose machines all name one running server, which must name its version. Its queries are merged, and some are split.
func (u user) modelScenario(modelURL string, features int) string {
	u.write("catalog.yaml", fmt.Sprintf(`{name: c, features: %d, types: [{name: cpu, usd_per_hour: 0.05, curve: [[1, 11], [100, 31]],
start: [/bin/sh, -c, "test {model}/{version} = ranker/1 || exit; echo '%s?per_row=*'; exec sleep 600"]}]}`, features, modelURL))
	return u.write("s.yaml", `{name: s, catalog: catalog.yaml, budget_usd_per_hour: 1, pool: {cpu: 2}, dispatchers: 1, controllers: 1,
classes: [{name: c, share: 1, deadline: 3s, sizes: [[3, 8], [150, 1]]}], load: [{at: 0s, qps: 60}, {at: 1s, qps: 60}]}`)
}

// echoModel has tensors of its own, and answers with its inputs. Once swapped is set, it swaps the ends of each batch.
func echoModel(t *testing.T, swapped *atomic.Bool) string {
	const tensors = `[{"name": "dense", "datatype": "FP32", "shape": [-1, 2]}, {"name": "tag", "datatype": "BYTES", "shape": [-1]}]`
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request, err := oip.ReadRequest(r.Header, body)
		if err != nil {
			_, _ = fmt.Fprintf(w, `{"versions": ["1"], "extensions": ["binary_tensor_data"], "inputs": %s, "outputs": %s}`, tensors, tensors)
			return
		}
		if dense := &request.Inputs[0]; swapped.Load() {
			dense.Raw = slices.Concat(dense.Raw[8:], dense.Raw[:8])
		}
		_, _ = w.Write((&oip.Response{Version: "1", Outputs: request.Inputs}).Write(w.Header(), true))
	}))
	t.Cleanup(server.Close)
	return server.URL + "/v2/models/echo"
}

func TestABenchChecksARealModelAgainstDirectCalls(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"ranker native", "ranker rest", "own native", "own grpc"} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			model, protocol, _ := strings.Cut(name, " ")
			scenario := u.modelScenario(mockmodel.Start(t, mockmodel.Habits{Precision: wire.FP64, Binary: true, Version: 1, Named: true, Listed: true}).URL, mockmodel.Features)
			if model == "own" {
				scenario = u.modelScenario(echoModel(t, new(atomic.Bool)), 0)
			}
			if r := u.startBench(scenario, "--protocol", protocol).judged(); r.missed > 0 || r.Offered < 20 {
				t.Errorf("%d of %d queries were checked", r.Checked, r.Offered)
			}
		})
	}
}

func TestABenchNoticesARealModelsRowsInTheWrongOrder(t *testing.T) {
	u, swapped := newUser(t), new(atomic.Bool)
	bench := u.startBench(u.modelScenario(echoModel(t, swapped), 0))
	bench.awaitText("has 2 cpu") // the direct calls have been made by then
	swapped.Store(true)
	if r := bench.result(); bench.exit() == 0 || !slices.ContainsFunc(r.Violations, func(v check.Violation) bool { return v.Clause == check.RightScores }) {
		t.Errorf("the violations are %+v", r.Violations)
	}
}

func TestTheSimulatorPlaysAProfiledCatalog(t *testing.T) {
	u := newUser(t)
	if r := u.start("sim", "testdata/mock.yaml", "--free-cpu", "--json").passed(); r.Checked == 0 {
		t.Errorf("no query with features was checked: %+v", r.Totals)
	}
}
