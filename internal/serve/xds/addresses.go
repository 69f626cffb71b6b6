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
	if now.Sub(h.lookedUp) >= lookUpEvery {
		h.lookedUp = now
		go a.lookUp(name, h)
	}
	return h.ip
}

func (a *Addresses) lookUp(name string, h *host) {
	ctx, cancel := context.WithTimeout(context.Background(), lookUpEvery)
	defer cancel()
	found, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
	if err != nil || len(found) == 0 {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	// The lowest is the same in whatever order they come, and is IPv4 if any is.
	h.ip = slices.MinFunc(found, func(x, y netip.Addr) int { return x.Unmap().Compare(y.Unmap()) }).Unmap()
}
