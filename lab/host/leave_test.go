package host

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cloud"
)

func TestAHostThatStopsWaitsForItsMachinesReplacements(t *testing.T) {
	for _, until := range []string{"they are released", "the other host stops too", "the controllers have gone", "the cloud has gone"} {
		y := newYard(t)
		var warned []string
		y.fleet.Evacuate = func(names []string) bool {
			warned = names
			return until != "the controllers have gone" || y.Now() < 10*time.Second
		}
		start := func(name string) *Agent {
			return NewAgent(y.Start(node.Peer{Role: node.Host, Name: name}), Options{Carry: &Carry{Cloud: "cloud", Cores: 1}})
		}
		leaving := start("leaving")
		y.RunFor(time.Second)
		y.running["old"], y.fleet.placed["old"] = true, &placement{host: y.fleet.hosts[0]} // with no process
		other := y.addHost("other", 1)
		stopped := false
		leaving.Stop(func() { stopped = true })
		y.RunFor(time.Second)
		for _, name := range []string{"a", "b", "c"} {
			y.fleet.Start(cloud.Machine{Name: name})
		}
		y.RunFor(5 * time.Second)
		if stopped || !slices.Equal(warned, []string{"old"}) || len(other.machines) != 3 {
			t.Fatalf("stopped: %v; %v were warned, and the other host has %v", stopped, warned, other.machines)
		}
		switch until {
		case "they are released":
			y.fleet.Kill("old")
		case "the other host stops too":
			other.Kill()
		case "the cloud has gone":
			y.cloud.Kill()
		}
		y.RunFor(3 * time.Second)
		if !stopped {
			t.Errorf("it still waits after %s", until)
		}
	}
}
