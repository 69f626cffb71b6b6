package gateway_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/lab/long"
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

func TestPredictionsThatCannotBeEncodedAreTakenOffLaterSummaries(t *testing.T) {
	long.Test(t)
	t.Parallel()
	bubble.TestProcesses(t, askWithNoEncoder)
}

func askWithNoEncoder(t *testing.T) {
	const queries = 5
	var inTime, refused atomic.Uint64
	curve := catalog.Curve{{Products: 1, Time: 20 * time.Millisecond}, {Products: 2, Time: 40 * time.Millisecond}}
	c := start(t, tiny.Options{RealModel: true, ServerCurve: curve, Summarized: func(s *config.Summary) {
		inTime.Add(s.Outcomes[wire.Predicted] - s.Late)
		refused.Add(s.Outcomes[wire.Overloaded] + s.Outcomes[wire.DeadlineExceeded])
	}})
	server, d := mockmodel.Serve(t, http.HandlerFunc(wideModel)), c.Dispatchers[0]
	c.Dispatchers[1].Kill()
	c.AddServer(server.URL + "/v2/models/wide")
	tiny.Eventually(t, "it is ready", d.Gateway.Ready)
	d.Gateway.HoldEncoders()
	query := body("", time.Second, `{"name":"ids","datatype":"UINT32","shape":[1],"data":[1]}`)
	for i := range uint64(queries) {
		if code, text := fetch(t, http.DefaultClient, "http://"+d.HTTP+"/v2/models/wide/infer", query); !strings.Contains(text, "no CPU to encode") {
			t.Fatalf("got %d %.200s", code, text)
		}
		tiny.Eventually(t, "the refusal is reported", func() bool { return refused.Load() > i })
	}
	if inTime.Load() > 1 {
		t.Errorf("all %d queries were refused, and the controllers were told of %d in time", queries, inTime.Load())
	}
}
