package gateway

import (
	"fmt"
	"testing"
	"time"

	"larkspur/internal/serve/route"
	"larkspur/lab/long"
)

// stalling is a load on a backend's loop that stands still once in each 250 ms.
type stalling struct {
	perMillisecond int           // queries of 13 µs each
	turn, stall    time.Duration // the length of each
}

// play offers the load for a second to a real pool, as a front would. It returns the share that the gateway shed, and the
// longest wait of a query that it sent on in the second half.
func (s stalling) play(t *testing.T) (shed float64, longest time.Duration) {
	const length, stallEvery = time.Second, 250 * time.Millisecond
	w, n, f := beforeARefuser(t, nil, func(State) {})
	f.backend = withUsualDeadline{f.backend}
	w.RunFor(2 * lookEvery)
	n.SetPace(s.turn)
	owner, offered, unsent := &tenant{}, 0, map[*Job]time.Duration{}
	for now := time.Duration(0); now < length; now += time.Millisecond {
		if now%stallEvery < s.stall {
			n.Pause()
		} else {
			n.Resume()
		}
		for range s.perMillisecond {
			offered++
			q, _ := route.Pack(fmt.Sprint(offered), 1, make([]uint64, 250), nil, usualDeadline)
			j, came := newJob(q, &conn{}).Job, n.Now()
			j.tenant, unsent[j] = owner, now
			if f.backlog.hasRoom(owner, usualDeadline) {
				f.backlog.join(j, usualDeadline)
			} else {
				f.backlog.noteShed(owner)
				j.Shed = causeNoCPU
			}
			n.Post(func() {
				j.lag = n.Now() - came
				f.start(j, j.lag)
			})
		}
		w.RunFor(time.Millisecond)
		for j, came := range unsent {
			if j.backlog != nil {
				continue
			}
			delete(unsent, j)
			if now > length/2 && string(j.result.Body) != string(causeNoCPU) {
				longest = max(longest, now-came)
			}
		}
	}
	return float64(owner.refused.Load()) / float64(offered), longest
}

type withUsualDeadline struct{ Backend }

func (b withUsualDeadline) State() State {
	s := b.Backend.State()
	s.Deadline = usualDeadline
	return s
}

// Each of these bursts fits in the backlog, and the loop has 30% or more to spare.
func TestLagWithCPUToSpareIsNotShed(t *testing.T) {
	long.Unraced(t)
	const ms = time.Millisecond
	for _, s := range []stalling{{25, ms, 5 * ms}, {25, ms, 30 * ms}, {25, 2 * ms, 30 * ms}, {35, ms, 30 * ms}, {53, ms, 20 * ms}, {25, 2 * ms, 40 * ms}} {
		if shed, longest := s.play(t); shed > 0 || longest < s.stall {
			t.Errorf("%+v: %.1f%% was shed, and the longest wait was %v", s, 100*shed, longest)
		}
	}
}

// The loop's turns take no time, but it gets too few of them, and can send on only 39% of the load.
func TestAStarvedProcessShedsThoughItLooksIdle(t *testing.T) {
	long.Unraced(t)
	shed, longest := stalling{perMillisecond: 40, turn: 5 * time.Millisecond}.play(t)
	if shed < 0.5 || shed > 0.65 || longest > usualDeadline/4 {
		t.Errorf("%.1f%% was shed, and a query was sent on after %v", 100*shed, longest)
	}
}
