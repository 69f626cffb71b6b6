package machine_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"go.uber.org/goleak"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/machine"
)

func TestPackedMachinesServeUnderTheirOwnNames(t *testing.T) {
	defer goleak.VerifyNone(t)
	loop, err := netloop.New(netloop.Options{Self: node.Peer{Role: node.Dispatcher, Name: "d"}})
	if err != nil {
		t.Fatal(err)
	}
	pack, err := machine.NewPack(netloop.Options{Self: node.Peer{Role: node.Worker, Name: "pack"}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer pack.Stop()
	profile := catalog.Type{Name: "box", Slots: 1, Curve: catalog.Curve{{Products: 10, Time: time.Millisecond}}}
	watches, left := map[string]*stopwatch{}, 5
	for i := range left {
		s, spec := newStopwatch(t, loop, profile, 2, func() {
			left--
			if left == 0 {
				loop.Stop()
			}
		})
		spec.Name = fmt.Sprint("m", i)
		watches[spec.Name] = s
		pack.Obey(machine.Order{Machine: spec.Name, Boot: &spec})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := loop.Run(ctx); err != nil || left != 0 {
		t.Fatalf("%d machines didn't finish: %v", left, err)
	}
	for name, s := range watches {
		if got := s.conn.Peer().Name; got != name {
			t.Errorf("%s connected as %s", name, got)
		}
	}
	pack.Obey(machine.Order{Machine: "m0", Kill: true})
	pack.Obey(machine.Order{Machine: "m0", Slow: 2})
}
