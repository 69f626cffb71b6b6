package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

// callForEachSet is a real model with independent rows. Like a worker's codec, it makes a call for each set of parameters in a batch.
type callForEachSet struct {
	*machine.Backend
	env   node.Env
	curve catalog.Curve
}

func (c callForEachSet) Model() wire.Model {
	m := c.Backend.Model()
	m.Real, m.Signature = true, (&tensor.Signature{Ranker: true}).Encode()
	return m
}

func (c callForEachSet) Start(j *worker.Job) {
	calls, end := map[string]int{}, c.env.Now()
	for i := range j.Parts {
		calls[string(wire.TableOf(j.Parts[i].Columns))] += j.Parts[i].Count
		j.Scores = twotower.Append(j.Scores, &j.Parts[i])
	}
	for _, rows := range calls {
		end += c.curve.Time(rows)
	}
	c.env.NewTimer(func() { j.Finish(end, nil) }).Set(end)
}

// sendWithParameter sends a query with one parameter, or with none if the value is empty.
func (r *rig) sendWithParameter(value string, products int, deadline time.Duration) {
	i, extras := len(r.sent), new(tensor.Extras)
	if value != "" {
		extras.Parameters[tensor.OnRequest], _ = tensor.NewParameters(tensor.Parameter{Name: "p", Value: value})
	}
	ranking := route.Ranking[float32]{ID: fmt.Sprint(i), Shopper: uint64(i), Products: make([]uint64, products), Extras: extras, Deadline: deadline}
	q, err := ranking.Pack(nil)
	must(r.t, err)
	r.sent = append(r.sent, sent{at: r.world.Now(), want: twotower.Append(nil, &q.Rows)})
	r.client.NewTimer(func() {
		q.Handle, q.Due = uint64(i), r.client.Now()
		r.router.Send(&q)
	}).Set(r.client.Now())
}

// inTimeByCaller sends 1,500 small queries a second for each caller, for 5 s. Query i of a caller has the parameter that it returns.
func inTimeByCaller(t *testing.T, callers ...func(i int) string) []float64 {
	const deadline, queries, products = 60 * ms, 7500, 10
	r := newCellsUnder(t, policy.Default, 1, "a", "b")
	kind := catalog.Type{Name: "cpu", Slots: 1, NoiseCV: 0.02, Curve: catalog.Curve{{Products: 1, Time: 5 * ms}, {Products: 1000, Time: 8 * ms}}}
	class := catalog.Class{Share: 1, Deadline: deadline, Sizes: []catalog.Size{{Products: products, Weight: 1}}}
	r.snapshot.Catalog.Types, r.snapshot.Workload = []catalog.Type{kind}, catalog.Workload{GapCV: 1, Classes: []catalog.Class{class}}
	r.snapshot.Membership.Cells, r.snapshot.RealModel = 1, true
	r.publish()
	r.world.RunFor(100 * ms)
	r.addBackends(map[string]int{"cpu": 2}, 0, func(env node.Env, b *machine.Backend) worker.Backend { return callForEachSet{b, env, kind.Curve} })
	r.connect()
	first := len(r.sent)
	for i := range queries {
		for _, caller := range callers {
			r.sendWithParameter(caller(i), products, deadline)
		}
		r.world.RunFor(5 * time.Second / queries)
	}
	r.world.RunFor(time.Second)
	shares := make([]float64, len(callers))
	for i, s := range r.sent[first:] {
		if s.result.Outcome == wire.Predicted && s.took <= deadline {
			shares[i%len(callers)] += 1.0 / queries
		}
	}
	t.Logf("in time: %.3f", shares)
	return shares
}

func TestACallerWhoseParametersAlwaysDifferMakesNoOtherLate(t *testing.T) {
	none, constant, unique := func(int) string { return "" }, func(int) string { return "pd" }, func(i int) string { return fmt.Sprint(i) }
	if shares := inTimeByCaller(t, none, constant, unique); min(shares[0], shares[1]) < 0.99 {
		t.Errorf("%.3f are in time", shares)
	}
}

func TestAFewCommonSetsOfParametersAreEachMerged(t *testing.T) {
	if shares := inTimeByCaller(t, func(i int) string { return fmt.Sprint(i % 3) }); shares[0] < 0.99 {
		t.Errorf("%.3f are in time", shares)
	}
}

func besideRandomSets(t *testing.T, sets uint64) {
	random := rand.New(rand.NewPCG(1, sets))
	if shares := inTimeByCaller(t, func(int) string { return "" }, func(int) string { return fmt.Sprint(random.Uint64N(sets)) }); shares[0] < 0.99 {
		t.Errorf("with %d sets, %.3f are in time", sets, shares)
	}
}

func TestACallerWithFewOrManySetsOfParametersMakesNoOtherLate(t *testing.T) {
	for _, sets := range []uint64{2, 3, 4, 5, 6, 8, 12, 100} {
		besideRandomSets(t, sets)
	}
}
