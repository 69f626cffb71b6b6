package match_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

// runSlots is run for batches that start together in so many slots, and each take that multiple of the profile's time. It returns for
// how long the machine was paused.
func (d *driver) runSlots(span time.Duration, busy, size int, multiple float64) (paused time.Duration) {
	d.batches, d.throttled = 0, 0
	work := time.Duration(float64(d.Type.Curve.Time(size)) * multiple)
	for end := d.now + span; d.now < end; {
		begin := max(d.now, d.CooldownUntil())
		paused += begin - d.now
		var ends []func()
		for range busy {
			ticket := d.Book(begin, size, 1)
			start, finish := d.actual.Run(begin, work)
			ends, d.now = append(ends, func() { d.Finish(ticket, start, finish) }), max(d.now, finish)
			d.batches++
			if d.actual.Throttled() {
				d.throttled++
			}
		}
		for _, finish := range ends {
			finish()
		}
	}
	return paused
}

func TestSlotsThatCompeteAreNotTakenForAKnee(t *testing.T) {
	kind := box(1, 0)
	kind.Slots = 4
	for name, c := range map[string]struct {
		busy, size int
		multiple   float64
	}{
		"three share the device":     {3, 100, 0.75},
		"its server merges the four": {4, 10, 0.4},
	} {
		d, paused := newDriver(kind, kind, 1), time.Duration(0)
		for range 3 {
			paused += d.runSlots(10*time.Second, c.busy, c.size, c.multiple)
			paused += d.runSlots(10*time.Second, 4, 100, 1)
		}
		if paused > 0 || d.Strength() < 0.99 {
			t.Errorf("%s, and then a full load comes: it was paused for %v, and has a strength of %.2f", name, paused, d.Strength())
		}
	}
}

// Left throttled, it would have a duty of 0.5.
func TestAMachineWithSeveralSlotsLearnsAKneeThatItsProfileLacks(t *testing.T) {
	listed, actual := box(1, 0), box(1, 0)
	listed.Slots, actual.Slots = 4, 4
	actual.Burst = &catalog.Burst{SustainedShare: 0.7, Credit: 200 * time.Millisecond, ThrottledSpeed: 0.5}
	d := newDriver(listed, actual, 1)
	d.runSlots(30*time.Second, 4, 100, 1)
	d.runSlots(time.Minute, 4, 100, 1)
	if duty := float64(d.batches) / 4 * listed.Curve.Time(100).Minutes(); duty < 0.58 || d.throttled > d.batches/20 {
		t.Errorf("%d of %d batches were throttled, at a duty of %.2f", d.throttled, d.batches, duty)
	}
}
