package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"larkspur/internal/control/consensus"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
)

// Operators' edits wait in one queue, and take turns with the leader's own rounds. Dry runs wait in another, and are planned
// on a copy of the leader, beside its rounds. So no request keeps the leader from its own work, and only one that is saved
// changes anything.

// maxWaiting bounds each of the two queues.
const maxWaiting = 256

// ErrBusy is the error of an edit that found the queue full. Nothing was saved.
var ErrBusy = errors.New("too many changes are waiting for the leader, so nothing was saved")

// Request is an edit that waits for its turn. One without an edit only waits for those ahead of it.
type request struct {
	edit *Edit
	done func(Outcome, error)

	proposed bool
}

// Change saves an edit, together with the pool and rating that follow from it. done is never called inside Change.
// Its error wraps ErrInvalid or ErrConflict, or is ErrBusy, consensus.ErrNotLeader or consensus.ErrInDoubt.
func (c *Controller) Change(e Edit, dryRun bool, done func(Outcome, error)) {
	c.enqueue(&request{edit: &e, done: done}, dryRun)
}

// AfterEdits calls done once every edit that has reached this controller has been saved or refused.
func (c *Controller) AfterEdits(done func(error)) {
	if c.rollCall == nil && (c.leader == nil || len(c.leader.requests) == 0) {
		done(nil)
		return
	}
	c.enqueue(&request{done: func(_ Outcome, err error) { done(err) }}, false)
}

func (c *Controller) enqueue(r *request, dryRun bool) {
	refuse := func(err error) { c.env.Post(func() { r.done(Outcome{}, err) }) }
	switch l := c.leader; {
	case c.rollCall != nil:
		c.rollCall.edits = append(c.rollCall.edits, func() { c.enqueue(r, dryRun) })
	case l == nil:
		refuse(consensus.ErrNotLeader)
	case (dryRun && len(l.dryRuns) >= maxWaiting) || (!dryRun && len(l.requests) >= maxWaiting):
		refuse(ErrBusy)
	case r.edit != nil && r.edit.Members != nil && r.edit.vetted == nil:
		l.vetMembers(r, dryRun)
	case dryRun:
		l.dryRuns = append(l.dryRuns, r)
		l.wake()
	default:
		l.requests = append(l.requests, r)
		if r.cuts(&l.state.Settings) {
			l.planner.Hurry()
		}
		l.wake()
	}
}

// ready reports whether the leader knows enough for a request. A rollout needs to know what the machines run.
func (l *leader) ready(r *request, now time.Duration) bool {
	return r.edit == nil || (!l.awaitsPool(now) && (r.edit.Rollout == nil || l.health.informed(now)))
}

// nextRequest returns the edit for this round, if any, after answering those that need no version. It stays in the queue
// until it is answered.
func (l *leader) nextRequest(now time.Duration) *request {
	for len(l.requests) > 0 && l.ready(l.requests[0], now) {
		r := l.requests[0]
		if r.edit == nil {
			l.answer(Outcome{}, nil)
			continue
		}
		if l.edited || (l.cutting() && l.ledger.Launching()) {
			break // a cut is simpler to meet once that launch has landed, or expired on a cloud that lets it
		}
		_, err := l.copy(false).draftOf(r)
		if err == nil {
			return r
		}
		// A copy that was saved stands in the way of the next. Without a base, one that it doesn't stop is saved again.
		if v, saved := l.state.savedAs(r.edit); saved {
			l.answer(Outcome{v, l.state.heldPlan()}, nil)
		} else {
			l.answer(Outcome{}, err)
		}
	}
	return nil
}

// cutting reports whether a budget cut is about to be saved.
func (l *leader) cutting() bool {
	if owed := l.state.owesCut(); owed || len(l.requests) == 0 {
		return owed
	}
	return l.requests[0].cuts(&l.state.Settings)
}

func (r *request) cuts(s *Settings) bool {
	return r.edit != nil && r.edit.Budget != nil && *r.edit.Budget < s.Budget
}

