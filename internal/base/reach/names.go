package reach

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// freshWithin is how long a dial waits for a name's present addresses, if it has earlier ones.
	freshWithin = 100 * time.Millisecond
	// longestLookup outlasts the resolver's own tries at two silent name servers, for each of several search domains.
	longestLookup = 2 * time.Minute
	// maxNames is far more than a cluster has at one time.
	maxNames = 1 << 14
)

// Names is a Resolver whose look-ups outlast the dials that start them. While the first name server is silent, each takes 5 s, which
// is longer than any role waits for a connection. The answer then serves the next dial.
type Names struct {
	ctx      context.Context // ends all look-ups
	resolver Resolver

	mu    sync.Mutex
	known map[question]*answer
}

type question struct{ network, host string }

// answer is the latest that a name server has given.
type answer struct {
	ips []netip.Addr
	err error
	// next is closed when the look-up that is under way ends. It is nil if none is.
	next chan struct{}
}

// NewNames returns a Names whose look-ups end with ctx.
func NewNames(ctx context.Context, resolver Resolver) *Names {
	return &Names{ctx: ctx, resolver: resolver, known: map[question]*answer{}}
}

// LookupNetIP asks the name servers. If they are slow or fail, it returns the addresses that they last gave.
func (n *Names) LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error) {
	a, next, hasEarlier := n.ask(question{network, host})
	var patience <-chan time.Time
	if hasEarlier {
		patience = time.After(freshWithin)
	}
	select {
	case <-next:
	case <-patience:
	case <-ctx.Done():
		return nil, &net.DNSError{Err: "no name server has answered yet", Name: host, IsTimeout: true}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(a.ips), a.err
}

// ask starts a look-up, unless one is under way.
func (n *Names) ask(q question) (a *answer, next <-chan struct{}, hasEarlier bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	a = n.known[q]
	if a == nil {
		if len(n.known) >= maxNames {
			maps.DeleteFunc(n.known, func(_ question, a *answer) bool { return a.next == nil })
		}
		a = new(answer)
		n.known[q] = a
	}
	if a.next == nil {
		a.next = make(chan struct{})
		go n.lookUp(q, a)
	}
	return a, a.next, len(a.ips) > 0
}

func (n *Names) lookUp(q question, a *answer) {
	ctx, cancel := context.WithTimeout(n.ctx, longestLookup)
	defer cancel()
	ips, err := n.resolver.LookupNetIP(ctx, q.network, q.host)
	failure, _ := errors.AsType[*net.DNSError](err)
	answered := err == nil || (failure != nil && failure.IsNotFound)
	n.mu.Lock()
	defer n.mu.Unlock()
	if answered || len(a.ips) == 0 {
		a.ips, a.err = ips, err
	}
	close(a.next)
	a.next = nil
}
