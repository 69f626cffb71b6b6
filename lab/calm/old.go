package calm

import "time"

// Disturbed reports whether stalls took 150 ms of the span and the Aftermath before it.
func (s Span) Disturbed() bool { return s.WithAftermath().Lost() > 150*time.Millisecond }

// Try returns an attempt's result. It makes another only if the host has stalled, and the result is one that a stall explains.
func Try[R any](attempt func() (result R, explained bool)) R {
	for {
		span := Begin()
		if result, explained := attempt(); !explained || !span.Disturbed() {
			return result
		}
	}
}

// Await starts the witness.
func Await() { Begin() }
