package memory

import (
	"testing"

	"pgregory.net/rapid"
)

func TestTheLesserLimitCounts(t *testing.T) {
	for _, c := range []struct{ container, heap, want int64 }{
		{NoLimit, NoLimit, NoLimit}, {1000, NoLimit, 1000}, {NoLimit, 400, 500}, {1000, 400, 500}, {1000, 1000, 1000},
	} {
		if got := lesserLimit(c.container, c.heap).bytes; got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestABoundShrinksWithTheLimit(t *testing.T) {
	defer cutParts.Store(0)
	need := Need{Least: 512 << 20, Full: 1536 << 20, Heap: 1 << 30}
	rapid.Check(t, func(t *rapid.T) {
		given := limit{bytes: rapid.OneOf(rapid.Int64Range(400, 2000), rapid.Just[int64](NoLimit>>20)).Draw(t, "MiB") << 20}
		cut, err := need.cutUnder(given)
		if (err != nil) != (given.bytes < need.Least) {
			t.Fatalf("got %v", err)
		}
		if err != nil {
			return
		}
		cutParts.Store(cut)
		const whole = 256 << 20
		got, want := Bound[int64](whole), min(given.bytes, need.Full)/6
		if got > want || got < want*99/100 || (want == whole && got != whole) {
			t.Errorf("the bound is %d, want %d", got, want)
		}
		if heap := need.heapUnder(given); heap > need.Heap || heap >= given.bytes {
			t.Errorf("the heap may take %d", heap)
		}
	})
}
