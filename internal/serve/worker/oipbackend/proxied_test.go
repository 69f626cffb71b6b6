package oipbackend_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"larkspur/internal/serve/oip"
	"larkspur/lab/calm"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

// twoThatSay503 returns a pool of two, in which up to most servers go away under a first feature of -7. That call gets
// one text, and later ones another.
func twoThatSay503(t *testing.T, most int64, during, after string) (_ *front, gone *atomic.Int64) {
	var used, calls atomic.Int64
	var urls []string
	gone = new(atomic.Int64)
	for range 2 {
		var away, tried atomic.Bool
		s := scaled(1)
		s.before = func(w http.ResponseWriter, r *http.Request, inputs []oip.Tensor) bool {
			text := after
			if r.Method == http.MethodPost && firsts(inputs)[0] == 1 && !tried.Swap(true) {
				used.Add(1)
			} else if r.Method == http.MethodPost && firsts(inputs)[0] == -7 && gone.Load() < most && !away.Swap(true) {
				gone.Add(1)
				text = during
			}
			if away.Load() {
				http.Error(w, fmt.Sprint(strings.ReplaceAll(text, "$ID", rand.Text()), ", call ", calls.Add(1)), http.StatusServiceUnavailable)
			}
			return away.Load()
		}
		urls = append(urls, serve(t, s).url)
	}
	f := newBriskFront(t, urls...)
	tiny.Eventually(t, "both serve", func() bool {
		together(20, func(int) { _, _ = f.own(features(1, 1)) })
		return used.Load() == 2
	})
	return f, gone
}

func TestAFatalQueryBehindAProxyThatTellsOfTheResetLeavesOneOfTwoServers(t *testing.T) {
	long.Test(t)
	t.Parallel()
	calm.Replay(t, func(t *testing.T) {
		f, gone := twoThatSay503(t, 2, "reset before headers: connection termination", "no healthy upstream")
		calm.Await()
		span := calm.Begin()
		_, err := f.once(features(-7, 1))
		span.Allow(t, tiny.Deadline/2) // which makes a machine silent
		if err == nil || gone.Load() != 1 {
			t.Errorf("it got %v, and %d servers died", err, gone.Load())
		}
	})
}

func TestAQueryThatADrainingServerTurnsAwayGoesToTheLastServer(t *testing.T) {
	t.Parallel()
	calm.Replay(t, func(t *testing.T) {
		f, _ := twoThatSay503(t, 1, "shutting down", "shutting down")
		calm.Await()
		span := calm.Begin()
		r, err := f.once(features(-7, 1))
		span.Allow(t, 0)
		f.expect("the query", scoresOf([]float32{-7}), r.Outputs, err)
	})
}

func TestADrainIsNoCrashThoughEachTextHasAnIDOfItsOwn(t *testing.T) {
	t.Parallel()
	calm.Replay(t, func(t *testing.T) {
		f, _ := twoThatSay503(t, 1, "shutting down ($ID)", "shutting down ($ID)")
		calm.Await()
		span := calm.Begin()
		r, err := f.once(features(-7, 1))
		span.Allow(t, 0)
		f.expect("the query", scoresOf([]float32{-7}), r.Outputs, err)
	})
}
