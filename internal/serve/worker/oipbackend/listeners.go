package oipbackend

import (
	"net"
	"slices"

	"github.com/prometheus/procfs"
)

// listener is a socket of this host that takes connections.
type listener struct {
	inode uint64
	path  string // or else:
	ip    net.IP
	port  int
}

func (l listener) isAmong(others []listener) bool {
	return slices.ContainsFunc(others, func(other listener) bool { return other.inode == l.inode })
}

// listeners returns those that /proc lists.
func listeners() (all []listener) {
	const tcpListen = 0x0a
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	// A kernel may lack any of the three lists.
	v4, _ := proc.NetTCP()  //nolint:staticcheck // netlink is quicker, but this is seldom read, and sandboxes often forbid that
	v6, _ := proc.NetTCP6() //nolint:staticcheck // the same
	for _, s := range slices.Concat(v4, v6) {
		if s.St == tcpListen {
			all = append(all, listener{inode: s.Inode, ip: s.LocalAddr, port: int(s.LocalPort)})
		}
	}
	return append(all, unixListeners()...)
}

func unixListeners() (all []listener) {
	const acceptsConnections = 1 << 16
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	if unix, err := proc.NetUNIX(); err == nil {
		for _, s := range unix.Rows {
			if s.Flags == acceptsConnections {
				all = append(all, listener{inode: s.Inode, path: s.Path})
			}
		}
	}
	return all
}

// listenersAt returns those that a connection to an address may reach.
func listenersAt(network, address string) []listener {
	if network == "unix" {
		return slices.DeleteFunc(listeners(), func(l listener) bool { return l.path != address })
	}
	to, err := net.ResolveTCPAddr(network, address)
	if err != nil || !isLocal(to.IP) {
		return nil
	}
	return slices.DeleteFunc(listeners(), func(l listener) bool {
		matches := l.ip.IsUnspecified() || to.IP.IsUnspecified() || l.ip.Equal(to.IP)
		return l.port != to.Port || !matches
	})
}

func isLocal(ip net.IP) bool {
	own, _ := net.InterfaceAddrs() // without them, loopback is still known
	return ip.IsLoopback() || ip.IsUnspecified() || slices.ContainsFunc(own, func(a net.Addr) bool {
		network, ok := a.(*net.IPNet)
		return ok && network.IP.Equal(ip)
	})
}
