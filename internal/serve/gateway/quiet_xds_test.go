package gateway_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/calm"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

func TestACallerThatMakesOneCallAtATimeLeavesItsFrozenXDSServer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestAQuietCallerThatCancelsACallKeepsItsGateway(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers
		expectCancelsEjectNothing(t, d, steeredService(t, d[0].GRPC))
	})
}

func TestKnownIssueACallerBehindABalancerKeepsItsGatewayAfterACancel(t *testing.T) {
	known.Issue(t, "only its address ties a caller's calls to its discovery")
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers
		balancer := partition{from: netip.AddrFrom4([4]byte{127, 0, 0, 2})}
		expectCancelsEjectNothing(t, d, steeredService(t, balancer.before(t, d[0].GRPC)))
	})
}

func expectCancelsEjectNothing(t *testing.T, d []tiny.Dispatcher, service pb.GRPCInferenceServiceClient) {
	pick := func() string { // by a call that it then cancels
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		picked, _ := peer.FromContext(orPanic(service.ModelStreamInfer(ctx)).Context())
		return picked.Addr.String()
	}
	for range 3 {
		for _, each := range d {
			calm.Within(t, 5*time.Second, "it uses "+each.Name+" before the slow heartbeat is due", func() bool { return pick() == each.GRPC })
		}
		time.Sleep(time.Second) // its library judges them
	}
}
