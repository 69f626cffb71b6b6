package gateway_test

import (
	"testing"
	"time"

	"larkspur/lab/known"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

// heldTwice has an undated copy wait in a balancer, and then on its connection. Each wait by itself is covered.
func heldTwice(t *testing.T, connect func() asker, direct asker, lock func() (unlock func())) {
	const id, inBalancer, onConnection = "twice", 50 * time.Second, 20 * time.Second
	if got := direct(id); got != gotPrediction {
		t.Fatalf("the first attempt got %s", got)
	}
	time.Sleep(inBalancer)
	held := connect()
	if got := held("another"); got != gotPrediction {
		t.Fatalf("a new query got %s", got)
	}
	time.Sleep(100 * time.Millisecond)
	time.AfterFunc(onConnection, lock())
	expectRefusedForItsAge(t, id, held(id), direct)
}

func TestACopyThatWaitsInABalancerAndThenForAPausedGatewayGetsNoSecondResponse(t *testing.T) {
	long.Test(t)
	t.Parallel()
	cases := map[string]func(*testing.T){}
	for name, connect := range stockClients {
		cases[name] = func(t *testing.T) {
			own := tiny.Start(t, tiny.Options{}).Dispatchers
			heldTwice(t, func() asker { return connect(t, own[0]) }, byGoClient(t, own[1]), own[0].Gateway.FreezeFronts)
		}
	}
	atOnce(t, cases)
}

func TestKnownIssueACopyThatWaitsInABalancerAndThenBehindAPartitionGetsNoSecondResponse(t *testing.T) {
	known.Issue(t, "it looks like the request of a caller that has stood still, and a Go client's ID is kept for only 65 s")
	own, p := tiny.Start(t, tiny.Options{}).Dispatchers, new(partition)
	heldTwice(t, func() asker { return stockClients["gRPC"](t, p.relay(t, own[0])) }, byGoClient(t, own[1]), p.cut)
}
