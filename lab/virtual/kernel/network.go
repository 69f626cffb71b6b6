// Package kernel is an operating system in virtual time. It gives a virtual.Node the threads, goroutines and TCP sockets of a
// process.Process, so that the gateway and its callers can run in the simulator.
//
// TCP runs on the process's virtual.Node.Kernel, which goes on working while the process is paused or dead. So, as on Linux, a frozen
// server's connections are still completed, and its bytes are still acknowledged and stamped until its buffers are full. Segments
// travel as frames of an ordinary virtual connection, and so meet the world's delays and partitions.
//
// Packet loss, congestion control and the wait for a retransmission after a partition are not modelled.
package kernel

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/base/process"
	"larkspur/lab/virtual"
)

// Epoch is the date at a world's time 0. It is that of testing/synctest.
var Epoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// Network is the TCP ports of one world. The zero value has none. Only the main lane may start processes, or listen.
type Network struct {
	// Outside, if set, lets goroutines other than the world's use its processes. It must have fn run on the world's goroutine, at
	// this same instant and in order. See package bubble.
	Outside func(fn func())
	// Cores, unless it is 0, is what every process reports in place of its node's.
	Cores int

	ports     map[netip.AddrPort]*listener // the latest on each, even if it is closed
	processes []*Process
}

// Start makes a node a process on the host with that address.
func (n *Network) Start(main *virtual.Node, ip netip.Addr) *Process {
	p := &Process{network: n, main: main, kernel: main.Kernel(), ip: ip, lastPort: uint16(main.Rand().Uint32N(localPorts))}
	p.poller.loop = main
	main.OnKill(p.die)
	n.processes = append(n.processes, p)
	return p
}

// Close kills every process. Their goroutines would otherwise keep the whole world in memory.
func (n *Network) Close() {
	for _, p := range n.processes {
		p.main.Kill()
	}
	n.ports, n.processes = nil, nil // a test's cleanups stay reachable until all its parallel siblings have ended
}

// Linux's range of local ports.
const firstLocalPort, localPorts = 32768, 28232

func (p *Process) freshPort() netip.AddrPort {
	p.lastPort = (p.lastPort + 1) % localPorts
	return netip.AddrPortFrom(p.ip, firstLocalPort+p.lastPort)
}

// backlog is the most connections that wait to be accepted. Further ones are reset.
const backlog = 4096

// listener implements process.Listener.
type listener struct {
	process *Process
	addr    netip.AddrPort
	link    string // the address of its kernel's virtual listener
	queue   []*Conn
	arrived process.Signal
	closed  bool
}

// Listen implements process.Process. An address without a host stands for every interface, and so needs TLS.
func (p *Process) Listen(creds *auth.Credentials, addr string, _ int) (process.Listener, *tls.Config, error) {
	tcp, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, nil, err
	}
	config, err := creds.ListenerTLS(tcp)
	if err != nil {
		return nil, nil, err
	}
	l, ports := &listener{process: p, addr: netip.AddrPortFrom(p.ip, uint16(tcp.Port)), arrived: p.NewSignal()}, &p.network.ports
	for tcp.Port == 0 && (l.addr.Port() == 0 || (*ports)[l.addr] != nil) {
		l.addr = p.freshPort()
	}
	if old := (*ports)[l.addr]; old != nil && !old.closed {
		return nil, nil, fmt.Errorf("listen on %s: %w", l.addr, syscall.EADDRINUSE)
	}
	l.link, err = p.kernel.Listen("", l.answer)
	if *ports == nil {
		*ports = map[netip.AddrPort]*listener{}
	}
	(*ports)[l.addr], p.listeners = l, append(p.listeners, l)
	return l, config, err
}

// answer takes the first packet of a handshake.
func (l *listener) answer(link node.Conn) node.Handler {
	c := l.process.newConn(l.addr)
	c.link, c.listener = link, l
	return (*tcp)(c)
}

// complete takes the last.
func (l *listener) complete(c *Conn) {
	if l.closed || len(l.queue) == backlog {
		(*tcp)(c).reset()
		return
	}
	l.queue = append(l.queue, c)
	l.arrived.Raise()
}

func (l *listener) Addr() string { return l.addr.String() }

func (l *listener) Accept() (process.Incoming, error) {
	for ; !l.closed; l.arrived.Wait(process.Forever) {
		if first, _ := l.AppendQueued(nil, 1); len(first) > 0 {
			return first[0], nil
		}
	}
	return nil, net.ErrClosed
}

func (l *listener) AppendQueued(list []process.Incoming, most int) (_ []process.Incoming, open bool) {
	n := min(len(l.queue), max(most-len(list), 0))
	for _, c := range l.queue[:n] {
		list = append(list, incoming{c})
	}
	l.queue = slices.Delete(l.queue, 0, n)
	return list, !l.closed
}

func (l *listener) Close() error {
	l.process.do(l.close)
	return nil
}

func (l *listener) close() {
	for _, c := range l.queue {
		c.Abort()
	}
	l.closed, l.queue = true, nil
	l.arrived.Raise()
}

// incoming implements process.Incoming.
type incoming struct{ c *Conn }

func (i incoming) State() (process.State, bool) {
	return process.State{Age: i.c.process.main.Now() - i.c.born, Ended: i.c.end != nil}, !i.c.closed
}

func (i incoming) Remote() netip.AddrPort      { return i.c.remote }
func (i incoming) Local() netip.AddrPort       { return i.c.local }
func (incoming) SetRetries(_, _ time.Duration) {}

func (i incoming) Keep() bool {
	if i.c.broken {
		i.c.Close()
	}
	return !i.c.broken
}

func (i incoming) Reply(text []byte) {
	i.c.in.clear()
	_, _ = i.c.Write(text)
}

func (i incoming) Close() {
	i.c.process.do(func() {
		if i.c.handler == nil {
			i.c.Close()
		}
	})
}

// Dialer is the handler of an outgoing connection. It gets Opened and then bytes, or else only an end.
type Dialer interface {
	Opened()
	// Writable says that the socket may have room again, after Flush has left bytes or Full has been true.
	Writable()
	Arrive(at time.Duration, data []byte, end error)
}

// Dial connects from the process's main loop, which then serves the connection. A dial to a host that is cut off fails after
// virtual.DialTimeout.
func (p *Process) Dial(addr netip.AddrPort, d Dialer) *Conn {
	c := p.newConn(p.freshPort())
	c.remote, c.handler, c.poller, c.dialer = addr, d, &p.poller, d
	link, role := "", node.Role("") // nothing listens there, so the dial is refused
	if l := p.network.ports[addr]; l != nil {
		link, role = l.link, l.process.main.Self().Role
	}
	p.kernel.Post(func() {
		if !c.broken {
			c.dialed, c.link = p.kernel.Now(), p.kernel.Dial(link, role, (*tcp)(c))
		}
	})
	return c
}
