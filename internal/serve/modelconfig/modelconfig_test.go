package modelconfig

import (
	"slices"
	"testing"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/virtual"
)

func TestManyCallersShareOneQuestionAndEachIsAnsweredOnce(t *testing.T) {
	world := virtual.NewWorld(1)
	attempts, got := map[uint64][]int{}, map[string]int{}
	f := NewFetcher(world.Start(node.Peer{Role: node.Dispatcher, Name: "d"}), func(key uint64, attempt int) {
		attempts[key] = append(attempts[key], attempt)
	})
	get := func(key uint64, times int) {
		for range times {
			f.Get(key, func(stated string, ok bool) {
				if !ok {
					stated = "failed"
				}
				got[stated]++
			})
		}
	}
	get(1, 100)
	get(2, maxWaiting) // nobody answers, and 100 find no room
	world.RunFor(askEvery * 3 / 2)
	f.Hear(wire.ModelConfig{Key: 1, Stated: "one"})
	f.Hear(wire.ModelConfig{Key: 1, Stated: "a late answer"})
	f.Hear(wire.ModelConfig{Key: 3, Stated: "unasked"})
	get(1, 1)
	if !slices.Equal(attempts[1], []int{0, 1}) || got["one"] != 101 || got["failed"] != 100 {
		t.Fatalf("attempts %v, answers %v", attempts, got)
	}
	world.RunFor(Patience + askEvery)
	if got["failed"] != maxWaiting || len(got) != 2 || len(f.entries) != 0 || f.waiting != 0 {
		t.Errorf("answers %v, with %d entries and %d callers left", got, len(f.entries), f.waiting)
	}
}
