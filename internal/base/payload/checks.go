package payload

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// PoisonVariable is the environment variable that, if it is 1, has a buffer overwritten as it returns to the pool. Bytes that
// are read too late are then plainly wrong. It is off in a serving process, where it would cost a pass over every payload
// (journal/transport.md). A test turns it on, for the programs that it starts too, unless it is 0, as a benchmark wants.
const PoisonVariable = "LARKSPUR_POISON"

// Poison is the byte that fills a released buffer. Four of them are a float32 of about 3e+38.
const Poison = 0x7f

var poisoning = wantsPoison()

func wantsPoison() bool {
	if _, set := os.LookupEnv(PoisonVariable); !set && isTest() {
		_ = os.Setenv(PoisonVariable, "1") // it fails only for a bad name
	}
	return os.Getenv(PoisonVariable) == "1"
}

// isTest stands in for testing.Testing, whose package the product doesn't link.
func isTest() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && strings.HasSuffix(info.Path, ".test")
}

func poison(b []byte) {
	b[0] = Poison
	for n := 1; n < len(b); n *= 2 {
		copy(b[n:], b[:n])
	}
}

// Watcher finds leaks for a test. It sees the whole process, so the test must not run in parallel with another.
type Watcher struct {
	mu   sync.Mutex
	held map[*buffer][]uintptr // who took each buffer
}

var watcher atomic.Pointer[Watcher]

// Watch notes every buffer that is taken from now until Stop.
func Watch() *Watcher {
	w := &Watcher{held: map[*buffer][]uintptr{}}
	watcher.Store(w)
	return w
}

// Stop ends the watch.
func (w *Watcher) Stop() { watcher.CompareAndSwap(w, nil) }

// Held describes the watched buffers that still have a reference: their sizes, and the calls that took them.
func (w *Watcher) Held() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	var held []string
	for b, callers := range w.held {
		var text strings.Builder
		fmt.Fprintf(&text, "%d bytes", len(b.memory))
		for frames, more := runtime.CallersFrames(callers), true; more; {
			var f runtime.Frame
			f, more = frames.Next()
			fmt.Fprintf(&text, "\n\t%s:%d", f.Function, f.Line)
		}
		held = append(held, text.String())
	}
	slices.Sort(held)
	return held
}

func (w *Watcher) taken(b *buffer) {
	const skipped, depth = 3, 8 // Callers, taken and New say nothing
	callers := make([]uintptr, depth)
	callers = callers[:runtime.Callers(skipped, callers)]
	w.mu.Lock()
	defer w.mu.Unlock()
	w.held[b] = callers
}

func (w *Watcher) returned(b *buffer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.held, b)
}
