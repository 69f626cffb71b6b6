package dispatch

import (
	"fmt"
	"math"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

// describeWorkers adds the next few workers to a summary, for operators.
func (d *Dispatcher) describeWorkers(now time.Duration, s *config.Summary) {
	next := &d.nextDescribed
	for ; *next < len(d.workers) && len(s.Workers) < config.WorkersPerSummary; *next++ {
		if w := d.workers[*next]; w.machine != nil && !w.left {
			state, reason := w.describe(now)
			s.Workers = append(s.Workers, config.WorkerReport{
				Name: w.config.Name, Type: w.config.Type, Own: w.config.Own, State: state, Reason: reason, Model: w.pool(),
				Speed: math.Round(100*w.machine.Strength()) / 100, TripMS: math.Round(1e4*w.path.Trips().Median().Seconds()) / 10,
			})
		}
	}
	s.LastWorkers = *next >= len(d.workers)
	if s.LastWorkers {
		*next = 0
	}
}

// describe says what a worker is doing, and why.
func (w *worker) describe(now time.Duration) (state config.WorkerState, reason string) {
	d, m := w.d, w.machine
	slow := func() string { return fmt.Sprintf("its model runs at %.0f%% of its profile's speed", 100*m.Strength()) }
	long := func() string {
		return fmt.Sprintf("%.0f%% of its latest trips took long, so its host stalls or its network is slow", 100*w.path.LongShare())
	}
	switch {
	case d.draining[w.config.Name]:
		return config.WorkerDraining, "the controllers are taking it out of the pool"
	case now >= w.retireAt:
		return config.WorkerDraining, "the cloud is about to reclaim it"
	case w.config.Model.Real != d.snapshot.RealModel:
		return config.WorkerDraining, "real models and simulated machines never serve together, and the pool is of the other kind"
	case w.awaitsName():
		return config.WorkerBooting, "the controllers have yet to save which model the cluster serves"
	case w.vouching == otherDigest:
		return config.WorkerEjected, "its configuration or flags aren't its version's; 'larkspur status' says what to do"
	case now >= w.silentAt() && w.pulse.Heard() > w.silentAt():
		return config.WorkerSilent, "it answers heartbeats, but its model has not finished an overdue batch"
	case now >= w.silentAt():
		return config.WorkerSilent, fmt.Sprintf("nothing has come from it for %v", (now - w.pulse.Heard()).Round(time.Millisecond))
	case w.ejected():
		return config.WorkerEjected, "its model fails its batches; the dispatcher's log has the error"
	case w.config.TooSlow:
		return config.WorkerEjected, slow() + ", which is too slow for any deadline"
	case w.ejectedOutlier:
		return config.WorkerEjected, long()
	case w.config.Outlier && w.serving:
		return config.WorkerSlow, long() + "; it works because the pool has nothing to spare"
	case m.Strength() < slowStrength:
		return config.WorkerSlow, slow()
	case w.parked:
		return config.WorkerParked, "the hosts are short of CPU, so the cell runs fewer machines"
	case m.Throttled(now):
		return config.WorkerThrottled, "its batches suddenly took longer, so it cools down"
	case w.retireAt != node.Never:
		return config.WorkerWarned, fmt.Sprintf("the cloud reclaims it in %v", (w.retireAt - now).Round(time.Second))
	}
	return config.WorkerServing, ""
}
