package dispatch

import (
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
)

// summarize returns the dispatcher's regular report to the controllers. A full one lists every machine, for a new leader.
func (d *Dispatcher) summarize(full bool) config.Summary {
	for _, w := range d.workers {
		w.reportCalls()
	}
	now := d.env.Now()
	s := d.tally.Take(now)
	s.Full, s.Tenants, s.Waiting, s.InFlight = full, d.tenants.usage(), d.queries.open, d.batches.open
	s.Slowest, s.Delay, s.Logged = d.log.TakeSlowest(now), d.measuredDelay(), d.ingress.Log.TakeCounts()
	s.BatchLimit, s.Busy, s.CPU = d.congestion.Share(), d.congestion.own, d.summarizeCPU(s.Span)
	if d.snapshot != nil {
		s.Version, s.NoRegistrars = d.snapshot.Version, !d.ingress.Reachable()
		s.Registrars = d.ingress.Reports()
		d.describeWorkers(now, &s)
	}
	s.Holdings = d.summarizeHoldings(full)
	if full {
		s.Machines = nil
		d.tally.DescribeLost(now, &s)
	}
	for _, w := range d.workers {
		warned := w.retireAt != node.Never
		attached := w.machine != nil && !w.left
		if (full || warned) && attached {
			m := w.config
			if warned {
				m.Notice = max(1, w.retireAt-now)
			}
			s.Machines = append(s.Machines, m)
		}
		if w.serving {
			w.weigh()
			w.count(now)
		} else if w.config.State == config.Serving && w.countsAsParked() {
			w.usage.Parked++
		}
	}
	s.Types = d.tally.TakeUsage()
	d.reportLearning(now, &s)
	for i := range s.Machines {
		m := &s.Machines[i]
		m.Model.Signature = tensor.Brief(&m.Model, m.CallForEach, m.Unshared) // the rest is long, and controllers have no use for it
	}
	d.listing.summarize(&s)
	s.Pipelines, s.Versions = d.pipelines.Usage(), append(s.Versions, d.pipelines.Unusable()...)
	return s
}

func (w *worker) countsAsParked() bool {
	return w.parked || (w.ejectedOutlier && w.path.unspared) || w.machine.Resting(w.d.env.Now())
}

func (w *worker) count(now time.Duration) {
	w.usage.Machines++
	speed := w.speed()
	w.usage.Speed += speed
	if w.config.Degraded {
		w.usage.Degraded++
		w.usage.DegradedSpeed += speed
	}
	if w.machine.Throttled(now) {
		w.usage.Throttled++
	}
	if w.retireAt != node.Never {
		w.usage.Warned++
	}
}
