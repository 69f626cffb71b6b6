package route

import (
	"testing"
	"time"

	"larkspur/internal/base/wire"
)

// The router may say that it has nowhere to send a query only while no dispatcher works.
func TestADispatcherThatHasJustComeBackTakesOverFromTheLastOne(t *testing.T) {
	for back := ms; back < 400*ms; back += 23 * ms {
		for name, lose := range map[string]func(*stub){
			"is killed":   func(s *stub) { s.Kill() },
			"is stopping": func(s *stub) { s.status.Leaving = true },
		} {
			r := newRig(Options{}, 1, 1)
			r.stubs[1].Kill()
			r.RunFor(2 * time.Second)
			r.start(1, 1)
			r.RunFor(back)
			lose(r.stubs[0])
			r.RunFor(ms)
			r.load(100, 2*ms)
			for handle := range r.sent {
				if got := r.done[handle+1]; len(got) != 1 || got[0].Outcome != wire.Predicted {
					t.Fatalf("one is back for %v when the other %s: got %+v", back, name, got)
				}
			}
		}
	}
}

func TestAStalledDispatcherTakesOverFromTheLastOneWhenItWakes(t *testing.T) {
	r := newRig(Options{}, 1, 0)
	r.stubs[1].Pause()
	for !r.linkTo("addr1").stalled {
		r.RunFor(ms)
	}
	r.stubs[0].Kill()
	r.RunFor(2 * ms)
	handle := r.send(Query{})
	r.RunFor(deadline / 3)
	r.stubs[1].Resume()
	r.expect(t, handle, wire.Predicted, false)
}

func TestAQueryWaitsForItsOnlyDispatcherToRestart(t *testing.T) {
	for down, want := range map[time.Duration]wire.Outcome{time.Second: wire.Predicted, 2 * time.Second: wire.DeadlineExceeded} {
		r := newRig(Options{}, 1)
		r.stubs[0].Kill()
		r.RunFor(10 * ms)
		handle := r.send(Query{Deadline: 10 * time.Second, Generated: true})
		r.RunFor(down)
		r.start(0, 1)
		r.RunFor(time.Second)
		if got := r.done[handle]; len(got) != 1 || got[0].Outcome != want {
			t.Errorf("after %v down: got %+v, want %v", down, got, want)
		}
	}
}
