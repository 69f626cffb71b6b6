package load

import (
	"math"
	"math/rand/v2"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/lab/scenario"
)

// mix draws a class and a size together.
type mix struct {
	at     time.Duration // when it comes into force
	shapes []shape
	// guide maps the top bits of a draw to the first shape that it can be, which saves a search.
	guide [1 << guideBits]int32
}

const guideBits = 10

type shape struct {
	upTo     uint64 // the highest draw that gives it
	deadline time.Duration
	size     uint16
	least    uint16 // as in wire.Query
	class    uint8
}

func newMix(at time.Duration, classes []catalog.Class) *mix {
	m, sum := &mix{at: at}, 0.0
	for i, c := range classes {
		for _, s := range c.Sizes {
			if weight := c.Share * s.Weight; weight > 0 {
				sum += weight
				next := shape{upTo: uint64(min(sum, 1)*(1<<63-1024)) << 1, deadline: c.Deadline, size: uint16(s.Products), class: uint8(i)}
				if c.MayDrop > 0 {
					next.least = uint16(c.LeastScored(s.Products))
				}
				m.shapes = append(m.shapes, next)
			}
		}
	}
	m.shapes[len(m.shapes)-1].upTo = math.MaxUint64
	next := int32(0)
	for i := range m.guide {
		for m.shapes[next].upTo < uint64(i)<<(64-guideBits) {
			next++
		}
		m.guide[i] = next
	}
	return m
}

func (m *mix) pick(draw uint64) *shape {
	i := m.guide[draw>>(64-guideBits)]
	for m.shapes[i].upTo < draw {
		i++
	}
	return &m.shapes[i]
}

// zipf draws from a population too large for a table, by Hörmann and Derflinger's rejection-inversion.
// The standard library's needs an exponent above 1, and the usual one here is exactly 1.
type zipf struct {
	count, s  float64
	low, high float64 // the range of area
}

func newZipf(p scenario.Population) zipf {
	z := zipf{count: float64(p.Count), s: p.Zipf}
	z.low, z.high = z.area(1.5)-1, z.area(z.count+0.5)
	return z
}

// area is the integral of x^-s from 1 to x.
func (z *zipf) area(x float64) float64 {
	if z.s == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.s)*math.Log(x)) / (1 - z.s)
}

func (z *zipf) inverse(area float64) float64 {
	if z.s == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(-1, (1-z.s)*area)) / (1 - z.s))
}

// draw returns a member, counted from 1.
func (z *zipf) draw(r *rand.Rand) uint64 {
	for {
		area := z.low + r.Float64()*(z.high-z.low)
		x := z.inverse(area)
		k := min(max(math.Round(x), 1), z.count)
		if k <= x || area >= z.area(k+0.5)-math.Pow(k, -z.s) {
			return uint64(k)
		}
	}
}
