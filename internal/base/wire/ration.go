package wire

import (
	"time"

	"larkspur/internal/base/node"
)

// KindRation goes from a dispatcher to a client whose queries it is refusing. It holds a Ration.
const KindRation byte = 117

// Shortage is what a dispatcher has too little of.
type Shortage uint8

// The shortages, in the order in which a query meets them.
const (
	NoShortage Shortage = iota
	ShortOfCPU
	ShortOfMachines
)

// RationLasts is how long a Ration stands, unless another replaces it.
const RationLasts = 250 * time.Millisecond

// Ration asks a client to send only so many queries with their rows on this connection. It sends the others KeptBack.
type Ration struct {
	Of Shortage
	// Target is the ModelVersion of the queries that it is for. A ration of the CPU is for all of them, and has 0.
	Target uint64
	// Gap is the mean time between two queries with rows, up to RationLasts. 0 ends the ration.
	Gap time.Duration
}

const rationBytes = 17

// Send writes the ration.
func (r *Ration) Send(c node.Conn) {
	b := c.Reserve(KindRation, rationBytes, 0)
	b[0] = byte(r.Of)
	le.PutUint64(b[1:], r.Target)
	putTime(b[9:], r.Gap)
}

// Parse reads a ration.
func (r *Ration) Parse(b []byte) error {
	if len(b) != rationBytes {
		return ErrMalformed
	}
	*r = Ration{Shortage(b[0]), le.Uint64(b[1:]), getTime(b[9:])}
	known := r.Of == ShortOfMachines || (r.Of == ShortOfCPU && r.Target == 0)
	if !known || r.Gap < 0 || r.Gap > RationLasts {
		return ErrMalformed
	}
	return nil
}

// KeepBack drops the query's rows, so that it can only be refused. Their count stays, since the load is measured by it.
func (q *Query) KeepBack(why Shortage) {
	q.KeptBack, q.Rows = why, Rows{Shopper: q.Rows.Shopper, Count: q.Rows.Count}
}
