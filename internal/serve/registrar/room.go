package registrar

import (
	"math"
	"time"
)

const (
	// BaseBytes is what a registrar takes with no IDs.
	BaseBytes = 64 << 20
	// BytesPerKey is the most memory that a process takes for each key of its Options.MaxKeys. A key takes up to exactBytes while it is exact,
	// and then oldBytes. That leaves room for an eighth of them to be exact: those of exactFor, a burst and the anchors.
	BytesPerKey, exactBytes, oldBytes = 14, 40, 9
	// steadyPart of a table is for IDs that come at a steady rate, and burstPart for bursts. The rest is for shards that fill unevenly.
	steadyPart, burstPart = 7.0 / 8, 1.0 / 16
)

// RoomOf returns how many IDs a second a registrar can take for good, given its Options.MaxKeys.
func RoomOf(maxKeys int) float64 { return steadyPart * float64(maxKeys) / Keep.Seconds() }

// roomWhile is RoomOf for a load that lasts only so long. More of its keys are then exact.
func roomWhile(maxKeys int, lasts time.Duration) float64 {
	const exactCost = 3.2 // in keys: exactBytes/BytesPerKey, and a share of the burst
	cost := lasts.Seconds() + (exactCost-1)*min(lasts, 2*exactFor).Seconds()
	return RoomOf(maxKeys) * max(1, Keep.Seconds()/cost)
}

// KeysFor returns the least Options.MaxKeys that has room for so many IDs a second.
func KeysFor(rate float64) int { return int(math.Ceil(rate * Keep.Seconds() / steadyPart)) }

// MemoryFor returns the bytes that a registrar's keys take, if it has room for so many IDs a second.
func MemoryFor(rate float64) int64 { return int64(KeysFor(rate)) * BytesPerKey }

// KeysWithin returns how many keys fit under a memory limit. A quarter is left for the garbage of a table that grows.
func KeysWithin(limit int64) int { return int((limit - BaseBytes) / 4 * 3 / BytesPerKey) }

// LimitFor returns the least memory limit under which a registrar has room for so many IDs a second.
func LimitFor(rate float64) int64 { return (MemoryFor(rate)+2)/3*4 + BaseBytes }
