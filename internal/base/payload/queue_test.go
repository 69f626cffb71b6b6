package payload

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAQueueGivesBackWhatItWasGivenAndLeaksNothing(t *testing.T) {
	w := Watch()
	defer w.Stop()
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var q Queue
	var want []byte
	for range 3000 {
		size := random.IntN(1 << random.IntN(16))
		switch random.IntN(4) {
		case 0:
			r := New(size)
			_, _ = source.Read(r.Bytes())
			want = append(want, r.Bytes()...)
			q.Add(r)
		case 1:
			n := min(len(want), 3*size)
			q.Discard(n)
			want = want[n:]
		default:
			b := q.Extend(size)
			_, _ = source.Read(b)
			want = append(want, b...)
		}
		rest := want
		for r := range q.Pieces {
			if r.Len() == 0 || !bytes.HasPrefix(rest, r.Bytes()) {
				t.Fatalf("a piece of %d bytes is wrong", r.Len())
			}
			rest = rest[r.Len():]
		}
		if len(rest) > 0 || q.Len() != len(want) {
			t.Fatalf("%d bytes are missing, and Len is %d of %d", len(rest), q.Len(), len(want))
		}
	}
	q.Clear()
	if held := w.Held(); len(held) > 0 {
		t.Fatalf("an empty queue holds %q", held)
	}
}
