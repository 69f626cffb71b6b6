// Package memory keeps a role within its process's memory limit: with a part of the memory that its bounds were chosen for,
// a role has that same part of each bound (journal/memory-limits.md).
//
// Only a role's own process calls KeepTo. So the Go client in a caller's program, and the simulator, keep their whole bounds.
package memory

import (
	"fmt"
	"os"
	"runtime/debug"
	"sync/atomic"
)

// Need is the memory of one role, in bytes. With the zero value a role starts under any limit, and keeps its whole bounds.
type Need struct {
	Least int64 // it can't work with less
	Full  int64 // its bounds were chosen for this much
	Heap  int64 // if set, the collector works harder near this much, however high the limit is
}

// wholeParts is how finely a bound is divided.
const wholeParts = 1 << 10

// cutParts is how many of wholeParts each bound loses.
var cutParts atomic.Int64

// Bound returns what this process may hold of something, given what it may hold with no limit. That is a number of bytes, or
// of things that each take memory, such as connections.
func Bound[N int | int64](whole N) N {
	return whole - N(int64(whole)*cutParts.Load()/wholeParts)
}

// KeepTo fits every Bound, and the collector, to the process's limit. A role calls it before it holds anything.
func KeepTo(need Need) error {
	given := processLimit()
	cut, err := need.cutUnder(given)
	if err != nil {
		return err
	}
	cutParts.Store(cut)
	// Left alone, the collector lets garbage double whatever the bounds allow.
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(need.heapUnder(given))
	}
	return nil
}

func (n Need) cutUnder(l limit) (parts int64, _ error) {
	switch {
	case l.bytes < n.Least:
		return 0, fmt.Errorf("the memory limit is %d MiB (%s), and this role needs at least %d MiB", l.bytes>>20, l.source, n.Least>>20)
	case l.bytes >= n.Full:
		return 0, nil
	}
	return wholeParts - l.bytes*wholeParts/n.Full, nil
}

func (n Need) heapUnder(l limit) int64 {
	heap := int64(NoLimit)
	if l.bytes != NoLimit {
		heap = l.bytes / 5 * heapFifths
	}
	if n.Heap > 0 {
		heap = min(heap, n.Heap)
	}
	return heap
}
