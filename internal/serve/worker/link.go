package worker

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

type linkState uint8

// The states of a link, in order. At most one link is attached or leaving, and only that one's batches are run.
const (
	greeting linkState = iota // Hello is sent
	welcomed                  // waiting for the previous dispatcher's Release
	attached
	leaving  // Leave is sent
	draining // answering the batches that it still has
	closed
)

const (
	// releaseWait bounds the wait for Release. The old dispatcher is served meanwhile, so waiting costs nothing.
	releaseWait = 250 * time.Millisecond
	// silentWait is how long a silent dispatcher is kept while no other answers. The silence may be this host's own, and
	// then its machines would all move twice, with their handshakes, just as it recovered.
	silentWait = time.Second
	// maxExtension caps the sum of grace periods. It bounds how long a host that is always short of CPU keeps a machine
	// with a dispatcher that is really gone.
	maxExtension = 5 * time.Second
	// A drained link is closed once its last results are written, because Close doesn't wait for a full socket. The worker
	// checks for that every flushEvery, and gives up once none has been taken for flushWait.
	flushEvery, flushWait = 10 * time.Millisecond, 2 * time.Second
	// If every frame for checkClockAfter has looked over lateFrame old, the dispatcher's clock may have stood still, and the
	// worker asks it for the time. Otherwise every batch would seem to have expired.
	checkClockAfter, lateFrame = 250 * time.Millisecond, 2 * time.Millisecond
)

var (
	errSilent   = errors.New("it is silent")
	errRejected = errors.New("rejected")
)

// link is one connection to a dispatcher.
type link struct {
	w        *Worker
	name     string
	conn     node.Conn
	dozer    node.Dozer // the same connection, if it can be left unread while every slot is busy
	state    linkState
	opened   bool
	unwanted bool // the dispatcher has sent Move
	evicted  bool // and that was wire.Evict
	silent   bool // for WorkerPatience, so any other will do
	skew     node.Skew
	trace    wire.Trace // of the next batch
	open     int        // batches not yet answered

	timer      node.Timer
	due, heard time.Duration
	checked    time.Duration // when a frame last looked prompt, or the dispatcher was asked for the time
	assured    time.Duration // when a frame last ended, or the dispatcher was told that one is arriving
	extended   time.Duration // the grace periods given since the last frame
}

func (l *link) enter(s linkState, wait time.Duration) {
	l.state = s
	l.wakeAt(l.w.env.Now() + wait)
}

func (l *link) wakeAt(at time.Duration) {
	l.due = at
	l.timer.Set(at)
}

func (l *link) timeUp() {
	now := l.w.env.Now()
	connected := l.state == attached || l.state == greeting
	switch wait := l.w.gracePeriod(l.due); {
	case l.state == attached && now < l.heard+wire.WorkerPatience:
		l.wakeAt(l.heard + wire.WorkerPatience)
	case wait > 0 && connected && l.extended < maxExtension:
		l.extended += wait
		l.wakeAt(now + wait)
	case l.state == attached && !l.silent:
		l.silent = true
		l.wakeAt(now + silentWait)
		l.w.search.restart(l.name)
	case l.state == leaving:
		l.w.released(l)
	case l.state != draining:
		l.w.drop(l, errSilent)
	case l.open > 0: // the last answer sets the timer again
	case l.conn.Pending() > 0 && (now < l.due+flushWait || node.TakenSince(l.conn, now-flushWait)):
		l.timer.Set(now + flushEvery)
	default:
		l.w.drop(l, nil)
	}
}

// Opened takes the dispatcher's own name, because a worker started by hand knows only addresses.
func (l *link) Opened(c node.Conn) {
	l.opened = true
	if name := c.Peer().Name; name != l.name {
		switch other := l.w.linkTo(name); {
		case other == nil:
		case other.opened:
			l.w.drop(l, fmt.Errorf("its address leads to %s", name))
			return
		default: // that address may be out of date
			l.w.drop(other, nil)
		}
		l.name = name
	}
}

func (l *link) Closed(_ node.Conn, err error) { l.w.drop(l, fmt.Errorf("connection closed: %w", err)) }

// Receiving implements node.Receiver. A large batch on a slow link holds up heartbeats, so each end must hear otherwise that
// the other is alive.
func (l *link) Receiving(c node.Conn) {
	now := l.w.env.Now()
	l.hear(now, wire.KindReceiving)
	if now-l.assured >= wire.ReceivingEvery {
		l.assured = now
		c.Reserve(wire.KindReceiving, 0, 0)
	}
}

func (l *link) Frame(_ node.Conn, kind byte, body []byte) {
	now := l.w.env.Now()
	l.assured = now
	l.hear(now, kind)
	if err := l.handle(now, kind, body); err != nil {
		l.w.drop(l, err)
	}
}

