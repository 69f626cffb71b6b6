package wire

import "larkspur/internal/base/node"

// KindZone goes from a client to a dispatcher, before its first query: the name of the zone that the client is in. A client
// that sends none counts as being in the dispatcher's own.
const KindZone byte = 43

// SendZone writes a zone's name.
func SendZone(c node.Conn, zone string) { copy(c.Reserve(KindZone, len(zone), 0), zone) }

// Spill is the part of its queries like this one that a sender gives to other zones, in steps of 1/Guest. It lets a cell
// measure all that its own zone's callers have for it, however much of that they send elsewhere.
type Spill uint8

const (
	// Guest marks a query that has been spilled itself, and which a cell of its own zone has therefore counted.
	Guest Spill = 255
	// MaxSpill keeps one query in 17 in its zone, so that the cells there can still measure their demand.
	MaxSpill Spill = 240
)

// Share is the part that goes to other zones, from 0 to 1.
func (s Spill) Share() float64 { return float64(s) / float64(Guest) }

// Demand returns the products of its sender's that a query of that size stands for, at the cell that it reaches.
func (s Spill) Demand(products int) float64 {
	if s == Guest {
		return 0
	}
	return float64(products) / (1 - s.Share())
}
