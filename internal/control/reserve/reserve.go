// Package reserve sizes the reserve: the capacity that a pool keeps beyond its load, so that queries stay in time on
// hosts that stall. It does no I/O and reads no clock. journal/reserve.md has the runs, and the laws that lost.
//
// The law. Once a window, it takes the share of queries missed in the median second, m. The median leaves out rare long
// freezes, which no number of machines cures. With t the share that the operator allows, and spare the capacity that
// serves beyond the load:
//
//	grow    if m is over t:   reserve = spare + m + decay × ln(m/t)
//	judge   once it serves:   keep the step if it cured enough for its size. Otherwise undo it, and take m as incurable
//	shrink  if m is under t/2, after the incurable share: by giveBackStep each window while that lasts
//
// The first term of a step, m, is the work that wasn't done. The second is slack against stalls, whose tail is about
// exponential: each further decay of capacity divides the misses by e. Machines take up to a minute to boot, so one step
// aims at the whole distance.
//
//	Starting, Holding, Futile --grow--> Growing <--> Limited
//	Growing, Limited --judge--> Holding, Growing or Futile
//	Starting, Holding, Futile --shrink--> Holding, Futile
package reserve

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"larkspur/internal/control/plan"
)

// DefaultInTime is the share of queries in time to aim for, unless the operator states another.
const DefaultInTime = 0.999

// MinInTime and MaxInTime bound what the operator may state. The lower is what every rating promises.
const MinInTime, MaxInTime = 0.99, 0.99999

// Shares of capacity.
const (
	// decay is the added capacity that is expected to divide the misses by e. It only sizes a step, which is then judged
	// by what it cured.
	decay = 0.01
	// minStep is the least growth. The planner doesn't change a pool for less.
	minStep = 0.01
	// giveBackStep is half of the 1% that a rating may miss. To take away a share of capacity loses at most that share of queries.
	giveBackStep = (1 - MinInTime) / 2
)

const (
	// A step is kept only if it passes two tests. It must have cured the share minCure of the misses, which is more than
	// they differ by chance over patientWindows. And each share of capacity that it added must have cured minReturn times
	// the target's misses: at 99.9%, 1% more machines must save 0.05% of the queries.
	minCure, minReturn = 0.15, 50
	// The reserve grows after patientWindows in a row over the target, or as soon as the last window's worth of
	// seconds has clearFactor times the target's misses. A step is judged likewise: over patientWindows, unless the first has clearFactor times fewer
	// misses.
	patientWindows, clearFactor = 3, 3
	// holdSeconds is how long a reserve stands before any is given back: about two boots, since a mistake takes one to undo.
	holdSeconds = 120
	// warySeconds is the same for a State that is Wary. Trouble that returns sooner finds the reserve still there.
	warySeconds = 300
	// retrySeconds is how long misses count as incurable before another step is tried. A step in vain is paid for during
	// about a minute, which is then a tenth of the time.
	retrySeconds = 600
	// quietShare is the share of the target's misses under which the reserve is larger than it need be.
	quietShare = 0.5
)

// Phase says why the reserve has its size.
type Phase string

// The phases.
const (
	Starting Phase = "starting" // nothing has been measured that calls for a change
	Holding  Phase = "holding"  // the target is met, or nearly
	Growing  Phase = "growing"  // more machines are on their way
	Limited  Phase = "limited"  // more would be tried, but the budget, the quotas or plan.MaxReserve allow none
	Futile   Phase = "futile"   // the target is missed, and more machines don't help
)

// Phases lists them all.
var Phases = []Phase{Starting, Holding, Growing, Limited, Futile}

// Meaning says what a phase means for the operator.
func (p Phase) Meaning() string {
	return map[Phase]string{
		Starting: "no misses have called for a change",
		Holding:  "holding",
		Growing:  "more machines are on their way",
		Limited:  "the target is missed, and the budget, the quotas or a fixed pool allow no more machines",
		Futile:   "the target is missed, and more machines don't help",
	}[p]
}

