package gateway

import (
	"testing"
	"time"
	"unsafe"

	"larkspur/internal/serve/registrar"
)

// afterSleep returns what time.Now would, had the host been suspended for that long since t. Package time has no way to say so.
func afterSleep(t time.Time, length time.Duration) time.Time {
	later := t.Add(length)
	(*struct {
		wall      uint64
		monotonic time.Duration
	})(unsafe.Pointer(&later)).monotonic -= length
	return later
}

func TestTheWallClockShowsASleepThatOutlastsAnAnswersHold(t *testing.T) {
	then := time.Now()
	j := &Job{arrived: then, standsFor: registrar.Window}
	for length, want := range map[time.Duration]bool{-time.Hour: false, time.Second: false, registrar.Window + time.Second: true} {
		if now := afterSleep(then, length); now.Sub(then) != 0 || j.lapsed(then, now) != want {
			t.Errorf("after %v by the wall clock, and %v by the other, it has lapsed: %v", length, now.Sub(then), !want)
		}
	}
}
