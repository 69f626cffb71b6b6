package match_test

import (
	"testing"
	"time"

	"larkspur/lab/known"
)

// Short answers make small batches, of which a hiccup of a few milliseconds is a large part.
func TestKnownIssueHiccupsOfABusyMachineAreNotTakenForAKnee(t *testing.T) {
	known.Issue(t, "a cooldown seems to cure a slowdown that has ended by itself, and each one lowers the machine's share")
	d := newDriver(box(1, 0), box(1, 0), 1)
	for range 30 {
		d.speed = 1
		d.run(2*time.Second, 200)
		d.speed = 1.5
		d.run(50*time.Millisecond, 200)
	}
	d.speed = 1
	d.run(time.Second, 200)
	if got := d.Strength(); got < 0.9 {
		t.Errorf("a machine that loses 1%% of its time counts for %.0f%% of its profile", 100*got)
	}
}
