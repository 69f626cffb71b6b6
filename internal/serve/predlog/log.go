package predlog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"larkspur/internal/base/config"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/wire"
)

// MaxHeldBytes bounds the entries that are open, or wait for the writer. It is a second of 1,800 entries of 35 KB.
const MaxHeldBytes = 64 << 20

// Log is one dispatcher's prediction log. It is safe on any goroutine. A nil Log is one that is off.
type Log struct {
	share     float64
	threshold uint64 // the highest start of a hash that is sampled
	snapshot  atomic.Pointer[config.Snapshot]
	held      atomic.Int64 // bytes

	mu      sync.Mutex
	ended   []*Entry
	counts  config.Logged // since the last summary
	dropped uint64        // ever
}

// New returns a log of that share of the queries.
func New(share float64) (*Log, error) {
	if !(share > 0 && share <= 1) {
		return nil, fmt.Errorf("the share of queries to log must be above 0 and at most 1, and this one is %v", share)
	}
	l := &Log{share: share, threshold: math.MaxUint64}
	if share < 1 {
		l.threshold = uint64(math.Ldexp(share, 64))
	}
	return l, nil
}

// Share is the share of the queries that are sampled.
func (l *Log) Share() float64 { return l.share }

// Use takes each version of the cluster's configuration.
func (l *Log) Use(snapshot *config.Snapshot) {
	if l != nil {
		l.snapshot.Store(snapshot)
	}
}

// Samples reports whether the query with that ID belongs in the log. An ID that is only a number has a key and no digest.
func (l *Log) Samples(key uint64, id *wire.Digest) bool { return l != nil && l.samples(key, id) }

func (l *Log) samples(key uint64, id *wire.Digest) bool {
	return cmp.Or(binary.BigEndian.Uint64(id[:]), key) <= l.threshold
}

// reserve counts that many more bytes as held, if there is room.
func (l *Log) reserve(bytes int) bool {
	if l.held.Add(int64(bytes)) > memory.Bound[int64](MaxHeldBytes) {
		l.held.Add(int64(-bytes))
		return false
	}
	return true
}

// Held is the bytes that the entries take, until the writer releases them.
func (l *Log) Held() int64 { return l.held.Load() }

// Take returns the entries that have ended since the last call. The writer must Release each, and Count it.
func (l *Log) Take() []*Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	ended := l.ended
	l.ended = nil
	return ended
}

// Count notes what has become of some entries.
func (l *Log) Count(counts config.Logged) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts.Add(counts)
	l.dropped += counts.NoMemory + counts.Failed
}

// Dropped is how many rows have been dropped since the log began.
func (l *Log) Dropped() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.dropped
}

// TakeCounts returns what has been counted since the last call.
func (l *Log) TakeCounts() (counts config.Logged) {
	if l == nil {
		return counts
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	counts, l.counts = l.counts, counts
	return counts
}
