package health

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/delay"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/outlier"
)

const (
	// WakeUp is the smallest allowance: the time for the receiver to wake and read a frame.
	WakeUp = 500 * time.Microsecond
	// MaxAllowance is the largest allowance, as a share of the deadline. More leaves batches so short that a cell refuses
	// more queries than it saves from being late; journal/ordinary-hosts.md has the runs.
	MaxAllowance = 0.1
	// shortAllowance is the largest allowance for a short deadline, up to a quarter of that deadline, because a host's
	// delays don't shrink with it. It is what MaxAllowance gives a deadline of 60 ms.
	shortAllowance = 6 * time.Millisecond
	// A trip or a ping is long if it exceeds its path's baseline by the share LongTrip of the deadline. That is about the
	// margin which a batch leaves, so a long trip is likely to make an answer late.
	LongTrip = 1.0 / 6
	// freshTrips is how many of a parked machine's trips are as recent as all of an idle one's.
	freshTrips = 2
)

// allowance returns the time that is set aside for a path's spread.
func allowance(spread, deadline time.Duration) time.Duration {
	return max(WakeUp, min(spread, max(match.Scale(deadline, MaxAllowance), min(shortAllowance, deadline/4))))
}

// Duty is what a machine is being used for, as one of its trips is timed.
type Duty struct {
	Deadline time.Duration // the shortest of the queries that it serves
	Parked   bool          // it knows that it is parked, so its trips are few
	Ejected  bool          // as an outlier, so its trips are heartbeats
}

// Path is the way to one machine and back.
type Path struct {
	Link match.Link // what the policy allows for it

	network *Network
	trips   delay.Path      // the time that a batch and its result spend on the way
	long    outlier.History // which of them took long
	// offset turns the worker's clock into ours. It is taken from the quickest trips, which are the most even.
	offset    time.Duration
	sampledAt time.Duration // when long last got a sample
	timedAt   time.Duration // when the last result came
	parkedFor int           // samples since it was parked
}

// Join adds a new path to a network. It is taken for a usual one until it has been timed.
func (p *Path) Join(n *Network) { p.network, p.Link = n, n.usual }

// Trips returns the times of the latest trips, which the caller must only read.
func (p *Path) Trips() *delay.Path { return &p.trips }

// LongShare is the share of the latest trips that took long.
func (p *Path) LongShare() float64 { return p.long.Share() }

// Outlier reports whether that share is far above what is usual in the pool.
func (p *Path) Outlier() bool { return p.long.Outlier() }

// Local turns a time on the worker's clock into one on ours.
func (p *Path) Local(t time.Duration) time.Duration { return t + p.offset }

// Observe learns from one round trip to the machine, of a batch or a heartbeat.
func (p *Path) Observe(now, trip time.Duration, duty Duty) {
	n, long := p.network, match.Scale(duty.Deadline, LongTrip)
	p.trips.Observe(trip)
	if duty.Parked {
		p.parkedFor++
	}
	// With short batches or many slots, one stall spoils many trips in a row. So they are sampled as seldom as pings,
	// unless most of them are long.
	if now-p.sampledAt >= wire.PingEvery || p.trips.Median()-p.trips.Baseline() > long {
		// The answer may have waited for this dispatcher ever since its last turn, which is no fault of the machine.
		p.long.Note(trip-(now-n.LastTurn)-p.trips.Baseline() > long, n.UsualLong)
		// An ejected machine's trips are heartbeats, which come half as often. One that met no queue at all counts for two,
		// so a host that is cured is cleared as soon as a busy one, and one that is only relieved of its load is not.
		if duty.Ejected && trip-p.trips.Baseline() < WakeUp {
			p.long.ExtendCleanRun(n.UsualLong)
		}
		p.sampledAt = now
	}
	p.setLink(duty.Deadline)
}

// WasParked reports whether the path has been timed while its machine was parked, and has yet to be unparked.
func (p *Path) WasParked() bool { return p.parkedFor > 0 }

// Unpark forgets old trips. A parked machine's come so seldom that they would hide a delay that began many seconds ago.
func (p *Path) Unpark(duty Duty) {
	if p.parkedFor > freshTrips {
		p.trips.Keep(freshTrips)
		p.setLink(duty.Deadline)
	}
	p.parkedFor = 0
}

// setLink tells the policy how much delay to allow for.
func (p *Path) setLink(deadline time.Duration) {
	// The spread is of both ways together. A late batch only idles the machine, so the result gets more of it.
	n, spread := p.network, allowance(p.trips.Spread(), deadline)
	p.Link.Hop, p.Link.Turn = p.trips.Quickest()/2, n.TurnGap
	p.Link.Out, p.Link.Back = spread/2, max(WakeUp, spread*3/4)
	n.usual.Hop = min(p.trips.Baseline()/2, n.Deadline/4)
}

// TimeResult learns from the result of a batch that was sent at that time, and first puts the result's own times in order.
// It returns by how much the trip was slower than the path's baseline.
// Results that come together, from coalesced batches or after a stall, met the same delay, and are one sample.
func (p *Path) TimeResult(now, sent time.Duration, r *wire.Result, duty Duty) (excess time.Duration) {
	boundTimes(r, now-sent)
	n, left := p.network, r.Finished+r.FlushWait
	trip := max(0, now-sent-(left-r.Arrived))
	if now-p.timedAt > WakeUp/2 || !p.trips.Known() {
		p.Observe(now, trip, duty)
	}
	p.timedAt = now
	if p.offset == 0 || trip <= p.trips.Quickest()+time.Microsecond {
		p.offset = sent + trip/2 - r.Arrived
	}
	p.offset = max(sent-r.Arrived, min(p.offset, now-left)) // no frame arrives before it is sent
	spike := p.trips.Spike()
	n.jitter.Observe(spike)
	if p.long.Typical(n.UsualLong) {
		n.stalls.Observe(spike)
	}
	return trip - p.trips.Baseline()
}

// boundTimes puts a result's times in order, and within the time that its batch has been open. They are only the worker's
// word, and what the policy learns from them holds for other machines too.
func boundTimes(r *wire.Result, open time.Duration) {
	atWorker := min(max(r.Finished-r.Arrived, 0), open)
	r.Started = r.Arrived + min(max(r.Started-r.Arrived, 0), atWorker)
	r.Finished = r.Arrived + atWorker
	r.FlushWait = min(max(r.FlushWait, 0), open-atWorker)
}
