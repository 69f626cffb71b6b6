package dispatch

import (
	"testing"

	"larkspur/internal/base/wire"
)

func TestACellStandsByOnlyIfAllItsCopiesDo(t *testing.T) {
	const machine = 10_000
	standby := &version{shared: true, capacity: 2 * machine, weight: 2 * machine * wire.StandbyShare}
	quiet := &version{shared: true, capacity: 2 * machine, weight: machine * (1e-4 + wire.StandbyShare)}
	unshared := &version{capacity: machine}
	of := func(versions ...*version) bool { return (&track{versions: versions}).standsBy() }
	if !of(standby) || of(quiet) || of(standby, unshared) || of() {
		t.Error(of(standby), of(quiet), of(standby, unshared), of())
	}
}
