package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/store"
)

// Operators' edits wait in one queue, and take turns with the leader's own rounds. Dry runs wait in another, and are planned
// on a copy of the leader, beside its rounds. So no request keeps the leader from its own work, and only one that is saved
// changes anything.

// maxWaiting bounds each of the two queues.
const maxWaiting = 256

// ErrBusy is the error of an edit that found the queue full. Nothing was saved.
var ErrBusy = errors.New("too many changes are waiting for the leader, so nothing was saved")

// request is an edit that waits for its turn. One without an edit only waits for those ahead of it.
type request struct {
	edit *edits.Edit
	done func(edits.Outcome, error)

	// proposed says that the edit is in the log, so that it may be saved even if this leader resigns.
	proposed bool
}

// Change saves an edit, together with the pool and rating that follow from it. done is never called inside Change.
// Its error wraps ErrInvalid or ErrConflict, or is ErrBusy, consensus.ErrNotLeader or consensus.ErrInDoubt.
func (c *Controller) Change(e edits.Edit, dryRun bool, done func(edits.Outcome, error)) {
	c.enqueue(&request{edit: &e, done: done}, dryRun)
}

// AfterEdits calls done once every edit that has reached this controller has been saved or refused.
func (c *Controller) AfterEdits(done func(error)) {
	if c.rollCall == nil && (c.leader == nil || len(c.leader.requests) == 0) {
		done(nil)
		return
	}
	c.enqueue(&request{done: func(_ edits.Outcome, err error) { done(err) }}, false)
}

