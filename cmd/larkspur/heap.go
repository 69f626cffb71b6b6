package main

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// ballast is never touched, so it takes no memory. It only keeps the runtime from returning the warmed pages.
var ballast []byte

// warmHeap has the system back that many bytes of heap before any load arrives. On a virtual machine a page's first
// touch can take 100 µs, so a role whose heap grew under load would stall for whole deadlines in its first seconds.
// The garbage is how many of them it lets fill between collections. The runtime returns those that neither that nor live data needs.
// Call it once: a second call would free the first ballast, whose cold pages would then be the first to be used.
func warmHeap(size, garbage int) {
	ballast = make([]byte, garbage)
	// If one of its pages has been used before, the runtime clears them all, and the system then backs them.
	_ = unix.Madvise(ballast, unix.MADV_DONTNEED) // it fails only with larger pages than the runtime's
	pages := make([]byte, size)
	// Huge pages save a dispatcher 4% of its time in address translation. A kernel without them refuses, which is fine.
	_ = unix.Madvise(pages, unix.MADV_HUGEPAGE)
	for i := 0; i < size; i += os.Getpagesize() {
		pages[i] = 1
	}
	// Those stay. But one that is returned in a quiet spell must come back in small pages: a huge one can take 20 ms.
	_ = unix.Madvise(pages, unix.MADV_NOHUGEPAGE)
	runtime.KeepAlive(pages)
	runtime.GC()
	runtime.KeepAlive(ballast)
}

// collectOnOtherCores is for a process that runs on one core. There a collection, and the sweep after it, keep the runtime
// from polling the network for 10 ms at a time. So until done, this lends the process more cores for each, and starts it
// after about that many bytes of garbage. The first comes at random, so that processes with like loads don't collect together.
func collectOnOtherCores(done <-chan struct{}, garbage uint64) {
	const cores, lookEvery = 4, 20 * time.Millisecond // the fewest at which the collector has one to itself
	debug.SetGCPercent(400)                           // the runtime's own collections are only a backstop
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(allocated)
	next := allocated[0].Value.Uint64() + garbage/2 + rand.Uint64N(garbage/2)
	for ticks := time.Tick(lookEvery); ; {
		select {
		case <-done:
			return
		case <-ticks:
		}
		metrics.Read(allocated)
		if allocated[0].Value.Uint64() >= next {
			runtime.GOMAXPROCS(cores)
			runtime.GC()
			runtime.GOMAXPROCS(1)
			next = allocated[0].Value.Uint64() + garbage
		}
	}
}
