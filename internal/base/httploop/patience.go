package httploop

import "time"

// A request may be waiting on any connection whose client is silent. If the connection breaks, curl sends that request again on
// a new one, and gRPC's libraries do so with the calls that they had queued. There it passes for new, however long it has waited.
// So no timeout breaks a connection while the client's host is there:
//
//   - An HTTP/1.1 connection ends with a status, and is kept until the client's host has that. See http1.timeOut.
//   - HTTP/2 has no status for a request that hasn't come, so its connection stays open. What comes on it has its true age.
//
// Such a connection soon has no open exchange, so the server's owner can take its place back with Conn.End.

const (
	// A loop keeps maxStalled connections whose sockets are full, each with up to maxStalledBytes that its socket hasn't taken.
	maxStalled, maxStalledBytes = 32, 4 * maxUnsent
	// renewEvery is how often an undelivered answer is given more time.
	renewEvery = time.Second
	// longestPartition is how long a client's host may take none of our bytes. Its own kernel gives a request up after 15 minutes.
	longestPartition = 24 * time.Hour
)

// deservesPatience reports whether the connection is kept for a request that may be waiting on it.
func (c *Conn) deservesPatience() bool { return !c.stranger && !c.dismissed && !c.ended }

// stall gives up on the answers that a full socket has kept waiting. Their exchanges end. By HTTP/2 their bytes stay queued, since
// the connection is of no use without them. By HTTP/1.1 the client is still waiting for its answer, and has sent nothing since.
func (c *Conn) stall() {
	_, shared := c.protocol.(*http2Conn)
	hasPlace := c.Stalled() || c.server.stalled < maxStalled
	fits := hasPlace && c.written-c.taken <= maxStalledBytes
	if !shared || !fits || !c.deservesPatience() {
		c.Close()
		return
	}
	if !c.Stalled() {
		c.server.stalled++
	}
	c.stalledTo = c.written
}

// Stalled reports whether the socket has yet to take some bytes whose waiters have been told that they left.
func (c *Conn) Stalled() bool { return c.stalledTo > 0 }

// noteTaken ends a stall once the socket has taken its bytes, or has closed.
func (c *Conn) noteTaken() {
	if c.Stalled() && c.taken >= c.stalledTo {
		c.stalledTo = 0
		c.server.stalled--
	}
}

// delivery bounds how late an answer can reach its client once this process has stopped, though the kernel runs on.
type delivery struct {
	unattended time.Duration // that bound, or 0 if the answers need none
	answersTo  int64         // where the latest answer ends, or 0 if it is known to have arrived
	// When an answer was last written or some bytes were last seen to arrive, and when the kernel was last given more time.
	advanced, renewed time.Duration
}

// AwaitDelivery has nothing reach the client after the connection is closed, even by this process's death: no one could tell when
// it had. So a connection whose client has closed its half is kept until its host has all that was written. If this process stands
// still, the kernel gives up an answer that makes no progress for the given time, which must be well over Limits.Silence.
func (c *Conn) AwaitDelivery(unattended time.Duration) {
	if c.unattended == 0 {
		c.unattended = unattended
		c.raw.ResetOnClose(true)
	}
}

func (c *Conn) undelivered() bool {
	return c.unattended > 0 && (c.delivering() || c.delivered < c.written)
}

// noteAnswer follows the last byte of each answer, before the socket has it. A busy connection makes no system call here.
func (c *Conn) noteAnswer() {
	if c.unattended == 0 {
		return
	}
	if c.answersTo == 0 || c.renewed > c.advanced {
		c.raw.RetryFor(c.unattended)
	}
	c.answersTo, c.advanced = c.written, c.server.now
}

// attend keeps the kernel from giving up the connection while this process runs.
func (c *Conn) attend() {
	now := c.server.now
	if c.answersTo == 0 || now-max(c.advanced, c.renewed) < renewEvery {
		return
	}
	c.noteProgress()
	c.advanced, c.renewed = max(c.advanced, c.moved), now
	limit := longestPartition
	if c.delivered >= c.answersTo {
		c.answersTo = 0
	} else {
		limit = min(limit, now-c.advanced+c.unattended)
	}
	c.raw.RetryFor(limit)
}
