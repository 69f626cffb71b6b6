package gateway

import (
	"time"

	"larkspur/internal/serve/hostgate"
)

// A gateway sheds the queries that it has no CPU for. Each query must pass two of package hostgate's gates: that of its front, and
// that of the backend's loop. The larger a flood, the less a front spends on each of its queries:
//
//  1. It refuses the query as overloaded, without decoding its tensors. That is a response, so it must win its ID.
//  2. It turns the call away as unavailable, on its headers alone.
//  3. It leaves the connection unread for a while. See flood.go.

// A refusal as overloaded takes up to half of an answer's CPU. A front therefore gives only shedsPerQuery of them for each unit of
// work that it admits, which is enough for three times the rating. Further calls are turned away.
const (
	shedsPerQuery = 2
	// maxSheds are saved up, for the burst after a stall.
	maxSheds = 4096
)

// usualDeadline is what the gates' spans are measured in.
func (s *State) usualDeadline() time.Duration { return max(s.Deadline, hostgate.MinDeadline) }

// turnsAway reports whether the tenant's next query should be refused before its body is read. If not, sheds follows.
func (c *conn) turnsAway(t *tenant) bool { return c.front.shedsLeft <= 0 && c.sheds(t, 0, 0) }

// sheds reports whether the tenant's query should be refused, and counts it if so. That many of its bytes have been read, and they
// have waited so long.
func (c *conn) sheds(t *tenant, size int64, waited time.Duration) bool {
	f := c.front
	if c.hasRoom(t, waited) {
		return false
	}
	f.shedsLeft = max(f.shedsLeft-1, -maxSheds)
	t.refused.Add(1)
	c.noteRefusal(t, size)
	return true
}

// hasRoom reports whether there is CPU for the tenant's next query. That hasn't been decoded, so its deadline is taken to be that of
// the connection's last one.
func (c *conn) hasRoom(t *tenant, waited time.Duration) bool {
	f, party := c.front, t.party()
	deadline := max(c.flooding.deadline, f.g.state.Load().usualDeadline())
	return !hostgate.Overdue(c.backloggedFor(), deadline) && f.gate.HasRoom(party, waited, deadline) &&
		f.g.gate.HasRoom(party, waited, deadline)
}

// charge counts an admitted query at both gates. Its body has that size, and that much text.
func (c *conn) charge(t *tenant, size, text int64, deadline time.Duration) {
	f, party, work := c.front, t.party(), hostgate.Query(size, text)
	f.gate.Charge(party, work, deadline)
	f.g.gate.Charge(party, work, deadline)
	f.shedsLeft = min(f.shedsLeft+shedsPerQuery*float64(work), maxSheds)
	c.earn(work)
	c.flooding.admit(deadline)
}

// party returns the tenant as the gates know it.
func (t *tenant) party() hostgate.Party { return hostgate.Party{ID: t.id, Share: t.share()} }
