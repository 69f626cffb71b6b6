package host

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/node"
)

// wire holds the frames that are on their way.
type wire struct {
	node.Conn
	frames [][]byte
}

func (w *wire) Reserve(_ byte, size int, _ time.Duration) []byte {
	w.frames = append(w.frames, make([]byte, size))
	return w.frames[len(w.frames)-1]
}

func TestAChannelDeliversOnceAndInOrderOverBrokenConnections(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ends [2]channel[int, int]
		var wires [2]*wire
		var sent, got [2][]int
		reconnect := func(*rapid.T) {
			for i := range ends {
				wires[i] = &wire{}
				ends[i].attach(wires[i])
			}
		}
		deliver := func(from int) {
			if w := wires[from]; len(w.frames) > 0 {
				b, err := ends[1-from].receive(w.frames[0])
				if err != nil {
					t.Fatal(err)
				}
				w.frames, got[from] = w.frames[1:], append(got[from], b.Items...)
			}
		}
		end := rapid.IntRange(0, 1)
		reconnect(t)
		t.Repeat(map[string]func(*rapid.T){
			"reconnect": reconnect,
			"flush":     func(t *rapid.T) { ends[end.Draw(t, "end")].flush(true) },
			"deliver":   func(t *rapid.T) { deliver(end.Draw(t, "end")) },
			"add": func(t *rapid.T) {
				i := end.Draw(t, "end")
				ends[i].add(len(sent[i]))
				sent[i] = append(sent[i], len(sent[i]))
			},
		})
		for _, i := range []int{0, 1, 0} {
			for ends[i].flush(true); len(wires[i].frames) > 0; {
				deliver(i)
			}
		}
		for i := range ends {
			if !slices.Equal(got[i], sent[i]) || len(ends[i].unacked) > 0 {
				t.Fatalf("sent %v, got %v, and %v are still held", sent[i], got[i], ends[i].unacked)
			}
		}
	})
}

func TestRowsTravelBesideTheirBatch(t *testing.T) {
	var from, to channel[Event, Event]
	w := &wire{}
	from.attach(w)
	for _, e := range []Event{{Reply: &Reply{Rows: []byte("a\nb")}}, {Started: true}, {Reply: &Reply{}}, {Reply: &Reply{Rows: []byte("c")}}} {
		from.add(e)
	}
	from.flush(false)
	frame := w.frames[0]
	if _, err := to.receive(frame[:len(frame)-1]); err == nil {
		t.Error("a batch that was cut short was taken")
	}
	b, err := to.receive(frame)
	if err != nil || string(b.Items[0].Reply.Rows) != "a\nb" || len(b.Items[2].Reply.Rows) != 0 || string(b.Items[3].Reply.Rows) != "c" {
		t.Errorf("got %+v, %v", b, err)
	}
}

func TestLongLinesThatWaitedForAConnectionFitItsFrames(t *testing.T) {
	const lines = 14
	line := []byte(strconv.Quote(strings.Repeat("x", node.MaxFrame/(lines-1))))
	var agent, bench channel[Event, Event]
	for range lines {
		agent.add(Event{Line: line})
	}
	there, back := &wire{}, &wire{}
	agent.attach(there)
	bench.attach(back)
	pass := func(from, to *channel[Event, Event], w *wire) int {
		from.flush(true)
		frame := w.frames[0]
		w.frames = nil
		if len(frame) > node.MaxFrame {
			t.Fatalf("a frame has %d bytes", len(frame))
		}
		b, err := to.receive(frame)
		if err != nil {
			t.Fatal(err)
		}
		return len(b.Items)
	}
	got := 0
	for range lines {
		got += pass(&agent, &bench, there)
		pass(&bench, &agent, back)
	}
	if got != lines {
		t.Errorf("%d of %d lines came", got, lines)
	}
}
