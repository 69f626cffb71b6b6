package wire

import (
	"time"

	"larkspur/internal/base/node"
)

// Miss is why a query was not answered in time. Summaries index by it, so new causes go at the end.
type Miss uint8

// The causes of a miss. A query that was late, or expired, is charged to the hop that overran its plan by the most.
const (
	NoMiss             Miss = iota
	MissBacklog             // refused: the work ahead of it left no time
	MissNoMachines          // refused: no machine of the cell serves, or none runs the model version that it names
	MissImpossible          // its deadline is too short for any machine, or for its size on the whole idle cell
	MissToDispatcher        // it lost its time before the dispatcher read it
	MissQueue               // it waited too long for a machine
	MissID                  // the registrars were slow to grant its ID, or gave no verdict
	MissTrip                // its batch or the result was held up on the way, or by a stalled host at either end
	MissModel               // the model took longer than predicted
	MissModelFailed         // the model failed on it twice
	MissMachineLost         // its machine never answered
	MissWayBack             // its scores were ready in time, and the reply was held up
	MissOtherCell           // it was passed to another cell, which refused it or was too late
	MissDispatcherFull      // a dispatcher or its gateway had no room for it, or no configuration yet
	MissShort               // it got a short answer in place of a refusal
	Misses                  // how many there are
)

var missNames = [Misses]string{
	"", "backlog", "no_machines", "impossible", "to_dispatcher", "queue", "id", "trip", "model", "model_failed", "machine_lost",
	"way_back", "other_cell", "dispatcher_full", "short",
}

func (m Miss) String() string { return missNames[m] }

// Hop is one stage of a query's life. For a query that was split, the batch whose result came last gives the times.
type Hop uint8

// The hops. They don't overlap, so a query's add up to its latency.
const (
	HopToDispatcher Hop = iota // from when its deadline began to run until the dispatcher read it
	HopQueue                   // until its batch was sent
	HopID                      // waiting for the registrars alone. It is 0 if they answered while the query was being scored.
	HopTrip                    // the batch's way to the worker, and the result's way back
	HopModel                   // at the worker: waiting for a slot, in the model, and waiting for other results
	HopWayBack                 // from when the reply was ready until the client read it
	Hops                       // how many there are
)

func (h Hop) String() string {
	return [Hops]string{"to_dispatcher", "queue", "id", "trip", "model", "way_back"}[h]
}

// NotTaken is the time of a hop that a query never made.
const NotTaken = -time.Microsecond

// Timed reports whether the query with this key counts toward the hops' percentiles. One in 16 does: keys are hashes,
// so the sample is fair, and a client can tell which queries are in it.
func Timed(key uint64) bool { return key%16 == 0 }

// KindTiming goes from a dispatcher to a load generator: a Timing. Other clients ignore it.
const KindTiming byte = 14

// Timing says where a query's time went. It comes just before the reply. If the query expired while a machine still
// had it, it comes later, once the machine has answered or is lost.
type Timing struct {
	Key  uint64
	Miss Miss
	// Hops is in whole microseconds. Its way back is only the time for which the dispatcher held the reply.
	Hops    [Hops]time.Duration
	Machine []byte // the name of the one that is charged with the miss, if any
}

const timingHeader = 9 + 4*int(Hops)

// Send writes the timing, which may wait up to hold to share a write.
func (t *Timing) Send(c node.Conn, hold time.Duration) {
	b := c.Reserve(KindTiming, timingHeader+len(t.Machine), hold)
	le.PutUint64(b, t.Key)
	b[8] = byte(t.Miss)
	for i, d := range t.Hops {
		le.PutUint32(b[9+4*i:], uint32(d/time.Microsecond))
	}
	copy(b[timingHeader:], t.Machine)
}

// Parse reads a timing in place.
func (t *Timing) Parse(b []byte) error {
	if len(b) < timingHeader || Miss(b[8]) >= Misses {
		return ErrMalformed
	}
	t.Key, t.Miss, t.Machine = le.Uint64(b), Miss(b[8]), b[timingHeader:]
	for i := range t.Hops {
		t.Hops[i] = time.Duration(int32(le.Uint32(b[9+4*i:]))) * time.Microsecond
	}
	return nil
}
