// Package worker is the role of one machine: it takes batches from one dispatcher at a time, and runs them on a backend.
package worker

import (
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// warnEvery spaces out the warnings of a worker that no dispatcher takes.
const warnEvery = 10 * time.Second

// maxDoze is the longest that a busy worker leaves its socket unread, to save a wake-up. It is short enough for the
// dispatcher's next heartbeat to find the worker awake.
const maxDoze = wire.HeartbeatEvery * 3 / 4

// Options describe one machine. Its name is the node's.
type Options struct {
	Type string // in the catalog
	Seat int    // its number among the machines of its type, which sets the order in which it asks dispatchers
	Own  bool   // the operator started it, and no cloud bills it
	// Membership is where to start. With version 0, the first dispatcher to answer replaces it.
	Membership config.Membership
	// Seeds are asked too while no member takes the worker, since a seed may be a name that follows a dispatcher to a new
	// address. They default to the dispatchers of a Membership with version 0.
	Seeds   []config.Dispatcher
	Backend Backend
	// Loader is the Backend again if the machine is shared, and otherwise nil. MemoryGB, unless it is 0, is its room for models.
	Loader   Loader
	MemoryGB float64
	// OneServer is as in wire.Holdings.
	OneServer bool
	// Before is what a shared machine last reported, if it has been in the pool before. It goes on with that order and those failures.
	Before wire.Holdings
	// Described and Config are as in wire.Hello.
	Described bool
	Config    wire.SoleConfig
	// Comparer is nil unless the machine has one version, which something names.
	Comparer Comparer
	// LargestBatch, if known, is the most products in a batch.
	LargestBatch int
}

// Worker serves one machine. Its methods must be called on the node's goroutine.
type Worker struct {
	env     node.Env
	options Options
	order   []config.Dispatcher // best first
	queue   queue
	search  search

	links         []*link
	serving, next *link // next has welcomed the worker, and waits for serving to release it

	notes       wire.Notes
	notesAt     time.Duration
	reclaimAt   time.Duration
	nextWarning time.Duration
	stopping    bool
	stopped     func()
	farewell    string // the body of its KindLeave, unless it is moving
	stopDozing  func()
}

// New starts a worker.
func New(env node.Env, o Options) *Worker {
	if o.Seeds == nil && o.Membership.Version == 0 {
		o.Seeds = o.Membership.Dispatchers
	}
	w := &Worker{env: env, options: o, queue: queue{backend: o.Backend, now: env.Now}, reclaimAt: node.Never}
	w.queue.heldResults.timer = env.NewTimer(func() { w.queue.release(w.queue.heldResults.until) })
	w.queue.store = store{loader: o.Loader, memoryGB: o.MemoryGB, oneServer: o.OneServer, inUse: w.queue.holds, changed: w.reportHoldings}
	if o.Loader == nil {
		w.queue.store.held = []loaded{{model: o.Backend.Model()}}
	}
	w.queue.warm(o.LargestBatch)
	w.orderDispatchers()
	w.nextWarning = env.Now() + time.Second
	w.search = search{w: w, timer: env.NewTimer(w.search.step)}
	w.search.restart("")
	// Each seat starts a millisecond after the last. Machines that were rented together boot together, and 900 handshakes
	// at once make a quarter of a second's answers late.
	w.search.wakeAt(env.Now() + time.Duration(o.Seat)*time.Millisecond%time.Second)
	w.stopDozing = env.EachTurn(w.doze)
	w.queue.store.failed = o.Before.Failed
	w.queue.store.follow(o.Before.Order)
	return w
}

// gracePeriod returns how much longer to wait for a silent dispatcher, given when the timer for that wait was due. A timer
// that fires late shows that this host is short of CPU, which also explains the silence, and a handshake with another
// dispatcher would make it worse. So past lateTimer, it waits factor times the timer's lag.
func (w *Worker) gracePeriod(due time.Duration) time.Duration {
	const lateTimer, factor, longest = 5 * time.Millisecond, 50, 2 * time.Second
	if late := w.env.Now() - due; late > lateTimer {
		return min(factor*late, longest)
	}
	return 0
}

// doze lets the next batch wait in the socket while every slot is busy for just a little longer.
func (w *Worker) doze() {
	for _, l := range w.links {
		if l.dozer != nil {
			l.dozer.Doze(l.state == attached && w.queue.busyUntil() < w.env.Now()+maxDoze)
		}
	}
}

// Dispatcher names the dispatcher whose batches the worker takes, or is empty.
func (w *Worker) Dispatcher() string {
	if w.serving == nil {
		return ""
	}
	return w.serving.name
}

// Membership returns the newest membership that the worker has seen.
func (w *Worker) Membership() config.Membership { return w.options.Membership }

// Seeds returns Options.Seeds.
func (w *Worker) Seeds() []config.Dispatcher { return w.options.Seeds }

// SetMembership takes a membership, unless it is empty or the worker has seen one as new.
func (w *Worker) SetMembership(r config.Membership) {
	if !r.Supersedes(&w.options.Membership) || len(r.Dispatchers) == 0 {
		return
	}
	w.options.Membership = r
	w.orderDispatchers()
	w.search.restart(w.search.lost)
}

// orderDispatchers works out this machine's order of preference.
func (w *Worker) orderDispatchers() {
	o := &w.options
	w.order = o.Membership.For(config.PoolOf(o.Backend.Model(), o.Loader != nil)).Preference(o.Type, o.Seat)
}

// Holdings says which versions a shared machine holds.
func (w *Worker) Holdings() wire.Holdings { return w.queue.store.holdings() }

// Lose says that one of a shared machine's versions has broken. The worker unloads it and reports it as failed, and the others go on.
func (w *Worker) Lose(m wire.Model, cause error) { w.queue.store.lose(m, cause) }

// Reload says that one of a shared machine's versions can take no more jobs as it is. The worker unloads it, and loads it again.
func (w *Worker) Reload(m wire.Model) { w.queue.store.reload(m) }

// Overtake says that a version's load is overdue. The worker goes on to other calls of its Loader while that one runs.
func (w *Worker) Overtake(v wire.Wanted) { w.queue.store.overtake(v) }

// SetCost reports a held version's wire.Wanted.Cost and Tilt, as this machine has measured it.
func (w *Worker) SetCost(m wire.Model, cost, tilt float64) { w.queue.store.setCost(m, cost, tilt) }

func (w *Worker) reportHoldings() {
	if w.serving != nil {
		node.SendJSON(w.serving.conn, wire.KindHoldings, w.Holdings())
	}
}

// Warn says that the machine will be reclaimed after left.
func (w *Worker) Warn(left time.Duration) {
	w.reclaimAt = w.env.Now() + left
	if w.serving != nil {
		wire.SendHeartbeat(w.serving.conn, wire.KindWarn, left)
	}
}

// SetUnwell has a later Stop say that the machine leaves through a fault.
func (w *Worker) SetUnwell() { w.farewell = wire.LeavingUnwell }

// Stop leaves the dispatcher, answers every batch that it has sent, and then calls done.
func (w *Worker) Stop(done func()) {
	w.stopping, w.stopped = true, done
	w.search.restart("")
	for _, l := range slices.Clone(w.links) {
		switch {
		case l.state < attached:
			w.drop(l, nil)
		case l.state == attached:
			w.leave()
		}
	}
	w.stopIfIdle()
}

func (w *Worker) stopIfIdle() {
	if done := w.stopped; done != nil && len(w.links) == 0 {
		w.stopped = nil
		w.stopDozing() // or the node would keep the worker for ever
		done()
	}
}

func (w *Worker) needsDispatcher() bool {
	return w.serving == nil || w.serving.unwanted || w.serving.silent
}

// stay cancels the search for another dispatcher, now that the silent one has been heard again.
func (w *Worker) stay() {
	for _, l := range slices.Clone(w.links) {
		if l.state == greeting {
			w.drop(l, nil)
		}
	}
	w.search.restart("")
}

// better lists the dispatchers that the worker would move to now.
func (w *Worker) better() []config.Dispatcher {
	if w.stopping || w.next != nil {
		return nil
	}
	if w.needsDispatcher() {
		return w.order
	}
	return w.order[:w.rank(w.serving.name)]
}

// otherSeeds lists the seeds whose addresses aren't in the membership.
func (w *Worker) otherSeeds() []config.Dispatcher {
	return slices.DeleteFunc(slices.Clone(w.options.Seeds), func(seed config.Dispatcher) bool {
		return slices.ContainsFunc(w.order, func(d config.Dispatcher) bool { return d.Addr == seed.Addr })
	})
}

// rank is a dispatcher's place in the order. One that isn't in the membership comes last.
func (w *Worker) rank(name string) int {
	if i := slices.IndexFunc(w.order, func(d config.Dispatcher) bool { return d.Name == name }); i >= 0 {
		return i
	}
	return len(w.order)
}

func (w *Worker) linkTo(name string) *link {
	if i := slices.IndexFunc(w.links, func(l *link) bool { return l.name == name }); i >= 0 {
		return w.links[i]
	}
	return nil
}

func (w *Worker) greet(d config.Dispatcher, insist bool, wait time.Duration) *link {
	l := &link{w: w, name: d.Name}
	l.timer = w.env.NewTimer(l.timeUp)
	l.conn = w.env.Dial(d.Addr, node.Dispatcher, l)
	l.dozer, _ = l.conn.(node.Dozer)
	l.enter(greeting, wait)
	unattached := w.serving == nil || w.serving.silent
	node.SendJSON(l.conn, wire.KindHello, wire.Hello{
		Type: w.options.Type, Model: w.options.Backend.Model(), Own: w.options.Own, LargestBatch: w.options.LargestBatch,
		Settled: !w.needsDispatcher(), Insist: insist && unattached, Evicted: insist && !unattached && w.serving.evicted,
		Membership: w.options.Membership.Version, Cluster: w.options.Membership.Cluster, Shared: w.options.Loader != nil,
		Ordered: w.Holdings().Order.Number > 0, Described: w.options.Described, Config: w.options.Config, Compares: w.options.Comparer != nil,
	})
	w.links = append(w.links, l)
	return l
}

// welcome starts a move, if it is still wanted: several dispatchers may have been asked.
func (w *Worker) welcome(l *link) {
	if w.serving != nil && w.serving.silent {
		w.drop(w.serving, errSilent)
	}
	switch {
	case w.serving == nil:
		w.attach(l)
	case w.next == nil && (w.serving.unwanted || w.rank(l.name) < w.rank(w.serving.name)):
		w.next = l
		l.enter(welcomed, 2*releaseWait)
		w.search.restart("")
		if w.serving.state == attached {
			w.leave()
		}
	default:
		w.drop(l, nil)
	}
}

func (w *Worker) leave() {
	to := w.farewell
	if w.next != nil {
		to = w.next.name
	}
	copy(w.serving.conn.Reserve(wire.KindLeave, len(to), 0), to)
	w.serving.enter(leaving, releaseWait)
}

func (w *Worker) released(l *link) {
	l.enter(draining, flushEvery)
	w.moveOn("")
}

// moveOn attaches to the next dispatcher, or searches for one, once the worker has left its own.
func (w *Worker) moveOn(lost string) {
	w.serving = nil
	if w.next != nil {
		w.attach(w.next)
	} else {
		w.search.restart(lost)
	}
}

func (w *Worker) attach(l *link) {
	now := w.env.Now()
	w.serving, w.next, l.heard = l, nil, now
	l.enter(attached, wire.WorkerPatience)
	a := wire.Attach{Now: now, Notes: w.notes, Running: w.queue.unfinished(now), Holdings: w.Holdings()}
	if w.notes != (wire.Notes{}) {
		a.NotesAge = now - w.notesAt
	}
	if w.reclaimAt != node.Never {
		a.Warned = max(w.reclaimAt-now, 1)
	}
	node.SendJSON(l.conn, wire.KindAttach, a)
	w.env.Log().Debug("attached", "dispatcher", l.name)
	w.search.restart("")
}

// drop closes a link. The cause is nil if the worker has no more use for it.
func (w *Worker) drop(l *link, cause error) {
	if l.state == closed {
		return
	}
	now := w.env.Now()
	l.state = closed
	l.timer.Set(node.Never)
	l.conn.Close()
	w.links = slices.DeleteFunc(w.links, func(other *link) bool { return other == l })
	w.queue.drop(l, now)
	switch l {
	case w.serving:
		w.env.Log().Debug("lost the dispatcher", "dispatcher", l.name, "cause", cause)
		w.nextWarning = now + time.Second
		w.moveOn(l.name)
	case w.next:
		w.next = nil // the search starts again once the old dispatcher has released the worker
	default:
		if cause != nil && w.serving == nil && now >= w.nextWarning {
			w.nextWarning = now + warnEvery
			w.env.Log().Warn("no dispatcher has taken this machine", "last_tried", l.name, "cause", cause)
		}
		w.search.refused(l, errors.Is(cause, errRejected))
	}
	w.stopIfIdle()
}
