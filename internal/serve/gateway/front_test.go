package gateway

import (
	"testing"
	"time"

	"larkspur/internal/base/netloop"
)

func TestAFrontWithoutConnectionsSleeps(t *testing.T) {
	g, err := Listen(Options{HTTP: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	f, turns := g.fronts[0], make(chan uint64)
	g.running.Do(func() { f.loop.Start(nil) })
	time.Sleep(time.Second)
	f.loop.Post(func() { turns <- f.loop.(interface{ Stats() netloop.Stats }).Stats().Turns })
	if n := <-turns; n > 3 {
		t.Errorf("it took %d turns in a second", n)
	}
}
