package controller

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/fleet"
	"larkspur/internal/control/holdings"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/members"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/realmodel"
	"larkspur/internal/control/store"
)

const (
	// roundEvery is how often the leader looks at the pool, when nothing wakes it sooner: once for each summary of a
	// dispatcher.
	roundEvery = 250 * time.Millisecond
	// gatherFor is how long the first pool waits for the expected dispatchers, once one has joined.
	gatherFor = 5 * time.Second
	// firstPlanWithin is how much longer it may wait for every model's part of the plan.
	firstPlanWithin = time.Minute
)

// leader is one term of leadership. All that it holds is relearned by the next one.
type leader struct {
	*Controller
	term uint64
	// resigned is set when the term ends. Callbacks from the log, the planner and the cloud may still come, and must check
	// it.
	resigned bool
	// timer starts the next round.
	timer node.Timer

	// links has the latest link of each dispatcher that has joined.
	links     []*link
	presence  *presence.Tracker
	ledger    *ledger.Ledger
	fleet     *fleet.Fleet
	members   *members.Driver
	gauges    *gauges
	published published
	advisor   advisor
	// requests are the edits that wait to be saved, and dryRuns those that aren't to be (queue.go).
	requests, dryRuns []*request
	// dryRunning says that a dry run is being planned.
	dryRunning bool

	// busy is set from the start of a round until its version is saved, so drafts never overlap.
	// skipped says that a round was due meanwhile.
	busy, skipped bool
	// edited says that the latest round served an edit, and hurried that it made do without the planner's choice
	// for some pool. deferred says that some pool's choice must be made again.
	edited, hurried, deferred bool
	gathered                  time.Duration          // when to stop waiting for dispatchers; 0 until one has joined
	sharedWaits               time.Duration          // see shareWaits
	stewards                  map[string]*steward    // by tag
	models                    map[string]*modelState // by stream
	planner                   *pool.Planner
	holdings                  *holdings.Tracker  // nil in a dry run
	started                   []holdings.Started // only in a copy, which has no holdings
	adopted                   bool               // machines have joined a restored pool in this term
	formerRegistrars          *members.Trail     // see askFormerRegistrars
	lostOnCloud               uint64             // the highest version that the cloud shows and the history lacks
}

func newLeader(c *Controller, term uint64) *leader {
	l := &leader{Controller: c, term: term}
	l.presence = presence.New(&c.state.Config, c.env.Now())
	l.ledger = ledger.New(c.env, c.opts.Provider, keeper{l}, c.state.Version.Number)
	l.holdings = holdings.New()
	l.fleet = fleet.New(c.env, &c.state.Config, l.presence, l.ledger, l.holdings, c.opts.Provider != nil)
	l.members = members.NewDriver(c.env, c.member, savedMembers{&c.state, l.ledger})
	l.resumeWaits()
	l.gauges = newGauges(c.env.Now())
	l.timer = c.env.NewTimer(l.round)
	l.planner = pool.NewPlanner(c.env, l.wake)
	l.stewards, l.models = map[string]*steward{}, map[string]*modelState{}
	l.learnSaved()
	l.wake()
	return l
}

// wake has a round start soon. Many calls in one turn make one round.
func (l *leader) wake() {
	if !l.resigned {
		l.timer.Set(l.env.Now())
	}
}

// resign stops all that the term has started, and answers the edits that it will never propose.
func (l *leader) resign() {
	l.resigned = true
	l.ledger.Close()
	l.members.Close()
	l.timer.Set(node.Never)
	l.planner.Close()
	for _, link := range l.links {
		link.turnAway()
	}
	for _, r := range slices.Concat(l.requests, l.dryRuns) {
		if !r.proposed { // a proposed one may yet be saved, and Propose will report that
			l.env.Post(func() { r.done(edits.Outcome{}, consensus.ErrNotLeader) })
		}
	}
}

