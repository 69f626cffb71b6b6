package oipbackend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
)

const (
	// A load is overdue after this share of the time that it may take.
	overdueShare = 10
	// unloadWait is the least time that a server gets to accept an unload.
	unloadWait = 5 * time.Second
	// watchEvery spaces out the checks of a machine's versions, so that a hundred idle ones take little of its time.
	watchEvery = 100 * time.Millisecond
)

// loader is the worker.Loader of one stay in the pool. Each version has a backend of its own, just as a machine with one model has,
// so each answer is checked against the version that its job names. The backends share the machine's slots.
type loader struct {
	inUseUntil time.Duration // see inUseFor

	machine  *Shared
	env      node.Env
	stay     context.Context
	source   source
	slots    *slots
	worker   *worker.Worker
	poll     node.Timer
	replicas map[catalog.ModelID]*replica // from Load to Unload
	// doubtedAt is when the server first came into doubt since a version last loaded, or node.Never. See loadsNothing.
	doubtedAt time.Duration
	// over says that the source has gone, or the stay has ended. The worker's calls then get no answer, so no version fails for it.
	over bool

	turns    map[string]chan struct{} // see turnOf
	blockage blockage

	// These are for blame.go.
	untested []*worker.Job // of untested versions, waiting for their turn
	trying   *replica      // whose turn it was last
	caught   []*replica    // busy in a crash that is being looked into
}

// replica is one version on the machine.
type replica struct {
	*record
	id        catalog.ModelID
	backend   *backend // nil while it loads
	calling   bool     // its load has reached a server that was well
	crashed   bool     // its server went down, or hung, under one of its jobs
	paused    bool     // for another version's load, so its server may not have it
	watchedAt time.Duration
}

func idOf(m wire.Model) catalog.ModelID { return catalog.ModelID{Model: m.Name, Version: m.Version} }

func (r *replica) model() wire.Model { return wire.Model{Name: r.id.Model, Version: r.id.Version} }

func newLoader(stay context.Context, machine *Shared, from source) *loader {
	l := &loader{machine: machine, env: machine.env, stay: stay, source: from, slots: newSlots(machine.Type.Slots)}
	l.replicas, l.turns = map[catalog.ModelID]*replica{}, map[string]chan struct{}{}
	l.doubtedAt = node.Never
	if machine.uncured == 1 { // it has just been restarted
		l.doubtedAt = l.env.Now()
	}
	l.poll = l.env.NewTimer(l.watchNext)
	options := machine.Worker
	options.Backend, options.Loader, options.OneServer = l, l, l.hasOneServer()
	l.worker = worker.New(l.env, options)
	l.watchNext()
	return l
}

// Model implements worker.Backend.
func (*loader) Model() wire.Model { return wire.Model{Real: true} }

// Slots implements worker.Backend.
func (l *loader) Slots() int { return l.machine.Type.Slots }

// Config implements worker.Configured.
func (l *loader) Config(m wire.Model) string { return l.replicas[idOf(m)].backend.Config(m) }

// Check implements worker.Backend.
func (l *loader) Check(j *worker.Job) error { return l.replicas[idOf(j.Model)].backend.Check(j) }

// Load implements worker.Loader.
func (l *loader) Load(v wire.Wanted, done func(wire.Model, error)) {
	id := catalog.ModelID{Model: v.Name, Version: v.Version}
	if l.machine.records[id] == nil {
		l.machine.records[id] = new(record)
	}
	r := &replica{record: l.machine.records[id], id: id}
	l.replicas[id] = r
	// A version that is only the first to find the server gone mustn't be blamed for that.
	l.ifAlive(func() {
		r.calling = true
		overdue := l.env.NewTimer(func() { l.worker.Overtake(v) })
		overdue.Set(l.env.Now() + l.machine.Type.LoadLimit()/overdueShare)
		var result loadResult
		task := loadTask{id: id, settings: v.Settings, known: r.lineage, cost: r.cost, options: l.loadOptions(r, v), turn: l.turnOf(id)}
		task.exited = func(cause error) { l.env.Post(func() { l.processExited(r, cause) }) }
		endCall := l.beginCall()
		background(l.env, func() { result = l.load(&task) }, func() {
			endCall()
			overdue.Set(node.Never)
			l.resumeSiblings(&task)
			l.loadEnded(r, v, result, done)
			task.turn.give()
		})
	})
}