// State is what the controllers save, so that a new leader carries on.
type State struct {
	// Share is the reserve, as a share of the load that the pool is rated for.
	Share float64 `json:"share"`
	Phase Phase   `json:"phase"`
	// Before is how things stood before the step that is still to be judged.
	Before Baseline `json:"before,omitzero"`
	// Incurable is the share of queries that were missed with and without the last step that was undone.
	Incurable float64 `json:"incurable,omitempty"`
	// Wary says that the reserve last grew because the promise was broken, or because too much had been given back.
	// It then stands for warySeconds, since trouble that comes and goes would break the promise each time.
	Wary bool `json:"wary,omitempty"`
	// Jitter is that of the hosts for which the reserve was rented.
	Jitter time.Duration `json:"jitter,omitempty"`
}

// Baseline is what a step is compared with.
type Baseline struct {
	Share  float64 `json:"share"`
	Spare  float64 `json:"spare"`
	Missed float64 `json:"missed"`
}

// Initial is the state of a new cluster.
func Initial() State { return State{Share: plan.StartingReserve, Phase: Starting} }

func (s State) onTrial() bool { return s.Phase == Growing || s.Phase == Limited }

// allowed returns the share of misses that calls for no step. Chance moves a window by a part of the incurable share, so
// only a rise well past that is news.
func (s State) allowed(target float64) float64 { return target + 1.5*s.Incurable }

// Law is one leader's measurements. Its zero value is ready.
type Law struct {
	window window
	// before is Before.Missed, kept up to date until the step's machines come. The hosts may have changed while they boot.
	before float64
	// earlier is the baseline of the step before, if this one followed it at once. Otherwise it is zero.
	earlier Baseline
	// after has the misses of each window since they came.
	after []float64
	// Seconds since this leader last changed the state, and since it last found misses incurable.
	held, futile int
	// over counts the windows in a row that missed the target.
	over int
	// shrinking says that the last window gave some back, and gaveBack that one did since the reserve last grew.
	shrinking, gaveBack bool
}

// Observe takes one second's sample. If the state should change it returns the new one, and the reason for the operator.
func (l *Law) Observe(s State, sample Sample) (next State, reason string) {
	l.held++
	l.futile++
	w, full := l.window.add(sample)
	if !full && !s.onTrial() {
		w, full = l.window.alarm(clearFactor*s.allowed(sample.Target), sample)
	}
	if !full {
		return s, ""
	}
	next, reason = l.decide(s, w)
	if next == s {
		return s, ""
	}
	l.held, l.over = 0, 0
	return next, fmt.Sprintf("reserve %.1f%%: %s", 100*next.Share, reason)
}

func (l *Law) decide(s State, w reading) (State, string) {
	if s.onTrial() {
		return l.judge(s, w)
	}
	if s.Incurable > 0 && (l.futile >= retrySeconds || w.missed < s.Incurable/2) {
		s.Incurable, s.Phase = 0, Holding // it has expired, or the hosts have changed
	}
	allowed := s.allowed(w.target)
	if w.missed <= allowed {
		l.over = 0
		return l.shrink(s, w)
	}
	l.over, l.shrinking = l.over+1, false
	if l.over < patientWindows && w.missed < clearFactor*allowed {
		return s, ""
	}
	s.Wary, l.gaveBack, l.earlier = l.gaveBack || w.missed > 1-MinInTime, false, Baseline{}
	return l.grow(s, w)
}

// wanted returns the reserve that should bring a window's misses down to the target.
func (w reading) wanted() float64 {
	return min(plan.MaxReserve, w.spare+max(minStep, w.missed+decay*math.Log(w.missed/w.target)))
}

// repays reports whether a share of the queries is worth a share of capacity.
func (w reading) repays(cured, added float64) bool { return cured >= minReturn*w.target*added }

func (l *Law) grow(s State, w reading) (State, string) {
	switch share := w.wanted(); {
	case share < s.Share+minStep/2 && (w.booting || w.spare < s.Share):
		share = s.Share // what is saved would do, once it serves
		fallthrough
	case share >= max(s.Share, w.spare)+minStep/2 && w.repays(w.missed, share-max(s.Share, w.spare)):
		l.before, l.after = w.missed, nil
		next := State{Share: share, Phase: Growing, Before: Baseline{s.Share, w.spare, w.missed}, Wary: s.Wary, Jitter: w.jitter}
		return next, fmt.Sprintf("%s, against a target of %.3g%%", w, 100*w.target)
	}
	return l.giveUp(s, w.missed), fmt.Sprintf("%s with %.0f%% of capacity spare, so more machines won't help", w, 100*w.spare)
}

