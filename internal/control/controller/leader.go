package controller

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/holdings"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/members"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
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
	term     uint64
	resigned bool
	timer    node.Timer

	links     []*link
	health    *health
	ledger    *ledger.Ledger
	members   *members.Driver
	gauges    *gauges
	published published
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
	// entered is when this leader first saw each passing machine in its present stage.
	entered     map[string]*entry
	gathered    time.Duration       // when to stop waiting for dispatchers; 0 until one has joined
	retrials    map[string]*retrial // by type
	profiles    catalog.Catalog     // as of the previous round
	troubles    troubles
	outages     plan.Outages
	sharedWaits time.Duration          // see shareWaits
	stewards    map[string]*steward    // by tag
	models      map[string]*modelState // by stream
	planner     *pool.Planner
	holdings    *holdings.Tracker // nil in a dry run
	// news names the machines whose instance changed in a way that no round has dealt with yet.
	news         map[string]struct{}
	firstVersion uint64 // that this term began on
	adopted      bool   // machines have joined a restored pool in this term
}

func newLeader(c *Controller, term uint64) *leader {
	l := &leader{Controller: c, term: term, entered: map[string]*entry{}, retrials: map[string]*retrial{}, profiles: c.state.Settings.Catalog}
	l.health = newHealth(&c.state.Config, c.env.Now())
	l.news, l.firstVersion = map[string]struct{}{}, c.state.Version.Number
	l.ledger = ledger.New(c.env, c.opts.Provider, keeper{l}, l.firstVersion)
	l.members = members.NewDriver(c.env, c.member, savedMembers{&c.state.Config})
	l.resumeWaits()
	l.gauges = newGauges(c.env.Now())
	l.timer = c.env.NewTimer(l.round)
	l.planner = pool.NewPlanner(c.env, l.wake)
	l.stewards, l.models = map[string]*steward{}, map[string]*modelState{}
	l.holdings = holdings.New()
	l.learnSaved()
	l.wake()
	return l
}

func (l *leader) wake() {
	if !l.resigned {
		l.timer.Set(l.env.Now())
	}
}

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
			l.env.Post(func() { r.done(Outcome{}, consensus.ErrNotLeader) })
		}
	}
}

// round drafts at most one version.
func (l *leader) round() {
	now := l.env.Now()
	l.timer.Set(now + roundEvery)
	l.callCloud()
	l.shareWaits(now)
	l.startDryRun(now)
	l.skipped = l.busy
	if l.busy {
		return
	}
	d := newDraft(&l.state.Config)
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
			l.answer(Outcome{}, err)
			return
		}
	} else {
		l.enrol(d)
		l.stepMembers(d)
		l.health.judge(&l.state.Membership, now)
		l.reviewTroubles(d, now)
		l.replaceStrays(d)
		l.settleRequests(d)
		squeezed = l.saveCount(d)
		squeezed = d.keepCut() || squeezed
		if l.awaitsPool(now) {
			l.conclude(d, nil, plan.Plan{})
			return
		}
		l.rebuild(d)
		l.advance(d, now)
		l.keepToRealModel(d)
		l.dropRetired(d)
		l.readGauges(d, now)
		l.expireSpeeds(d, now)
		l.noteCutoff(d, now)
	}
	l.busy = true
	l.plan(d, r != nil || squeezed, func(p plan.Plan) { l.conclude(d, r, p) })
}

// plan gives a draft its moves and its rating, and calls next with the pool that it is on the way to.
func (l *leader) plan(d *draft, edited bool, next func(plan.Plan)) {
	l.tend(d, edited, func(p plan.Plan) {
		dispatchersQPS := l.dispatchersRating(d)
		l.limitToDispatchers(d, dispatchersQPS)
		p.LimitTo(dispatchersQPS)
		next(p)
	})
}

// found saves version 1, which gives the cluster its name.
func (l *leader) found(d *draft) {
	if len(l.opts.Initial.Catalog.Types) == 0 || len(l.opts.Initial.Workload.Classes) == 0 {
		return
	}
	*d.editSettings() = l.opts.Initial.listed()
	for slot, m := range d.settings().pooled() {
		if !m.Open() {
			d.setLayout(&m, m.Versions[0].Version, config.Layout{Slot: slot, Cells: 1})
		}
	}
	now := l.opts.Clock()
	d.change.Cluster = clusterName(l.opts.Secret, now.UnixNano(), l.env.Now(), l.opts.Consensus.Peers)
	d.change.Epoch, d.change.Key, d.change.Tag = max(1, millis(now)), l.newKey(), l.tag()
	d.editSettings().Members = members.Founded(d.change.Epoch)
	if l.opts.NewTag {
		d.change.CountedEpoch = d.change.Epoch
	}
	d.note("first settings")
	l.conclude(d, nil, plan.Plan{})
}

// conclude ends a round, by saving its draft if there is anything in it. r is the request that it serves, or nil.
func (l *leader) conclude(d *draft, r *request, p plan.Plan) {
	l.busy = true
	l.addRequests(d)
	if d.empty() {
		l.endRound()
		return
	}
	if r != nil {
		r.proposed = true
	}
	l.notePastMemberships(d)
	ch, cut := d.finish(), l.cutting()
	ch.CutUnmet = l.awaitsMachines() && d.settings().Budget < d.base.Settings.Budget
	l.propose(ch, func(result any, err error) {
		l.endRound()
		if err == nil {
			err, _ = result.(error)
		}
		o := Outcome{}
		if err == nil {
			o = Outcome{l.state.Version, p}
			l.env.Log().Info("saved", "version", o.Version.Number, "rated_qps", o.Version.RatedQPS, "reason", o.Version.Reason)
		} else {
			l.env.Log().Warn("not saved", "reason", ch.Reason, "err", err)
		}
		if r != nil && err == nil && l.hurried {
			l.answerWithPlan(o.Version, cut)
		} else if r != nil {
			l.answer(o, err)
		}
		l.callCloud()
	})
}

func (l *leader) endRound() {
	l.busy = false
	if l.skipped || l.deferred {
		l.wake()
	}
}
