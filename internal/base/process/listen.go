package process

import (
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/auth"
)

// Listen implements Process.
func (OS) Listen(creds *auth.Credentials, addr string, conns int) (Listener, *tls.Config, error) {
	l, config, err := creds.Listen(addr)
	if err != nil {
		return nil, nil, err
	}
	tcp := l.(*net.TCPListener)
	control(tcp, func(fd int) {
		// The kernel then stamps the bytes that come before a connection is accepted too, and their deadline runs from then.
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
		// This grows the process's table of descriptors now. The kernel takes 10 ms or more each time that it doubles that.
		if high, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, conns); err == nil {
			_ = unix.Close(high)
		}
	})
	return osListener{tcp}, config, nil
}

// control calls use with the socket's descriptor, unless the socket is closed.
func control(socket syscall.Conn, use func(fd int)) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}

type osListener struct{ *net.TCPListener }

func (l osListener) Addr() string { return l.TCPListener.Addr().String() }

func (l osListener) Accept() (Incoming, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return &osIncoming{conn: conn}, nil
}

// AppendQueued takes bare descriptors. Turning one of those away costs a third of what it does by package net.
func (l osListener) AppendQueued(list []Incoming, most int) (_ []Incoming, open bool) {
	control(l.TCPListener, func(fd int) {
		for open = true; len(list) < most; {
			socket, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(fd), 0, 0, unix.SOCK_CLOEXEC, 0, 0) // the listener doesn't block
			if errno != 0 {
				return
			}
			list = append(list, &osIncoming{fd: int(socket)})
		}
	})
	return list, open
}

// osIncoming is a bare descriptor while conn is nil.
type osIncoming struct {
	fd   int
	conn *net.TCPConn
}

func (c *osIncoming) control(use func(fd int)) {
	if c.conn == nil {
		use(c.fd)
	} else {
		control(c.conn, use)
	}
}

func (c *osIncoming) State() (s State, open bool) {
	c.control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			open = true
			s.Age = time.Duration(info.Last_data_sent) * time.Millisecond // with no data sent, it counts from the handshake
			s.Ended, s.Retransmits = info.State != unix.BPF_TCP_ESTABLISHED, int(info.Total_retrans)
		}
	})
	return s, open
}

func (c *osIncoming) Remote() netip.AddrPort {
	if c.conn != nil {
		return addrPort(c.conn.RemoteAddr())
	}
	switch addr, _ := unix.Getpeername(c.fd); addr := addr.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(addr.Addr), uint16(addr.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(addr.Addr).Unmap(), uint16(addr.Port))
	}
	return netip.AddrPort{}
}

func (c *osIncoming) Local() netip.AddrPort { return addrPort(c.conn.LocalAddr()) }

func addrPort(addr net.Addr) netip.AddrPort {
	tcp, _ := addr.(*net.TCPAddr)
	both := tcp.AddrPort()
	return netip.AddrPortFrom(both.Addr().Unmap(), both.Port())
}

func (c *osIncoming) Keep() bool {
	if c.conn != nil {
		return true
	}
	file := os.NewFile(uintptr(c.fd), "")
	defer file.Close()
	c.fd = -1
	conn, err := net.FileConn(file)
	if err != nil {
		return false
	}
	c.conn = conn.(*net.TCPConn)
	if conn.RemoteAddr() == nil {
		c.Close()
		return false
	}
	return true
}

// These options need Linux 6.15.
const (
	tcpLongestRetry  = 44 // TCP_RTO_MAX_MS
	tcpShortestRetry = 45 // TCP_RTO_MIN_US
	// defaultShortestRetry is Linux's.
	defaultShortestRetry = 200 * time.Millisecond
)

func (c *osIncoming) SetRetries(shortest, longest time.Duration) {
	c.control(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpLongestRetry, int(longest.Milliseconds()))
		for ; shortest > 0 && shortest < defaultShortestRetry; shortest *= 2 { // the kernel refuses less than two of its ticks
			if err := unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpShortestRetry, int(shortest.Microseconds())); !errors.Is(err, unix.EINVAL) {
				return
			}
		}
	})
	_ = c.conn.SetKeepAlive(false) // it fails only once the socket is closed
}

// discarded is never written: TCP drops the bytes that are read with MSG_TRUNC.
var discarded [64 << 10]byte

func (c *osIncoming) Reply(text []byte) {
	c.control(func(fd int) {
		_, _, _ = unix.Recvfrom(fd, discarded[:], unix.MSG_TRUNC|unix.MSG_DONTWAIT) // unread bytes would turn the close into a reset
		_ = unix.Send(fd, text, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL|unix.MSG_MORE)  // it leaves in one packet with the close
	})
}

func (c *osIncoming) Close() {
	if c.conn == nil {
		_ = unix.Close(c.fd)
	} else {
		_ = c.conn.Close() // it fails if a loop has the socket by now
	}
}

// Peek waits for a kept connection's first bytes, and returns them with the connection. They stay unread. It returns no bytes if
// the socket fails, the time runs out, or the connection isn't the operating system's.
func Peek(c Incoming, until time.Time) (opening []byte, conn net.Conn) {
	socket, ok := c.(*osIncoming)
	if !ok {
		return nil, nil
	}
	raw, err := socket.conn.SyscallConn()
	if err != nil {
		return nil, nil
	}
	_ = socket.conn.SetReadDeadline(until)
	defer func() { _ = socket.conn.SetReadDeadline(time.Time{}) }()
	opening, n := make([]byte, 16), 0
	_ = raw.Read(func(fd uintptr) bool {
		n, _, err = unix.Recvfrom(int(fd), opening, unix.MSG_PEEK)
		return err != unix.EAGAIN //nolint:errorlint // it is a bare errno
	})
	return opening[:max(n, 0)], socket.conn
}