// round drafts at most one version.
//
// The calls to the cloud come before the check of busy, so that releases go on while a version waits for the planner or
// for a majority.
func (l *leader) round() {
	now := l.env.Now()
	l.timer.Set(now + roundEvery)
	l.callCloud()
	l.shareWaits(now)
	l.startDryRun(now)
	l.advise(now)
	l.skipped = l.busy
	if l.busy {
		return
	}
	d := store.NewDraft(&l.state.Config)
	if l.state.Version.Number == 0 {
		l.found(d)
		return
	}
	r, squeezed := l.nextRequest(now), false
	l.skipped = l.edited && len(l.requests) > 0 // an edit waits for this round
	l.edited, l.hurried, l.deferred = r != nil, false, false
	l.planner.Begin()
	if l.holdsUpCut(r) {
		l.planner.Hurry()
	}
	if r != nil {
		var err error
		d, err = l.draftOf(r)
		if err != nil {
			l.answer(edits.Outcome{}, err)
			return
		}
	} else {
		d.MendTypes(l.opts.Initial.Catalog.Types)
		l.enrol(d)
		l.stepMembers(d)
		l.presence.Judge(&l.state.Membership, now)
		l.fleet.ReviewTroubles(d, now)
		l.fleet.ReplaceStrays(d)
		l.fleet.VacateDrained(d, now)
		l.fleet.SettleRequests(d)
		squeezed = l.saveCount(d)
		squeezed = d.KeepCut() || squeezed
		if l.awaitsPool(now) {
			l.conclude(d, nil, plan.Plan{})
			return
		}
		l.rebuildPool(d)
		l.fleet.Advance(d, now)
		l.fleet.TakeBackProtected(d, l.state.SetIn)
		realmodel.Follow(d, l.presence, l.holdings, l.env.Now(), l.opts.MaySimulate)
		l.followConfigs(d)
		l.fleet.DrainRolledBack(d, &l.state)
		l.fleet.DropRetired(d)
		l.readGauges(d, now)
		l.fleet.ExpireSpeeds(d, now)
		l.noteCutoff(d, now)
	}
	l.busy = true
	l.plan(d, r != nil || squeezed, func(p plan.Plan) { l.conclude(d, r, p) })
}

// plan gives a draft its moves and its rating, and calls next with the pool that it is on the way to.
func (l *leader) plan(d *store.Draft, edited bool, next func(plan.Plan)) {
	l.tend(d, edited, func(p plan.Plan) {
		dispatchersQPS := l.dispatchersRating(d)
		l.limitToDispatchers(d, dispatchersQPS)
		p.LimitTo(dispatchersQPS)
		next(p)
	})
}

// found saves version 1, which gives the cluster its name.
func (l *leader) found(d *store.Draft) {
	if len(l.opts.Initial.Catalog.Types) == 0 || len(l.opts.Initial.Workload.Classes) == 0 {
		return
	}
	*d.EditSettings() = l.opts.Initial.Listed()
	d.Change.Applied = new(d.Settings().Describe().Fields())
	slot := 0
	d.Settings().EachPool(func(m *store.Model, v *store.ModelVersion) {
		if !m.Open() {
			d.SetLayout(m, v.Version, config.Layout{Slot: slot, Cells: 1})
		}
		slot++
	})
	now := l.opts.Clock()
	d.Change.Cluster = store.ClusterName(l.opts.Secret, now.UnixNano(), l.env.Now(), l.opts.Consensus.Peers)
	d.Change.Epoch, d.Change.Key, d.Change.Tag = max(1, store.Millis(now)), l.newKey(), l.tag()
	d.EditSettings().Members = members.Founded(d.Change.Epoch)
	if l.opts.NewTag || l.opts.FirstCluster {
		d.Change.Founding = new(true)
	}
	d.Note("first settings")
	l.conclude(d, nil, plan.Plan{})
}

// conclude ends a round, by saving its draft if there is anything in it. r is the request that it serves, or nil.
func (l *leader) conclude(d *store.Draft, r *request, p plan.Plan) {
	l.busy = true
	l.addRequests(d)
	if d.Empty() {
		l.endRound()
		return
	}
	if r != nil {
		r.proposed = true
	}
	l.notePastMemberships(d)
	d.NoteDroppedPrices()
	ch, cut := d.Finish(), l.cutting()
	if l.fleet.AwaitsMachines() && d.Settings().Budget < d.Base.Settings.Budget {
		ch.CutUnmet, ch.CutFrom = true, d.Base.Settings.Budget
	}
	ch.Witnessed = l.members.Witnessed()
	loosens := d.LoosensLimits()
	l.propose(ch, func(result any, err error) {
		l.endRound()
		if loosens && err == nil {
			l.recordCommit()
		}
		if err == nil {
			err, _ = result.(error)
		}
		o := edits.Outcome{}
		if err == nil {
			o = edits.Outcome{Version: l.state.Version, Plan: p, Report: d.Report}
			l.env.Log().Info("saved", "version", o.Version.Number, "rated_qps", o.Version.RatedQPS, "reason", o.Version.Reason)
		} else {
			l.env.Log().Warn("not saved", "reason", ch.Reason, "err", err)
		}
		if r != nil && err == nil && l.hurried {
			l.answerWithPlan(o, cut)
		} else if r != nil {
			l.answer(o, err)
		}
		l.callCloud()
	})
}

// endRound starts the next round at once if any work was put off.
func (l *leader) endRound() {
	l.busy = false
	if l.skipped || l.deferred {
		l.wake()
	}
}

// newKey returns a key for the proofs of versions.
func (c *Controller) newKey() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(c.opts.Secret)))
}
