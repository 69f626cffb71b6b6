// Package calm tells a test in real time when its own process has stood still. A cluster that is stalled may rightly say
// "unavailable" or miss a timeout, so a scenario whose premise is a host that runs can check that premise here.
package calm

import (
	"sync"
	"testing"
	"time"
)

const (
	lookEvery = 20 * time.Millisecond
	// shortestStall is under every timeout that a test with long deadlines can meet.
	shortestStall = 200 * time.Millisecond
	// recovery is how long nodes get to find each other again after a stall.
	recovery = 500 * time.Millisecond
)

var watch struct {
	sync.Mutex
	looked, woke time.Time
	lost         time.Duration
}

var started = time.Now()

func init() {
	watch.looked = time.Now()
	keepLooking()
}

// keepLooking keeps no goroutine, which a test could take for a leak.
func keepLooking() {
	look()
	time.AfterFunc(lookEvery, keepLooking)
}

// look returns the end of the latest stall, and the length of all. Whoever wakes first notices it.
func look() (woke time.Time, lost time.Duration) {
	watch.Lock()
	defer watch.Unlock()
	now := time.Now()
	if now.Before(started) { // it is in a testing/synctest bubble, whose clock starts in 2000 and never stalls
		return time.Time{}, 0
	}
	if gap := now.Sub(watch.looked); gap > shortestStall {
		watch.woke, watch.lost = now, watch.lost+gap
	}
	watch.looked = now
	return watch.woke, watch.lost
}

// Span is the time since a call of Begin.
type Span struct {
	began time.Time
	lost  time.Duration
}

// Begin starts a Span.
func Begin() Span {
	_, lost := look()
	return Span{time.Now(), lost}
}

// Disturbed reports whether the process has stalled during the span, or so shortly before it that nodes may not have recovered.
func (s Span) Disturbed() bool {
	woke, _ := look()
	return woke.Add(recovery).After(s.began)
}

// Ran returns the length of the span without its stalls.
func (s Span) Ran() time.Duration {
	_, lost := look()
	return time.Since(s.began) - (lost - s.lost)
}

// Await returns once nodes have had time to recover from the latest stall.
func Await() {
	for Begin().Disturbed() {
		time.Sleep(lookEvery)
	}
}

// Try returns an attempt's result. It makes another only if the process has stalled, and the result is one that a stall explains.
func Try[R any](attempt func() (result R, explained bool)) R {
	for {
		span := Begin()
		if result, explained := attempt(); !explained || !span.Disturbed() {
			return result
		}
		Await()
	}
}

// Within waits until a condition holds, and fails the test once the process has run for that long.
func Within(t testing.TB, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	for span := Begin(); !holds(); time.Sleep(5 * time.Millisecond) {
		if span.Ran() > limit {
			t.Fatalf("it didn't come true within %v that %s", limit, what)
		}
	}
}
