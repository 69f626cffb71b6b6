package payload

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
)

func TestEachSizeGetsTheSmallestClassThatHoldsIt(t *testing.T) {
	lastClass, lastRounded := classOf(1)
	for size := 2; size <= 1<<largestBits; size += 1 + size/1000 {
		class, rounded := classOf(size)
		same := class == lastClass && rounded == lastRounded
		next := class == lastClass+1 && size > lastRounded
		if (!same && !next) || rounded < size || rounded > max(1<<smallestBits, size*5/4) || class >= classes {
			t.Fatalf("%d bytes got class %d of %d, after class %d of %d", size, class, rounded, lastClass, lastRounded)
		}
		lastClass, lastRounded = class, rounded
	}
}

func TestOnlyTheLastReleasePoisonsABuffer(t *testing.T) {
	whole := Copy([]byte("header and rows"))
	rows := whole.Share(whole.Bytes()[11:])
	whole.Release()
	late := rows.Bytes()
	if string(late) != "rows" {
		t.Fatalf("a shared part reads %q", late)
	}
	rows.Release()
	if !bytes.Equal(late, bytes.Repeat([]byte{Poison}, 4)) || rows.Len() != 0 {
		t.Fatalf("a released part reads %q", late)
	}
}

func TestMisuseIsCaught(t *testing.T) {
	inUse := large.inUse
	defer func() { large.inUse = inUse }() // misused buffers never come back
	stale := func() Ref {
		r := New(1 << 20)
		moved := r
		moved.Release()
		New(1 << 20) // the buffer has a new owner
		return r
	}
	for name, misuse := range map[string]func(){
		"a second release":        func() { r := stale(); r.Release() },
		"a share after a release": func() { r := stale(); r.Share(r.Bytes()) },
		"a share of other bytes":  func() { New(8).Share(make([]byte, 8)) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("it did not panic")
				}
			}()
			misuse()
		})
	}
}

func TestThePoolIsBoundedAndFollowsTheSizesInUse(t *testing.T) {
	var burst []Ref
	for range 100 {
		burst = append(burst, New(1<<20))
	}
	for i := range burst {
		burst[i].Release()
	}
	allocations := testing.AllocsPerRun(10, func() {
		r := New(3 << 20)
		r.Release()
	})
	if large.bytes > MaxIdleBytes || allocations > 0 {
		t.Fatalf("%d bytes are idle, and a new size takes %v allocations", large.bytes, allocations)
	}
}

func TestAWatcherNamesWhoLeaked(t *testing.T) {
	w := Watch()
	defer w.Stop()
	returned, leaked := New(100), New(1000)
	returned.Release()
	if held := w.Held(); len(held) != 1 || !strings.Contains(held[0], t.Name()) {
		t.Fatalf("held: %q", held)
	}
	leaked.Release()
}

func TestSharedBytesStayWholeAcrossGoroutines(t *testing.T) {
	parts := make(chan Ref, 64)
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for r := range parts {
				if b := r.Bytes(); b[0] == Poison || bytes.Count(b, b[:1]) != len(b) {
					t.Error("a part changed while it was held")
				}
				r.Release()
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 2000 {
		r := Copy(bytes.Repeat([]byte{byte(i % 100)}, 1+random.IntN(40_000)))
		for range 3 {
			parts <- r.Share(r.Bytes()[random.IntN(r.Len()):])
		}
		r.Release()
	}
	close(parts)
	readers.Wait()
}
