// Package witness measures how the hosts of a bench and the paths between them behave, apart from the product.
//
// A witness is one process on each host. Every tick it sends a small UDP ping to the next of the other witnesses, which
// echoes it, so its cost is bounded whatever the number of hosts. A lone witness pings itself. It reports how long the
// round trips took, and each stall of its own host or of a path that it watches.
package witness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

// Role names witnesses among a host's processes.
const Role node.Role = "witness"

// ReportEvery is how often a witness reports. ReportLag is the longest from a ping to the report that covers it.
const (
	ReportEvery = 500 * time.Millisecond
	ReportLag   = ReportEvery + pingTimeout
)

// Order tells a witness about the others.
type Order struct {
	// Token marks this run's packets. Any other is dropped.
	Token uint64 `json:"token"`
	Peers []Peer `json:"peers"` // every witness, this one too
	Self  int    `json:"self"`  // an index into Peers
	// Watch lists the peers whose paths it reports stalls of. They get extra pings.
	Watch []int `json:"watch,omitempty"`
	// MinStall is the shortest stall to report.
	MinStall time.Duration `json:"min_stall"`
}

// Peer is one witness.
type Peer struct {
	Host string `json:"host"`
	Addr string `json:"addr"`
}

// Check says what is wrong with an order, if anything.
func (o *Order) Check() error {
	for _, i := range append([]int{o.Self}, o.Watch...) {
		if i < 0 || i >= len(o.Peers) {
			return fmt.Errorf("the order names witness %d, and lists %d", i, len(o.Peers))
		}
	}
	if o.MinStall <= 0 {
		return errors.New("the order's shortest stall must be positive")
	}
	return nil
}

// Report is what a witness saw between two times on its host's clock.
type Report struct {
	From   time.Duration  `json:"from"`
	To     time.Duration  `json:"to"`
	Counts Counts         `json:"counts"`
	Stalls []record.Stall `json:"stalls,omitempty"`
	Shield record.Shield  `json:"shield"` // set by the caller of Run
}

// Bounds are the times by which round trips are counted.
var Bounds = [...]time.Duration{5 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond}

// Counts counts round trips. One that is lost is over every bound.
type Counts struct {
	Trips uint64              `json:"trips"`
	Lost  uint64              `json:"lost"`
	Over  [len(Bounds)]uint64 `json:"over"`
}

// Add adds other counts.
func (c *Counts) Add(o *Counts) {
	c.Trips, c.Lost = c.Trips+o.Trips, c.Lost+o.Lost
	for i, n := range o.Over {
		c.Over[i] += n
	}
}

func (c *Counts) count(took time.Duration) {
	c.Trips++
	for i, bound := range Bounds {
		if took > bound {
			c.Over[i]++
		}
	}
}

// packet is a ping, or its echo.
type packet struct {
	Token  uint64
	Number uint64
	Origin uint32 // the index of the witness that sent the ping
	Echo   bool
}

// Run pings, echoes and reports until conn is closed.
func Run(conn *net.UDPConn, o Order, clock func() time.Duration, report func(Report)) error {
	if err := o.Check(); err != nil {
		return err
	}
	addrs := make([]*net.UDPAddr, len(o.Peers))
	for i, p := range o.Peers {
		var err error
		addrs[i], err = net.ResolveUDPAddr("udp", p.Addr)
		if err != nil {
			return fmt.Errorf("the witness of host %s: %w", p.Host, err)
		}
	}
	socket, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	size := binary.Size(packet{})
	in, out := make([]byte, size+1), make([]byte, size)
	send := func(to int, p packet) {
		_, _ = binary.Encode(out, binary.LittleEndian, p) // it fits
		_, _ = conn.WriteToUDP(out, addrs[to])            // one that can't be sent is lost
	}
	pinger := newPinger(o, clock(), func(to int, number uint64) { send(to, packet{Token: o.Token, Number: number, Origin: uint32(o.Self)}) })
	for {
		now := clock()
		pinger.advance(now)
		if now-pinger.report.From >= ReportEvery {
			report(pinger.take(now))
		}
		n, err := receive(socket, in, pinger.due-clock())
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		var p packet
		_, err = binary.Decode(in[:n], binary.LittleEndian, &p)
		malformed := err != nil || n != size
		switch {
		case malformed || p.Token != o.Token || int(p.Origin) >= len(addrs):
		case p.Echo:
			pinger.echoed(p.Number, clock())
		default:
			p.Echo = true
			send(int(p.Origin), p) // never to the source address, which anyone can forge
		}
	}
}

// receive reads a packet, or returns 0 if none comes in time. It waits in the kernel without telling Go's scheduler,
// whose timers are a millisecond coarse, and whose own wake-ups would add half to a witness's cost.
func receive(socket syscall.RawConn, into []byte, wait time.Duration) (n int, err error) {
	err = socket.Control(func(fd uintptr) {
		poll, timeout := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.NsecToTimespec(max(0, wait.Nanoseconds()))
		ready, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if ready == 1 {
			n, _ = unix.Read(int(fd), into) // a packet that can't be read is lost
		}
	})
	return max(0, n), err
}
