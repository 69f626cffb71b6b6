package config

import (
	"slices"
	"time"
)

// Latencies counts one model version's predictions by their latency. A summary may have a thousand, so each bucket is two of
// LatencyBucket's, and the empty ones at both ends are left out.
type Latencies struct {
	First  uint8    `json:"first"`
	Counts []uint64 `json:"counts"`
}

// Observe counts one prediction.
func (l *Latencies) Observe(took time.Duration) {
	l.add(uint8(LatencyBucket(min(took, time.Hour))/2), 1)
}

func (l *Latencies) add(bucket uint8, n uint64) {
	if len(l.Counts) == 0 {
		l.First = bucket
	} else if bucket < l.First {
		l.Counts = slices.Concat(make([]uint64, l.First-bucket), l.Counts)
		l.First = bucket
	}
	for len(l.Counts) <= int(bucket-l.First) {
		l.Counts = append(l.Counts, 0)
	}
	l.Counts[bucket-l.First] += n
}

// Add adds the counts of another.
func (l *Latencies) Add(other Latencies) {
	for i, n := range other.Counts {
		l.add(other.First+uint8(i), n)
	}
}

// Quantile is rounded up by at most an eighth, or half a millisecond. It is 0 if nothing has been counted.
func (l *Latencies) Quantile(q float64) time.Duration {
	if i := QuantileBucket(l.Counts, q); i >= 0 {
		return LatencyBound(2*(int(l.First)+i) + 1)
	}
	return 0
}
