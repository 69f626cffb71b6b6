package wire_test

import (
	"bytes"
	"testing"
	"time"

	"larkspur/internal/base/wire"
)

func keptBack(n uint64) wire.Query {
	return wire.Query{
		Tag: n, Key: 7 * n, Digest: wire.DigestOf(string(rune(n))), Attempt: uint32(2 * n), Deadline: 64 * time.Millisecond, ModelVersion: 9,
		Back: wire.WayBack{Usual: 1, Margin: 2}, Spill: 3, KeptBack: wire.ShortOfCPU, Rows: wire.Rows{Shopper: 5 * n, Count: int(n)},
	}
}

func TestABundleTakesLikeQueriesAndDatesThemByTheOldest(t *testing.T) {
	const at = time.Hour
	var b wire.Bundle
	first, other := keptBack(1), keptBack(2)
	other.ModelVersion++
	b.Add(&first, at, at)
	if b.Add(&other, at, at) || b.Add(&first, at+2*time.Millisecond, at) || b.Add(&first, at, at-2*time.Millisecond) {
		t.Fatal("it took a query of another model, or of another age")
	}
	for n := uint64(2); b.Add(new(keptBack(n)), at-time.Duration(n), at-2*time.Duration(n)); n++ {
	}
	var c capture
	b.Send(&c, 0)
	if err := b.Parse(c.body); err != nil || b.Len() != wire.MaxBundled {
		t.Fatalf("%d queries: %v", b.Len(), err)
	}
	got, alone := b.Common(), capture{}
	for i := range b.Len() {
		want := keptBack(uint64(i + 1))
		want.Due, want.Sent = at-wire.MaxBundled, at-2*wire.MaxBundled
		b.Read(i, &got)
		got.Send(&c, 0)
		want.Send(&alone, 0)
		if !bytes.Equal(c.body, alone.body) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
}

func FuzzBundle(f *testing.F) {
	var b wire.Bundle
	var c capture
	b.Add(new(keptBack(1)), 1, 1)
	b.Send(&c, 0)
	f.Add(c.body)
	(&wire.Refusals{Cause: []byte("full"), Tags: make(wire.Won, 16)}).Send(&c)
	f.Add(c.body)
	f.Fuzz(func(t *testing.T, body []byte) {
		var c capture
		if b := new(wire.Bundle); b.Parse(body) == nil {
			b.Read(b.Len()-1, new(wire.Query))
			b.Send(&c, 0)
		} else if r := new(wire.Refusals); r.Parse(body) == nil {
			r.Send(&c)
		}
		if c.body != nil && !bytes.Equal(c.body, body) {
			t.Fatalf("read %x, wrote %x", body, c.body)
		}
	})
}
