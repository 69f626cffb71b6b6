package delay

import (
	"math/bits"
	"time"
)

const (
	// tailUnit and tailBits give buckets that are an eighth of their value wide, from 2 ms up to 16 s.
	tailUnit, tailBits, tailBuckets = 250 * time.Microsecond, 3, 112
	// minTailSamples is how many samples it takes to have a few in the slowest hundredth.
	minTailSamples = 300
)

// Tail is a fading histogram of the delays of many paths, for the rare ones that a Path ignores.
type Tail struct {
	counts [tailBuckets]float32
	fresh  bool // a sample has come since the last Fade
}

// Observe adds a sample.
func (t *Tail) Observe(d time.Duration) {
	v := uint64(max(d, 0) / tailUnit)
	shift := max(0, bits.Len64(v)-tailBits-1)
	t.counts[min(shift<<tailBits+int(v>>shift), tailBuckets-1)]++
	t.fresh = true
}

// Fade multiplies the weight of every sample so far by keep, or by less if they would weigh over maxSamples together.
// Only new samples displace old ones: hosts that stalled before a pause in the load will stall after it.
func (t *Tail) Fade(keep, maxSamples float64) {
	if !t.fresh && t.total() >= minTailSamples {
		return
	}
	t.fresh = false
	keep = min(keep, maxSamples/float64(max(1, t.total())))
	for i := range t.counts {
		t.counts[i] *= float32(keep)
	}
}

func (t *Tail) total() (total float32) {
	for _, n := range t.counts {
		total += n
	}
	return total
}

// Quantile returns the delay that a share of the samples stayed within, rounded down, or 0 if there are too few.
func (t *Tail) Quantile(share float64) time.Duration {
	total, seen := t.total(), float32(0)
	for bucket, n := range t.counts {
		seen += n
		if total >= minTailSamples && seen >= float32(share)*total {
			shift := max(0, bucket>>tailBits-1)
			return time.Duration(bucket-shift<<tailBits) << shift * tailUnit
		}
	}
	return 0
}