// ifAlive calls next once the source has shown that it is still there.
func (l *loader) ifAlive(next func()) {
	var err error
	background(l.env, func() { err = l.source.alive(l.stay) }, func() {
		if l.heldUp(err) && !l.over {
			l.ifAlive(next)
			return
		}
		if err != nil {
			l.sourceLost(err)
		}
		if !l.over {
			next()
		}
	})
}

func (l *loader) loadEnded(r *replica, v wire.Wanted, result loadResult, done func(wire.Model, error)) {
	b, err := result.backend, result.err
	if b != nil && (err != nil || l.over) {
		b.model.Close()
	}
	if l.over {
		return
	}
	if err != nil {
		l.ifAlive(func() {
			l.env.Log().Warn("a version didn't load", "version", r.id, "cause", err)
			if l.loadsNothing(r) {
				l.retryOrGiveUp(r, err, func() { l.Load(v, done) })
				return
			}
			l.Unload(r.model(), func() { done(wire.Model{}, err) })
		})
		return
	}
	l.doubtedAt, l.machine.uncured = node.Never, 0
	r.backend, r.calling, r.watchedAt = b, false, l.env.Now()
	b.begin(l.env, &r.lineage)
	b.ended = func(j *worker.Job, took time.Duration, err error) { l.jobEnded(r, j, took, err) }
	b.broken = func(cause error) {
		if l.heldUp(cause) && !r.crashed && !l.over {
			b.cause = nil // it goes on
			return
		}
		l.broke(r, cause)
	}
	r.cost, r.setup = result.cost, result.setup
	b.disturbs = func() bool { return l.env.Now() < l.inUseUntil && r.cost.quickest() > timedFor } // the dispatcher takes the slot to be free
	done(b.Model(), nil)
	l.reportPaused(r)
	l.reportCost(r)
}

func (l *loader) reportCost(r *replica) {
	r.cost.reported, r.cost.reportedAt = r.cost.cost, l.env.Now()
	l.worker.SetCost(r.model(), r.cost.cost, r.cost.tilt)
}

// Unload implements worker.Loader.
func (l *loader) Unload(m wire.Model, done func()) {
	if l.over {
		return
	}
	r := l.replicas[idOf(m)]
	r.close()
	delete(l.replicas, r.id)
	turn, endCall := l.turnOf(r.id), l.beginCall()
	background(l.env, func() {
		ctx, cancel := context.WithTimeout(l.stay, max(unloadWait, l.machine.Type.LoadLimit()))
		defer cancel()
		defer turn.give()
		turn.take(ctx, unloadWait) // a load that hangs mustn't keep the machine from its other work
		if err := l.source.unload(ctx, r.id); err != nil {
			l.env.Log().Info("the server may keep a version that is no longer used", "version", r.id, "cause", err)
		}
	}, func() {
		endCall()
		l.forgetUnordered()
		done()
	})
}

// forgetUnordered drops the records of the versions that the machine is done with.
func (l *loader) forgetUnordered() {
	order := l.worker.Holdings().Order
	maps.DeleteFunc(l.machine.records, func(id catalog.ModelID, _ *record) bool {
		return !l.over && order.Find(wire.Target(id.Model, id.Version)) == nil
	})
}

func (r *replica) close() {
	if r.backend != nil {
		r.backend.abandon()
		r.backend.model.Close()
	}
}

func (l *loader) close() {
	l.over = true
	l.poll.Set(node.Never)
	for _, r := range l.replicas {
		r.close()
	}
	l.caught = nil
	l.startUntested()
}