func (l *Law) giveUp(s State, incurable float64) State {
	l.futile = 0
	return State{Share: s.Share, Phase: Futile, Incurable: incurable, Wary: s.Wary, Jitter: s.Jitter}
}

// judge waits for a step's machines, and then keeps the step or undoes it.
func (l *Law) judge(s State, w reading) (State, string) {
	l.before = cmp.Or(l.before, s.Before.Missed) // an earlier leader may have taken the step
	added := w.spare - s.Before.Spare
	if added <= 0 || added < (s.Share-s.Before.Spare)/4 {
		return l.await(s, w)
	}
	l.after = append(l.after, w.missed)
	moreComing := w.booting && w.spare < s.Share // it isn't waited for long, since a swap of types can take minutes
	if len(l.after) < patientWindows && (moreComing || w.missed > max(w.target, l.before/clearFactor)) {
		return s, ""
	}
	if !moreComing && len(l.after) >= patientWindows {
		w.missed = median(l.after)
	}
	if cured := l.before - w.missed; w.missed > w.target && (cured < minCure*l.before || !w.repays(cured, added)) {
		reason := fmt.Sprintf("%.1f%% more capacity didn't help, and is given back: %s, against %.3g%% without it", 100*added, w, 100*l.before)
		s.Share = s.Before.Share
		if l.earlier.Missed > 0 && min(l.before, w.missed) > (1-minCure)*l.earlier.Missed {
			s.Share = l.earlier.Share // what the step before seemed to cure was chance
		}
		return l.giveUp(s, max(w.target, min(l.before, w.missed))), reason
	}
	l.earlier = Baseline{Share: s.Before.Share, Missed: l.before}
	s = State{Share: max(s.Before.Share, min(s.Share, w.spare)), Phase: Holding, Wary: s.Wary, Jitter: w.jitter}
	if w.missed > clearFactor*w.target {
		return l.grow(s, w)
	}
	l.shrinking = !s.Wary // a step errs on the large side, so it is trimmed at once
	return s, fmt.Sprintf("%s, against %.3g%% before", w, 100*l.before)
}

// await follows the hosts while a step's machines have yet to come.
func (l *Law) await(s State, w reading) (State, string) {
	l.before, l.after = (l.before+w.missed)/2, nil
	switch {
	case w.missed <= quietShare*w.target || (w.missed <= w.target && !w.booting):
		return State{Share: s.Before.Share, Phase: Holding, Jitter: s.Jitter}, fmt.Sprintf("%s, without more machines", w)
	case w.wanted() >= s.Share+2*minStep:
		s.Share = w.wanted()
		return s, fmt.Sprintf("%s, which is more than before", w)
	case w.booting:
		s.Phase = Growing
		return s, "more machines are on their way"
	}
	s.Phase = Limited
	return s, fmt.Sprintf("%s, and no more machines can be rented", w)
}

// shrink gives a step back, if the hosts have shown that they can do without it. Few misses under a light load show
// nothing, unless the hosts also stall less than they did, and then only that they are like any unmeasured ones.
func (l *Law) shrink(s State, w reading) (State, string) {
	hold := holdSeconds
	if s.Wary {
		hold = warySeconds
	}
	due := (l.held >= hold || l.shrinking) && w.missed <= s.Incurable+quietShare*w.target
	least := s.Share
	if w.loaded {
		least = 0
	} else if w.jitter <= s.Jitter/2 {
		least = plan.StartingReserve
	}
	l.shrinking = s.Share > least && due
	if !l.shrinking {
		return s, w.String()
	}
	step := giveBackStep
	if room := 1 - MinInTime - w.missed; room > 0 {
		step = min(step, room/2) // a promise that is only just kept stays kept
	}
	l.gaveBack, s.Wary = true, false
	s.Share = max(least, s.Share-step)
	if s.Phase == Starting {
		s.Phase = Holding
	}
	return s, fmt.Sprintf("%s, so some is given back", w)
}
