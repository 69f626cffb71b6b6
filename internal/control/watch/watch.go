// Package watch keeps one model's traffic true to what the dispatchers measure: its mix, its delay, its misses and its load.
//
// Its invariant is that a watcher hears only its own model's queries, and changes only that model's pool.Traffic, with a note for
// each change. So one model's callers can't move another's workload, reserve or demand.
package watch

import (
	"fmt"
	"log/slog"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/schedule"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/pool"
	"larkspur/internal/control/scale"
)

// Loop is what a watcher needs of the leader's goroutine.
type Loop struct {
	// Go runs work on another goroutine, and then next on the leader's, if it still leads.
	Go func(work, next func())
	// Wake asks for a round.
	Wake func()
	Log  *slog.Logger
}

// Watcher follows one model's traffic.
type Watcher struct {
	loop      Loop
	meter     observe.Meter
	mix       observe.Mix
	delays    observe.Delays
	provision observe.Provision
	pause     pause
	reserving reserving
	scaler    *scale.Scaler // nil unless the demand follows the load

	// vetting is set while the planner looks at a measured workload. Rounds go on meanwhile.
	vetting bool
	vetted  *catalog.Workload // that the next round should adopt
	// Until overloadedUntil a flood of small queries isn't adopted as the mix. It would raise the rating just when load is
	// being refused.
	overloadedUntil time.Duration
	overloadQPS     float64 // the highest load of that overload
}

// New returns a watcher that has heard nothing.
func New(loop Loop) *Watcher { return &Watcher{loop: loop} }

// View is a model as one round sees it. The watcher changes its Settings.Traffic.
type View struct {
	*pool.Situation             // of the machines of all its versions
	Rating          pool.Rating // the saved one
	// Efficiency is the latest rehearsed rating of its first version, as a share of its limit.
	Efficiency float64
	Sample     observe.Sample
	Now        time.Duration
	TimeOfDay  time.Time
	// Blind says that the sample may lack part of the load, and Fault that a dispatcher has lost its link since the last.
	Blind, Fault bool
	// Lead is how long more capacity takes to serve, and Learnt is what earlier leaders have saved of the load's history.
	// Only an automatic demand needs them.
	Lead   time.Duration
	Learnt scale.Memory
	// Floors are those that it must keep. Fixed is the part of it that doesn't follow the load, and FixedLoad the load that this part
	// is for, both in products a second.
	Floors           schedule.Floors
	Fixed, FixedLoad float64

	// Notes say what the watcher has changed. Unsaved is what it has learnt, if that is due to be saved.
	Notes   []string
	Unsaved *scale.Update
}

func (v *View) note(format string, args ...any) {
	v.Notes = append(v.Notes, fmt.Sprintf(format, args...))
}

// Hear takes the model's part of one summary.
func (w *Watcher) Hear(dispatcher string, part *config.Summary) {
	w.meter.Add(dispatcher, part)
	w.reserving.hear(part)
}

// Take returns what has been heard since the last call, as observe.Meter.TakePart does.
func (w *Watcher) Take(whole *observe.Meter) observe.Sample { return w.meter.TakePart(whole) }

// Follow writes into a view whatever its sample calls for.
func (w *Watcher) Follow(v *View) {
	if !w.pause.holds(v) {
		w.followDelay(v)
		w.followMix(v)
		w.followPlan(v)
	}
	w.followMisses(v)
	w.followLoad(v)
}
