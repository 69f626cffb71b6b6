//go:build linux

package memory

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ballast is never touched, so it takes no memory. It only spaces the collections of a small heap.
var ballast []byte

// Garbage may reach mostPercent of the heap, and of a large one only about mostGarbage.
const mostPercent, mostGarbage = 10, 40 << 20

// KeepHeapWarm is for a heap that has few pointers, is read at random, and may grow to about most bytes. It lays the heap out in huge pages, and until
// done has the system back them just ahead of their use, on another thread. So memory still follows the load, and growth stalls nothing.
// That takes a thousandth of most at once. A heap that outgrows it goes on in ordinary pages. See journal/smaller-registrars.md.
func KeepHeapWarm(done <-chan struct{}, most int64) {
	const piece, garbage = 16 << 20, 64 << 20
	ballast = make([]byte, min(garbage, most/2))
	_ = unix.Madvise(ballast, unix.MADV_DONTNEED) // the runtime may have cleared it
	debug.SetGCPercent(-1)
	// The runtime would clear, and so touch, the whole of one allocation that began in used memory.
	pieces := make([][]byte, most/piece)
	starts := make([]uintptr, len(pieces))
	for i := range pieces {
		pieces[i] = make([]byte, piece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // only advice
		starts[i] = uintptr(unsafe.Pointer(&pieces[i][0]))
	}
	runtime.KeepAlive(pieces)
	debug.SetGCPercent(mostPercent)
	debug.FreeOSMemory() // the runtime now takes them for unbacked, and so leaves alone those that are backed behind its back
	go backAhead(done, starts, piece)
}

// backAhead backs the pieces in turn, as the heap comes near them, and paces the collector. The runtime always uses the lowest addresses that are free.
func backAhead(done <-chan struct{}, starts []uintptr, piece int64) {
	const lookEvery, leastLead, leadLasts = 100 * time.Millisecond, 24 << 20, 5 // looks
	classes := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	size := func() (bytes int64) {
		metrics.Read(classes)
		for _, c := range classes {
			bytes += int64(c.Value.Uint64())
		}
		return bytes
	}
	first, next, percent := size(), 0, int64(mostPercent)
	for had, ticks := first, time.Tick(lookEvery); ; {
		has := size()
		if fitting := min(max(100*mostGarbage/has, 1), mostPercent); fitting != percent {
			percent = fitting
			debug.SetGCPercent(int(percent))
		}
		for lead := leastLead + min(max(leadLasts*(has-had), 0), 2*piece); next < len(starts) && int64(next)*piece < has-first+lead; next++ {
			// This changes no byte. A kernel before 5.14 refuses, and then backs each page as it is first used.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, starts[next], uintptr(piece), unix.MADV_POPULATE_WRITE)
		}
		had = has
		select {
		case <-done:
			return
		case <-ticks:
		}
	}
}
