package oipbackend_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"larkspur/internal/serve/oip"
	"larkspur/lab/tiny"
)

// lastWords is how a server answers the call that breaks it, and later ones.
type lastWords struct {
	status        int
	during, after string
	saysReady     bool
}

// twoThatGoAway returns a pool of two, whose servers break under a first feature of -7.
func twoThatGoAway(t *testing.T, says lastWords) (_ *front, gone *atomic.Int64) {
	return someThatGoAway(t, 2, 2, says)
}

// someThatGoAway returns a pool in which up to most servers do so.
func someThatGoAway(t *testing.T, servers, most int64, says lastWords) (_ *front, gone *atomic.Int64) {
	var used atomic.Int64
	var urls []string
	gone = new(atomic.Int64)
	for range servers {
		var away, tried atomic.Bool
		s := scaled(1)
		s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			text := says.after
			if r.Method == http.MethodPost && firsts(inputs)[0] == 1 && !tried.Swap(true) {
				used.Add(1)
			} else if r.Method == http.MethodPost && firsts(inputs)[0] == -7 && gone.Load() < most && !away.Swap(true) {
				gone.Add(1)
				text = says.during
			}
			fails := away.Load() && (r.Method == http.MethodPost || !says.saysReady)
			if fails {
				http.Error(w, text, says.status)
			}
			return fails
		}
		urls = append(urls, serve(t, s).url)
	}
	f := newBriskFront(t, urls...)
	tiny.Eventually(t, "all serve", func() bool {
		together(20, func(int) { _, _ = f.own(features(1, 1)) })
		return used.Load() == servers
	})
	return f, gone
}

func TestAFatalQueryLeavesOneOfTwoServersWhateverTheyThenSay(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]lastWords{
		"a proxy tells of the reset": {http.StatusServiceUnavailable, "reset before headers", "no healthy upstream", false},
		"a proxy has one text":       {http.StatusServiceUnavailable, "no server", "no server", false},
		"404 to every call":          {http.StatusNotFound, "no device", "no device", true},
		"503 to every call":          {http.StatusServiceUnavailable, "no device", "no device", true},
		"400 to every call":          {http.StatusBadRequest, "device-side assert", "device-side assert", true},
		"500 to every call":          {http.StatusInternalServerError, "device-side assert", "device-side assert", true},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			f, gone := twoThatGoAway(t, s)
			_, err := f.once(features(-7, 1))
			if err == nil || gone.Load() != 1 {
				t.Errorf("it got %v, and %d servers died", err, gone.Load())
			}
		})
	}
}

func TestAQueryThatADrainingServerTurnsAwayGoesToAnotherWhileTwoAreLeft(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		f, gone := someThatGoAway(t, 3, 1, lastWords{http.StatusServiceUnavailable, "shutting down", "shutting down", false})
		r, err := f.once(features(-7, 1))
		f.expect("the query", scoresOf([]float32{-7}), r.Outputs, err)
		if gone.Load() != 1 {
			t.Error("no server turned it away")
		}
	})
}
