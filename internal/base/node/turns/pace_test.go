package turns

import (
	"testing"
	"time"
)

func TestALoopKeepsItsPaceForManyEventsOrForWideOnes(t *testing.T) {
	const pace = time.Millisecond
	for name, c := range map[string]struct {
		every time.Duration
		bytes int
		want  time.Duration
	}{
		"few light events":  {400 * time.Microsecond, 2 << 10, 0},
		"many light events": {100 * time.Microsecond, 2 << 10, pace},
		"few wide events":   {400 * time.Microsecond, 35 << 10, pace},
		"rare wide events":  {5 * time.Millisecond, 35 << 10, 0},
	} {
		var l Load
		var gap time.Duration
		for now := time.Duration(0); now < 5*loadSpan; now += c.every {
			l.Bytes += c.bytes
			gap = l.Gap(now, pace)
		}
		if gap != c.want {
			t.Errorf("%s: turns are %v apart, want %v", name, gap, c.want)
		}
	}
}
