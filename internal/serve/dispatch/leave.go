package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// leave lets the machine go, to another dispatcher if it is moving. The last ones of the cell, or of their version, stay
// until the relay has a way to other machines, or for clientGracePeriod, for the queries that wait or are on their way.
func (w *worker) leave(now time.Duration, moving bool) {
	d := w.d
	s, last := &d.readiness, false
	if moving && w.serving {
		s.lastLeft = now
		d.relayReady(now) // so that it is connected by the time it is needed
		w.bringOthers()
	}
	switch {
	case !w.serving:
	case s.leaving:
		w.releaseAt = s.closingUntil
	case s.removed && s.capacity-w.weight <= tailShare*s.capacityWhenRemoved:
		s.closingUntil = now + clientGracePeriod
		w.releaseAt = s.closingUntil
		d.sayLeaving()
	case s.serving == 1:
		s.closingUntil, last = now+clientGracePeriod, true
	case d.listing.split:
		last = slices.ContainsFunc(w.held, (*holding).isLast)
	}
	if last {
		w.releaseAt, s.reweigh = now+clientGracePeriod, true
		for _, h := range w.held {
			if h.isLast() && h.version.track != nil {
				h.version.track.closingUntil = w.releaseAt
			}
		}
	}
	w.releaseIfDue(now)
	if !w.left {
		d.env.NewTimer(w.release).Set(w.releaseAt)
	}
}

// isLast reports whether no other machine of the cell serves the version.
func (h *holding) isLast() bool { return h.serving && len(h.version.machines) == 1 }

// releaseLast lets go of the machines that wait to leave, and are no longer needed.
func (d *Dispatcher) releaseLast(now time.Duration) {
	for _, w := range d.workers {
		if w.releaseAt != 0 {
			w.releaseIfDue(now)
		}
	}
}

func (w *worker) releaseIfDue(now time.Duration) {
	d := w.d
	needed := func(h *holding) bool { return h.serving && !d.relayServes(h.version.track) }
	handingOver := d.readiness.handingOver(now) && !d.readiness.leaving
	due := !w.serving || now >= w.releaseAt
	if due || (handingOver && !slices.ContainsFunc(w.held, needed)) {
		w.release()
	}
}

func (w *worker) release() {
	if !w.left {
		w.left = true
		w.conn.Reserve(wire.KindRelease, 0, 0)
		w.reconsider()
	}
}

// keepsTogether reports whether the machines of its pool belong in one cell, being too few to be shared even for a second.
func (w *worker) keepsTogether() bool {
	m := &w.d.snapshot.Membership
	if layout, ok := m.Layouts[w.pool()]; ok {
		return layout.Cells == 1
	}
	return m.Cells == 1
}

// bringOthers has other machines follow this one: those that keep together with it, if it has found a better dispatcher
// by itself, and all of them if it was a scout.
func (w *worker) bringOthers() {
	scout := w.asked != 0 && w.d.readiness.reach.Leaderless()
	if !scout && (w.asked != 0 || !w.keepsTogether()) {
		return
	}
	for _, other := range w.d.workers {
		if other != w && (scout || other.config.Model == w.config.Model) {
			other.askToMove(wire.Offer)
		}
	}
}

// handingOver reports whether machines have just left, so that clients may not yet have followed them.
func (s *readiness) handingOver(now time.Duration) bool {
	return s.lastLeft != 0 && now < s.lastLeft+clientGracePeriod
}

// followsMachines reports whether a query that the cell has no room for should go where its machines have just gone. One
// that was passed here does so only from a cell that is stopping, so that it can't go back and forth.
func (q *query) followsMachines(now time.Duration, passedHere bool) bool {
	s := &q.d.readiness
	mayPassOn := s.handingOver(now) && (!passedHere || s.stopping)
	return mayPassOn && q.d.relayServes(q.track)
}
