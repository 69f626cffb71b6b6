package gateway

import (
	"time"

	"larkspur/internal/base/wire"
)

// These estimates only size a turn, and weigh one tenant's queries against another's. On a host that is twice as slow, the turns
// of an overloaded gateway are twice as long, and it still admits what it can do.

// smallQueryWork is all the CPU that a query of a few hundred IDs takes by gRPC.
const smallQueryWork = 10 * time.Microsecond

// workOf estimates the time that the backend's loop spends on a query, from its arrival to its result.
func workOf(rows *wire.Rows) time.Duration {
	const query, product, bytesPerNanosecond = 6 * time.Microsecond, 28 * time.Nanosecond, 4
	return query + time.Duration(rows.Count)*product + time.Duration(rows.PayloadBytes()/bytesPerNanosecond)
}

// workOf estimates the time for which a query holds up the connection's front, if its body has that size and that much text.
func (c *conn) workOf(size, text int64) time.Duration {
	const ownReadAndWrite, textByte = 15 * time.Microsecond, 6 * time.Nanosecond
	work := smallQueryWork + 2*c.workOfReading(size) + time.Duration(text)*textByte // sending the bytes on takes as long as reading them
	if c.http1 {
		work += ownReadAndWrite
	}
	return work
}

// workOfRefusal is workOf for a query that is refused once that many of its bytes have been read.
func (c *conn) workOfRefusal(size int64) time.Duration {
	return smallQueryWork/4 + c.workOfReading(size)
}

func (c *conn) workOfReading(size int64) time.Duration {
	const plainByte, tlsByte = 0.25, 0.55 // nanoseconds
	if c.listener.tls != nil {
		return time.Duration(tlsByte * float64(size))
	}
	return time.Duration(plainByte * float64(size))
}

// byUrgency returns what a query's work counts for. A patient query counts for less, since queues are in order of deadline and a
// burst of them holds up no other. No query counts for over a third of the limit, so one at a time is never refused.
func byUrgency(work, deadline, usual time.Duration) time.Duration {
	if deadline > usual {
		work = time.Duration(float64(work) * float64(usual) / float64(deadline))
	}
	return min(work, usual/burstDivisor/3)
}
