package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

// twoWaits are those of an undated copy. The first counts from the first attempt, so it may include the ID window.
type twoWaits struct{ inBalancer, onConnection time.Duration }

// play has a copy wait in a balancer, and then on its connection.
func (w twoWaits) play(t *testing.T, connect func() asker, direct asker, lock func() (unlock func())) {
	id := t.Name()[max(len(t.Name())-100, 0):]
	if got := direct(id); got != gotPrediction {
		t.Fatalf("the first attempt got %s", got)
	}
	time.Sleep(w.inBalancer)
	held := connect()
	if got := held("1" + id); got != gotPrediction {
		t.Fatalf("a new query got %s", got)
	}
	time.Sleep(100 * time.Millisecond)
	time.AfterFunc(w.onConnection, lock())
	if got := held(id); got != gotNoResponse {
		t.Errorf("the copy got %s", got)
	}
}

func TestACopyThatWaitsInABalancerAndThenBehindAPartitionOrAPauseGetsNoSecondResponse(t *testing.T) {
	long.Test(t)
	t.Parallel()
	shared := tiny.Start(t, tiny.Options{}).Dispatchers
	cases := map[string]func(*testing.T){}
	for _, w := range []twoWaits{
		{50 * time.Second, 20 * time.Second},
		{55 * time.Second, 57 * time.Second},
		{55 * time.Second, untilWhole - 55*time.Second},
	} {
		for client, connect := range stockClients {
			name := fmt.Sprint(client, " for ", w.onConnection)
			cases[name+" in a partition"] = func(t *testing.T) {
				p := new(partition)
				w.play(t, func() asker { return connect(t, p.relay(t, shared[0])) }, byGoClient(t, shared[1]), p.cut)
			}
			cases[name+" in a pause"] = func(t *testing.T) {
				own := tiny.Start(t, tiny.Options{}).Dispatchers
				w.play(t, func() asker { return connect(t, own[0]) }, byGoClient(t, own[1]), own[0].Gateway.FreezeFronts)
			}
		}
	}
	atOnce(t, cases)
}
