package gateway_test

import (
	"net/http"
	"testing"
	"time"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

func TestKnownIssueAProxyHoldsAnIDWhileItsAnswerWaitsForItsReader(t *testing.T) {
	known.Issue(t, "a proxy holds an ID only until it has the result")
	t.Parallel()
	c := tiny.Start(t, tiny.Options{})
	rest, grpc := c.AddProxy()
	tiny.Eventually(t, "the proxy is ready", func() bool {
		code, _ := fetch(t, http.DefaultClient, "http://"+rest+"/v2/health/ready", "")
		return code == 200
	})
	rudeClient(t, grpc)(pb.GRPCInferenceService_ModelInfer_FullMethodName, framed(0, message("a")), true)
	time.Sleep(time.Second)
	expect(t, c.Dispatchers[1], inferPath, body("a", 0), 409, "duplicate")
	time.Sleep(7700 * time.Millisecond)
	expect(t, c.Dispatchers[1], inferPath, body("a", 0), 409, "duplicate")
}
