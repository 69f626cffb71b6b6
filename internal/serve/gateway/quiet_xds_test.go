package gateway_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

func TestACallerThatMakesOneCallAtATimeLeavesItsFrozenXDSServer(t *testing.T) {
	long.Test(t)
	d := start(t, tiny.Options{}).Dispatchers
	service := steeredService(t, d[0].GRPC)
	answeredBy := func() string {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // so no round has two failures
		defer cancel()
		var picked peer.Peer
		if _, err := service.ServerLive(ctx, &pb.ServerLiveRequest{}, grpc.Peer(&picked)); err != nil {
			time.Sleep(500 * time.Millisecond)
			return ""
		}
		return picked.Addr.String()
	}
	for _, each := range d {
		tiny.Eventually(t, "it uses both gateways", func() bool { return answeredBy() == each.GRPC })
	}
	defer d[0].Gateway.FreezeFronts()()
	tiny.Eventually(t, "30 calls in a row are answered", func() bool {
		for range 30 {
			if answeredBy() == "" {
				return false
			}
		}
		return true
	})
}
