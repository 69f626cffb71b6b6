package record

import "time"

// Crossing counts the bytes that went from one zone to another, on any link, between two times.
type Crossing struct {
	At    time.Duration `json:"at"`
	Until time.Duration `json:"until"`
	Bytes uint64        `json:"bytes"`
}

// Crossings are in any order, and don't overlap.
type Crossings []Crossing

// Between returns the bytes that crossed in a stretch of time. Where it wasn't measured, as in the first second of a
// bench, it is taken to have had the mean rate of the rest.
func (c Crossings) Between(from, to time.Duration) (bytes float64) {
	var measured time.Duration
	for _, part := range c {
		if overlap := min(part.Until, to) - max(part.At, from); overlap > 0 {
			measured += overlap
			bytes += float64(part.Bytes) * float64(overlap) / float64(part.Until-part.At)
		}
	}
	if measured == 0 {
		return 0
	}
	return bytes * float64(to-from) / float64(measured)
}