// holdsUpCut reports whether a budget cut waits behind the round that serves a request, or with nil, behind the leader's own.
// Such a round does without the planner.
func (l *leader) holdsUpCut(served *request) bool {
	return slices.ContainsFunc(l.requests, func(r *request) bool { return r != served && r.cuts(&l.state.Settings) })
}

// draftOf returns a draft with a request's edit in it.
func (l *leader) draftOf(r *request) (*draft, error) {
	d := newDraft(&l.state.Config)
	if r.edit == nil {
		return d, nil
	}
	err := l.edit(d, *r.edit)
	if _, conflicts := errors.AsType[conflict](err); err != nil && !conflicts {
		err = fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return d, err
}

// answer ends the request at the head of the queue.
func (l *leader) answer(o Outcome, err error) {
	r := l.requests[0]
	l.requests = l.requests[1:]
	l.wake()
	r.done(o, err)
}

// answerWithPlan answers an edit that was saved before the planner had finished. A cut is acknowledged at once, and any
// other edit once its plan is known.
func (l *leader) answerWithPlan(v Version, cut bool) {
	r, held := l.requests[0], l.state.heldPlan()
	if cut {
		l.answer(Outcome{v, held}, nil)
		return
	}
	l.requests = l.requests[1:]
	l.wake()
	l.enqueue(&request{done: func(o Outcome, err error) {
		if err != nil {
			o.Plan = held
		}
		r.done(Outcome{v, o.Plan}, nil)
	}}, true)
}

// heldPlan describes the saved pool as a plan.
func (c *Config) heldPlan() plan.Plan {
	p := plan.Plan{Policy: c.Settings.Policy, Pool: plan.Pool{}, RatedQPS: c.Rating.QPS, LimitQPS: c.Rating.LimitQPS}
	for g, t := range c.tallies {
		if (Machine{Stage: g.stage}).lasting() {
			p.Pool[g.machineType] += t.count
			p.Price += t.price
		}
	}
	return p
}

// startDryRun plans the next dry run, unless one is under way.
func (l *leader) startDryRun(now time.Duration) {
	if l.dryRunning || len(l.dryRuns) == 0 || l.state.Version.Number == 0 || !l.ready(l.dryRuns[0], now) {
		return
	}
	r, other := l.dryRuns[0], l.copy(true)
	l.dryRuns, l.dryRunning = l.dryRuns[1:], true
	finish := func(o Outcome, err error) {
		l.dryRunning = false
		l.wake()
		r.done(o, err)
	}
	d, err := other.draftOf(r)
	if err != nil {
		finish(Outcome{}, err)
		return
	}
	other.plan(d, true, func(p plan.Plan) {
		if l.resigned {
			r.done(Outcome{}, consensus.ErrNotLeader)
			return
		}
		v, err := other.state.after(d.finish())
		finish(Outcome{v, p}, err)
	})
}

// copy returns a leader on which an edit can be drafted and planned without effect. It shares only what those merely read.
// One that is to last beyond this turn gets a saved version of its own, too.
func (l *leader) copy(lasting bool) *leader {
	other := new(*l)
	other.Controller, other.holdings = new(*l.Controller), nil
	if c := &other.state.Config; lasting {
		c.machines, c.names, c.asked = maps.Clone(c.machines), maps.Clone(c.names), maps.Clone(c.asked)
		c.rented = maps.Clone(c.rented)
		c.passing, c.tallies, c.Requests = maps.Clone(c.passing), maps.Clone(c.tallies), slices.Clone(c.Requests)
	}
	other.models, other.stewards = map[string]*modelState{}, map[string]*steward{}
	if !lasting {
		return other
	}
	other.planner = pool.NewPlanner(l.env, nil)
	for name, m := range l.models {
		other.models[name] = &modelState{m.saved, m.watcher, m.rollouts.Copy()}
	}
	for tag, s := range l.stewards {
		other.stewards[tag] = &steward{*s.Copy(), s.saved, s.lastSeen}
	}
	return other
}
