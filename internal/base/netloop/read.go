package netloop

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/node/prefetch"
)

// maxReads is how many reads a turn has beyond each connection's first, so that flooding peers can't starve the others.
const maxReads = 8

// readAll serves a turn's events.
func (l *Loop) readAll(events []unix.EpollEvent) {
	for _, e := range events {
		l.ready = append(l.ready, l.conns.at(e.Fd))
	}
	l.expect()
	l.spareReads = maxReads
	for i, c := range l.ready {
		if c != nil && l.conns.at(events[i].Fd) == c {
			c.ready(events[i].Events)
		}
	}
	l.clearReady()
}

func (l *Loop) clearReady() {
	clear(l.ready)
	l.ready = l.ready[:0]
}

func (l *Loop) expect() {
	if len(l.ready) <= 2 {
		return
	}
	for _, c := range l.ready {
		prefetch.Value(c)
	}
	for step := range node.ExpectSteps {
		for _, c := range l.ready {
			if c == nil {
				continue
			}
			if step == 0 {
				prefetch.Value(c.link)
			}
			if h, ok := c.handler.(node.Expecter); ok {
				h.Expect(step)
			}
		}
	}
}

func (c *conn) ready(events uint32) {
	if events&unix.EPOLLOUT != 0 {
		c.full = false
		c.markDirty()
	}
	if events == unix.EPOLLOUT || (c.raw != nil && !c.raw.reads(c)) {
		return
	}
	// A short read empties the socket, but an end that came with those bytes would cause no further event.
	l, ending, more := c.loop, events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0, true
	for i := 0; (i == 0 || l.spareReads > 0) && more && !c.closed && (c.raw == nil || !c.raw.ended); i++ {
		l.spareReads -= min(i, 1)
		l.stats.Reads++
		l.stats.Syscalls++
		raw := scratch(&l.raw)
		if c.link.tls == nil {
			raw = c.landing(raw)
		}
		n, errno := c.read(raw)
		more = n == len(raw) || (ending && n > 0) || errno == unix.EINTR
		switch {
		case n > 0:
			c.readAt = l.Now()
			c.decrypt(raw[:n])
		case errno == 0:
			c.arrive(nil, io.EOF)
		case errno != unix.EAGAIN && errno != unix.EINTR:
			c.arrive(nil, errno)
		}
	}
	if more != c.flooded && !c.closed {
		c.flooded = more
		c.rewatch()
	}
}

// decrypt takes the stream's next bytes.
func (c *conn) decrypt(raw []byte) {
	k := c.link
	if k.tls == nil {
		c.arrive(raw, nil)
		return
	}
	k.stream.in = raw
	for !c.closed {
		plain := c.landing(scratch(&c.loop.plain))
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
		c.deliverOrEnd(data, end)
	} else if len(data) > 0 || end != nil {
		c.tap.Arrive(c.loop.Now()-c.stampAge, data, end)
	}
}

func (c *conn) deliverOrEnd(data []byte, end error) {
	c.deliver(data)
	if end != nil {
		c.fail(end)
	}
}

// deliver hands over whole frames in place, and copies only a frame that spans two reads.
func (c *conn) deliver(data []byte) {
	l := c.loop
	for len(data) > 0 && !c.closed {
		whole := data
		if len(c.in) > 0 || frame.Length(data) > len(data) {
			// The buffer grows with what has arrived, not with what is announced, which costs a peer nothing.
			n := min(len(data), frame.Length(c.in)-len(c.in))
			c.extend(data[:n])
			data = data[n:]
			if size := frame.Length(c.in) - frame.Header; size > node.MaxFrame {
				c.fail(fmt.Errorf("a frame of %d bytes is over the limit of %d", size, node.MaxFrame))
			}
			if len(c.in) < frame.Length(c.in) {
				continue
			}
			whole = c.in
		} else {
			data = data[frame.Length(data):]
		}
		kind, body, _ := frame.Cut(whole)
		l.stats.FramesIn++
		if kind != kindPresence || len(body) > 0 || c.link == nil || !c.hearPresence() {
			c.handler.Frame(c, kind, body)
		}
		l.recycle(&c.in)
	}
	if len(c.in) > 0 && !c.closed {
		if r, ok := c.handler.(node.Receiver); ok {
			r.Receiving(c)
		}
	}
}
