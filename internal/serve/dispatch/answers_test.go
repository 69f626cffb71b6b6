package dispatch_test

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/long"
	"larkspur/lab/machine"
)

// verbose is a model that gives that output for any query.
type verbose struct {
	*machine.Backend
	output wire.Table
}

func (verbose) Check(*worker.Job) error { return nil }

func (v verbose) Start(j *worker.Job) {
	parts := j.Parts
	j.Parts = nil
	v.Backend.Start(j)
	for range parts {
		j.Scores = append(j.Scores, v.output...)
	}
	j.Parts = parts
}

func TestAnswersThatWaitForStalledRegistrarsAreBounded(t *testing.T) {
	long.Unraced(t)
	const answerBytes, queries, bound = 8 << 20, 120, 384 << 20
	one := tensor.Tensor{Name: "x", Datatype: tensor.Uint8, Shape: []int64{1}, Raw: []byte{1}}
	large := tensor.Part{Rows: 1, ByRow: []bool{false}, Inputs: []tensor.Tensor{{Name: "y", Datatype: tensor.Uint8, Shape: []int64{answerBytes}, Raw: make([]byte, answerBytes)}}}
	output, rows := wire.NewTable(nil), large.Pack()
	for _, c := range rows.Columns {
		output = output.Add(c)
	}
	for _, stalls := range []bool{false, true} {
		r := newRig(t, nil)
		kind := &r.snapshot.Catalog.Types[0] // so slow that every query is admitted before the first answer comes
		kind.Slots, kind.Curve = 64, catalog.Curve{{Products: 1, Time: 400 * time.Millisecond}}
		r.snapshot.Workload.Classes[0].Deadline = time.Minute
		r.publish()
		r.addBackends(map[string]int{kind.Name: 4}, 0, func(_ node.Env, b *machine.Backend) worker.Backend { return verbose{b, output} })
		outcomes := map[wire.Outcome]int{}
		r.router = route.New(r.client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) { outcomes[res.Outcome]++ }})
		r.world.RunFor(2 * time.Second)
		for i := range uint64(queries) {
			r.client.Post(func() {
				p := tensor.Part{Rows: 1, ByRow: []bool{true}, Inputs: []tensor.Tensor{one}}
				r.router.Send(&route.Query{Handle: i, Key: i + 1, Due: r.client.Now(), Deadline: 30 * time.Second, Rows: p.Pack()})
			})
			r.world.RunFor(2 * time.Millisecond)
		}
		r.world.RunFor(50 * time.Millisecond)
		if stalls {
			r.nodes["r0"].Pause()
			r.nodes["r1"].Pause()
		}
		r.world.RunFor(time.Second)
		for name, d := range r.dispatchers {
			if all, byParties := d.HeldBytes(); all > bound+answerBytes || byParties != all {
				t.Errorf("stalls: %v; %s holds %d bytes, of which %d are somebody's", stalls, name, all, byParties)
			}
		}
		if stalls {
			r.nodes["r0"].Resume()
			r.nodes["r1"].Resume()
		}
		r.world.RunFor(5 * time.Second)
		if n := outcomes[wire.Predicted]; n == 0 || (!stalls && n < queries) || n+outcomes[wire.Overloaded] != queries {
			t.Errorf("stalls: %v; the outcomes are %v", stalls, outcomes)
		}
		for name, d := range r.dispatchers {
			if all, byParties := d.HeldBytes(); all != 0 || byParties != 0 {
				t.Errorf("stalls: %v; afterwards %s holds %d bytes, and %d are somebody's", stalls, name, all, byParties)
			}
		}
	}
}