// watchNext checks the version that has gone longest without a check.
func (l *loader) watchNext() {
	l.poll.Set(l.env.Now() + watchEvery)
	var oldest *replica
	for _, r := range l.replicas {
		well := r.backend != nil && r.backend.cause == nil && !l.isPaused(r)
		if well && (oldest == nil || r.watchedAt < oldest.watchedAt) {
			oldest = r
		}
	}
	if oldest != nil && oldest.watchedAt <= l.env.Now()-pollEvery {
		oldest.watchedAt = node.Never
		oldest.backend.watch(func() { oldest.watchedAt = l.env.Now() })
	}
}

func (l *loader) jobEnded(r *replica, j *worker.Job, took time.Duration, err error) {
	defer l.startUntested()
	if l.excuse(err) {
		return
	}
	if err != nil {
		if end := worker.FailureOf(err).End; end == wire.Crashed || end == wire.Stalled {
			r.crashed = true
			if r.backend.cause == nil { // so broke follows
				l.catch()
			}
		}
		// A version that hangs only on real queries passes every trial batch, and would hold the other versions' slots again and again.
		if errors.Is(err, context.DeadlineExceeded) && r.scored < wire.ProvenAfter {
			r.crashed = true
			r.backend.end(err)
		}
		return
	}
	if isTrial(j) {
		return
	}
	r.scored++
	l.inUseUntil = l.env.Now() + inUseFor
	r.cost.add(j.Products, r.backend.profile.QueryTime*time.Duration(len(j.Parts)-1), took)
	if r.cost.hasNews(l.env.Now()) {
		l.reportCost(r)
	}
}

func (l *loader) processExited(r *replica, cause error) {
	if r.backend != nil { // or else its load fails
		r.crashed = true
		r.backend.end(cause)
	}
}

// broke takes a version out of service once its backend has ended. It is loaded again, which shows whether it is sound, unless it
// is to blame for a crash.
func (l *loader) broke(r *replica, cause error) {
	if l.over || l.replicas[r.id] != r {
		return
	}
	if errors.Is(cause, errReweighed) {
		r.lineage.noteChange(l.env.Now())
	}
	l.doubtedAt = min(l.doubtedAt, l.env.Now())
	l.ifScoring(r, cause, func() {
		l.caught = nil
		l.startUntested()
		switch {
		case l.replicas[r.id] != r:
		case r.crashed && r.noteCrash(l.env.Now()):
			l.env.Log().Warn("giving a version up", "version", r.id, "cause", cause)
			if l.hasOneServer() && !errors.Is(cause, context.DeadlineExceeded) { // a supervisor has restarted it already
				cause = fmt.Errorf("%w: %w", worker.ErrCrashedServer, cause)
			}
			l.worker.Lose(r.model(), cause)
		default:
			l.env.Log().Warn("loading a version again", "version", r.id, "cause", cause)
			l.worker.Reload(r.model())
		}
	})
}

// sourceLost takes every version out of service, reports those that are to blame, and has the machine leave the pool.
func (l *loader) sourceLost(cause error) {
	if l.over {
		return
	}
	l.over = true
	l.env.Log().Warn("leaving the pool until the models' server answers", "cause", cause)
	l.worker.SetUnwell()
	l.catch()
	for _, r := range l.caught {
		if r.noteCrash(l.env.Now()) {
			l.worker.Lose(r.model(), fmt.Errorf("%w: %w", worker.ErrCrashedServer, cause))
		}
	}
	for _, r := range slices.Collect(maps.Values(l.replicas)) {
		if r.backend != nil {
			r.backend.end(cause)
			l.worker.Reload(r.model())
		}
	}
	l.startUntested()
	l.env.NewTimer(func() {
		if l.machine.loader == l {
			l.close() // or calls to a server that has hung would keep the worker from leaving
			l.machine.leave()
		}
	}).Set(l.env.Now() + reportFor)
}
