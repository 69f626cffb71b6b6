package netloop

import (
	"slices"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
)

const (
	// In a turn each connection may bring readSize bytes, and all together spareBytes more, so that flooding peers can't starve
	// the others. Each pair of hands has its own spareBytes.
	spareBytes = 2 << 20
	// maxLentReads bounds the frames that have been read and not yet delivered.
	maxLentReads = 64
)

// readyConn is a connection, and what epoll has reported of it.
type readyConn struct {
	*conn
	events uint32
}

// readAll serves a turn's events. The crew begins on the connections that bring large frames, while the loop reads the others.
func (l *Loop) readAll(events []unix.EpollEvent) {
	for _, e := range events {
		c := l.conns.at(e.Fd)
		prefetch.Value(c)
		l.ready = append(l.ready, c)
	}
	l.spare = spareBytes
	for i, c := range l.ready {
		if c != nil && events[i].Events&unix.EPOLLOUT != 0 {
			c.full = false
			c.markDirty()
			if c.isSendingStrand() { // its machine mustn't wait for this turn's reads
				c.Flush()
			}
		}
		if events[i].Events == unix.EPOLLOUT {
			l.ready[i] = nil
		} else if c != nil && l.crew.cores > 1 && c.isBulky() {
			l.bulky, l.ready[i] = append(l.bulky, readyConn{c, events[i].Events}), nil
		}
	}
	first := l.bulky[:min(len(l.bulky), maxLentReads)]
	l.lendReads(first)
	for i := 1 - node.ExpectSteps; i < 0; i++ {
		l.expect(i)
	}
	for i, c := range l.ready {
		l.expect(i)
		if c != nil && !c.closed {
			c.readNow(events[i].Events)
		}
	}
	l.collectReads(first)
	for group := range slices.Chunk(l.bulky[len(first):], maxLentReads) {
		l.lendReads(group)
		l.collectReads(group)
	}
	clear(l.ready)
	clear(l.bulky)
	l.ready, l.bulky = l.ready[:0], l.bulky[:0]
}

func (l *Loop) lendReads(group []readyConn) {
	for _, c := range group {
		if !c.closed {
			c.lendInflow(c.events, readSize+spareBytes*min(l.crew.cores, len(l.bulky))/len(l.bulky))
		}
	}
}

// collectReads does the reads that no helper has begun. Helpers take them from the front, so the loop takes them from the back.
// Between two of them it delivers what the helpers have read, so that they have work meanwhile.
func (l *Loop) collectReads(group []readyConn) {
	for len(group) > 0 {
		first, last := group[0], group[len(group)-1]
		if l.crew.stageOf(&first.in.chore) == done || l.crew.stageOf(&last.in.chore) != waiting {
			first.collect()
			group = group[1:]
		} else {
			last.collect()
			group = group[:len(group)-1]
		}
	}
}

// expect prefetches the state of the handlers that come after the i-th ready connection, one step further for each that is nearer. So
// the cache misses overlap with the reads between them. What is fetched a whole turn ahead has often left the cache again.
func (l *Loop) expect(i int) {
	for step := range node.ExpectSteps {
		at := i + node.ExpectSteps - 1 - step
		if at < 0 || at >= len(l.ready) || l.ready[at] == nil {
			continue
		}
		c := l.ready[at]
		if step == 0 {
			prefetch.Value(c)
			prefetch.Value(c.link)
		}
		if h, ok := c.handler.(node.Expecter); ok && !c.closed {
			h.Expect(step)
		}
	}
}

// readNow reads a connection on the loop, and delivers small frames from where the read put them.
func (c *conn) readNow(events uint32) {
	if c.raw != nil && !c.raw.reads(c) {
		return
	}
	l := c.loop
	c.in.ending, c.in.allowance = isEnding(events), readSize+max(l.spare, 0)
	c.fetch(&l.space)
	l.spare -= max(0, c.in.bytes-readSize)
	c.finishReads()
}

func isEnding(events uint32) bool { return events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 }
