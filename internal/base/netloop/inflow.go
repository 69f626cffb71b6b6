package netloop

import (
	"errors"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/payload"
)

const (
	// A frame of wideFrame bytes is worth a read of its own, which saves copying it. So after one, the next wideReads reads
	// take only lookAhead bytes beyond the place that they know. Those show the next frame's length.
	wideFrame = 16 << 10
	wideReads = 4
	lookAhead = 4 << 10
)

// inflow is the reading half of a connection. While its chore is lent, only fetch and what that calls may touch it. They also
// read the connection's closed, dozing and tap, so the loop awaits the chore before it changes those.
type inflow struct {
	frames frame.Assembler
	wide   int // reads for which wide frames are still expected
	bulk   int // the bytes that a turn has lately brought, if most were in large frames

	// What fetch is to do.
	allowance int
	ending    bool // the peer has closed its end

	// What it did, until the loop has seen it.
	reads, bytes int
	small        int           // the bytes that were in small frames
	more         bool          // bytes may be left in the socket
	age          time.Duration // of the bytes just read, if they were stamped

	chore   chore
	fetched *payload.Queue // by the chore, and nil until that is first lent
	end     error          // likewise
}

// isBulky reports whether a connection's reads are worth making a chore of.
func (c *conn) isBulky() bool { return c.in.bulk >= leastChore && c.tap == nil && !c.dozing }

// lendInflow makes this turn's reading of the connection a chore, which may read about so many bytes.
func (c *conn) lendInflow(events uint32, allowance int) {
	c.in.ending, c.in.allowance = isEnding(events), allowance
	c.waited = 0
	if c.in.fetched == nil {
		c.in.fetched = &payload.Queue{}
	}
	c.loop.crew.lend(&c.in.chore, costOf(c.link, c.in.bulk), true)
}

// awaitInflow waits until no helper is reading the connection. What one has read is still delivered in its turn.
func (c *conn) awaitInflow() {
	if c.in.chore.lent {
		c.loop.crew.await(&c.in.chore)
	}
}

// collect takes the reading half back from the crew, and delivers what it has read.
func (c *conn) collect() {
	in := &c.in
	if !in.chore.lent {
		return
	}
	c.awaitInflow()
	in.chore.lent = false
	walker := &c.loop.walker
	walker.Walk(in.fetched, func(kind byte, pieces [][]byte) { c.deliver(kind, pieces[0], walker.Held(pieces[0])) })
	if in.end != nil {
		c.endInflow(in.end)
	}
	c.finishReads()
}

// fetch reads until the socket is empty, or the allowance is used.
func (c *conn) fetch(w *workspace) outcome {
	in := &c.in
	for in.more = true; in.more && in.bytes < in.allowance && c.wantsBytes(); {
		var end error
		in.more, end = c.readOnce(w, in.ending)
		if end != nil {
			c.arrive(nil, end)
		}
	}
	return outcome{}
}

func (c *conn) wantsBytes() bool {
	open := !c.closed && c.in.end == nil
	return open && (c.raw == nil || c.raw.wantsBytes())
}

// readOnce passes on what one read brings. It returns whether another may bring more, or else why the stream has ended.
// A short read empties the socket. But an end that came with those bytes would cause no further event, so toEnd reads on.
func (c *conn) readOnce(w *workspace, toEnd bool) (more bool, end error) {
	var landing []byte
	beyond := scratch(&w.raw)
	if c.link.tls == nil {
		landing = c.landing()
		if c.in.wide > 0 || (c.raw != nil && len(landing) >= wideFrame) {
			beyond = beyond[:lookAhead]
		}
	}
	n, errno := c.read(w, landing, beyond)
	switch {
	case errno == unix.EAGAIN || errno == unix.EINTR:
		return errno == unix.EINTR, nil
	case errno != 0:
		return false, errno
	case n == 0:
		return false, io.EOF
	}
	c.in.wide = max(0, c.in.wide-1)
	landed := min(n, len(landing))
	c.arrive(landing[:landed], nil)
	c.decrypt(w, beyond[:n-landed])
	return toEnd || n == len(landing)+len(beyond), nil
}

// landing returns the place of the stream's next bytes, if it is known.
func (c *conn) landing() []byte {
	switch {
	case c.tap == nil:
		return c.in.frames.Landing()
	case c.raw != nil && c.raw.lander != nil:
		return c.raw.lander.Landing()
	}
	return nil
}

