package config

import (
	"time"

	"larkspur/internal/base/wire"
)

// hopZoom makes a hop's buckets that many times finer than a latency's, since a hop often takes under a millisecond.
// They are 31 µs wide at first, and at most 1/16 of their value from 0.5 ms up.
const hopZoom = 8

// HopTimes has a histogram for each wire.Hop.
type HopTimes [wire.Hops]Histogram

// Observe counts the hops that one query made.
func (h *HopTimes) Observe(hops *[wire.Hops]time.Duration) {
	for i, d := range hops {
		if d >= 0 {
			h[i].count(LatencyBucket(d*hopZoom), 1)
		}
	}
}

// Add adds other counts.
func (h *HopTimes) Add(o *HopTimes) {
	for i := range o {
		for bucket, n := range o[i] {
			h[i].count(bucket, n)
		}
	}
}

// Histogram counts a hop's times by bucket, without trailing zeros.
type Histogram []uint64

func (h *Histogram) count(bucket int, n uint64) {
	if missing := bucket + 1 - len(*h); missing > 0 {
		*h = append(*h, make([]uint64, missing)...)
	}
	(*h)[bucket] += n
}

// HopBound returns the upper edge of a Histogram's bucket.
func HopBound(bucket int) time.Duration { return LatencyBound(bucket) / hopZoom }

// QuantileMS returns the upper edge, in milliseconds, of the bucket that holds a quantile. For the first it returns 0.
func (h Histogram) QuantileMS(q float64) float64 {
	if bucket := QuantileBucket(h, q); bucket > 0 {
		return float64(HopBound(bucket)/time.Microsecond) / 1000
	}
	return 0
}

// QuantileBucket returns the bucket that holds a quantile, or -1 if all are empty.
func QuantileBucket(buckets []uint64, q float64) int {
	var total, seen uint64
	for _, n := range buckets {
		total += n
	}
	for bucket, n := range buckets {
		seen += n
		if n > 0 && float64(seen) >= q*float64(total) {
			return bucket
		}
	}
	return -1
}
