package oipbackend

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"larkspur/internal/serve/oip"
)

func TestAnExampleShowsAReloadAndNoRandomness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, randomShare := range []float64{0, 0.05, 0.5, 1} {
			var e examples
			random, weight := rand.New(rand.NewPCG(1, 1)), float32(1)
			infer := func(*oip.Request) (*oip.Response, error) {
				score := weight * (1 + 1e-6*random.Float32())
				if random.Float64() < randomShare {
					score += random.Float32()
				}
				return &oip.Response{Outputs: []oip.Tensor{{Name: "y", Datatype: oip.Float32, Shape: []int64{1}, Raw: floats(nil, score)}}}, nil
			}
			showsReload := func() bool {
				time.Sleep(7 * time.Second)
				answer, _ := infer(nil)
				e.offer(new(oip.Request), answer, time.Now())
				return e.showReload(infer)
			}
			for range 1000 {
				if showsReload() {
					t.Fatalf("a model that is random in %v of its calls has lost its name", randomShare)
				}
			}
			weight++
			if randomShare == 0 && !showsReload() {
				t.Error("a reload was missed")
			}
		}
	})
}
