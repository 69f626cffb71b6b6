package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
)

func (r *listedRig) killVersion(id string) {
	for seat := range 4 {
		r.nodes[fmt.Sprint(id, "-", seat)].Kill()
	}
	r.world.RunFor(time.Second)
}

func TestAnUnprovenVersionGetsNoShoppersOfOneThatIsAway(t *testing.T) {
	t.Parallel()
	for name, weight := range map[string]int{"a canary": config.WholeWeight / 4, "one that was rolled back": 0} {
		r := newListedRig(t)
		m := &r.snapshot.Models[0]
		m.Versions[0].Weight, m.Versions[1].Weight, m.Versions[1].Unproven = config.WholeWeight-weight, weight, true
		r.publish()
		r.killVersion("ranker/1")
		for _, to := range []string{"", "a", "b"} {
			r.outcomes("", "", to)
		}
		for shopper := range uint64(40) { // from a client that has chosen the stand-in itself
			q, err := route.Pack(fmt.Sprint("chosen", shopper), shopper, []uint64{7}, nil, deadline)
			must(t, err)
			q.Handle, q.Due, q.ModelVersion = uint64(len(r.asks)), r.client.Now(), wire.Preferred("ranker", "2")
			r.asks = append(r.asks, ask{shopper: shopper, rows: q.Rows})
			r.router.Send(&q)
			r.world.RunFor(deadline)
		}
		for i, a := range r.asks {
			if want := map[string]string{"1": "overloaded", "2": "ranker/2"}[m.VersionFor(a.shopper).Version]; a.got != want {
				t.Fatalf("beside %s, query %d got %s, want %s", name, i, a.got, want)
			}
		}
	}
}

func TestAProvenVersionStandsInForACanary(t *testing.T) {
	t.Parallel()
	r := newListedRig(t)
	r.snapshot.Models[0].Versions[1].Unproven = true
	r.publish()
	r.killVersion("ranker/2")
	if got := r.outcomes("", "", ""); countOf(got, "ranker/1") != len(got) {
		t.Errorf("it scored %d of %d", countOf(got, "ranker/1"), len(got))
	}
}
