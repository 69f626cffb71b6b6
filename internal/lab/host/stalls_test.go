package host

import (
	"testing"
	"time"

	"larkspur/internal/lab/virtual"
	"larkspur/internal/node"
)

func TestAPauseIsNotedOnce(t *testing.T) {
	w := virtual.NewWorld(1)
	n := w.Start(node.Peer{Role: node.Host, Name: "h"})
	var s stalls
	take := func() (got []Stall) {
		n.Post(func() { got = s.take(n) })
		w.RunFor(time.Second)
		return got
	}
	take()
	n.Pause()
	w.RunFor(200 * time.Millisecond)
	n.Resume()
	w.RunFor(time.Second)
	got := take()
	if len(got) != 1 || (got[0].For-200*time.Millisecond).Abs() > lookEvery || (got[0].Ago-1200*time.Millisecond).Abs() > lookEvery {
		t.Errorf("got %v", got)
	}
	if got := take(); len(got) != 0 {
		t.Errorf("then got %v", got)
	}
}
