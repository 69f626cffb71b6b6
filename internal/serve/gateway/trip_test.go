package gateway_test

import (
	"log/slog"
	"testing"
	"time"

	"google.golang.org/grpc/credentials/insecure"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	"larkspur/lab/calm"
	"larkspur/lab/tiny"
)

// ager is a backend that tells how much of each query's deadline was gone when it came.
type ager struct {
	loop *netloop.Loop
	ages chan time.Duration
}

func (a ager) Close() {}
func (a ager) State() gateway.State {
	return gateway.State{Accepting: true, Ready: true, Deadline: 4 * time.Second}
}

func (a ager) Start(j *gateway.Job) {
	a.ages <- a.loop.Now() - j.Query.Due
	j.Refuse(wire.Overloaded, nil)
}

func TestAFarClientIsAnsweredSoonerByItsRoundTrip(t *testing.T) {
	t.Parallel()
	const delay = 100 * time.Millisecond // each way
	loop, err := netloop.New(netloop.Options{Self: node.Peer{Role: node.Dispatcher, Name: "d"}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	g, err := gateway.Listen(gateway.Options{GRPC: "127.0.0.1:0", Credentials: loop.Credentials()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(g.Close)
	go func() { _ = loop.Run(t.Context()) }()
	backend := ager{loop, make(chan time.Duration, 2)}
	loop.Post(func() { g.ServeBackend(loop, backend, gateway.Hooks{}) })
	_, addr := g.Addrs()
	var far tiny.Dispatcher
	far.GRPC = (&partition{delay: delay}).before(t, addr)
	service := dialGRPC(t, far, insecure.NewCredentials())
	for _, id := range []string{"timed", "next"} {
		_, _ = service.ModelInfer(t.Context(), message(id)) // it is refused
		time.Sleep(delay)                                   // for the ping's answer to pass the relay
	}
	<-backend.ages
	if age := <-backend.ages; age < 2*delay {
		t.Errorf("%v was kept for a round trip of %v", age, 2*delay)
	}
}

func TestTheTimeThatAClientStandsStillIsNotTakenOffItsNextDeadline(t *testing.T) {
	t.Parallel()
	cases := map[string]func(*testing.T){}
	for name, connect := range stockClients {
		cases[name] = func(t *testing.T) {
			gone := calm.Try(func() (most time.Duration, explained bool) {
				backend := ager{ages: make(chan time.Duration, 1)}
				ask := connect(t, before(t, func(loop *netloop.Loop) gateway.Backend { backend.loop = loop; return backend }))
				for _, idle := range []time.Duration{0, 2500 * time.Millisecond, 0} {
					time.Sleep(idle)
					ask("a")
					most = max(most, <-backend.ages)
				}
				return most, most >= tiny.Deadline
			})
			if gone >= tiny.Deadline {
				t.Errorf("%v of a deadline was gone on arrival", gone)
			}
		}
	}
	atOnce(t, cases)
}
