package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/wire"
	"larkspur/lab/long"
)

func TestLosingTheLastMachinesRefusesAtOnce(t *testing.T) {
	long.Test(t)
	t.Parallel()
	rapid.Check(t, func(p *rapid.T) {
		r := newRig(t, map[string]int{"mid": 2, "small": 6})
		gap := time.Duration(rapid.IntRange(500, 5000).Draw(p, "gap in µs")) * time.Microsecond
		for at := time.Duration(0); at < 800*time.Millisecond; at += gap {
			r.send(at, fmt.Sprint("q", len(r.sent)), 1+r.client.Rand().IntN(500), deadline, "")
		}
		wait := func(what string, most int) {
			r.world.RunFor(time.Duration(rapid.IntRange(1, most).Draw(p, what)) * time.Millisecond)
		}
		wait("ms until the cut", 200)
		cutAt, names := r.world.Now(), []string{"mid-0", "mid-1", "small-0", "small-1", "small-2", "small-3", "small-4", "small-5"}
		r.snapshot.Draining = names
		r.publish()
		r.world.RunFor(deadline)
		wait("ms until the release", 200)
		r.snapshot.Draining = nil
		r.publish()
		wait("ms until the machines stop", 100)
		for _, name := range names {
			r.nodes[name].Kill()
		}
		r.world.RunFor(time.Second)
		for i, s := range r.sent {
			outcome, prompt := s.result.Outcome, s.at+s.took <= max(s.at, cutAt)+10*time.Millisecond
			ok := prompt && outcome == wire.Overloaded
			if s.at <= cutAt+time.Millisecond {
				ok = prompt || outcome == wire.Predicted // a batch that had been sent still finishes
			}
			if !ok {
				p.Fatalf("query %d, sent %v after the cut, was %v after %v", i, s.at-cutAt, outcome, s.took)
			}
		}
	})
}
