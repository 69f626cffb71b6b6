package oipbackend

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"larkspur/internal/base/wire"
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

func TestAReloadBeforeTheFirstRepeatIsNotTakenForRandomness(t *testing.T) {
	// Each gives the score of a call, by its number among all, and among those with its request.
	for name, c := range map[string]struct {
		score func(call, repeat int) int
		want  wire.Naming
	}{
		"a reload":            {func(call, _ int) int { return min(call, 1) }, wire.Doubted},
		"two reloads":         {func(call, _ int) int { return min(call, 1) + min(call/7, 1) }, wire.Doubted},
		"no change":           {func(int, int) int { return 1 }, wire.Named},
		"a cache":             {func(_, repeat int) int { return min(repeat, 1) }, wire.Named},
		"random now and then": {func(call, _ int) int { return min(call%20, 1) }, wire.Named},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := Model{unnamed: true, names: Names{Version: "7"}, namesake: new(namesake)}
			calls, repeats := 0, map[string]int{}
			scalar := func(name string, v int) oip.Tensor {
				return oip.Tensor{Name: name, Datatype: oip.Float32, Shape: []int64{1}, Raw: floats(nil, float32(v))}
			}
			infer := func(r *oip.Request) (*oip.Response, error) {
				asked := string(r.Inputs[0].Raw)
				outputs := []oip.Tensor{scalar("y", c.score(calls, repeats[asked])), scalar("call", calls)}
				calls++
				repeats[asked]++
				return &oip.Response{Outputs: outputs}, nil
			}
			for i := range 50 {
				time.Sleep(time.Second)
				r := &oip.Request{Inputs: []oip.Tensor{scalar("x", i)}}
				answer, _ := infer(r)
				m.namesake.examples.offer(r, answer, time.Now())
				m.namesake.replaced.CompareAndSwap(false, m.namesake.examples.showReload(infer))
				if got := m.naming(); got != c.want && (got == wire.Named || i > 20) {
					t.Fatalf("%s: after %d requests, the naming is %v", name, i+1, got)
				}
			}
		})
	}
}
