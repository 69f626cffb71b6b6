// Package reach connects to a peer by its host name, however many addresses that has and however slow the name server is.
package reach

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"larkspur/internal/base/burst"
	"larkspur/internal/base/node"
)

// Resolver is the part of net.Resolver that Dial uses.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// dialStagger is how long one of a name's addresses gets to connect before the next is tried as well. The address of a pod
// that is gone drops packets, so waiting for its failure would use up the caller's patience.
const dialStagger = 50 * time.Millisecond

// Dial connects to one of a name's addresses. Their order is drawn anew each time, so a role that keeps dialling a name
// meets every peer behind it, such as the one controller that leads.
func Dial(ctx context.Context, resolver Resolver, addr string, role node.Role) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if _, notLiteral := netip.ParseAddr(host); err != nil || host == "" || notLiteral == nil {
		return burst.Dialer().DialContext(ctx, "tcp", addr)
	}
	ips, err := resolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	for i := range ips {
		ips[i] = ips[i].Unmap()
	}
	slices.SortFunc(ips, netip.Addr.Compare)
	ips = slices.Compact(ips)
	// Each listed registrar has one vote. Were several behind one name, two dispatchers could each win the same ID.
	if role == node.Registrar && namesSeveralHosts(ips) {
		return nil, fmt.Errorf("%s has the addresses %v, and a registrar's name must stand for it alone: list each registrar", host, ips)
	}
	rand.Shuffle(len(ips), func(i, j int) { ips[i], ips[j] = ips[j], ips[i] })
	return dialFirst(ctx, ips, port)
}

// namesSeveralHosts reports whether a name has more addresses than one for each version of IP. Loopback addresses are all
// one host's.
func namesSeveralHosts(ips []netip.Addr) bool {
	count := map[int]int{}
	for _, ip := range ips {
		if !ip.IsLoopback() && !ip.IsLinkLocalUnicast() {
			count[ip.BitLen()]++
		}
	}
	return count[32] > 1 || count[128] > 1
}

// dialFirst tries the addresses in order, dialStagger apart or as soon as one fails. It returns the first socket to connect,
// or else the first error.
func dialFirst(ctx context.Context, ips []netip.Addr, port string) (socket net.Conn, err error) {
	type attempt struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, open := make(chan attempt), 0
	for socket == nil && (len(ips) > 0 || open > 0) {
		var next <-chan time.Time
		if len(ips) > 0 {
			addr := net.JoinHostPort(ips[0].String(), port)
			ips, next = ips[1:], time.After(dialStagger)
			open++
			go func() {
				s, err := burst.Dialer().DialContext(ctx, "tcp", addr)
				ended <- attempt{s, err}
			}()
		}
		select {
		case a := <-ended:
			open--
			socket, err = a.socket, cmp.Or(err, a.err)
		case <-next:
		}
	}
	cancel()
	for range open {
		if late := <-ended; late.err == nil {
			_ = late.socket.Close()
		}
	}
	if socket == nil {
		return nil, cmp.Or[error](err, &net.DNSError{Err: "the name has no address", IsNotFound: true})
	}
	return socket, nil
}
