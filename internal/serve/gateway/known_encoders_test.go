package gateway_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

// wideModel gives each row an answer that is too large to be encoded on a front's loop.
func wideModel(w http.ResponseWriter, r *http.Request) {
	const width = 50_000
	text, _ := io.ReadAll(r.Body)
	request, err := oip.ReadRequest(r.Header, text)
	if strings.HasSuffix(r.URL.Path, "/config") {
		http.NotFound(w, r)
		return
	} else if err != nil || r.Method == http.MethodGet {
		_ = json.NewEncoder(w).Encode(oip.Metadata{
			Name: "wide", Versions: []string{"1"}, Platform: "test",
			Inputs:  []tensor.Spec{{Name: "ids", Datatype: oip.Uint32, Shape: []int64{-1}}},
			Outputs: []tensor.Spec{{Name: "vectors", Datatype: oip.Uint32, Shape: []int64{-1, width}}},
		})
		return
	}
	rows := request.Inputs[0].Shape[0]
	vectors := oip.Tensor{Name: "vectors", Datatype: oip.Uint32, Shape: []int64{rows, width}, Raw: make([]byte, 4*rows*width)}
	_, _ = w.Write((&oip.Response{Version: "1", Outputs: []oip.Tensor{vectors}}).Write(w.Header(), request.Binary))
}

func TestKnownIssueAPredictionThatCannotBeEncodedIsNotCountedInTime(t *testing.T) {
	known.Issue(t, "the dispatcher has counted it by then, and the gateway can only add a refusal")
	var inTime, refused atomic.Uint64
	curve := catalog.Curve{{Products: 1, Time: 20 * time.Millisecond}, {Products: 2, Time: 40 * time.Millisecond}}
	c := start(t, tiny.Options{RealModel: true, ServerCurve: curve, Summarized: func(s *config.Summary) {
		inTime.Add(s.Outcomes[wire.Predicted] - s.Late)
		refused.Add(s.Outcomes[wire.Overloaded] + s.Outcomes[wire.DeadlineExceeded])
	}})
	server, d := httptest.NewServer(http.HandlerFunc(wideModel)), c.Dispatchers[0]
	t.Cleanup(server.Close)
	for range c.Dispatchers {
		c.AddServer(server.URL + "/v2/models/wide?per_row=*")
	}
	tiny.Eventually(t, "it is ready", d.Gateway.Ready)
	d.Gateway.HoldEncoders()
	query := body("", time.Second, `{"name":"ids","datatype":"UINT32","shape":[1],"data":[1]}`)
	if code, text := fetch(t, http.DefaultClient, "http://"+d.HTTP+"/v2/models/wide/infer", query); !strings.Contains(text, "no CPU to encode") {
		t.Fatalf("got %d %.200s", code, text)
	}
	tiny.Eventually(t, "the refusal is reported", func() bool { return refused.Load() > 0 })
	if inTime.Load() > 0 {
		t.Errorf("the only query was refused, and the controllers were told of %d in time", inTime.Load())
	}
}
