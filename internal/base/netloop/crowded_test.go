package netloop_test

import (
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

// Waits are counted in turns of a millisecond, so a busy host doesn't add to them.
func TestFullLoopsOnEveryCoreLetOtherGoroutinesRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = r.Close(), w.Close() }()
	var turns, written atomic.Int64
	for i := range 2 {
		l := start(t, node.Dispatcher, netloop.Options{})
		l.Post(func() {
			node.Every(l, 0, func() {
				for began := time.Now(); time.Since(began) < time.Millisecond; {
				}
				if i == 0 && turns.Add(1) > 20 && written.CompareAndSwap(0, turns.Load()) {
					_, _ = w.Write([]byte{0})
				}
			})
		})
	}
	var waits []int64
	for range 11 {
		_, _ = r.Read(make([]byte, 1))
		waits = append(waits, turns.Load()-written.Load())
		turns.Store(0)
		written.Store(0)
	}
	slices.Sort(waits)
	if waits[7] > 150 {
		t.Errorf("a goroutine whose descriptor was ready waited for %v turns", waits)
	}
}
