package oipbackend_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"larkspur/lab/tiny"
)

// sumColumns has the habit of KServe's Python servers: it reads every input as a column of a table if the request says
// content_type=pd, and otherwise only the first. It uses none of our own code.
func sumColumns(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Parameters map[string]any
		Inputs     []struct {
			Shape []int
			Data  []float64
		}
	}
	if r.Method == http.MethodGet || json.NewDecoder(r.Body).Decode(&request) != nil {
		_, _ = io.WriteString(w, `{"name": "sums", "versions": ["1"]}`)
		return
	}
	if request.Parameters["content_type"] != "pd" {
		request.Inputs = request.Inputs[:1]
	}
	sums := make([]float64, request.Inputs[0].Shape[0])
	for _, column := range request.Inputs {
		for i := range sums {
			sums[i] += column.Data[i]
		}
	}
	data, _ := json.Marshal(sums)
	_, _ = fmt.Fprintf(w, `{"model_version": "1", "parameters": {"columns": %d}, "outputs": [{"name": "sum", "datatype": "FP64", "shape": [%d],
		"parameters": {"content_type": "np"}, "data": %s}]}`, len(request.Inputs), len(sums), data)
}

func TestAServerThatReadsContentTypeAnswersAsItDoesDirectly(t *testing.T) {
	t.Parallel()
	cluster, server := tiny.Start(t, tiny.Options{RealModel: true, Features: 1}), httptest.NewServer(http.HandlerFunc(sumColumns))
	t.Cleanup(server.Close)
	cluster.AddServer(server.URL + "/v2/models/sums")
	for _, d := range cluster.Dispatchers { // one has the machine, and the other passes the query to it
		var answer []byte
		tiny.Eventually(t, "the query is answered", func() bool {
			response, err := http.Post("http://"+d.HTTP+"/v2/models/sums/infer", "", strings.NewReader(`{"parameters": {"content_type": "pd"}, "inputs": [
				{"name": "age", "datatype": "FP64", "shape": [2], "data": [30, 40]}, {"name": "visits", "datatype": "FP64", "shape": [2], "data": [1, 2]}]}`))
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			answer, _ = io.ReadAll(response.Body)
			return response.StatusCode == http.StatusOK
		})
		for _, want := range []string{`"data":[31,42]`, `"columns":2`, `"parameters":{"content_type":"np"}`} {
			if !strings.Contains(string(answer), want) {
				t.Errorf("got %s, which lacks %s", answer, want)
			}
		}
	}
}
