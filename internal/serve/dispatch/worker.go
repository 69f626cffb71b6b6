package dispatch

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/compare"
	"larkspur/internal/serve/dispatch/health"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/retry"
)

// retireMargin is how long before the cloud reclaims a machine its last batch must be over.
const retireMargin = 250 * time.Millisecond

// worker is one machine's connection.
type worker struct {
	d      *Dispatcher
	conn   node.Conn
	config config.Machine // its state as last noted for the controllers
	// usage counts the work of its type, for the summaries. It is nil until a hello has been welcomed.
	usage    *config.Usage
	snapshot *config.Snapshot // in which its profile was last looked up
	machine  *match.Machine   // nil until it attaches
	path     path
	// batches are those without a result, in the order sent.
	batches []*batch
	condition
	holdings
	opened time.Duration

	largestBatch   int       // as it declared, or 0
	serving        bool      // it may get batches of the versions that it holds
	weight         float64   // what it adds to the cell's capacity while serving
	left           bool      // it has gone to another dispatcher, and is finishing its batches here
	leavesWell     bool      // it has asked to, and not through a fault
	asked          wire.Move // how it has been asked to move, or 0
	askedAt        time.Duration
	releaseAt      time.Duration // by when it may leave, if it has asked to and must wait
	parked         bool          // by the concurrency limit
	ejectedOutlier bool          // it is an outlier, and gets no batches because the cell can do without it
	// retireAt is when a warned machine stops getting batches, or node.Never.
	retireAt   time.Duration
	reclaimAt  time.Duration     // if it has been warned
	membership config.Membership // as it was last told
	learning   learning          // only a result needs it, so it lies past what a batch prefetches
}

func (w *worker) Opened(node.Conn) {
	w.config.Name, w.retireAt, w.alarm.Owner = w.conn.Peer().Name, node.Never, w
	w.opened = w.d.env.Now()
	w.pulse = health.NewPulse(w.opened)
	w.d.workers = append(w.d.workers, w)
	w.watch()
}

func (w *worker) Frame(_ node.Conn, kind byte, body []byte) {
	now := w.d.env.Now()
	if kind == wire.KindHeartbeat {
		if trip, isSample := w.pulse.Answer(now); isSample && len(w.batches) == 0 { // it times the path of an idle machine
			w.path.Observe(now, trip, w.duty())
		}
	}
	w.pulse.Hear(now)
	if err := w.handle(now, kind, body); err != nil {
		w.drop(err)
		return
	}
	w.reconsider()
	w.watch()
}

// handle takes one frame. An error drops the worker.
func (w *worker) handle(now time.Duration, kind byte, body []byte) error {
	switch kind {
	case wire.KindReceiving:
		return nil
	case wire.KindClock:
		return wire.AnswerClock(w.conn, body, now)
	}
	if w.machine == nil {
		switch {
		case kind == wire.KindHello:
			return w.hello(now, body)
		case kind == wire.KindAttach && w.usage != nil:
			return w.attach(now, body)
		case kind == wire.KindHeartbeat || kind == wire.KindWarn:
			return nil // Attach will say the same
		}
		return fmt.Errorf("frame kind %d before attaching", kind)
	}
	switch kind {
	case wire.KindResult:
		return w.result(now, body)
	case wire.KindHeartbeat:
		_, err := wire.ParseHeartbeat(body)
		return err
	case wire.KindWarn:
		left, err := wire.ParseHeartbeat(body)
		w.warn(now, left)
		return err
	case wire.KindHoldings:
		return w.readHoldings(body)
	case wire.KindConfig:
		return w.hearConfig(body)
	case wire.KindCompare:
		return w.hearComparison(body)
	case wire.KindLeave:
		w.leavesWell = string(body) != wire.LeavingUnwell
		w.leave(now, w.leavesWell && len(body) > 0)
		return nil
	default:
		return fmt.Errorf("unknown frame kind %d", kind)
	}
}

