package dispatch

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

const (
	// stopStep is how often a stopping dispatcher looks at its progress. It hands over about 1% of its capacity each time.
	stopStep = 10 * time.Millisecond
	// handover is the time over which the machines move to other dispatchers, slowly enough for clients' load to follow
	// them. The last ones stay until the queue is empty, and those that have nowhere else to go are waited for as long
	// again.
	handover = time.Second
	// clientGracePeriod is a grace period, for clients to hear that the dispatcher is leaving and for their last queries to
	// arrive.
	clientGracePeriod = 100 * time.Millisecond
	// It waits for queries to arrive, and last for its replies to reach their clients, while they move within stuckAfter. Up to statusBytes for a
	// client may be only answers to pings, of which some are always on their way.
	stuckAfter, statusBytes = time.Second, 1 << 10
)

// Stop hands the cell and its load to the other dispatchers, answers what it has accepted, and then calls done.
func (d *Dispatcher) Stop(done func()) {
	if d.readiness.stopping {
		return
	}
	d.readiness.stopping = true
	s := &stop{d: d, done: done, began: d.env.Now(), capacity: d.readiness.capacity}
	d.relayReady(s.began) // so that it is connected by the time it is needed
	s.timer = node.Every(d.env, stopStep, s.step)
}

type stop struct {
	d        *Dispatcher
	done     func()
	timer    node.Timer
	began    time.Duration // the present stage
	capacity float64
	emptied  bool

	undelivered int
	moved       time.Duration // when that last changed
	uploaded    time.Duration // when bytes last came of a query that was still arriving
}

func (s *stop) step() {
	d := s.d
	now := d.env.Now()
	switch elapsed := now - s.began; {
	case !d.readiness.leaving:
		d.shrink(s.capacity*max(tailShare, 1-float64(elapsed)/float64(handover)), wire.Evict)
		if elapsed >= handover || d.readiness.serving == 0 {
			s.began = now
			d.sayLeaving()
		}
	case !s.emptied:
		// What still waits has a long deadline, and may be too much for the last few machines.
		if elapsed >= clientGracePeriod && d.relayReady(now) {
			for _, q := range d.waiting() {
				q.passOn(q.rows())
			}
		}
		if elapsed >= clientGracePeriod && !s.owesAnswers(now) {
			s.emptied, s.began = true, now
			for _, w := range d.workers {
				w.askToMove(wire.Evict)
			}
		}
	case (d.isEmpty() || elapsed >= handover) && s.hasDelivered(now):
		s.timer.Set(node.Never)
		d.uplink.Close()
		s.done()
	}
}

func (d *Dispatcher) isEmpty() bool { return len(d.workers) == 0 && d.queries.open == 0 }

func (s *stop) hasDelivered(now time.Duration) bool { return !s.owesAnswers(now) && !s.delivering(now) }

// owesAnswers reports whether some open query may still be answered, by its own deadline. One that has ended stays open
// while a machine has its rows, and a silent one would keep it until dropAfter.
func (s *stop) owesAnswers(now time.Duration) bool {
	d := s.d
	if s.receiving(now) || d.pipelines.Running() > 0 {
		return true
	}
	if d.queries.open > 0 && !s.emptied && now-s.began <= 2*d.longest+dropAfter {
		return true
	}
	for _, q := range d.queries.all {
		if d.queries.open > 0 && !q.Ended && now < q.Arrived+2*q.limit {
			return true
		}
	}
	return false
}

// receiving reports whether a client is still uploading queries that it sent before it heard of the stop.
func (s *stop) receiving(now time.Duration) bool {
	for _, c := range s.d.clients {
		if conn, ok := c.conn.(upload); ok && conn.MidFrame() {
			read, _ := conn.Progress()
			s.uploaded = max(s.uploaded, read)
		}
	}
	return s.uploaded > 0 && now-s.uploaded < stuckAfter
}

// upload is a connection on which a frame may take long.
type upload interface {
	MidFrame() bool
	Progress() (read, taken time.Duration)
}

// delivering reports whether replies are still on their way to clients. Closing would lose them.
func (s *stop) delivering(now time.Duration) bool {
	total := 0
	for _, c := range s.d.clients {
		if conn, ok := c.conn.(interface{ Undelivered() int }); ok && conn.Undelivered() > statusBytes {
			total += conn.Undelivered()
		}
	}
	if total != s.undelivered {
		s.undelivered, s.moved = total, now
	}
	return total > 0 && now-s.moved < stuckAfter
}

// shrink asks machines to move, the largest first, while more than keep of the capacity would stay. Those that keep
// together go all at once.
func (d *Dispatcher) shrink(keep float64, how wire.Move) {
	staying := slices.DeleteFunc(slices.Clone(d.workers), func(w *worker) bool { return w.asked >= how })
	slices.SortStableFunc(staying, func(a, b *worker) int { return cmp.Compare(a.weight, b.weight) })
	for _, w := range staying {
		if keep <= 0 || w.keepsTogether() {
			w.askToMove(how)
		}
		keep -= w.weight
	}
}
