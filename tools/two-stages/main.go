// Command two-stages checks the answers of the pipeline that run.sh serves against two direct calls, and times both.
// Each round sends one new list by each way in turn, so that they all meet the same noise.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

// These are as in run.sh.
const best, top = 100, 20

// ranked is a product of an answer.
type ranked struct {
	position int
	score    float64
}

// way ranks a list, and returns how long its calls took.
type way struct {
	name  string
	rank  func(ctx context.Context, inputs []oip.Tensor) ([]ranked, time.Duration, error)
	times []time.Duration
}

func main() {
	light, heavy := flag.String("light", "", "the first model's URL"), flag.String("heavy", "", "the second model's URL")
	cluster := flag.String("cluster", "", "a file with the output of `larkspur up --json`")
	products, rounds := flag.Int("products", 800, "in each list"), flag.Int("rounds", 300, "lists to send")
	deadline := flag.Duration("deadline", 5*time.Second, "of each query; by default a busy host meets it")
	flag.Parse()
	ctx := context.Background()
	ways, err := waysInto(ctx, *cluster, *deadline)
	if err == nil {
		err = compare(ctx, append([]*way{inTwoCalls("two direct calls", *light, *heavy, 0)}, ways...), *products, *rounds)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// compare takes the first way's answers for the right ones.
func compare(ctx context.Context, ways []*way, products, rounds int) error {
	const startWithin, settling, pause = 2 * time.Minute, 20, 5 * time.Millisecond
	random, began := rand.New(rand.NewPCG(uint64(time.Now().UnixNano()), 0)), time.Now()
	for round := -settling; round < rounds; round++ {
		inputs := draw(random, products)
		var want []ranked
		for _, w := range ways {
			time.Sleep(pause)
			got, took, err := w.rank(ctx, inputs)
			switch {
			case err != nil && round < 0 && time.Since(began) < startWithin:
				round = -settling
			case err != nil:
				return fmt.Errorf("%s: %w", w.name, err)
			case w == ways[0]:
				want = got
			case !slices.Equal(got, want):
				return fmt.Errorf("%s gives %v, and direct calls give %v", w.name, got, want)
			}
			if round >= 0 {
				w.times = append(w.times, took)
			}
		}
	}
	fmt.Printf("all %d answers equal those of direct calls, for %d products and the best %d\n", rounds*(len(ways)-1), products, best)
	for _, w := range ways {
		slices.Sort(w.times)
		at := func(w *way, share float64) float64 { return w.times[int(share*float64(rounds))].Seconds() * 1000 }
		fmt.Printf("%-28s median %5.2f ms (%+.2f)   99%% %5.2f ms\n", w.name, at(w, 0.5), at(w, 0.5)-at(ways[0], 0.5), at(w, 0.99))
	}
	return nil
}

// draw returns the first model's one input, and then the second's.
func draw(r *rand.Rand, n int) []oip.Tensor {
	normal := func() float32 { return float32(r.NormFloat64()) }
	return []oip.Tensor{
		filled("features", r.NormFloat64, n, 16), filled("dense", normal, n, 13), filled("sparse", func() int64 { return r.Int64N(1000) }, n, 8),
		filled("category", func() string { return []string{"books", "garden", "toys", "other"}[r.IntN(4)] }, n), filled("user", normal, 1, 16),
	}
}

func filled[T client.Element](name string, next func() T, shape ...int) oip.Tensor {
	size := 1
	for _, d := range shape {
		size *= d
	}
	values := make([]T, size)
	for i := range values {
		values[i] = next()
	}
	return client.NewTensor(name, values, shape...)
}

// inTwoCalls is a caller that runs the two stages itself. Only its two calls are timed, and not its sorting between them.
func inTwoCalls(name, light, heavy string, timeout time.Duration) *way {
	return &way{name: name, rank: func(ctx context.Context, inputs []oip.Tensor) ([]ranked, time.Duration, error) {
		first, lightTook, err := post(ctx, light, &oip.Request{Inputs: inputs[:1], Timeout: timeout})
		if err != nil {
			return nil, 0, err
		}
		var rows []uint16
		for _, p := range bestOf(&first.Outputs[0], nil, best) {
			rows = append(rows, uint16(p.position))
		}
		kept := slices.Clone(inputs[1:])
		for i := range kept[:len(kept)-1] { // the last is the shopper's
			kept[i] = kept[i].Take(nil, rows)
		}
		second, heavyTook, err := post(ctx, heavy, &oip.Request{Inputs: kept, Outputs: []string{"click"}, Timeout: timeout})
		if err != nil {
			return nil, 0, err
		}
		return bestOf(tensor.Find(second.Outputs, "click"), rows, top), lightTook + heavyTook, nil
	}}
}

// bestOf sorts the scores of some rows, or with nil, those of the whole list.
func bestOf(scores *oip.Tensor, rows []uint16, k int) (all []ranked) {
	for i := range scores.Len() {
		all = append(all, ranked{i, scores.Number(i)})
		if rows != nil {
			all[i].position = int(rows[i])
		}
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Or(cmp.Compare(b.score, a.score), a.position-b.position) })
	return all[:min(k, len(all))]
}
