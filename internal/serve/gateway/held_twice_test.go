package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

// twoWaits are those of an undated copy. The first counts from the first attempt, so it may include the ID window.
type twoWaits struct {
	inBalancer, onConnection time.Duration
	forgotten                bool // the registrars restart during the first, so only its age can stop the copy
}

// play has a copy wait in a balancer, and then on its connection.
func (w twoWaits) play(t *testing.T, c *tiny.Cluster, connect func() asker, lock func() (unlock func())) {
	direct := byGoClient(t, c.Dispatchers[1])
	id := t.Name()[max(len(t.Name())-100, 0):]
	if got := direct(id); got != gotPrediction {
		t.Fatalf("the first attempt got %s", got)
	}
	time.Sleep(w.inBalancer / 2)
	if w.forgotten {
		c.RestartRegistrars()
	}
	time.Sleep(w.inBalancer / 2)
	held := connect()
	if got := held("1" + id); got != gotPrediction {
		t.Fatalf("a new query got %s", got)
	}
	time.Sleep(100 * time.Millisecond)
	time.AfterFunc(w.onConnection, lock())
	if got := held(id); w.forgotten {
		expectRefusedForItsAge(t, id, got, direct)
	} else if got != gotNoResponse {
		t.Errorf("the copy got %s", got)
	}
}

func TestACopyThatWaitsInABalancerAndThenBehindAPartitionOrAPauseGetsNoSecondResponse(t *testing.T) {
	long.Test(t)
	long.Unraced(t)
	cases := map[string]func(*testing.T){}
	for _, w := range []twoWaits{
		{50 * time.Second, 20 * time.Second, false},
		{55 * time.Second, 57 * time.Second, false},
		{55 * time.Second, untilWhole - 55*time.Second, true},
	} {
		for client, connect := range stockClients {
			name := fmt.Sprint(client, " for ", w.onConnection)
			cases[name+" in a partition"] = func(t *testing.T) {
				p, c := new(partition), start(t, tiny.Options{})
				w.play(t, c, func() asker { return connect(t, p.relay(t, c.Dispatchers[0])) }, p.cut)
			}
			cases[name+" in a pause"] = func(t *testing.T) {
				own := start(t, tiny.Options{})
				w.play(t, own, func() asker { return connect(t, own.Dispatchers[0]) }, own.Dispatchers[0].Gateway.FreezeFronts)
			}
		}
	}
	eachInVirtualTime(t, cases)
}
