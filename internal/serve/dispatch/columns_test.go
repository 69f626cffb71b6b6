package dispatch_test

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

// echo is a model whose one output is its first input. It takes a simulated machine's time.
type echo struct {
	*machine.Backend
	t *testing.T
}

func (echo) Check(*worker.Job) error { return nil }

func (e echo) Start(j *worker.Job) {
	parts, size := j.Parts, 0
	j.Parts = nil
	e.Backend.Start(j)
	for _, p := range parts {
		for _, c := range p.Columns {
			j.Scores = append(j.Scores, wire.NewTable(nil).Add(c)...)
			break
		}
		size += p.PayloadBytes()
	}
	j.Parts = parts
	if size > node.MaxFrame {
		e.t.Errorf("a batch of %d bytes doesn't fit in a frame", size)
	}
}

// tensorClient checks that each prediction is its query's first input, and counts the outcomes.
type tensorClient struct {
	*rig
	inputs   []tensor.Tensor
	outcomes map[string]int
}

func newTensorClient(r *rig) *tensorClient {
	c := &tensorClient{rig: r, outcomes: map[string]int{}}
	r.router = route.New(r.client, route.Options{Seeds: []string{r.dispatchers["a"].Addr()}, Done: func(res *route.Result) {
		if res.Outcome != wire.Predicted {
			c.outcomes[fmt.Sprint(res.Outcome, ": ", string(res.Body))]++
			return
		}
		c.outcomes["predicted"]++
		want := c.inputs[res.Handle]
		if got, err := tensor.Join(res.Body, want.Rows()); err != nil || !reflect.DeepEqual(got.Outputs, []tensor.Tensor{want}) {
			r.t.Errorf("query %d got other outputs: %v", res.Handle, err)
		}
		rows := 0
		for piece, rest, err := wire.CutPiece(res.Body); err == nil; piece, rest, err = wire.CutPiece(rest) {
			rows += piece.Count
		}
		if rows != want.Rows() { // copies would count against the limit on outputs
			r.t.Errorf("query %d has %d rows, and its answer %d", res.Handle, want.Rows(), rows)
		}
	}})
	r.world.RunFor(2 * time.Second)
	return c
}

// ask sends a string for each product, and some bytes for the whole query.
func (c *tensorClient) ask(after, within time.Duration, products int, whole []byte) {
	in, handle := tensor.Tensor{Name: "s", Datatype: tensor.Bytes, Shape: []int64{int64(products)}}, len(c.inputs)
	for i := range products {
		in.Raw = tensor.AppendString(in.Raw, fmt.Sprint(handle, "/", i*i))
	}
	c.inputs = append(c.inputs, in)
	c.client.NewTimer(func() {
		p := tensor.Part{Rows: products, ByRow: []bool{true, false}, Inputs: []tensor.Tensor{in, {Name: "w", Datatype: tensor.Uint8, Shape: []int64{int64(len(whole))}, Raw: whole}}}
		c.router.Send(&route.Query{Handle: uint64(handle), Key: uint64(handle + 1), Due: c.client.Now(), Deadline: within, Rows: p.Pack()})
	}).Set(c.client.Now() + after)
}

func (r *rig) addEchoes(pool map[string]int) []string {
	return r.addBackends(pool, 0, func(_ node.Env, b *machine.Backend) worker.Backend { return echo{b, r.t} })
}

func TestOwnTensorsSurviveSplitsHedgesAndLostMachines(t *testing.T) {
	r := newRig(t, nil)
	names := r.addEchoes(map[string]int{"mid": 4, "small": 30})
	c, random := newTensorClient(r), r.client.Rand()
	const queries = 600
	for range queries {
		c.ask(time.Duration(random.Int64N(int64(2*time.Second))), deadline, 1+random.IntN(1000), []byte("user"))
	}
	hedged := uint64(0)
	for i := range 30 {
		stalled := r.nodes[names[(7*i+3)%len(names)]]
		stalled.Pause()
		r.world.RunFor(50 * time.Millisecond)
		stalled.Resume()
		r.world.RunFor(50 * time.Millisecond)
		hedged += r.summaries["a"].Hedged + r.summaries["b"].Hedged
		if i == 10 {
			r.nodes[names[0]].Kill()
		}
	}
	if c.outcomes["predicted"] < queries*95/100 || hedged == 0 {
		t.Errorf("the outcomes are %v, with %d products hedged", c.outcomes, hedged)
	}
}

// lateEcho takes 1.5 s longer over the first batch of a query's first rows, and 1.9 s over any with its last.
type lateEcho struct {
	echo
	env     node.Env
	stalled *bool
}

func (l lateEcho) Start(j *worker.Job) {
	var extra time.Duration
	if data := wire.TableOf(j.Parts[0].Columns); bytes.Contains(data, []byte("0/99980001")) {
		extra = 1900 * ms
	} else if bytes.Contains(data, []byte("0/0")) && !*l.stalled {
		extra, *l.stalled = 1500*ms, true
	}
	l.env.NewTimer(func() { l.echo.Start(j) }).Set(l.env.Now() + extra)
}

func TestBothCopiesOfAHedgedBatchAddItsRowsToTheAnswerOnce(t *testing.T) {
	r, stalled := newRig(t, nil), false
	r.addBackends(map[string]int{"mid": 8}, 0, func(env node.Env, b *machine.Backend) worker.Backend { return lateEcho{echo{b, t}, env, &stalled} })
	c, sum := newTensorClient(r), r.total()
	c.ask(0, 5*time.Second, 10_000, nil)
	r.world.RunFor(6 * time.Second)
	if c.outcomes["predicted"] != 1 || sum.hedged == 0 {
		t.Errorf("the outcomes are %v, with %d products hedged", c.outcomes, sum.hedged)
	}
}

func TestLargeQueriesAreNotMergedPastOneFrame(t *testing.T) {
	r := newRig(t, nil)
	r.addEchoes(map[string]int{"small": 1})
	c, large := newTensorClient(r), bytes.Repeat([]byte{1}, wire.MaxRowBytes-1024)
	const queries = 7 // the first may start alone, and five more overflow a frame
	for range queries {
		c.ask(0, time.Second, 1, large)
	}
	r.world.RunFor(2 * time.Second)
	if c.outcomes["predicted"] != queries {
		t.Errorf("the outcomes are %v", c.outcomes)
	}
}

func TestSimulatedMachinesRejectOwnTensors(t *testing.T) {
	r := newRig(t, map[string]int{"small": 2})
	c := newTensorClient(r)
	c.ask(0, deadline, 3, nil)
	r.world.RunFor(time.Second)
	if !strings.Contains(fmt.Sprint(c.outcomes), "invalid: the model rejected it: simulated machines") {
		t.Errorf("the outcomes are %v", c.outcomes)
	}
}
