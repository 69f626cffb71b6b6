package lane_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/netloop/lane"
	"larkspur/lab/long"
)

const token, segment = 7, 1448

// end is one side of a connection, with what it has put on the way to the other.
type end struct {
	*lane.Lane
	t          *testing.T
	wrote, got []byte
	stream     []byte
	datagrams  [][]byte
	byDatagram int // writes
}

func newEnds(t *testing.T) (a, b *end) {
	return &end{Lane: lane.New(token, segment), t: t}, &end{Lane: lane.New(token, segment), t: t}
}

func (e *end) deliver(b []byte) { e.got = append(e.got, b...) }

// write sends as netloop does. Only a call may go by datagram.
func (e *end) write(now time.Duration, data []byte, call bool) {
	e.wrote = append(e.wrote, data...)
	if call && len(data) > 0 && e.Takes(len(data)) {
		e.byDatagram++
		e.datagrams = slices.AppendSeq(e.datagrams, slices.Chunk(e.Datagrams(now, nil, data), segment))
		return
	}
	if probe := e.Probe(now, nil); len(probe) > 0 {
		e.datagrams = append(e.datagrams, probe)
	}
	e.stream = e.Stream(now, e.stream, data)
}

func (e *end) readStream(now time.Duration, from *end, n int) {
	if err := e.FromStream(now, from.stream[:n], e.deliver); err != nil {
		e.t.Fatal(err)
	}
	from.stream = from.stream[n:]
}

// read takes everything that is on its way and passes, and answers a gap.
func (e *end) read(now time.Duration, from *end, passes func([]byte) bool) {
	for _, d := range from.datagrams {
		if passes(d) {
			e.FromDatagram(now, d, e.deliver)
		}
	}
	from.datagrams = nil
	e.readStream(now, from, len(from.stream))
	if e.Owes() {
		e.write(now, nil, false)
	}
}

func all([]byte) bool  { return true }
func none([]byte) bool { return false }

func beat(now time.Duration, a, b *end, passes func([]byte) bool) {
	a.write(now, []byte("beat"), false)
	b.read(now, a, passes)
	b.write(now, []byte("beat"), false)
	a.read(now, b, passes)
}

func TestTheStreamArrivesWholeWhateverHappensToDatagrams(t *testing.T) {
	long.Test(t)
	byDatagram := 0
	for seed := range uint64(300) {
		source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
		random, now := rand.New(source), time.Hour
		a, b := newEnds(t)
		loss, step := random.Float64()*random.Float64()/2, time.Millisecond<<random.IntN(12)
		for range 1500 {
			now += time.Duration(random.Int64N(int64(step)))
			if random.IntN(2) == 0 {
				a, b = b, a
			}
			switch n := len(a.datagrams); random.IntN(5) {
			case 0:
				data := make([]byte, random.IntN(2<<random.IntN(16)))
				_, _ = source.Read(data)
				a.write(now, data, random.IntN(5) > 0)
			case 1:
				b.readStream(now, a, random.IntN(len(a.stream)+1))
			case 2:
				b.read(now, a, func([]byte) bool { return random.Float64() > loss })
			default: // one out of turn, which may come again later
				if n > 0 {
					b.FromDatagram(now, a.datagrams[random.IntN(n)], b.deliver)
				}
			}
			if len(b.got) > len(a.wrote) {
				t.Fatalf("seed %d: more arrived than was written", seed)
			}
		}
		beat(now, a, b, none)
		if !bytes.Equal(a.wrote, b.got) || !bytes.Equal(b.wrote, a.got) {
			t.Fatalf("seed %d: %d and %d bytes were written, and %d and %d, or others, arrived", seed, len(a.wrote), len(b.wrote), len(b.got), len(a.got))
		}
		byDatagram += a.byDatagram + b.byDatagram
	}
	if byDatagram < 10_000 {
		t.Errorf("only %d writes went by datagram", byDatagram)
	}
}

// call sends a call and its result, and reports whether both arrived with no help from a beat.
func call(now time.Duration, a, b *end, passes func([]byte) bool) bool {
	a.write(now, make([]byte, 3000), true)
	b.read(now, a, passes)
	b.write(now, make([]byte, 3000), true)
	a.read(now, b, passes)
	return len(b.got) == len(a.wrote) && len(a.got) == len(b.wrote)
}

func TestWhatAPathCosts(t *testing.T) {
	long.Test(t)
	const calls, gap = 20_000, 50 * time.Millisecond
	random, now := rand.New(rand.NewPCG(1, 2)), time.Duration(0)
	for name, c := range map[string]struct {
		passes                      func([]byte) bool
		maxHeld, minByUDP, maxByUDP int
	}{
		"clear":                  {all, 0, calls - 5, calls},
		"no UDP":                 {none, 0, 0, 0},
		"large datagrams vanish": {func(d []byte) bool { return len(d) < 1400 }, 0, 0, 0},
		"a firewall comes up":    {func([]byte) bool { return now < 100*time.Second }, 1, 1900, 2100},
		"2% loss":                {func([]byte) bool { return random.Float64() > 0.02 }, 16, 1, 1000},
	} {
		a, b := newEnds(t)
		held := 0
		for now = gap; now <= calls*gap; now += gap {
			if !call(now, a, b, c.passes) {
				held++
				beat(now, a, b, c.passes)
			}
		}
		if held > c.maxHeld || a.byDatagram < c.minByUDP || a.byDatagram > c.maxByUDP {
			t.Errorf("%s: %d calls waited for a beat, and %d went by datagram", name, held, a.byDatagram)
		}
	}
}

func TestAnIdleLaneFindsOutThatItsPathHasClosed(t *testing.T) {
	a, b := newEnds(t)
	now := time.Duration(0)
	for ; now < time.Minute; now += time.Second / 8 {
		beat(now, a, b, all)
	}
	if !a.Takes(1) || !b.Takes(1) {
		t.Fatal("beats alone didn't keep the lane open")
	}
	for ; now < time.Minute+11*time.Second; now += time.Second / 8 {
		beat(now, a, b, none)
	}
	if !call(now, a, b, none) {
		t.Error("the first call was lost")
	}
}

func TestAnotherLanesBytesAreNotTaken(t *testing.T) {
	a, _ := newEnds(t)
	stranger := lane.New(token+1, segment)
	a.FromDatagram(1, stranger.Datagrams(1, nil, []byte("call")), a.deliver)
	if len(a.got) > 0 || a.Hearing(1) {
		t.Errorf("it took %q", a.got)
	}
	if err := a.FromStream(1, stranger.Stream(1, nil, nil), a.deliver); !errors.Is(err, lane.ErrBroken) {
		t.Errorf("got %v", err)
	}
}

func FuzzLane(f *testing.F) {
	peer := lane.New(token, segment)
	first, second := peer.Datagrams(1, nil, []byte("first")), peer.Datagrams(1, nil, []byte("second"))
	f.Add(second, first, peer.Stream(1, nil, []byte("third")))
	f.Fuzz(func(t *testing.T, first, second, stream []byte) {
		a, _ := newEnds(t)
		a.Datagrams(1, nil, []byte("kept"))
		a.FromDatagram(1, first, a.deliver)
		_ = a.FromStream(1, stream, a.deliver)
		a.FromDatagram(1, second, a.deliver)
		a.Stream(1, nil, nil)
		if len(a.got) > len(first)+len(second)+len(stream) {
			t.Errorf("%d bytes came of nothing", len(a.got))
		}
	})
}
