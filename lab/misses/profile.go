package misses

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// Profile sums the hops of timed predictions by their latency, in the buckets of config.LatencyBucket.
// A hop's own percentiles can't say which hop made the slowest queries slow, and this can.
type Profile map[int]Band

// Band sums the hops of some predictions.
type Band struct {
	Count uint64                   `json:"count"`
	Hops  [wire.Hops]time.Duration `json:"hops"`
}

func (b *Band) add(o Band) {
	b.Count += o.Count
	for hop, d := range o.Hops {
		b.Hops[hop] += max(0, d)
	}
}

func (p *Profile) add(bucket int, b Band) {
	if *p == nil {
		*p = Profile{}
	}
	sum := (*p)[bucket]
	sum.add(b)
	(*p)[bucket] = sum
}

func (p *Profile) observe(took time.Duration, hops *[wire.Hops]time.Duration) {
	p.add(config.LatencyBucket(took), Band{1, *hops})
}

// Slowest returns the mean hops of the slowest share of the predictions, or nil if there are none.
// Of the bucket in which that share ends, it takes the part that is needed.
func (p Profile) Slowest(share float64) []time.Duration {
	var total, last = 0.0, 0
	for bucket, b := range p {
		total, last = total+float64(b.Count), max(last, bucket)
	}
	if total == 0 {
		return nil
	}
	wanted, means := share*total, make([]time.Duration, wire.Hops)
	for bucket, left := last, wanted; bucket >= 0 && left > 0; bucket-- {
		if b := p[bucket]; b.Count > 0 {
			taken := min(left, float64(b.Count))
			for hop, sum := range b.Hops {
				means[hop] += time.Duration(float64(sum) / float64(b.Count) * taken / wanted)
			}
			left -= taken
		}
	}
	return means
}