// read fills landing, which may be empty, and then beyond. On a dozing or tapped connection it also notes how long the last of
// the bytes has waited.
func (c *conn) read(w *workspace, landing, beyond []byte) (n int, errno unix.Errno) {
	stamped := c.isLeftWaiting() || c.tap != nil
	switch {
	case len(landing) > 0:
		w.point(0, landing)
		w.point(1, beyond)
		n, errno = w.transfer(unix.SYS_RECVMSG, c.link.fd, 2, stamped)
	case stamped:
		w.point(0, beyond)
		n, errno = w.transfer(unix.SYS_RECVMSG, c.link.fd, 1, stamped)
	default:
		n, errno = transfer(unix.SYS_RECVFROM, c.link.fd, beyond)
	}
	in := &c.in
	in.reads, in.bytes, in.age = in.reads+1, in.bytes+n, 0
	if stamped && c.raw != nil {
		in.age = min(w.stamp.age(), c.loop.Now()-c.raw.empty)
	} else if stamped {
		in.age = w.stamp.waited()
	}
	if !in.chore.lent {
		c.noteWait(in.age)
	}
	return n, errno
}

// decrypt takes the socket's next bytes.
func (c *conn) decrypt(w *workspace, raw []byte) {
	k := c.link
	if k.tls == nil {
		c.arrive(raw, nil)
		return
	}
	k.stream.in = raw
	for !c.closed {
		plain := c.landing()
		if len(plain) == 0 {
			plain = scratch(&w.plain)
		}
		n, err := k.tls.Read(plain)
		c.arrive(plain[:n], nil)
		if err != nil {
			if !errors.Is(err, unix.EAGAIN) {
				c.arrive(nil, err)
			}
			return
		}
	}
}

// arrive takes the stream's next bytes, decrypted, or its end.
func (c *conn) arrive(data []byte, end error) {
	if c.tap == nil {
		c.assemble(data, end)
	} else if (len(data) > 0 || end != nil) && !c.closed {
		c.tap.Arrive(c.loop.Now()-c.in.age, data, end)
	}
}

// assemble finds the frames in the stream's next bytes. The loop delivers them at once, and a chore keeps them for it.
func (c *conn) assemble(data []byte, end error) {
	in := &c.in
	for len(data) > 0 && !c.closed && in.end == nil {
		var f frame.Frame
		rest, whole, err := in.frames.Next(data, &f)
		if err != nil {
			end = err
		} else if whole {
			c.found(&f)
		}
		data = rest
	}
	if end != nil && !in.chore.lent {
		c.endInflow(end)
	} else if in.end == nil {
		in.end = end
	}
}

// found takes a whole frame from assemble.
func (c *conn) found(f *frame.Frame) {
	in := &c.in
	if len(f.Body) < node.MinShared {
		in.small += len(f.Body)
	} else if len(f.Body) >= wideFrame {
		in.wide = wideReads
	}
	if in.chore.lent {
		f.MoveTo(in.fetched)
	} else {
		c.deliver(f.Kind, f.Body, f.Buffer)
		f.Buffer.Release()
	}
}

// deliver takes the socket's next frame, and the buffer of its body, if it has one.
func (c *conn) deliver(kind byte, body []byte, buffer payload.Ref) {
	if c.closed {
		return
	}
	l := c.loop
	l.stats.FramesIn++
	l.load.Events++
	if l.meter != nil {
		l.meter.Frame(c.Peer().Role, kind, body)
	}
	l.delivering = buffer
	if b := c.braid; b == nil || b.isSending() || !b.take(kind, body) {
		c.hand(kind, body, buffer)
	}
	l.delivering = payload.Ref{}
}

// hand gives a frame to the handler, which may share its buffer, unless the frame is for the loop itself.
func (c *conn) hand(kind byte, body []byte, buffer payload.Ref) {
	c.loop.delivering = buffer
	switch {
	case kind == kindLink && len(body) == 0 && c.hearPresence():
	case kind == kindLink && len(body) > 0 && c.hearOfStrands(body):
	default:
		c.lodger.wake()
		c.handler.Frame(c, kind, body)
	}
}

// Held implements node.Holder.
func (c *conn) Held([]byte) payload.Ref { return c.loop.delivering }

// finishReads acts, on the loop, on what a turn's fetch did.
func (c *conn) finishReads() {
	in := &c.in
	in.bulk /= 2
	if in.small < in.bytes/2 {
		in.bulk += in.bytes / 2
	}
	in.small = 0
	c.noteReads()
	if in.more != c.flooded && !c.closed {
		c.flooded = in.more
		c.rewatch()
	}
}

// noteReads moves the counts of the latest reads to the loop's. It runs on the loop, since a chore may not touch those.
func (c *conn) noteReads() {
	l, reads, bytes := c.loop, c.in.reads, c.in.bytes
	c.in.reads, c.in.bytes = 0, 0
	l.stats.Reads += uint64(reads)
	l.stats.Syscalls += uint64(reads)
	if bytes > 0 {
		c.readAt = l.Now()
		c.count(bytes)
		c.stayAwakeIfHeavy(bytes)
	}
	if bytes > 0 && c.mayBraid != nil {
		c.braidIfBusy(bytes)
	}
	if bytes > 0 && c.tap == nil {
		c.reportUnfinished()
	}
}