// hear notes a sign of life.
func (l *link) hear(now time.Duration, kind byte) {
	switch kind {
	case wire.KindPark:
		l.heard = now + wire.ParkedHeartbeatEvery // its silence counts from then
	case wire.KindHeartbeat, wire.KindBatch:
		l.heard = now
	default:
		l.heard = max(l.heard, now) // other frames don't bring a parked machine's next heartbeat forward
	}
	l.extended = 0
	if l.silent {
		l.silent = false
		l.wakeAt(now + wire.WorkerPatience)
		l.w.stay()
	}
	// Pushing the timer on before it fires saves a wake-up. Doing so only now and then saves moving it for each batch.
	if left := l.due - l.heard; l.state == attached && (left < wire.WorkerPatience/2 || left > wire.WorkerPatience) {
		l.wakeAt(l.heard + wire.WorkerPatience)
	}
}

// observe takes the time that the dispatcher stamped on a frame.
func (l *link) observe(sent, now time.Duration) {
	l.skew.Observe(sent, now)
	switch {
	case now-l.skew.Local(sent) <= lateFrame:
		l.checked = now
	case now-l.checked >= checkClockAfter:
		l.checked = now
		(&wire.Clock{Echo: now}).Send(l.conn)
	}
}

func (l *link) handle(now time.Duration, kind byte, body []byte) error {
	switch kind {
	case wire.KindBatch:
		return l.runBatch(now, body)
	case wire.KindHeartbeat, wire.KindPark, wire.KindWelcome:
		sent, err := wire.ParseHeartbeat(body)
		if err != nil {
			return err
		}
		l.observe(sent, now)
		if kind != wire.KindWelcome {
			wire.SendHeartbeat(l.conn, wire.KindHeartbeat, now)
		} else if l.state == greeting {
			l.w.welcome(l)
		}
	case wire.KindMembership:
		var r config.Membership
		if err := json.Unmarshal(body, &r); err != nil {
			return fmt.Errorf("reading its membership: %w", err)
		}
		// If the new membership has a better dispatcher, go straight there. A machine that attached to the first address
		// it knew would leave within a second, and strand the queries that were queued for it.
		w := l.w
		isNew := r.Supersedes(&w.options.Membership) && len(r.Dispatchers) > 0
		w.SetMembership(r)
		onlyGreeting := w.serving == nil && l.state == greeting
		if isNew && onlyGreeting && w.rank(l.name) > 0 {
			w.drop(l, nil)
		}
	case wire.KindOrder:
		var o wire.Order
		if err := json.Unmarshal(body, &o); err != nil {
			return fmt.Errorf("reading its order: %w", err)
		}
		l.w.queue.store.follow(o)
	case wire.KindAskConfig:
		return l.tellConfig(body)
	case wire.KindCompare:
		return l.compare(body)
	case wire.KindClock:
		var m wire.Clock
		if err := m.Parse(body); err != nil {
			return err
		}
		l.skew.ObserveAnswer(m.Echo, m.Now, now)
	case wire.KindTrace:
		return l.trace.Parse(body)
	case wire.KindReject:
		return fmt.Errorf("%w: %s", errRejected, body)
	case wire.KindMove:
		if len(body) > 0 && wire.Move(body[0]) == wire.Stay {
			l.unwanted, l.evicted = false, false
			if l.state == attached {
				l.w.stay()
			}
			return nil
		}
		l.evicted = len(body) > 0 && wire.Move(body[0]) == wire.Evict
		if !l.unwanted {
			l.unwanted = true
			if l.state == attached {
				l.w.search.restart("")
			}
		}
	case wire.KindRelease:
		if l.state == leaving {
			l.w.released(l)
		}
	}
	return nil
}

func (l *link) runBatch(now time.Duration, body []byte) error {
	w := l.w
	j, batch, err := w.queue.newJob(l, body)
	if err != nil {
		return err
	}
	l.open++
	j.Trace, l.trace = l.trace, wire.Trace{}
	if l.dozer != nil {
		now -= l.dozer.Waited()
	}
	l.observe(batch.Sent, now)
	j.arrived, j.startBy = now, node.Never
	if batch.StartBy < node.Never/2 { // anything later would overflow
		j.startBy = l.skew.Local(batch.StartBy)
	}
	if l != w.serving {
		w.queue.expire(j, now)
		return nil
	}
	w.notes, w.notesAt = batch.Notes, now
	w.queue.add(j)
	return nil
}

func (l *link) answer(r *wire.Result) {
	if l.state == closed {
		return
	}
	r.Send(l.conn)
	l.open--
	if l.open == 0 && l.state == draining {
		l.enter(draining, flushEvery)
	}
}
