package play

import (
	"fmt"
	"io"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/lab/check"
	"larkspur/lab/load"
	"larkspur/lab/noise"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

const (
	// lead is how far in the future a run's time 0 is set, so that every load generator hears of it in time.
	lead = 300 * time.Millisecond
	// startLimit is how long a cluster may take to get its first pool serving.
	startLimit = 3 * time.Minute
)

// Options say what to play.
type Options struct {
	Scenario *scenario.Scenario
	Policy   string
	// Dispatchers is how many the stage starts.
	Dispatchers  int
	FindCapacity bool
	// ByID is for the stage to pass to load.Options.
	ByID bool
	// Idle ends the play when the first pool serves, and leaves the cluster running.
	Idle bool
	// NoCloud, in an idle play, says that no pool is rented, so there is none to wait for.
	NoCloud bool
	// These go into the record.Run.
	Simulated, SimulatedGateways bool
	ClockError                   time.Duration
	// Folder, if set, holds the load generators' rows until the record is written.
	Folder string
	// Progress may be nil.
	Progress io.Writer
}

// Registrars is how many a stage starts.
const Registrars = 3

// PlannedCores counts the cores of dispatchers, registrars and controllers, given the scenario's first plan.
func (o *Options) PlannedCores(first plan.Plan) float64 {
	first.Dispatchers = o.Dispatchers
	return plan.CoresFor(o.Scenario.Request(o.Policy), first).Total(o.Dispatchers, Registrars+o.Scenario.Controllers)
}

// Player plays one scenario. Its methods are for the stage, which passes on what the roles report.
type Player struct {
	env         node.Env
	stage       Stage
	opts        Options
	scenario    *scenario.Scenario
	done        func(*Outcome, error)
	begun, over bool

	history
	replacements replacements
	blank        []node.Peer // registrars that have lost their folders, and don't vote yet
	doubts       doubts

	leader    string
	term      uint64
	clientsUp bool
	faults    []*record.Fault
	moves     []move
	wanted    map[string]*record.Fault // the operator's latest command, by setting
	harms     map[node.Peer]*harm
	rules     noise.Rules // in force
	progress  progress
	zero      time.Duration // of the latest offer; Never before the first
}

// Play starts the stage, waits for its first pool, plays the scenario, and calls done once. It leaves the stage running.
func Play(env node.Env, stage Stage, opts Options, done func(*Outcome, error)) *Player {
	p := &Player{
		env: env, stage: stage, opts: opts, scenario: opts.Scenario, done: done,
		wanted: map[string]*record.Fault{}, harms: map[node.Peer]*harm{}, history: newHistory(), zero: node.Never,
	}
	p.replacements.reviving = map[node.Peer][]func(){}
	p.after(0, func() {
		if err := checkModels(opts.Scenario, opts.Simulated, opts.Idle); err != nil {
			p.Fail(err)
			return
		}
		stage.Start(p)
		p.awaitPool(node.Never)
	})
	return p
}

// Leads notes that a controller has won or lost the lead in a term.
func (p *Player) Leads(controller string, term uint64, leads bool) {
	if leads && term >= p.term {
		p.leader, p.term = controller, term
	} else if !leads && p.leader == controller {
		p.leader = ""
	}
}

// Leader names the controller that leads, if any.
func (p *Player) Leader() string { return p.leader }

// ClientsReady notes that the dispatchers take queries, and that every load generator has reached them.
func (p *Player) ClientsReady() { p.clientsUp = true }

// Begun reports whether the first pool has been ready.
func (p *Player) Begun() bool { return p.begun }

// Fail ends the play, because the stage is broken.
func (p *Player) Fail(err error) { p.finish(nil, err) }

func (p *Player) finish(o *Outcome, err error) {
	if !p.over {
		p.over = true
		p.done(o, err)
	}
}

func (p *Player) after(d time.Duration, fn func()) {
	p.env.NewTimer(func() {
		if !p.over {
			fn()
		}
	}).Set(p.env.Now() + d)
}

// awaitPool waits until the first pool is ready. The limit starts with the first version, because a stage may first
// wait for hosts that someone starts by hand.
func (p *Player) awaitPool(limit time.Duration) {
	if len(p.facts.Versions) > 0 {
		limit = min(limit, p.env.Now()+p.patience())
	}
	missing := p.missing()
	switch {
	case missing == "":
		p.begun = true
		p.poolIsReady()
	case p.env.Now() > limit:
		p.Fail(fmt.Errorf("the cluster was not ready after %v: %s", p.patience(), missing))
	default:
		p.showWait(missing)
		p.after(retryEvery, func() { p.awaitPool(limit) })
	}
}

func (p *Player) poolIsReady() {
	if p.opts.Idle {
		p.finish(&Outcome{Facts: &p.facts}, nil)
		return
	}
	p.Say("%s", describeVersion(p.latest()))
	p.stage.CopyDisks(p.unlessFailed(p.begin))
}

func (p *Player) unlessFailed(next func()) func(error) {
	return func(err error) {
		if err != nil {
			p.Fail(err)
		} else {
			next()
		}
	}
}

func (p *Player) begin() {
	run := &record.Run{
		Scenario: p.scenario, Policy: p.opts.Policy, RatedQPS: p.latest().RatedQPS,
		Simulated: p.opts.Simulated, SimulatedGateways: p.opts.SimulatedGateways, ClockError: p.opts.ClockError, ClientZones: clientZones(p.scenario),
	}
	if p.opts.FindCapacity {
		p.probe(load.NewSearch(run), nil)
		return
	}
	for i, e := range p.scenario.Events {
		p.after(lead+e.At, func() { p.perform(i) })
	}
	for r := range p.scenario.Refreshes() {
		p.after(lead+r.At, func() { p.refresh(r.ModelID) })
	}
	p.offer(run, p.conclude)
}

// offer plays a run, and passes on its outcome, which has no facts yet.
func (p *Player) offer(run *record.Run, next func(*Outcome)) {
	o := &Outcome{Run: run, Zero: p.env.Now() + lead, Tally: check.NewTally(run)}
	p.zero = o.Zero
	p.meterCrossings(o)
	shown := p.showProgress(run)
	p.stage.Offer(Offer{run, o.Zero, p.opts.Folder}, func(parts []Part, err error) {
		shown.Set(node.Never)
		for _, part := range parts {
			if err == nil {
				err = o.Tally.Merge(part.Tally)
			}
			o.Misses.Add(part.Misses)
			o.addScoredBy(part.ScoredBy)
			o.rows = append(o.rows, part.Rows)
		}
		p.unlessFailed(func() { next(o) })(err)
	})
}

// probe runs the next trial of a search. Its outcome is that of the last trial that held, or else of the last one.
func (p *Player) probe(search *load.Search, best *Outcome) {
	trial, ok := search.Next()
	if !ok {
		best.CapacityQPS = new(search.Capacity())
		p.conclude(best)
		return
	}
	p.offer(trial, func(o *Outcome) {
		var err error
		o.held, err = check.Held(trial, o.Tally)
		if err != nil {
			p.Fail(err)
			return
		}
		search.Report(o.held)
		p.showTrial(o)
		if best == nil || o.held || !best.held {
			best = o
		}
		p.after(recovery(p.scenario), func() { p.probe(search, best) })
	})
}

// recovery is how long idle machines take to refill their credit from its lowest, so that trials don't affect each other.
func recovery(s *scenario.Scenario) time.Duration {
	longest := time.Second
	for _, t := range s.Actual.Types {
		if t.Burst != nil {
			longest = max(longest, time.Duration(2*float64(t.Burst.Credit)/t.Burst.SustainedShare))
		}
	}
	return longest
}
