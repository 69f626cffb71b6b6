package worker

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

const (
	// stagger is how long one dispatcher gets to answer before the next is asked as well. A frozen one accepts the
	// connection and says nothing, so waiting for a timeout would leave the machine idle for seconds.
	stagger = 100 * time.Millisecond
	// These bound the wait for a Welcome. A worker that needs a dispatcher waits greetWait, because thousands may be
	// shaking hands at once. One that only probes for a better dispatcher waits probeWait, or a dispatcher that wakes from
	// a pause would take back all of its machines in one instant.
	greetWait, probeWait = 3 * time.Second, 500 * time.Millisecond
	// The backoff between rounds grows with each one that fails, from …First to …Last. A worker that needs a dispatcher
	// retries quickly, since its machine is idle. One that only probes for a better one is in no hurry.
	retryFirst, retryLast = 25 * time.Millisecond, 400 * time.Millisecond
	probeFirst, probeLast = 600 * time.Millisecond, 3 * time.Second
	// maxAsksInARow is how many dispatchers are asked before the worker backs off, as it does between rounds. While all of
	// them turn workers away, each then has as many handshakes in a large cluster as in one of eight cells.
	maxAsksInARow = 8
	// A cell's machines of one type set out turnEvery apart, and all within turnsWithin.
	turnEvery, turnsWithin = 5 * time.Millisecond, time.Second
)

// search asks dispatchers to take the worker, in rounds, for as long as there is a better one than its own.
type search struct {
	w        *Worker
	timer    node.Timer
	due      time.Duration       // when the timer should fire
	left     []config.Dispatcher // still to ask in this round
	asking   bool                // a round is under way
	latest   *link               // the round goes on at once if this one fails
	asked    int                 // since the last backoff
	backoffs int
	rejected bool          // by someone in this round
	insist   bool          // a whole round ended with a rejection, so ask to be taken even by an ejected dispatcher
	lost     string        // the dispatcher that was just lost, which is asked last
	turn     time.Duration // when it sets out after that loss
}

// restart begins the search again, after the worker's dispatcher or the membership has changed.
func (s *search) restart(lost string) {
	turn := s.turn
	if lost != s.lost {
		turn = s.w.env.Now() + s.w.placeInLine()
	}
	*s = search{w: s.w, timer: s.timer, lost: lost, turn: turn}
	switch w := s.w; {
	case len(w.better()) == 0:
		s.wakeAt(node.Never)
	case w.needsDispatcher() && lost != "":
		s.wakeAt(max(w.env.Now(), turn))
	case w.needsDispatcher():
		s.wakeAt(w.env.Now())
	default:
		s.scheduleRound()
		s.wakeAt(s.due + w.placeInLine())
	}
}

// placeInLine is how long the worker lets the rest of its cell go first, when all must move. Hundreds of handshakes at once make the
// other cells late. Among a few cells, the machines would be missed too much.
func (w *Worker) placeInLine() time.Duration {
	m := &w.options.Membership
	if !m.Subsetted() {
		return 0
	}
	return time.Duration(w.options.Seat/m.CellCount()) * turnEvery % turnsWithin
}

func (s *search) wakeAt(at time.Duration) {
	s.due = at
	s.timer.Set(at)
}

// step asks the next dispatcher, or ends the round.
func (s *search) step() {
	w := s.w
	if wait := w.gracePeriod(s.due); wait > 0 && (s.latest != nil || !w.needsDispatcher()) {
		s.wakeAt(w.env.Now() + wait)
		return
	}
	if !s.asking {
		s.asking, s.left = true, slices.Clone(w.better())
		if i := slices.IndexFunc(s.left, func(d config.Dispatcher) bool { return d.Name == s.lost }); i >= 0 {
			lost := s.left[i]
			s.left = append(slices.Delete(s.left, i, i+1), lost)
		}
		if w.serving == nil && len(s.left) > 0 && !s.rejected { // a dispatcher that rejects it has sent its membership
			s.left = append(s.left, w.otherSeeds()...)
		}
	}
	for len(s.left) > 0 {
		if s.asked == maxAsksInARow {
			s.giveWay()
			return
		}
		d := s.left[0]
		s.left = s.left[1:]
		if w.linkTo(d.Name) != nil {
			continue // it hasn't answered an earlier Hello, or its batches are still draining
		}
		wait := probeWait
		if w.needsDispatcher() {
			wait = greetWait
		}
		s.latest = w.greet(d, s.insist, wait)
		s.asked++
		s.wakeAt(w.env.Now() + stagger)
		return
	}
	s.insist = s.insist || s.rejected
	s.asking, s.lost = false, ""
	s.giveWay()
}

// giveWay backs off, for longer than the last time.
func (s *search) giveWay() {
	s.latest, s.asked = nil, 0
	s.backoffs++
	s.scheduleRound()
}

// scheduleRound sets the time of the next round. The jitter makes a cell's machines return to it gradually.
func (s *search) scheduleRound() {
	gap := min(probeFirst+probeFirst*time.Duration(s.backoffs)/8, probeLast)
	if s.w.needsDispatcher() {
		gap = min(retryFirst*time.Duration(s.backoffs), retryLast)
	}
	env := s.w.env
	s.wakeAt(env.Now() + gap/4 + time.Duration(env.Rand().Float64()*1.5*float64(gap)))
}

// refused notes that a Hello has come to nothing.
func (s *search) refused(l *link, rejected bool) {
	s.rejected = s.rejected || rejected
	if l == s.latest {
		s.wakeAt(s.w.env.Now())
	}
}
