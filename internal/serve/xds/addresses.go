package xds

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// A host's name is looked up again after lookUpEvery, and forgotten once nothing has asked for it within forgetAfter.
const lookUpEvery, forgetAfter = 5 * time.Second, time.Minute

// Addresses turns the addresses that dispatchers advertise into the IP addresses that gRPC's libraries insist on. Its zero
// value is ready for use on any goroutine.
type Addresses struct {
	mu    sync.Mutex
	hosts map[string]*host
}

type host struct {
	ip       netip.Addr // from the last look-up that succeeded
	lookedUp time.Time
	looking  bool
}

// Resolve never waits. It fails until a host's name has been found for the first time.
func (a *Addresses) Resolve(addr string, now time.Time) (_ netip.AddrPort, ok bool) {
	name, port, err := net.SplitHostPort(addr)
	if err != nil {
		return netip.AddrPort{}, false
	}
	ip, err := netip.ParseAddr(name)
	if err != nil {
		ip = a.ipOf(name, now)
	}
	resolved, err := netip.ParseAddrPort(net.JoinHostPort(ip.String(), port))
	return resolved, err == nil
}

func (a *Addresses) ipOf(name string, now time.Time) netip.Addr {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.hosts == nil {
		a.hosts = map[string]*host{}
	}
	h := a.hosts[name]
	if h == nil {
		maps.DeleteFunc(a.hosts, func(_ string, old *host) bool { return now.Sub(old.lookedUp) > forgetAfter })
		h = &host{}
		a.hosts[name] = h
	}
	if now.Sub(h.lookedUp) >= lookUpEvery && !h.looking {
		h.lookedUp, h.looking = now, true
		go a.lookUp(name, h)
	}
	return h.ip
}

func (a *Addresses) lookUp(name string, h *host) {
	ctx, cancel := context.WithTimeout(context.Background(), forgetAfter/2) // a resolver waits 5 s for each dead name server
	defer cancel()
	found, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", name) // after a failure the last address stands
	var own []net.Addr
	if len(found) > 1 {
		own, _ = net.InterfaceAddrs() // without them, the name is taken for another host's
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	h.looking = false
	if len(found) > 0 {
		h.ip = choose(found, own)
	}
}

// choose returns the lowest of a name's addresses, which is the same in whatever order they come, and is IPv4 if any is. A host's own name
// may lead to all its interfaces, a bridge's too. Then it returns loopback, for which each caller is given the address that it has reached.
func choose(found []netip.Addr, own []net.Addr) netip.Addr {
	lowest := slices.MinFunc(found, func(x, y netip.Addr) int { return x.Unmap().Compare(y.Unmap()) }).Unmap()
	ours := 0
	for _, ip := range found {
		isIt := func(a net.Addr) bool {
			network, ok := a.(*net.IPNet)
			return ok && network.IP.Equal(ip.AsSlice())
		}
		if ip.Unmap().Is4() && slices.ContainsFunc(own, isIt) {
			ours++
		}
	}
	if ours > 1 && !lowest.IsLoopback() {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return lowest
}
