package gateway

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func newTestMeter(t *testing.T, g *Gateway) *meter {
	m, f := g.newMeter(account{new(tenant), new(sender)})
	if f != nil {
		t.Fatal(f)
	}
	return &m
}

func TestABodyComesWholeAndIsCountedAsItArrives(t *testing.T) {
	for seed := range byte(100) {
		source := rand.NewChaCha8([32]byte{seed})
		r, g := rand.New(source), new(Gateway)
		sent := make([]byte, r.IntN(1<<r.IntN(23)))
		_, _ = source.Read(sent)
		declared, advanced := []int64{-1, int64(len(sent))}[r.IntN(2)], []int64{0, maxAdvanceBytes}[r.IntN(2)]
		g.advanced.Store(advanced)
		m := newTestMeter(t, g)
		m.expect(declared)
		for rest := sent; len(rest) > 0; {
			if held := g.held.Load(); held > 2*m.length+firstBufferBytes || held < m.length {
				t.Fatalf("seed %d: %d bytes have come, and count as %d", seed, m.length, held)
			}
			n := min(len(rest), 1+r.IntN(1<<r.IntN(18)))
			if f := m.add(rest[:n]); f != nil {
				t.Fatal(f)
			}
			rest = rest[n:]
		}
		body, f := m.assemble("")
		if f != nil || !bytes.Equal(body, sent) {
			t.Fatalf("seed %d: the body has changed: %v", seed, f)
		}
		if declared > 0 && advanced == 0 && !m.body.Contains(body) {
			t.Errorf("seed %d: the body was copied out of its buffer", seed)
		}
		m.release()
		if g.held.Load() != 0 || g.advanced.Load() != advanced {
			t.Errorf("seed %d: %d bytes are still held, and %d advanced", seed, g.held.Load(), g.advanced.Load()-advanced)
		}
	}
}

func TestDeclaredBodiesThatNeverComeTakeLittleMemoryAndNoRoom(t *testing.T) {
	g, taken := new(Gateway), 0
	for range 1000 {
		m := newTestMeter(t, g)
		m.expect(1 << 20)
		taken += m.body.Footprint()
	}
	if taken > maxAdvanceBytes || g.held.Load() > 0 {
		t.Errorf("they take %d bytes, and count as %d", taken, g.held.Load())
	}
}
