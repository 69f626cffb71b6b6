// Package load offers a scenario's traffic, open-loop, and turns everything that comes back into rows of the record.
package load

import (
	"math/rand/v2"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/route"
	"larkspur/lab/byid"
	"larkspur/lab/misses"
	"larkspur/lab/record"
	"larkspur/lab/reference"
	"larkspur/lab/sample"
	"larkspur/lab/scenario"
)

// Options configure a generator.
type Options struct {
	Dispatchers []string // addresses; one that answers is enough
	Scenario    *scenario.Scenario
	// Share says which of the Shares generators of a run this is, from 0. They divide the clients so that their loads
	// are as even as can be. With Shares 0 it plays them all. Each plays clients of one zone: see
	// scenario.Scenario.GeneratorZones.
	Share, Shares int
	// RealEvery gives only one query in so many real products, and the others hollow rows, which only the simulator
	// takes. With 0 every query is real, and every score checked.
	RealEvery int
	// Secret is what the tenants' tokens were derived from: see scenario.Scenario.WithTokens.
	Secret string
	// ByID routes with package byid.
	ByID bool
	// Reference, if set, has the queries for a real model, and their right answers.
	Reference *reference.Set
}

// sender is what a generator needs of a route.Router.
type sender interface {
	Send(*route.Query)
	Settled() bool
}

// Generator plays some of a scenario's clients, each with a router of its own.
type Generator struct {
	env       node.Env
	realEvery uint64
	reference *reference.Set
	shape     sample.Shape // of the latest query, without a reference
	targets   []uint64     // that ask for each model
	seats     []seat
	routers   []sender
	subsets   bool // there are more dispatchers than a small client uses
	stock     bool // its routers are stock callers
	timer     node.Timer
	rand      *rand.Rand

	// Queries are numbered from 1 across runs. Salt keeps their IDs apart from those of other generators.
	numbered, salt uint64
	drawn          sample.Query
	scores         []byte
	query          route.Query
	run            *playing                   // nil between runs
	misses         *misses.Counter            // of the latest run
	scoredBy       map[catalog.ModelID]uint64 // the same
}

// New starts to connect.
func New(env node.Env, o Options) *Generator {
	return newGenerator(env, o, func(ro route.Options) sender { return route.New(env, ro) })
}

func newGenerator(env node.Env, o Options, connect func(route.Options) sender) *Generator {
	g := &Generator{
		env: env, realEvery: uint64(max(1, o.RealEvery)), seats: seatsFor(o.Scenario, o.Share, max(1, o.Shares)),
		salt: env.Rand().Uint64(), rand: rand.New(rand.NewPCG(o.Scenario.Seed, uint64(o.Share))), misses: misses.NewCounter(false),
		subsets: len(o.Dispatchers) > config.MinSubset,
	}
	g.reference = o.Reference
	g.shape = sample.Shape{Features: o.Scenario.Catalog.Features, RequestBytes: o.Scenario.Catalog.Bytes.Request}
	g.targets = targetsOf(o.Scenario)
	g.timer = env.NewTimer(g.wake)
	for _, s := range g.seats {
		g.routers = append(g.routers, connect(route.Options{
			Token: o.Scenario.Token(o.Secret, s.Tenant), Zone: s.Zone,
			Seeds: o.Dispatchers, Distance: o.distance(), Done: g.ended, Timing: func(t *wire.Timing) { g.misses.Timing(t) },
			Stray: func(r *route.Result) { g.stray(s.client, r) },
		}))
	}
	return g
}

// Ready reports whether every client has heard from every dispatcher of its subset.
func (g *Generator) Ready() bool {
	return !slices.ContainsFunc(g.routers, func(r sender) bool { return !r.Settled() })
}

// Play offers a run's load, with its changes of classes and its resends, taking zero on the Env's clock as time 0.
// Every row goes to sink before done is called. After that another run may be played, with the same clients.
func (g *Generator) Play(run *record.Run, zero time.Duration, sink record.Sink, done func()) {
	g.run = newPlaying(run, g.seats, zero, sink, done)
	g.misses, g.scoredBy = misses.NewCounter(g.stock), map[catalog.ModelID]uint64{}
	g.run.misses = g.misses
	g.timer.Set(g.env.Now())
}

// ScoredBy counts the predictions that each model version gave, if the run that has just ended had more than one.
func (g *Generator) ScoredBy() map[string]uint64 {
	counts := map[string]uint64{}
	for id, n := range g.scoredBy {
		counts[id.String()] = n
	}
	return counts
}

// Misses says why the queries of the run that has just ended were missed.
func (g *Generator) Misses() misses.Seconds { return g.misses.Finish() }

// Stop offers no more of the current run. Done is still called, once the open queries have ended.
func (g *Generator) Stop() {
	if p := g.run; p != nil {
		p.schedule.stop()
		p.end = min(p.end, g.env.Now()-p.zero)
		g.timer.Set(g.env.Now())
	}
}

func (g *Generator) id(number uint64) uint64 { return sample.Scramble(g.salt + number) }

// fill returns a query's rows, which are valid until the next call.
func (g *Generator) fill(q *open) wire.Rows {
	switch {
	case g.reference != nil:
		return g.reference.Rows(q.row.ID, int(q.row.Size))
	case q.hollow:
		return wire.Rows{Shopper: q.shopper, Count: int(q.row.Size)}
	}
	g.draw(q)
	return g.drawn.Rows(q.shopper)
}

func (g *Generator) draw(q *open) {
	g.shape.Products = int(q.row.Size)
	g.drawn.Draw(q.row.ID, g.shape)
}

func (o *Options) distance() func(key, salt uint64, share float64) float64 {
	if o.ByID {
		return byid.Distance
	}
	return nil
}
