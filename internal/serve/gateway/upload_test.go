package gateway_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/credentials/insecure"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/node/handshake"
	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

func TestAStopWaitsForAQueryThatIsStillArriving(t *testing.T) {
	long.Test(t)
	t.Parallel()
	d := start(t, tiny.Options{}).Dispatchers[0]
	socket, err := bubble.Dial(t.Context(), t, d.Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	_, err = handshake.End{Self: node.Peer{Role: node.Client}}.Shake(t.Context(), socket, node.Dispatcher)
	if err != nil {
		t.Fatal(err)
	}
	query, _ := frame.Append(nil, wire.KindQuery, 1<<20)
	stopped, longestGap := make(chan struct{}), time.Duration(0)
	d.Post(func() { d.Role.Stop(func() { close(stopped) }) })
	for i, last := 0, time.Now(); i < 200; i, last = i+1, time.Now() {
		_, _ = socket.Write(query[i*100:][:100])
		time.Sleep(20 * time.Millisecond)
		longestGap = max(longestGap, time.Since(last))
	}
	select {
	case <-stopped:
		if longestGap < 500*time.Millisecond { // or else the host has stalled the upload
			t.Error("it stopped during the upload")
		}
	default:
		<-stopped // once the upload has stalled
	}
}

func TestAStoppingGatewayAnswersProbesAndRefusesAStreamsFurtherQueries(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{BatchTime: 10 * time.Second}).Dispatchers[0]
		expect(t, d, "/v2/health/ready", "", 200, "true")
		stream, _ := dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(t.Context())
		slow := message("slow")
		slow.Parameters = map[string]*pb.InferParameter{"timeout": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: 30e6}}}
		_ = stream.Send(slow)
		tiny.Eventually(t, "it is open", func() bool { open, _ := d.Gateway.Load(); return open == 1 })
		stopped := make(chan struct{})
		d.Post(func() { d.Gateway.Stop(func() { close(stopped) }) })
		tiny.Eventually(t, "it takes no more", d.Gateway.Draining)
		time.Sleep(100 * time.Millisecond)
		if code, text := fetch(t, &http.Client{Transport: &http.Transport{}}, "http://"+d.HTTP+"/v2/health/ready", ""); code != http.StatusServiceUnavailable {
			t.Errorf("a probe got %d %s", code, text)
		}
		_ = stream.Send(message("next"))
		for _, id := range []string{"next", "slow"} {
			r, err := stream.Recv()
			if err != nil || r.GetInferResponse().GetId() != id || strings.HasPrefix(r.GetErrorMessage(), "unavailable") != (id == "next") {
				t.Fatalf("want the end of %s, got %v, %v", id, r, err)
			}
		}
		<-stopped
	})
}
