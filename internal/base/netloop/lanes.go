package netloop

import (
	"net"
	"slices"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/netloop/lane"
)

// wantedBuffer holds the results of a whole cell, for a dispatcher that stalls. The system may allow less.
const wantedBuffer = 8 << 20

// lanes is a loop's datagram sockets, and the connections that use them.
type lanes struct {
	ports   []*port
	byToken map[uint64]*conn
	inbox   *inbox // shared by dialers' ports
	outbox  outbox
	owing   []*conn // those whose datagrams have shown a gap in this turn
}

// listenForDatagrams opens the UDP port with a listener's number, and reports whether it could.
func (l *Loop) listenForDatagrams(addr net.Addr) bool {
	tcp, _ := addr.(*net.TCPAddr)
	p, err := openPort(net.ListenUDP("udp", net.UDPAddrFromAddrPort(tcp.AddrPort())))
	if err != nil {
		l.Log().Warn("batches will travel by TCP alone", "error", err)
		return false
	}
	_ = unix.SetsockoptInt(p.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, wantedBuffer/2)
	_ = unix.SetsockoptInt(p.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, wantedBuffer/2)
	p.inbox = newInbox(listenerSlots)
	l.addPort(p)
	return true
}

func (l *Loop) addPort(p *port) {
	l.lanes.ports = append(l.lanes.ports, p)
	l.watchPort(p, true)
	l.poller.makeRoom(l.conns.count + len(l.lanes.ports))
}

func (l *Loop) watchPort(p *port, on bool) {
	events := uint32(0)
	if on {
		events = unix.EPOLLIN
	}
	// If this fails, no datagram is read, and the peer keeps to the connection.
	if l.poller.watch(p.fd, p.watching, events) == nil {
		p.watching = events
	}
}

func (l *Loop) addLane(c *conn) {
	s, r := &l.lanes, c.route
	if s.byToken == nil {
		s.byToken = map[uint64]*conn{}
	}
	s.byToken[r.token], c.fromLane = c, c.decrypt
	if r.own {
		if s.inbox == nil {
			s.inbox, s.outbox.buffer = newInbox(dialerSlots), touched()
		}
		r.Warm(usualBuffer)
		r.port.inbox = s.inbox
		l.addPort(r.port)
	}
}

func (l *Loop) removeLane(r *route) {
	delete(l.lanes.byToken, r.token)
	if r.own {
		l.watchPort(r.port, false)
		l.lanes.ports = slices.DeleteFunc(l.lanes.ports, func(p *port) bool { return p == r.port })
	}
}

// readPorts goes before the connections, which would otherwise bring again what has arrived here, as if it were lost.
func (l *Loop) readPorts(events []unix.EpollEvent) {
	// A handler may close a port, and one that is skipped for that is read in the next turn.
	for i := 0; i < len(l.lanes.ports); i++ { //nolint:intrange // the length may fall
		p := l.lanes.ports[i]
		if p.watching == 0 || slices.ContainsFunc(events, func(e unix.EpollEvent) bool { return int(e.Fd) == p.fd }) {
			l.readPort(p)
		}
	}
}

func (l *Loop) readPort(p *port) {
	in := p.inbox
	for reads, more := 0, true; more && reads < 4*maxReads && p.fd >= 0; reads++ {
		l.stats.Reads++
		l.stats.Syscalls++
		var n int
		n, more = p.receive()
		for i := range n {
			l.ready = append(l.ready, l.lanes.byToken[lane.Token(in.datagram(i))])
		}
		l.expect()
		now := l.Now()
		for i, c := range l.ready {
			if c != nil && !c.closed && !c.suspended && c.route.follow(p, &in.slots[i].from, in.messages[i].Namelen) {
				c.waited, c.stampAge = 0, 0
				if c.route.dozing {
					c.waited = in.slots[i].stamp.waited()
					c.stampAge = c.waited
				}
				c.route.FromDatagram(now, in.datagram(i), c.fromLane)
				if c.route.Owes() {
					l.lanes.owing = append(l.lanes.owing, c)
				}
			}
			in.reset(i)
		}
		l.clearReady()
	}
}

// reportGaps follows the connections' reads, which fill a gap that a datagram made by overtaking them.
func (l *Loop) reportGaps() {
	for _, c := range l.lanes.owing {
		if !c.closed && c.route.Owes() {
			c.markDirty()
		}
	}
	clear(l.lanes.owing)
	l.lanes.owing = l.lanes.owing[:0]
}

// enqueueByLane sends the waiting frames as datagrams if it may, and otherwise queues them for the connection.
func (c *conn) enqueueByLane() {
	l, r, data := c.loop, c.route, c.out
	if c.link.tls != nil && len(data) > 0 {
		var err error
		data, err = c.link.seal(l.orSpare(nil), data)
		if err != nil {
			c.failSoon(err)
			return
		}
		l.recycle(&c.out)
		c.out = data
	}
	now, box := l.Now(), &l.lanes.outbox
	if len(data) > 0 && !c.mixed && c.queue == nil && r.port != nil && r.Takes(len(data)) {
		box.buffer, data = r.Datagrams(now, box.buffer[:0], data), nil
		if !c.sendDatagrams() {
			r.Resend()
		}
	}
	if len(data) > 0 || r.Owes() {
		if r.port != nil {
			box.buffer = r.Probe(now, box.buffer[:0])
			if len(box.buffer) > 0 {
				c.sendDatagrams()
			}
		}
		c.queue = r.Stream(now, l.orSpare(c.queue), data)
	}
	c.mixed = false
	l.recycle(&c.out)
}

func (c *conn) sendDatagrams() bool {
	l := c.loop
	l.stats.Writes++
	l.stats.Syscalls++
	l.stats.Datagrams++
	return l.lanes.outbox.send(c.route)
}
