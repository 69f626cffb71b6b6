package pool

import (
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/plan"
)

// The dear machine would take the money of the cheap ones, and be given up by the next choice, in every wave.
func TestAStopgapRentsNothingBeyondARationedTargetWhenItsNextWaveIsDue(t *testing.T) {
	s := &Situation{
		Settings: settings(20, 1500), Dispatchers: 2, Free: 8 * catalog.Dollar, Ration: &Ration{Launches: 2, NextWave: true},
		Stock: []Stock{{Serving: 1, HeldPrice: 8 * catalog.Dollar}, {Serving: 4, HeldPrice: 4 * catalog.Dollar}},
	}
	previous := newMoves(s, plan.Plan{Pool: plan.Pool{"dear": 1, "cheap": 12}, Rationed: true})
	if got := stopgap(s, 0.9).within(previous).Rent; got[0] > 0 {
		t.Errorf("it rents %v", got)
	}
}
