package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"larkspur/internal/base/catalog"
)

// tensorModel serves a model that takes 500 numbers for each row and 1,000 for the query, and gives width for each row.
func tensorModel(t *testing.T, width int) (url string) {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v2", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"extensions":["binary_tensor_data"]}`) })
	mux.HandleFunc("GET /v2/models/m/ready", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /v2/models/m", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"name":"m","versions":["1"],"outputs":[{"name":"y","datatype":"FP32","shape":[-1,%d]}],"inputs":[
			{"name":"x","datatype":"INT32","shape":[-1,500]},{"name":"history","datatype":"INT32","shape":[1,1000]}]}`, width)
	})
	mux.HandleFunc("POST /v2/models/m/infer", func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Inputs []struct{ Shape []int } }
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		rows := max(request.Inputs[0].Shape[0], request.Inputs[1].Shape[0])
		head := fmt.Sprintf(`{"model_name":"m","model_version":"1","outputs":[{"name":"y","datatype":"FP32","shape":[%d,%d],"parameters":{"binary_data_size":%d}}]}`,
			rows, width, 4*rows*width)
		w.Header().Set("Inference-Header-Content-Length", strconv.Itoa(len(head)))
		_, _ = w.Write(append([]byte(head), make([]byte, 4*rows*width)...))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL + "/v2/models/m"
}

func (u user) profileTensors(url string, flags ...string) (text string, c *catalog.Catalog) {
	quick := []string{"profile", url, "--type=cpu", "--usd-per-hour=0.05", "--slots=1", "--repeats=2", "--duty=1", "--soak=0"}
	text = u.start(append(quick, flags...)...).succeed()
	c, err := catalog.Read(u.write("profiled.yaml", text))
	if err != nil {
		u.Fatal(err)
	}
	return text, c
}

func TestAPlanCountsTheBytesThatAProfileMeasured(t *testing.T) {
	u, url := newUser(t), tensorModel(t, 100)
	for _, declared := range []string{"", "?per_row=x&per_query=history"} {
		text, c := u.profileTensors(url+declared, "--largest=100")
		u.write("catalog.yaml", withSteadyTimes(text))
		if b := c.Bytes; b.Row != 4*(500+100) || b.Request < 4000 || b.Request > 4200 {
			t.Errorf("with %q, it measured %+v", declared, b)
		}
	}
	// Two dispatchers of four cores pass on 4 GB a second, and a query of 80 rows has 196 KB.
	settings := u.write("s.yaml", `{name: s, catalog: catalog.yaml, budget_usd_per_hour: 100, demand_qps: 32000, dispatchers: 2,
classes: [{name: c, share: 1, deadline: 1s, sizes: [[80, 1]]}]}`)
	var plan struct {
		RatedQPS float64 `json:"rated_qps"`
	}
	text := u.start("plan", settings, "--json").succeed()
	if err := json.NewDecoder(strings.NewReader(text)).Decode(&plan); err != nil || plan.RatedQPS < 14000 || plan.RatedQPS > 20400 {
		t.Errorf("the plan is %s: %v", text, err)
	}
}

func TestAProfileEndsAtTheLargestBatchWhoseOutputsFit(t *testing.T) {
	_, c := newUser(t).profileTensors(tensorModel(t, 3*256*256), "--largest=128")
	if got := c.Types[0].Curve.Max(); got != 42 {
		t.Errorf("the curve ends at %d products, and 42 fit in 32 MiB", got)
	}
}
