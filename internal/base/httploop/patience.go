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
func (c *Conn) deservesPatience() bool {
	isWanted := !c.stranger || c.onlyListens
	return isWanted && !c.dismissed && !c.ended
}

// KeepForListener has even a stranger's connection outlast a partition. It is for a client that writes only when it is written to, and
// so would never learn of a close that was lost on its way.
func (c *Conn) KeepForListener() { c.onlyListens = true }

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
		c.stalledTo, c.answersTo = 0, c.Mark()
		c.server.stalled--
	}
}

// delivery bounds how late an answer can reach its client once this process has stopped, though the kernel runs on.
type delivery struct {
	unattended time.Duration // that bound, or 0 if the answers need none
	retriesFor time.Duration // as the kernel was last told
	// These are marks: the end of the latest answer that the socket has taken, and what Mark and Reached gave at the last look.
	answersTo, markAtLook, reached int64
	// looked is when that look was. At advanced, the client's host had taken everything, or more than before.
	looked, advanced time.Duration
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

// Mark returns a place in the outgoing stream. During a Waiter's Left, its bytes lie before that place, unless they have Stalled.
func (c *Conn) Mark() int64 { return c.raw.Sent() }

// Reached returns the Mark up to which the client's host has taken everything. It takes a system call.
func (c *Conn) Reached() int64 { return c.raw.Sent() - int64(c.raw.Unacknowledged()) }

// noteAnswer follows the last byte of each answer, before the socket has it. A busy connection makes no system call here.
func (c *Conn) noteAnswer() {
	if c.unattended > 0 {
		c.attend()
		c.limitRetries()
	}
}

// attend keeps the kernel from giving up the connection while this process runs. Only what the client's host acknowledges is
// progress: our own socket goes on taking pings and answers throughout a partition.
func (c *Conn) attend() {
	now, before := c.server.now, c.reached
	if now-c.looked < renewEvery {
		return
	}
	c.looked = now
	if before < c.Mark() {
		c.reached = c.Reached()
	}
	if c.reached > before || before == c.markAtLook {
		c.advanced = now
	}
	c.markAtLook = c.Mark()
	c.limitRetries()
}

// limitRetries allows for the time that the kernel has counted already. It counts from the first byte that was lost, even a ping's.
func (c *Conn) limitRetries() {
	limit := longestPartition
	if c.unattended > 0 && (len(c.leaving) > 0 || c.Stalled() || c.reached < c.answersTo) {
		limit = min(limit, c.looked-c.advanced+c.unattended)
	}
	if limit != c.retriesFor && !c.closed {
		c.retriesFor = limit
		c.raw.RetryFor(limit)
	}
}
