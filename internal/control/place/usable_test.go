package place

import "testing"

// Zones 1 and 2 are too small ever to be safe for a third of the busiest model's load, and zone 0 could do without either.
func TestSmallZonesThatHaveLoadedEverythingAreUsed(t *testing.T) {
	l := newLife(t, 3, 1, 1, true, stock{small, [3]int{42, 10, 10}})
	for i := range l.versions {
		l.versions[i].Load *= 0.88
	}
	for i := range l.machines {
		l.machines[i].Copies = []Copy{{ID: "1", State: Held}, {ID: "2", State: Held}, {ID: "3", State: Held}}
	}
	if usable := l.usable(); usable < 0.95 {
		t.Errorf("%.2f of the capacity is of use", usable)
	}
}

func TestSpareCapacityBesideCrowdedRivalsIsNotSure(t *testing.T) {
	versions := []Version{{Load: 100}, {Load: 100}}
	calm, crowded := Division{Capacity: []float64{120, 120}}, Division{Capacity: []float64{120, 80}}
	if sure := calm.Sure(versions)[0]; sure < 100 || sure > 120 {
		t.Errorf("beside a calm rival it can count on %v", sure)
	}
	if sure := crowded.Sure(versions)[0]; sure < 80 || sure >= 100 {
		t.Errorf("beside a crowded rival it can count on %v", sure)
	}
}

// Zone 2 has just returned. Its machines hold one model and load the next, and the other zones can carry the load without them.
func TestAZoneThatIsLeftIdleWhileItLoadsCountsInTheUtmost(t *testing.T) {
	l := newLife(t, 3, 1, 1, true, stock{small, [3]int{45, 45, 10}})
	for i := range l.versions {
		l.versions[i].Load *= 0.8
	}
	capacity := 0.0
	for i := range l.machines {
		m := &l.machines[i]
		m.Copies, capacity = []Copy{{ID: "1", State: Held}, {ID: "2", State: Held}, {ID: "3", State: Held}}, capacity+m.Capacity
		if i >= 90 {
			m.Copies = []Copy{{ID: "1", State: Held}, {ID: "2", State: Loading}}
		}
	}
	if usable, utmost := l.usable(), Utmost(l.machines, l.versions)/capacity; usable > 0.91 || utmost < 0.95 || utmost > 0.99 {
		t.Errorf("%.2f of the capacity is in use, and %.2f could be", usable, utmost)
	}
}
