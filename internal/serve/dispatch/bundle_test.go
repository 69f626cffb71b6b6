package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// bareClient notes what a bare client is told, by tag.
type bareClient struct {
	deafPeer
	t  *testing.T
	of map[uint64][]wire.Outcome
}

func (o bareClient) Frame(_ node.Conn, kind byte, body []byte) {
	var reply wire.Reply
	var refusals wire.Refusals
	switch kind {
	case wire.KindReply:
		must(o.t, reply.Parse(body))
		o.of[reply.Tag] = append(o.of[reply.Tag], reply.Outcome)
	case wire.KindRefusals:
		must(o.t, refusals.Parse(body))
		for i := range refusals.Tags.Len() {
			o.of[refusals.Tags.Tag(i)] = append(o.of[refusals.Tags.Tag(i)], wire.Overloaded)
		}
	}
}

func TestEachQueryOfABundleHasItsOwnOutcome(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		deadline        time.Duration
		noRegistrars    bool
		refused, repeat wire.Outcome
	}{
		"together":           {deadline, false, wire.Overloaded, wire.Duplicate},
		"one by one":         {30 * time.Second, false, wire.Overloaded, wire.Duplicate},
		"without registrars": {deadline, true, wire.Unavailable, wire.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, told := newRig(t, map[string]int{"mid": 2}), bareClient{t: t, of: map[uint64][]wire.Outcome{}}
			conn := r.client.Dial(r.dispatchers["a"].Addr(), node.Dispatcher, told)
			node.Every(r.client, wire.PingEvery, func() { (&wire.Ping{Now: r.client.Now()}).Send(conn) })
			r.world.RunFor(2 * time.Second)
			if c.noRegistrars {
				r.nodes["r0"].Kill()
				r.nodes["r1"].Kill()
			}
			queries := []struct {
				key      uint64
				products int
				want     wire.Outcome
			}{{1, 10, c.refused}, {2, 20, c.refused}, {3, 0, wire.Invalid}, {2, 30, c.repeat}, {4, 40, c.refused}, {5, 50, c.refused}}
			r.client.Post(func() {
				var b wire.Bundle
				for i, q := range queries {
					b.Add(&wire.Query{
						Tag: uint64(i), Key: q.key, Attempt: uint32(2 * i), Deadline: c.deadline, KeptBack: wire.ShortOfMachines, Rows: wire.Rows{Count: q.products},
					}, r.client.Now(), r.client.Now())
				}
				b.Send(conn, 0)
			})
			var want, counted [wire.Outcomes]uint64
			for range 50 {
				r.world.RunFor(100 * ms)
				for outcome, n := range r.summaries["a"].Outcomes {
					counted[outcome] += n
				}
				delete(r.summaries, "a")
			}
			for i, q := range queries {
				want[q.want]++
				if got := told.of[uint64(i)]; !slices.Equal(got, []wire.Outcome{q.want}) {
					t.Errorf("query %d got %v, and not %v", i, got, q.want)
				}
				explained := q.want == wire.Invalid
				for _, e := range r.dispatchers["a"].Explain(q.key) {
					explained = explained || (e.Products == q.products && e.Outcome == q.want.String())
				}
				if !explained {
					t.Errorf("query %d is explained as %+v", i, r.dispatchers["a"].Explain(q.key))
				}
			}
			r.world.RunFor(time.Second)
			if counted != want || r.summaries["a"].Waiting != 0 {
				t.Errorf("it counted %v, and not %v, and has %d open", counted, want, r.summaries["a"].Waiting)
			}
		})
	}
}
