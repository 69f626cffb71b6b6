package health

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// Pulse tracks whether a machine is alive. A busy one shows that by its results, and an idle one by answering heartbeats.
type Pulse struct {
	heard, spoke time.Duration   // when a frame last came from it, and when one last went to it
	heartbeats   []time.Duration // when each that is still to be answered was sent, oldest first
	unanswered   bool            // a heartbeat went out at askedAt, and nothing has come since
	askedAt      time.Duration
	// phase spreads the slow heartbeats of machines that are parked at once. Thousands together would fill the loop for a deadline.
	phase      time.Duration
	toldParked bool // the latest frame told it that it is parked, so it expects fewer heartbeats
}

// NewPulse is for a machine that has just connected.
func NewPulse(now time.Duration) Pulse {
	const fibonacciHash = 0x9e3779b97f4a7c15
	return Pulse{heard: now, spoke: now, phase: time.Duration(uint64(now) * fibonacciHash >> 32)}
}

// Hear takes any frame from the machine, or part of one.
func (p *Pulse) Hear(now time.Duration) { p.heard, p.unanswered = now, false }

// Heard is when that last came.
func (p *Pulse) Heard() time.Duration { return p.heard }

// Answer takes the answer to a heartbeat, before Hear does. It returns the round trip, and whether that is a new sample: answers that a stall
// held up come together, and are one.
func (p *Pulse) Answer(now time.Duration) (trip time.Duration, isSample bool) {
	if len(p.heartbeats) == 0 {
		return 0, false
	}
	trip = now - p.heartbeats[0]
	p.heartbeats = slices.Delete(p.heartbeats, 0, 1)
	return trip, now-p.heard > WakeUp/2
}

// Unanswered returns when the first heartbeat was sent that nothing has come since, if there is one.
func (p *Pulse) Unanswered() (since time.Duration, ok bool) { return p.askedAt, p.unanswered }

// SentBatch notes a batch, which stands in for a heartbeat.
func (p *Pulse) SentBatch(now time.Duration) { p.spoke, p.toldParked = now, false }

// SentHeartbeat notes a heartbeat, and whether it told the machine that it is parked.
func (p *Pulse) SentHeartbeat(now time.Duration, parked bool) {
	p.spoke, p.toldParked, p.heartbeats = now, parked, append(p.heartbeats, now)
	if !p.unanswered {
		p.unanswered, p.askedAt = true, now
	}
}

// ToldParked reports whether the latest frame told the machine that it is parked.
func (p *Pulse) ToldParked() bool { return p.toldParked }

// Due returns when the machine should next get a heartbeat, which also keeps it from leaving.
func (p *Pulse) Due(parked bool) time.Duration {
	if p.toldParked && parked {
		return p.spoke + wire.ParkedHeartbeatEvery - (p.spoke+p.phase)%wire.ParkedHeartbeatEvery
	}
	// A result shows that the machine is alive too, and a heartbeat would wake one that cools down between batches.
	return min(max(p.spoke, p.heard)+wire.HeartbeatEvery, p.spoke+wire.WorkerPatience/2)
}
