package gateway_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/calm"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// steeredService returns once a first call has been answered.
func steeredService(t *testing.T, servers ...string) pb.GRPCInferenceServiceClient {
	steered := bubble.XDS(t, "", servers...)
	service := pb.NewGRPCInferenceServiceClient(openChannel(t, "xds:///shop", steered, grpc.WithTransportCredentials(insecure.NewCredentials())))
	orPanic(service.ServerLive(t.Context(), &pb.ServerLiveRequest{}))
	return service
}

// steeredBy returns what makes a call with that timeout.
func steeredBy(t *testing.T, servers ...string) (call func(time.Duration) error) {
	service := steeredService(t, servers...)
	return func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := service.ServerLive(ctx, &pb.ServerLiveRequest{})
		return err
	}
}

func TestKnownIssueACallerWithAListOfServersAsksTheNext(t *testing.T) {
	known.Issue(t, "by gRFC A71 a library does so only while it lacks some resource")
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers
		steeredBy(t, d[0].GRPC, d[1].GRPC)
		d[0].Kill()
		d[0].Gateway.Close()
		calm.Within(t, 5*time.Second, "it asks the second", d[1].Gateway.Steers)
	})
}

func TestKnownIssueACallerLeavesItsFrozenXDSServerInTime(t *testing.T) {
	known.Issue(t, "its library ejects a gateway only after a whole round of failures")
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers
		call := steeredBy(t, d[0].GRPC)
		for began := time.Now(); time.Since(began) < 500*time.Millisecond; {
			_ = call(time.Second)
		}
		defer d[0].Gateway.FreezeFronts()()
		for frozen := time.Now(); time.Since(frozen) < time.Second; {
			if sent := time.Since(frozen); call(30*time.Millisecond) != nil && sent > 250*time.Millisecond {
				t.Fatalf("a call failed that was sent %v after the freeze", sent)
			}
		}
	})
}

func TestKnownIssueACallerWhoseXDSServerStaysFrozenFindsAnother(t *testing.T) {
	known.Issue(t, "its library's keepalive takes 320 s, and no server can set that")
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers
		name := manual.NewBuilderWithScheme("frozen")
		name.InitialState(resolver.State{Addresses: []resolver.Address{{Addr: d[0].GRPC}, {Addr: d[1].GRPC}}})
		resolver.Register(name)
		steeredBy(t, "frozen:///")
		defer d[0].Gateway.FreezeFronts()()
		calm.Within(t, 10*time.Second, "it asks the other", d[1].Gateway.Steers)
	})
}

// A dispatcher that stood by is not ready between the freeze of the only cell and the arrival of its machines.
func TestKnownIssueAServerThatIsNotReadySendsNoCallerToAFrozenGateway(t *testing.T) {
	known.Issue(t, "it prefers a silent gateway to itself, and a library waits for a new connection to that")
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{RealModel: true}).Dispatchers // so it has no machines
		call := steeredBy(t, d[0].GRPC)
		defer d[1].Freeze(t)()
		for frozen := time.Now(); time.Since(frozen) < 2*time.Second; time.Sleep(10 * time.Millisecond) {
			if sent := time.Since(frozen); call(120*time.Millisecond) != nil && sent > time.Second {
				t.Fatalf("a call failed that was sent %v after the freeze", sent)
			}
		}
	})
}
