package netloop

import (
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/netloop/lane"
)

const (
	// slotSize holds any datagram, or run of them that the kernel has joined. The odd part spreads slots over the cache.
	slotSize = 64<<10 + 4<<10 + 64
	// A listener reads a turn's results at once, so that it can prefetch for all of them.
	dialerSlots, listenerSlots = 3, 32
)

// port is a UDP socket: a listener's, shared by many lanes, or a dialer's own. See package lane.
type port struct {
	fd       int
	watching uint32
	inbox    *inbox
}

// inbox is where one system call puts several datagrams.
type inbox struct {
	messages []message
	slots    []slot
}

// message is the kernel's mmsghdr.
type message struct {
	unix.Msghdr
	length uint32
}

type slot struct {
	buffer []byte
	data   unix.Iovec
	from   unix.RawSockaddrInet6
	stamp  stamp
}

func newInbox(size int) *inbox {
	in, buffer := &inbox{make([]message, size), make([]slot, size)}, make([]byte, size*slotSize)
	for i := range in.slots {
		s := &in.slots[i]
		s.buffer = buffer[i*slotSize:][:slotSize]
		s.data.Base = &s.buffer[0]
		s.data.SetLen(slotSize)
		in.messages[i].Msghdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&s.from)), Iov: &s.data, Iovlen: 1, Control: s.stamp.bytes()}
		in.reset(i)
		if i == 0 || size > dialerSlots {
			clear(s.buffer[:usualBuffer])
		}
	}
	return in
}

func (in *inbox) reset(i int) {
	in.messages[i].Namelen, in.slots[i].stamp.Type = unix.SizeofSockaddrInet6, 0
	in.messages[i].SetControllen(int(unsafe.Sizeof(stamp{})))
}

func (in *inbox) datagram(i int) []byte { return in.slots[i].buffer[:in.messages[i].length] }

// openPort takes over a socket.
func openPort(socket *net.UDPConn, err error) (*port, error) {
	if err != nil {
		return nil, err
	}
	defer func() { _ = socket.Close() }()
	fd, err := duplicate(socket)
	if err != nil {
		return nil, err
	}
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_GRO, 1) // without it each segment takes a slot
	return &port{fd: fd}, nil
}

func (p *port) close() {
	_ = unix.Close(p.fd)
	p.fd = -1
}

// receive returns how many slots it has filled, and whether more may wait.
func (p *port) receive() (n int, more bool) {
	m := p.inbox.messages
	got, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(p.fd), uintptr(unsafe.Pointer(&m[0])), uintptr(len(m)), 0, 0, 0)
	if errno != 0 {
		return 0, errno != unix.EAGAIN // an error that ICMP brought is reported once, ahead of what waits
	}
	return int(got), int(got) == len(m)
}

// outbox is the scratch space of one send.
type outbox struct {
	buffer  []byte
	message unix.Msghdr
	data    unix.Iovec
	control struct {
		unix.Cmsghdr
		segment uint16
	}
}

// send writes the outbox's buffer to a route's peer, and has the kernel cut it into segments.
func (o *outbox) send(r *route) bool {
	o.data.Base = &o.buffer[0]
	o.data.SetLen(len(o.buffer))
	o.message = unix.Msghdr{Iov: &o.data, Iovlen: 1}
	if r.toSize > 0 {
		o.message.Name, o.message.Namelen = (*byte)(unsafe.Pointer(&r.to)), r.toSize
	}
	if len(o.buffer) > r.Segment() {
		o.control.Level, o.control.Type, o.control.segment = unix.IPPROTO_UDP, unix.UDP_SEGMENT, uint16(r.Segment())
		o.control.SetLen(unix.CmsgLen(2))
		o.message.Control = (*byte)(unsafe.Pointer(&o.control))
		o.message.SetControllen(unix.CmsgSpace(2))
	}
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(r.port.fd), uintptr(unsafe.Pointer(&o.message)), 0)
	return errno == 0
}

// route is a connection's lane, and the way that its datagrams go.
type route struct {
	lane.Lane
	port *port // nil at a listener until the peer's first datagram
	own  bool  // the port
	// A listener sends to wherever the peer's datagrams come from, if that is on the connection's host.
	to     unix.RawSockaddrInet6
	toSize uint32
	host   netip.Addr
	token  uint64
	dozing bool
}

// newRoute sizes datagrams like the connection's own segments. A dialer that can't open a port keeps to the connection.
func newRoute(token uint64, socket net.Conn, fd int, dialer bool) *route {
	segment, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
	peer, _ := socket.RemoteAddr().(*net.TCPAddr)
	r := &route{Lane: *lane.New(token, segment), token: token}
	if !dialer {
		r.host = peer.AddrPort().Addr().Unmap().WithZone("")
	} else if p, err := openPort(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(peer.AddrPort()))); err == nil {
		_ = unix.SetsockoptInt(p.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // without it no batch seems to have waited
		r.port, r.own = p, true
	}
	return r
}

// follow notes where a datagram came from, and reports whether that is the peer's host.
func (r *route) follow(p *port, from *unix.RawSockaddrInet6, size uint32) bool {
	if r.own || (r.toSize > 0 && *from == r.to) {
		return true
	}
	host := netip.AddrFrom16(from.Addr).Unmap()
	if from.Family == unix.AF_INET {
		host = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(from)).Addr)
	}
	if host != r.host {
		return false
	}
	r.port, r.to, r.toSize = p, *from, size
	return true
}

// stamp is the control message that says when the kernel received some bytes.
type stamp struct {
	unix.Cmsghdr
	at unix.Timespec
}

func (s *stamp) bytes() *byte { return (*byte)(unsafe.Pointer(s)) }

// age returns how long ago that was, or 0. It is wall time, so a step of that clock could make it any size.
func (s *stamp) age() time.Duration {
	if s.Type != unix.SCM_TIMESTAMPNS {
		return 0
	}
	return max(time.Since(time.Unix(s.at.Unix())), 0)
}

// waited is age, for a reader that has no other bound on it, and to which too young is the harmless error.
func (s *stamp) waited() time.Duration {
	if age := s.age(); age < time.Second {
		return age
	}
	return 0
}