// hello welcomes or rejects a worker. A welcome binds neither side, and the machine gets no batch until it attaches.
func (w *worker) hello(now time.Duration, body []byte) error {
	var h wire.Hello
	if err := json.Unmarshal(body, &h); err != nil {
		return err
	}
	d := w.d
	w.greetWithMembership(&h)
	why := d.unfit(now, &h)
	machineType, err := d.typeOf(h.Type, h.Model, h.Shared)
	d.noteDescribed(&h)
	if !h.Shared {
		err = cmp.Or(h.Model.Check(), err)
	} else if !h.Ordered {
		err = cmp.Or(d.checkSharing(), err)
	}
	if why == "" && err != nil {
		why = err.Error()
	}
	if why != "" {
		copy(w.conn.Reserve(wire.KindReject, len(why), 0), why)
		return nil
	}
	w.largestBatch, w.config.Shared, w.held = h.LargestBatch, h.Shared, nil
	w.config.Config, w.vouching, w.compares = h.Config, awaitsDigest, h.Compares
	if !h.Shared {
		w.holdOnly(h.Model)
	}
	w.config.Type, w.config.Own, w.config.Model, w.usage = machineType, h.Own, h.Model, d.tally.UsageOf(machineType)
	w.reviewDigest()
	d.readiness.lastWelcomed = now
	wire.SendHeartbeat(w.conn, wire.KindWelcome, now)
	return nil
}

// attach takes a machine over, with what its last dispatcher had learned of it and the batches that it is still
// running.
func (w *worker) attach(now time.Duration, body []byte) error {
	var a wire.Attach
	if err := json.Unmarshal(body, &a); err != nil {
		return err
	}
	// A machine that comes back after a partition may do so before its old connection is known to be dead.
	for _, old := range w.d.workers {
		if old.machine != nil && !old.left && old.config.Name == w.config.Name {
			old.drop(errors.New("it has attached again"))
			break
		}
	}
	w.path.Join(w.d.network)
	w.batchSentAt, w.probedAt = now, now
	w.newMachine(now)
	w.machine.Inherit(now, &a)
	w.takeReport(a.Holdings)
	if w.compares {
		compare.Offer(w.conn)
	}
	if a.Warned > 0 {
		w.warn(now, a.Warned)
	}
	return nil
}

// newMachine starts the machine's predictions again from its profile.
func (w *worker) newMachine(now time.Duration) {
	old := w.machine
	w.machine = match.NewMachine(w.profile(), &w.path.Link, now)
	w.machine.Owner = w
	if old != nil && w.machine.Type.Learned {
		w.machine.Succeed(now, old)
	} else {
		w.healthyBatches = 0
	}
	w.startLearning(now)
	w.widenIfFast()
}

func (w *worker) warn(now, left time.Duration) {
	w.reclaimAt = now + left
	w.planRetirement()
}

// planRetirement stops a warned machine's batches so early that even its largest, at half speed, ends before the
// reclaim.
func (w *worker) planRetirement() {
	curve := w.machine.Type.Curve
	lastStart := func(products int) time.Duration {
		return w.reclaimAt - retireMargin - min(w.d.longest, 2*curve.Time(max(curve.Max(), products)))
	}
	w.retireAt = lastStart(w.d.batches.largestWhole)
	if w.retireAt >= w.d.batches.wholeUntil {
		w.retireAt = lastStart(0)
	}
}

// wholeMemory is how long after a large whole query another like it is expected.
const wholeMemory = time.Minute

// noteWhole notes a batch that is over its machine's largest, as a query that goes whole may be. Warned machines leave time for it.
func (d *Dispatcher) noteWhole(now time.Duration, products int) {
	p := &d.batches
	if now >= p.wholeUntil {
		p.largestWhole = 0
	}
	if 2*products < p.largestWhole {
		return
	}
	p.largestWhole, p.wholeUntil = max(p.largestWhole, products), now+wholeMemory
	for _, w := range d.workers {
		if w.retireAt != node.Never {
			w.planRetirement()
			w.watch()
		}
	}
}

