package catalog

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTwoBatchesGiveTheWholeCurveOfAModelWithTheCatalogsShape(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		line := func() (c Curve) {
			fixed, each := time.Duration(1e5+random.IntN(1e7)), time.Duration(100+random.IntN(1e5))
			for _, n := range []int{1, 10, 100, 1000} {
				c = append(c, Point{n, fixed + time.Duration(n)*each})
			}
			return c
		}
		listed, own, size := line(), line(), 16+random.IntN(985)
		fitted := listed.Costing(listed.Fit(own[0], Point{size, own.Time(size)}))
		for _, p := range own {
			if got := fitted.Time(p.Products); math.Abs(got.Seconds()/p.Time.Seconds()-1) > 1e-3 {
				t.Fatalf("seed %d: %d products take %v, and the fitted curve says %v", seed, p.Products, p.Time, got)
			}
		}
	}
}

func TestASharedTypeMustTellVersionsApart(t *testing.T) {
	const server = "http://127.0.0.1:8000/v2/models/"
	for _, c := range []struct {
		Type
		good bool
	}{
		{Type{Start: []string{"serve", "{model}", "{version}"}, ModelURL: server + "{model}"}, true},
		{Type{Start: []string{"serve"}, ModelURL: server + "{model}/versions/{version}"}, true},
		{Type{Start: []string{"serve", "{model}.txt"}}, false},
		{Type{ModelURL: server + "{model}?sample_file={version}"}, false},
	} {
		if err := c.CheckSharedServer(); (err == nil) != c.good {
			t.Errorf("%v at %q: %v", c.Start, c.ModelURL, err)
		}
		if !slices.Equal(c.Running(SharedModels).Start, c.Start) {
			t.Errorf("%v was made out before a version was known", c.Start)
		}
	}
}
