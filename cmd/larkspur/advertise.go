package main

import (
	"fmt"
	"net"
	"net/netip"
)

// isWildcard reports whether a host stands for every interface. It can be bound, but to a peer it means that peer's own host.
func isWildcard(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "" || (err == nil && ip.Unmap().IsUnspecified())
}

// checkDialable refuses addresses that other nodes will be told, if one is a wildcard.
func checkDialable(flag string, addrs []string) error {
	for _, addr := range addrs {
		if host, _, err := net.SplitHostPort(addr); err == nil && isWildcard(host) {
			return fmt.Errorf("%s: other hosts can't dial %q; give a host's name or address", flag, addr)
		}
	}
	return nil
}

// outwardHost returns the address by which others most likely reach this host: the one that it would send to a peer from.
// A peer's name may not resolve yet, so failing that it is the first address of an interface that is up, or else loopback.
func outwardHost(peers []string) string {
	for _, peer := range peers {
		socket, err := net.Dial("udp", peer) // this picks a route, and sends nothing
		if err != nil {
			continue
		}
		ip := socket.LocalAddr().(*net.UDPAddr).IP
		_ = socket.Close()
		if ip.IsGlobalUnicast() {
			return ip.String()
		}
	}
	interfaces, _ := net.Interfaces() // without them, loopback is all that is known
	for _, i := range interfaces {
		addrs, _ := i.Addrs()
		for _, addr := range addrs {
			if network, ok := addr.(*net.IPNet); ok && i.Flags&net.FlagUp != 0 && network.IP.IsGlobalUnicast() {
				return network.IP.String()
			}
		}
	}
	return "127.0.0.1"
}
