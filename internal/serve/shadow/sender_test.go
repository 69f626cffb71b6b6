package shadow

import "testing"

func TestABusyHostSendsAndTakesOnlyAFewCopies(t *testing.T) {
	m := &Mirror{pace: 1}
	s := &Sender{mirrors: map[string]*Mirror{"search": m}}
	takenAfter := func(reviews int, hadRoom bool) (taken int) {
		for range reviews {
			s.Review(hadRoom)
			taken = 0
			for range 10_000 {
				if s.Admits(0) {
					taken++
				}
			}
		}
		return taken
	}
	if taken := takenAfter(10, true); taken != 10_000 || m.pace != 1 || s.Admits(maxKeptBytes) {
		t.Errorf("with room it takes %d, at a pace of %v", taken, m.pace)
	}
	if taken := takenAfter(13, false); taken != fewestAllowed || m.pace != leastPace {
		t.Errorf("with none it takes %d, at a pace of %v", taken, m.pace)
	}
	if taken := takenAfter(50, true); taken != 10_000 || m.pace != 1 {
		t.Errorf("with room again it takes %d, at a pace of %v", taken, m.pace)
	}
}
