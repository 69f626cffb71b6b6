package kernel

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAStreamKeepsItsBytesAndCallsHoweverItIsCut(t *testing.T) {
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 0))
		size := func() int { return 1 + r.IntN(1<<r.IntN(18)) }
		var from, to stream
		var want, got []byte
		calls := 0
		for step := 0; step < 200 || from.size+to.size > 0; step++ {
			switch choice := r.IntN(5); {
			case choice == 0 && step < 200:
				b := bytes.Repeat([]byte{byte(1 + step)}, size())
				from.tail(true).add(callsField, 1)
				from.write(b)
				want, calls = append(want, b...), calls+1
			case choice == 1 && step < 200:
				n := size()
				from.writeZeros(n)
				want = append(want, Zeros(n)...)
			case choice == 2:
				most := size()
				records, n := from.takeExactly(most)
				if n > most {
					t.Fatalf("seed %d: took %d of at most %d", seed, n, most)
				}
				to.append(records, n)
			default:
				records, _ := to.take(size())
				var read int
				got, read = expand(got, records)
				calls -= read
			}
		}
		if !bytes.Equal(got, want) || calls != 0 {
			t.Fatalf("seed %d: got %d bytes of %d, or other ones, and %d calls are missing", seed, len(got), len(want), calls)
		}
	}
}
