package main

import (
	"larkspur/internal/base/health"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

// healthFlag gives every role its liveness and readiness.
type healthFlag struct {
	Health string `placeholder:"ADDR" help:"Where to answer liveness and readiness probes, without TLS or a token. Default: nowhere."`

	monitor health.Monitor
	probes  *health.Server // nil if no probe can come
}

// openProbes runs before the role starts, which is neither live nor ready until followRole.
func (f *healthFlag) openProbes(loop *netloop.Loop) error {
	// A dispatcher's gateway passes probes on too. A host's thousands of workers are spared the server and its timer.
	if f.Health == "" && loop.Self().Role != node.Dispatcher {
		return nil
	}
	f.probes = health.NewServer(&f.monitor, loop.Credentials())
	if f.Health == "" {
		return nil
	}
	addr, err := f.probes.Listen(f.Health)
	if err == nil {
		loop.Log().Info("answering probes", "addr", addr)
	}
	return err
}

func (f *healthFlag) followRole(loop *netloop.Loop, role health.Role) {
	if f.probes != nil {
		f.monitor.Follow(loop, role)
	}
}

func (f *healthFlag) closeProbes() {
	if f.probes != nil {
		f.probes.Close()
	}
}

// unless returns an obstacle to readiness, or "" if all is well.
func unless(well bool, obstacle string) string {
	if well {
		return ""
	}
	return obstacle
}
