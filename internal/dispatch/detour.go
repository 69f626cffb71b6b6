package dispatch

import "time"

const (
	// A result is tardy if it is later than the link allows, and than commonFactor times the cell's latest ones.
	// When all are late the cause is at this end, and shortening every machine's calls would only add to it.
	commonFactor = 4
	// A machine's allowance grows from nothing to the whole of its worst delay between these shares of tardy results.
	// One alone is below the first.
	fewTardy, manyTardy = 0.08, 0.2
	tardyGain           = 1.0 / 16
	worstDecay          = 32
	// The allowance is at most 1/detourShare of the workload's deadline, so that the machine still gets calls.
	detourShare = 3
)

// detour is the delay that one machine's results have and the cell's don't, as in a far zone or on a crowded host.
// The link's allowance can't cover it: that is for all machines, and every one of them would pay.
type detour struct {
	tardy float64       // the share of its recent results
	worst time.Duration // of their excess delays
}

// observe takes how much later than allowed a result was, and returns the time to add for the machine's next call.
func (t *detour) observe(excess, most time.Duration) time.Duration {
	t.tardy -= tardyGain * t.tardy
	t.worst -= t.worst / worstDecay
	if excess > 0 {
		t.tardy += tardyGain
		t.worst = max(t.worst, min(excess, most))
	}
	return time.Duration(float64(t.worst) * max(0, min(1, (t.tardy-fewTardy)/(manyTardy-fewTardy))))
}

// timeTrip learns from one call's time in transit, both ways together, and from how much slower than the quickest
// its result was.
func (w *worker) timeTrip(now, transit, slowBack time.Duration) {
	d, l := w.d, &w.d.link
	l.observe(now, transit, slowBack)
	l.Out, l.Back = d.held(2*l.Out)/2, d.held(l.Back)
	d.noteLag(slowBack)
	delay := max(slowBack, transit-2*l.Hop-l.Out)
	excess := delay - l.Back
	// In a small cell each machine is much of the capacity, and makes so few calls that one stall would shorten them for seconds.
	if delay < commonFactor*l.latest || d.strain.busy > 0 || len(d.workers) < leastCell {
		excess = 0
	}
	w.machine.Detour = w.detour.observe(excess, d.deadline/detourShare)
}
