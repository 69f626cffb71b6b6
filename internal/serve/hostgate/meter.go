package hostgate

import (
	"math"
	"time"
)

// Work weighs one query against another. A query without a body is 1. What a unit takes in CPU time is measured, by each loop.
type Work float64

// These ratios only divide a loop's measured time among its queries. If one is wrong, a tenant whose queries differ from the others'
// gets somewhat more or less than its share, and the loop still admits as much as it can do.
const (
	// So many bytes weigh as much as a query: of raw tensors, and of text that must be parsed.
	bytesPerQuery, textPerQuery = 16 << 10, 2 << 10
	// refusal is a query that is read, and then neither decoded nor scored.
	refusal Work = 0.25
	// keptBack is the refusal of a query that has come without its rows.
	keptBack Work = 0.08
)

// Query returns the work of a query whose body has that size, and that many bytes of text among them.
func Query(bytes, text int64) Work { return 1 + Work(bytes)/bytesPerQuery + Work(text)/textPerQuery }

// Refusal returns the work of refusing a query, of which that many bytes have been read. They go in, and not out again.
func Refusal(bytes int64) Work { return refusal + Work(bytes)/(2*bytesPerQuery) }

const (
	// Most of a query's CPU is spent up to a deadline after it is admitted, so costMemory is longer than the usual one.
	costMemory, busyMemory = 100 * time.Millisecond, 20 * time.Millisecond
	// longestTurn bounds what one turn counts for. In a longer one, the process was probably paused.
	longestTurn = 25 * time.Millisecond
)

// meter measures what a unit of work costs one loop.
type meter struct {
	worked time.Duration // the loop's total, at the last review
	inTurn Work          // since then
	// These are sums whose terms fade in costMemory.
	work   Work
	atWork float64 // nanoseconds
	// busy is the share of the time at work, over busyMemory.
	busy float64
}

// review takes the time since the last review, and the loop's total time at work. It returns how much of that span was work.
func (m *meter) review(span, worked time.Duration) (took time.Duration) {
	took, m.worked = min(max(worked-m.worked, 0), span), worked
	if atWork, idle := min(took, longestTurn), span-took; span > 0 {
		if took > atWork {
			m.inTurn *= Work(atWork) / Work(took)
		}
		span := float64(atWork + idle)
		kept := math.Exp(-span / float64(costMemory))
		m.work, m.atWork, m.inTurn = m.work*Work(kept)+m.inTurn, m.atWork*kept+float64(atWork), 0
		m.busy += (float64(atWork)/span - m.busy) * -math.Expm1(-span/float64(busyMemory))
	}
	return took
}

// fitsIn returns the work that a full loop would do in that time.
//
// An idle loop still takes turns, for timers and heartbeats, while its measured work fades to 0. So its time is divided by leastTurn
// at least, or the last query would be blamed for all of it, and the next burst would be refused.
func (m *meter) fitsIn(span time.Duration) Work {
	const unlimited = 1e12 // for a loop that has taken no time
	if spent := m.atWork * m.busy; spent > 0 {
		return min(max(m.work, leastTurn)*Work(float64(span)/spent), unlimited)
	}
	return unlimited
}
