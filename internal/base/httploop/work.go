package httploop

import "time"

// These are estimates of the CPU that a client's bytes take, beside what the handler does with them. A clock would also count
// the time for which the loop was made to wait.
const (
	arrivalWork, frameWork, requestWork = 2 * time.Microsecond, 200 * time.Nanosecond, time.Microsecond
	// A header's bytes count once they are decoded, since one byte of HPACK can stand for thousands.
	headerByteWork, mappedFieldWork = 3 * time.Nanosecond, 300 * time.Nanosecond
	streamWork                      = 20 * time.Nanosecond // for each one that a frame has us look at
	bytesPerNanosecond              = 4
)

// TakeWork returns an estimate of the CPU that the connection's bytes have taken since the last call.
func (c *Conn) TakeWork() time.Duration {
	work := c.work
	c.work = 0
	return work
}
