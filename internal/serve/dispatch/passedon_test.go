package dispatch_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
)

// fickleEcho gives its output another name unless the batch has the query's first row. It does so only while fickle is set, and
// otherwise takes 270 ms longer.
type fickleEcho struct {
	echo
	env    node.Env
	fickle *bool
	got    map[string]bool // the machines that were fickle
}

func (f fickleEcho) Start(j *worker.Job) {
	if !*f.fickle {
		f.env.NewTimer(func() { f.echo.Start(j) }).Set(f.env.Now() + 270*ms)
		return
	}
	f.got[f.env.Self().Name] = true
	if c := &j.Parts[0].Columns[0]; !bytes.Contains(c.Data, []byte("0/0")) {
		c.Label = bytes.Clone(c.Label)
		c.Label[len(c.Label)-1]++
	}
	f.echo.Start(j)
}

func TestAQueryThatWasPassedOnJoinsNoSlicesOfOtherForms(t *testing.T) {
	r, fickle, got := newRig(t, nil), true, map[string]bool{}
	r.addBackends(map[string]int{"mid": 8}, 0, func(env node.Env, b *machine.Backend) worker.Backend {
		return fickleEcho{echo{b, t}, env, &fickle, got}
	})
	c := newTensorClient(r)
	c.ask(0, 10*time.Second, 10_000, nil)
	r.world.RunFor(10 * ms)
	if len(got) < 2 {
		t.Fatalf("the query was split among only %v", got)
	}
	var cell []string
	for _, d := range r.dispatchers {
		var names []string
		for _, m := range d.ListMachines() {
			names = append(names, m.Name)
		}
		if slices.ContainsFunc(names, func(name string) bool { return got[name] }) {
			cell = names
		}
	}
	fickle = false
	for _, name := range cell {
		r.nodes[name].Pause()
	}
	r.world.RunFor(250 * ms)
	for _, name := range cell {
		r.nodes[name].Resume()
	}
	r.world.RunFor(10 * time.Second)
	if c.outcomes["predicted"] != 1 {
		t.Errorf("the outcomes are %v", c.outcomes)
	}
}
