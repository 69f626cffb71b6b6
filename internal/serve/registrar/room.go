package registrar

import "math"

const (
	// BaseBytes is what a registrar takes with no IDs.
	BaseBytes = 64 << 20
	// steadyPart of a table is for IDs that come at a steady rate, and burstPart for bursts. The rest is for shards that fill unevenly.
	steadyPart, burstPart = 7.0 / 8, 1.0 / 16
)

// RoomOf returns how many IDs a second a registrar can take for good, given its Options.MaxKeys.
func RoomOf(maxKeys int) float64 { return steadyPart * float64(maxKeys) / Keep.Seconds() }

// KeysFor returns the least Options.MaxKeys that has room for so many IDs a second.
func KeysFor(rate float64) int { return int(math.Ceil(rate * Keep.Seconds() / steadyPart)) }

// MemoryFor returns the bytes that a registrar's keys take, if it has room for so many IDs a second.
func MemoryFor(rate float64) int64 { return int64(KeysFor(rate)) * BytesPerKey }

// KeysWithin returns how many keys fit under a memory limit. A quarter is left for the garbage of a table that grows.
func KeysWithin(limit int64) int { return int((limit - BaseBytes) / 4 * 3 / BytesPerKey) }

// LimitFor returns the least memory limit under which a registrar has room for so many IDs a second.
func LimitFor(rate float64) int64 { return (MemoryFor(rate)+2)/3*4 + BaseBytes }
