package stock

import (
	"math"
	"testing"
)

func TestSubsetsAreSmallAndLoadEveryGatewayAlike(t *testing.T) {
	const picks = 2000
	for _, c := range []struct{ callers, gateways int }{{1, 1}, {1, 5}, {4, 2}, {3, 16}, {32, 16}, {40, 11}, {7, 3}} {
		loads := make([]float64, c.gateways)
		for i := range c.callers {
			s, own := newSubset(i, c.callers, c.gateways), map[int]float64{}
			for range picks {
				own[s.next()] += 1.0 / picks
			}
			if len(own) > subsetSize+2+c.gateways/c.callers {
				t.Errorf("%+v: caller %d uses %d gateways", c, i, len(own))
			}
			for g := range loads {
				loads[g] += own[g]
				if math.Abs(own[g]-s.share(g)) > 0.01 {
					t.Errorf("%+v: caller %d gave gateway %d %.3f, and its share is %.3f", c, i, g, own[g], s.share(g))
				}
			}
		}
		for g, load := range loads {
			if fair := float64(c.callers) / float64(c.gateways); math.Abs(load/fair-1) > 0.02 {
				t.Errorf("%+v: gateway %d has %.3f of its fair load", c, g, load/fair)
			}
		}
	}
}
