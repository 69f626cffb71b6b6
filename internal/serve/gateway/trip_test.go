package gateway_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/credentials/insecure"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	"larkspur/lab/tiny"
)

// ager is a backend that tells how much of each query's deadline was gone when it came.
type ager struct {
	loop node.Env
	ages chan time.Duration
}

func (a ager) Close() {}
func (a ager) State() gateway.State {
	return gateway.State{Accepting: true, Ready: true, Deadline: 4 * time.Second}
}

func (a ager) Start(j *gateway.Job) {
	a.ages <- j.Query.Deadline - (j.Query.By(j.Query.Deadline) - a.loop.Now())
	j.Refuse(wire.Overloaded, nil)
}

func TestAFarClientIsAnsweredSoonerByItsRoundTrip(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const delay = 100 * time.Millisecond // each way
		backend := ager{ages: make(chan time.Duration, 2)}
		far := before(t, func(loop node.Env) gateway.Backend { backend.loop = loop; return backend })
		far.GRPC = (&partition{delay: delay}).before(t, far.GRPC)
		service := dialGRPC(t, far, insecure.NewCredentials())
		for _, id := range []string{"timed", "next"} {
			_, _ = service.ModelInfer(t.Context(), message(id)) // it is refused
			time.Sleep(delay)                                   // for the ping's answer to pass the relay
		}
		<-backend.ages
		if age := <-backend.ages; age < 2*delay {
			t.Errorf("%v was kept for a round trip of %v", age, 2*delay)
		}
	})
}

func TestTheTimeThatAClientStandsStillIsNotTakenOffItsNextDeadline(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for name, connect := range stockClients {
		cases[name] = func(t *testing.T) {
			var gone time.Duration
			backend := ager{ages: make(chan time.Duration, 1)}
			ask := connect(t, before(t, func(loop node.Env) gateway.Backend { backend.loop = loop; return backend }))
			for _, idle := range []time.Duration{0, 2500 * time.Millisecond, 0} {
				time.Sleep(idle)
				ask("a")
				gone = max(gone, <-backend.ages)
			}
			if gone >= tiny.Deadline {
				t.Errorf("%v of a deadline was gone on arrival", gone)
			}
		}
	}
	eachInVirtualTime(t, cases)
}
