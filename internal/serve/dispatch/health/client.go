package health

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/delay"
	"larkspur/internal/serve/match"
)

// ClientPath is the way from one client. Its replies are taken to fare as its pings do.
type ClientPath struct {
	pings  delay.Path    // how much later than the quickest they came
	pinged time.Duration // when the latest came
}

// Observe takes a ping that came so much later than the quickest.
func (c *ClientPath) Observe(now, late time.Duration) {
	// The pings that a stall held up come together, and say no more than the first of them.
	if now-c.pinged > wire.PingEvery/2 || !c.pings.Known() {
		c.pings.Observe(late)
	}
	c.pinged = now
}

// Allowance is how long a reply may be delayed, beyond its hop. It is generous, since nothing can hedge a late reply.
func (c *ClientPath) Allowance(deadline time.Duration) time.Duration {
	return allowance(2*c.pings.Spread(), deadline)
}

// Urgency is how much one client's path matters to the rating. The rating takes the delay out of the shortest deadline, so a query
// with a longer one counts for less, and for as much less delay. With s = shortest / deadline for each query:
//
//	weight = sum(s²)    delay that counts = sum(s³ × delay) / sum(s²)
//
// A query's delay includes its way back from the client to its caller, which is nearly all of it if the client is a gateway.
type Urgency struct{ weight, scaled, back float64 }

// Note takes a query that the pool is rated for, and the margin of its wire.WayBack.
func (u *Urgency) Note(shortest, deadline, back time.Duration) {
	s := min(1, float64(shortest)/float64(deadline))
	u.weight, u.scaled, u.back = u.weight+s*s, u.scaled+s*s*s, u.back+s*s*s*float64(back)
}

// Take returns what the round trip on a client's path counts for in Network.Delay, and starts again.
func (u *Urgency) Take(hop, allowance time.Duration) (counted Weighted) {
	if u.weight > 0 {
		back := time.Duration(u.back / u.scaled)
		counted = Weighted{match.Scale(2*hop+max(0, allowance+back-assumedAllowance), u.scaled/u.weight), u.weight}
	}
	*u = Urgency{}
	return counted
}
