package match_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

// newSharedDriver returns a machine that has run a version with a profile of its own.
func newSharedDriver(actual *catalog.Type) *driver {
	d := newDriver(box(1, 0), actual, 1)
	d.Cancel(d.BookAs(box(1, 0), 0, 1, 1), 0)
	return d
}

func TestAFewDearBatchesOnASharedMachineAreNotTakenForAKnee(t *testing.T) {
	d := newSharedDriver(box(1, 0))
	for range 30 {
		d.speed = 1.5
		d.run(50*time.Millisecond, 200)
		d.speed = 1
		d.run(2*time.Second, 200)
	}
	if got := d.Strength(); got < 0.9 {
		t.Errorf("a machine that loses 1%% of its time counts for %.0f%% of its profile", 100*got)
	}
}

func TestASharedMachinesUnlistedKneeIsStillLearned(t *testing.T) {
	d := newSharedDriver(box(0.7, 200*time.Millisecond))
	d.run(30*time.Second, 200)
	if duty := d.run(30*time.Second, 200); duty < 0.55 || d.Strength() > 0.75 {
		t.Errorf("it works for %.2f of the time, and counts for %.2f", duty, d.Strength())
	}
}
