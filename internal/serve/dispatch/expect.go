package dispatch

import (
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
	"larkspur/internal/serve/match"
)

// Expect implements node.Expecter: it prefetches the memory that handling a result will touch. Each step follows the
// pointers that the one before has fetched.
func (w *worker) Expect(step int) {
	switch {
	case step == 0:
		prefetch.Between(w, &w.membership)
	case w.machine == nil:
	case step == 1:
		prefetch.Value(w.machine)
		prefetch.Slice(w.batches)
		prefetch.Value(&w.learning)
	default:
		if step == 2 {
			w.machine.Prefetch()
			prefetch.Boxed(w.machine.State)
		}
		for _, b := range w.batches[:min(len(w.batches), w.machine.Type.Slots)] {
			b.expect(step)
		}
	}
}

// Expect implements node.Expecter, for a connection's first query.
func (c *client) Expect(step int) {
	switch step {
	case node.ExpectSteps - 2:
		prefetch.Value(c)
	case node.ExpectSteps - 1:
		prefetch.Value(c.party)
	}
}

func (b *batch) expect(step int) {
	switch step {
	case 2:
		prefetch.Value(b)
	case 3:
		prefetch.Slice(b.parts)
	default:
		prefetchQueries(b.parts)
	}
}

func prefetchQueries(parts []match.Part) {
	for _, p := range parts {
		prefetch.Outer[query](p.Query)
	}
}
