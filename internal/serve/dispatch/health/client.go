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
//	weight = sum(s²)    delay that counts = delay × sum(s³) / sum(s²)
type Urgency struct{ weight, scaled float64 }

// Note takes a query that the pool is rated for.
func (u *Urgency) Note(shortest, deadline time.Duration) {
	s := min(1, float64(shortest)/float64(deadline))
	u.weight, u.scaled = u.weight+s*s, u.scaled+s*s*s
}

// Take returns what the round trip on a client's path counts for in Network.Delay, and starts again.
func (u *Urgency) Take(hop, allowance time.Duration) (counted Weighted) {
	if u.weight > 0 {
		counted = Weighted{match.Scale(2*hop+max(0, allowance-assumedAllowance), u.scaled/u.weight), u.weight}
	}
	*u = Urgency{}
	return counted
}
