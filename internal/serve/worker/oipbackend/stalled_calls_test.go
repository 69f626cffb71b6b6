package oipbackend_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/serve/oip"
)

func TestCallsThatMetStallsGetNoPatientQueryRefused(t *testing.T) {
	for _, stall := range []time.Duration{40 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		for calls := 1; calls <= 4; calls++ {
			runInVirtualTime(t, fmt.Sprint("whole, ", calls, " of ", stall), func(t *testing.T) { burstAfterStalls(t, "", 1, calls, stall) })
			runInVirtualTime(t, fmt.Sprint("merged, ", calls, " of ", stall), func(t *testing.T) { burstAfterStalls(t, "?per_row=*", 500, calls, stall) })
		}
	}
}

// burstAfterStalls has some calls in a row meet a stall, and then sends a burst of queries of that many rows.
func burstAfterStalls(t *testing.T, declared string, rows, calls int, stall time.Duration) {
	const stalled, burst = -77, 100
	s := scaled(1)
	s.before = func(_ http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
		if r.Method == http.MethodPost && firsts(inputs)[0] == stalled {
			time.Sleep(stall)
		}
		return false
	}
	f := newFront(t, serve(t, s).url+declared).await(features(1, 1))
	for i := range 20 + calls {
		first := float32(1)
		if i >= 20 {
			first = stalled
		}
		if _, err := f.once(features(first, 1)); err != nil {
			t.Fatal(err)
		}
	}
	var failed atomic.Int64
	together(burst, func(int) {
		if _, err := f.once(features(1, rows)); err != nil && failed.Add(1) == 1 {
			t.Log(err)
		}
	})
	if n := failed.Load(); n > 0 {
		t.Errorf("%d of %d queries failed, with %v to spare", n, burst, patience)
	}
}
