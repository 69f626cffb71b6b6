package dispatch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/policy"
	"larkspur/internal/serve/worker"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
)

// dawdler is a real server of some version, which takes most of a deadline longer over one batch in four.
type dawdler struct {
	cutShy
	version string
	curve   catalog.Curve
}

func (d dawdler) Model() wire.Model {
	m := d.cutShy.Model()
	m.Version = d.version
	return m
}

func (d dawdler) Start(j *worker.Job) {
	end := d.env.Now() + d.curve.Time(j.Products)
	if d.env.Rand().IntN(4) == 0 {
		end += 220 * ms
	}
	for i := range j.Parts {
		j.Scores = twotower.Append(j.Scores, &j.Parts[i])
	}
	d.env.NewTimer(func() { j.Finish(end, nil) }).Set(end)
}

// A version loses all its machines and gets them back while its batches are open.
func TestAVersionOutlastsTheDrainOfAllItsMachines(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		r := newServers(t, seed, policy.Default, 0, &habits{fatal: new(fatality)})
		kind := r.snapshot.Catalog.Types[0]
		var names []string
		for seat := range 5 {
			names = append(names, fmt.Sprint("cpu-", seat))
			env := r.start(node.Worker, names[seat])
			backend := dawdler{cutShy{Backend: machine.NewBackend(env, kind, 1), env: env}, fmt.Sprint(min(seat, 1)), kind.Curve}
			worker.New(env, worker.Options{Type: kind.Name, Seat: seat, Own: true, Membership: r.snapshot.Membership, Backend: backend})
		}
		r.world.RunFor(2 * time.Second)
		random := rand.New(rand.NewPCG(seed, 4))
		for i := range 40 {
			r.send(0, fmt.Sprint("q", i), 2500, serverDeadline, "")
			for _, draining := range [][]string{names[1:], nil} {
				r.world.RunFor(time.Duration(5+random.IntN(50)) * ms)
				r.snapshot.Draining = draining
				r.publish()
			}
			r.world.RunFor(2 * serverDeadline)
			if r.sent[i].result == nil {
				t.Fatalf("seed %d: query %d has no outcome", seed, i)
			}
		}
		(&court{rig: r}).checkAtRest(fmt.Sprint("seed ", seed))
	}
}
