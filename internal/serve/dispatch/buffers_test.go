package dispatch

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestBuffersNeverOverlapAndAreAllCounted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var p buffers
		var open [][]byte
		for i, size := range rapid.SliceOfN(rapid.IntRange(0, 2<<largestShift), 1, 200).Draw(t, "sizes") {
			b := p.get(size)
			if len(b) != size {
				t.Fatalf("asked for %d bytes, and got %d", size, len(b))
			}
			copy(b, bytes.Repeat([]byte{byte(i)}, size))
			open = append(open, b)
			for len(open) > 0 && rapid.Bool().Draw(t, "put") {
				k := rapid.IntRange(0, len(open)-1).Draw(t, "which")
				p.put(&open[k])
				open = slices.Delete(open, k, k+1)
			}
		}
		seen, sum := map[byte]bool{}, 0
		for _, b := range open {
			sum += len(b)
			if len(b) > 0 {
				if seen[b[0]] || bytes.Count(b, b[:1]) != len(b) {
					t.Fatal("two open buffers share memory")
				}
				seen[b[0]] = true
			}
		}
		if p.bytes != sum {
			t.Fatalf("%d bytes are counted, and %d are in use", p.bytes, sum)
		}
	})
}

func TestSpareBuffersAreBounded(t *testing.T) {
	var p buffers
	burst := make([][]byte, 2*maxSpareBytes>>largestShift)
	for i := range burst {
		burst[i] = p.get(1 << largestShift)
	}
	for i := range burst {
		p.put(&burst[i])
	}
	if p.idle != maxSpareBytes {
		t.Errorf("%d bytes are kept after a burst", p.idle)
	}
}