// reconsider puts the machine into the policy or takes it out, and notes its state for the controllers.
func (w *worker) reconsider() {
	if w.machine == nil {
		return
	}
	d, now := w.d, w.d.env.Now()
	if w.snapshot != d.snapshot {
		w.snapshot = d.snapshot
		w.sortHoldings()
		w.reviewDigest()
		if w.machine.Type != w.profile() {
			w.serve(false)
			w.newMachine(now)
		}
	}
	// Simulated machines and real ones never serve together. The first real one waits for the controllers to save
	// that the pool is real, so that every cell stops making scores up by the time that any gives true ones.
	unwanted := now >= w.retireAt || w.config.Model.Real != d.snapshot.RealModel || w.awaitsName()
	retired := unwanted || (len(d.draining) > 0 && d.draining[w.config.Name])
	if !w.parked && w.path.WasParked() {
		w.path.Unpark(w.duty())
	}
	state, served := w.state(now, retired), w.serving
	sidelined := retired || w.isSidelined(now)
	able := state == config.Serving && len(w.held) > 0 && w.vouching == vouched
	w.serve(able && !sidelined && !w.tooSlow())
	if served && d.readiness.serving == 0 {
		d.readiness.lastRetired = retired
	}
	w.report(state)
}

// serve puts each of the machine's versions into its policy, or takes it out.
func (w *worker) serve(on bool) {
	changed := on != w.serving
	if changed {
		w.countServing(on)
	}
	for _, h := range w.held {
		serves := on && !h.ejection.Ejected() && !w.d.withholds(h)
		changed = w.serveAs(h, serves) || changed
	}
	if changed {
		w.weigh()
	}
	w.d.policy.settle()
}

func (w *worker) countServing(on bool) {
	d := w.d
	w.serving, d.readiness.reweigh = on, true
	if on {
		d.readiness.serving++
		if d.readiness.serving == 1 {
			d.readiness.openedAt = d.env.Now()
		}
	} else {
		d.readiness.serving--
	}
}

// profiled is the capacity of its profile.
func (w *worker) profiled() float64 {
	return max(w.machine.Type.Limit(w.deadlines().longest, w.querySize()), 1)
}

// capacity is in products a second.
func (w *worker) capacity() float64 {
	return w.machine.Type.Limit(w.deadlines().longest, w.querySize()) * w.machine.Strength()
}

// weigh brings the machine's part of the cell's capacity up to date.
func (w *worker) weigh() {
	weight := 0.0
	if w.serving {
		weight = w.capacity()
	}
	w.d.readiness.capacity += weight - w.weight
	w.weight = weight
	for _, h := range w.held {
		if h.serving {
			h.weigh(weight)
		}
	}
}

func (w *worker) drop(err error) {
	w.d.env.Log().Warn("dropping a worker", "worker", w.config.Name, "error", err)
	w.conn.Close()
	w.Closed(w.conn, err)
}

// Closed gives the parts of the machine's open batches back to the policy, but for those that a hedge has copied
// already.
func (w *worker) Closed(node.Conn, error) {
	d := w.d
	w.left = true
	w.reconsider()
	d.judge.Forget(w.conn)
	for _, c := range w.batches {
		for _, p := range c.parts {
			owner(p).suspect(d.env.Now(), w, retry.WorkerLost, lostTwice)
			if c.copied(owner(p)) {
				giveUp(d.env.Now(), p, noResult)
			} else {
				d.policy.Retry(d.env.Now(), p)
			}
		}
		d.rematch = true
		d.policy.lane.letGo(c)
		d.batches.put(c)
	}
	w.batches = nil
	w.alarm.Clear()
	d.workers = remove(d.workers, w)
}