// enqueue puts a request in its queue, or refuses it. A budget cut interrupts the planner, since the cut must be met
// within 10 s.
func (c *Controller) enqueue(r *request, dryRun bool) {
	refuse := func(err error) { c.env.Post(func() { r.done(edits.Outcome{}, err) }) }
	switch l := c.leader; {
	case c.rollCall != nil:
		c.rollCall.edits = append(c.rollCall.edits, func() { c.enqueue(r, dryRun) })
	case l == nil:
		refuse(consensus.ErrNotLeader)
	case l.queueIsFull(dryRun):
		refuse(ErrBusy)
	case r.edit != nil && r.edit.Members != nil && r.edit.Vetted == nil:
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

func (l *leader) queueIsFull(dryRun bool) bool {
	if dryRun {
		return len(l.dryRuns) >= maxWaiting
	}
	return len(l.requests) >= maxWaiting
}

// ready reports whether the leader knows enough for a request. A rollout needs to know what the machines run.
func (l *leader) ready(r *request, now time.Duration) bool {
	if r.edit == nil {
		return true
	}
	return !l.awaitsPool(now) && (!r.mayRollOut(&l.state.Settings) || l.presence.Informed(now))
}

// mayRollOut leaves out a file that cuts the budget, which must not wait.
func (r *request) mayRollOut(s *store.Settings) bool {
	if r.edit.Rollout != nil {
		return true
	}
	return r.edit.Apply != nil && len(r.edit.Apply.File.Models) > 0 && !r.cuts(s)
}

// nextRequest returns the edit for this round, if any, after answering those that need no version. It stays in the queue
// until it is answered.
func (l *leader) nextRequest(now time.Duration) *request {
	for len(l.requests) > 0 && l.ready(l.requests[0], now) {
		r := l.requests[0]
		if r.edit == nil {
			l.answer(edits.Outcome{}, nil)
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
		if v, saved := edits.SavedAs(&l.state, r.edit); saved {
			l.answer(edits.Outcome{Version: v, Plan: l.state.HeldPlan()}, nil)
		} else {
			l.answer(edits.Outcome{}, err)
		}
	}
	return nil
}

// cutting reports whether a budget cut is about to be saved.
func (l *leader) cutting() bool {
	if owed := l.state.OwesCut(); owed || len(l.requests) == 0 {
		return owed
	}
	return l.requests[0].cuts(&l.state.Settings)
}

// cuts reports whether the request lowers the budget.
func (r *request) cuts(s *store.Settings) bool {
	if r.edit != nil && r.edit.Apply != nil {
		return r.edit.Apply.File.Budget < s.Budget
	}
	return r.edit != nil && r.edit.Budget != nil && *r.edit.Budget < s.Budget
}

// holdsUpCut reports whether a budget cut waits behind the round that serves a request, or with nil, behind the leader's own.
// Such a round does without the planner.
func (l *leader) holdsUpCut(served *request) bool {
	return slices.ContainsFunc(l.requests, func(r *request) bool { return r != served && r.cuts(&l.state.Settings) })
}

// draftOf returns a draft with a request's edit in it.
func (l *leader) draftOf(r *request) (*store.Draft, error) {
	d := store.NewDraft(&l.state.Config)
	if r.edit == nil {
		return d, nil
	}
	err := l.editor().Write(d, *r.edit)
	if errors.Is(err, edits.ErrApplied) {
		edits.WriteRepeat(d)
		return d, l.checkStarts(d)
	}
	if err == nil {
		err = cmp.Or(l.checkRoom(d), l.checkFirstMachines(d), l.checkStarts(d))
	}
	if err != nil && !errors.Is(err, edits.ErrConflict) {
		err = fmt.Errorf("%w: %w", edits.ErrInvalid, err)
	}
	return d, err
}

// answer ends the request at the head of the queue.
func (l *leader) answer(o edits.Outcome, err error) {
	r := l.requests[0]
	l.requests = l.requests[1:]
	l.wake()
	r.done(o, err)
}

// planWithin is how long the answer to an edit that is saved may wait for a leader that is short of CPU.
const planWithin = 5 * time.Second

// answerWithPlan answers an edit that was saved before the planner had finished. A cut is acknowledged at once, and any
// other edit once its plan is known, or after planWithin.
func (l *leader) answerWithPlan(saved edits.Outcome, cut bool) {
	r, held := l.requests[0], l.state.HeldPlan()
	if cut {
		l.answer(edits.Outcome{Version: saved.Version, Plan: held, Report: saved.Report}, nil)
		return
	}
	l.requests = l.requests[1:]
	l.wake()
	saved.Plan = held
	answer := sync.OnceFunc(func() { r.done(saved, nil) })
	l.env.NewTimer(answer).Set(l.env.Now() + planWithin)
	l.enqueue(&request{done: func(o edits.Outcome, err error) {
		if err == nil {
			saved.Plan = o.Plan
		}
		answer()
	}}, true)
}

// startDryRun plans the next dry run, unless one is under way.
func (l *leader) startDryRun(now time.Duration) {
	due := !l.dryRunning && len(l.dryRuns) > 0
	if !due || l.state.Version.Number == 0 || !l.ready(l.dryRuns[0], now) {
		return
	}
	r, other := l.dryRuns[0], l.copy(true)
	l.dryRuns, l.dryRunning = l.dryRuns[1:], true
	finish := func(o edits.Outcome, err error) {
		l.dryRunning = false
		l.wake()
		r.done(o, err)
	}
	d, err := other.draftOf(r)
	if err != nil {
		finish(edits.Outcome{}, err)
		return
	}
	other.plan(d, true, func(p plan.Plan) {
		if l.resigned {
			r.done(edits.Outcome{}, consensus.ErrNotLeader)
			return
		}
		v, err := other.state.After(d.Finish())
		finish(edits.Outcome{Version: v, Plan: p, Report: d.Report}, err)
	})
}

// copy returns a leader on which an edit can be drafted and planned without effect. It shares only what those merely read.
// One that is to last beyond this turn gets a saved version of its own, too.
func (l *leader) copy(lasting bool) *leader {
	other := new(*l)
	other.Controller, other.holdings, other.started = new(*l.Controller), nil, l.startedCopies()
	other.fleet = l.fleet.ForDryRun(&other.state.Config)
	if lasting {
		other.state.Config = l.state.Clone()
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
