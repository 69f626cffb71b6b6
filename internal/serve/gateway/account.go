package gateway

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

// resource is something that a gateway has a limit on, and shares out.
type resource int

const (
	openQueries resource = iota
	heldBytes            // of their bodies and answers
	callsBytes
	streamsBytes // see call.grow
	openInquiries
	restConns
	grpcConns
	resources
)

// holdings is what one tenant or sender has of each resource.
type holdings [resources]atomic.Int64

// sender is one host of stock callers, or on loopback one connection. See senderOf. Each connection also has one of
// its own, since a host may be a balancer.
type sender struct {
	host  *sender // of a connection's own
	id    uint32
	group int // see senderGroups
	conns int // under the table's lock
	holdings
}

// senders are those that have connections.
type senders struct {
	mu      sync.Mutex
	byID    map[uint32]*sender
	inGroup [senderGroups]int
}

// join returns a new connection's own sender.
func (ss *senders) join(id uint32) *sender {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.byID[id]
	if s == nil {
		s = &sender{id: id, group: slices.Index(ss.inGroup[:], slices.Min(ss.inGroup[:]))}
		ss.inGroup[s.group]++
		ss.byID[id] = s
	}
	s.conns++
	return &sender{host: s, id: id, group: s.group}
}

func (ss *senders) leave(s *sender) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s.host.conns--
	if s.host.conns == 0 {
		delete(ss.byID, s.id)
		ss.inGroup[s.group]--
	}
}

// account is whom something counts for.
type account struct {
	tenant *tenant
	sender *sender
}

func (a account) host() *sender { return cmp.Or(a.sender.host, a.sender) }

// freeDivisor: once three quarters of a limit are taken, a sender may hold only this part of what is still free. So those that
// hold little find room, however many hold much. A host's connections share the next eighth of the limit in the same way.
const freeDivisor = 8

// fits reports whether the account may have more of a limit, of which all together hold total. A tenant's senders share what
// the tenant can be sure of while the others are idle.
func (a account) fits(r resource, more, total, limit int64) bool {
	t := a.tenant
	if total+more > limit || !t.fits(&t.holdings[r], total, limit) {
		return false
	}
	if t.Name != "" {
		total, limit = t.holdings[r].Load(), unrationed(limit)
	}
	light := func(s *sender, limit int64) bool { return s.holdings[r].Load()+more <= (limit-total)/freeDivisor }
	return total < unrationed(limit) || light(a.host(), limit) || light(a.sender, limit*7/8)
}

// unrationed is the part of a limit that anyone may take.
func unrationed(limit int64) int64 { return limit * 3 / 4 }

// fitsAlone is fits for a request that holds some, if nothing else held any.
func (a account) fitsAlone(more, held, limit int64) bool {
	open := unrationed(limit)
	if a.tenant.Name != "" {
		open = unrationed(open)
	}
	return held < open && held+more <= limit
}

func (a account) add(r resource, more int64) {
	a.tenant.holdings[r].Add(more)
	for s := a.sender; s != nil; s = s.host {
		s.holdings[r].Add(more)
	}
}
