package registrar

import (
	"cmp"
	"math/bits"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

// A reserver uses the latest lineup of its cluster that it has heard of, from its dispatcher or from any registrar. A registrar that knows a later
// one sends that ahead of its votes. So once a majority of a lineup's voters knows the next, nobody wins by the old one alone,
// however long they were paused or cut off.

// quorum is a list of registrars, of which a majority is needed.
type quorum struct {
	members  voters
	majority int
}

func (q quorum) metBy(v voters) bool { return (v & q.members).count() >= q.majority }

func majorityOf(registrars int) int { return registrars/2 + 1 }

func (c *Reserver) quorumOf(addrs []string) quorum {
	q := quorum{majority: majorityOf(len(addrs))}
	for _, l := range c.links {
		q.members = q.members.with(l.bit, slices.Contains(addrs, l.addr))
	}
	return q
}

func (c *Reserver) linkTo(addr string) *link {
	for _, l := range c.links {
		if l.addr == addr {
			return l
		}
	}
	return nil
}

// followConfig takes what is new in the dispatcher's version.
func (c *Reserver) followConfig() {
	if c.direct != nil {
		c.use(c.direct.lineup)
	}
	latest := cmp.Or(c.direct, c).Config
	if latest == nil {
		return
	}
	v := latest()
	c.use(v.Lineup())
	if saved := v.Handover; saved.Number == c.lineup.Number && !slices.Equal(saved.Identities, c.lineup.Identities) {
		c.lineup.Identities = saved.Identities
		c.greetAll()
	}
	if !slices.Equal(c.tenants, v.Tenants) {
		c.tenants, c.shares = v.Tenants, sharesOf(v)
		c.greetAll()
	}
	if m := &v.Membership; m.Version != c.membership.Version {
		isSelf := func(d config.Dispatcher) bool { return d.Name == c.env.Self().Name }
		c.membership = membership{m.Version, len(m.Dispatchers), !slices.ContainsFunc(m.Dispatchers, isSelf)}
		c.greetAll()
	}
}

// use switches to a lineup, if it is later than the one in use. Only the dispatcher's version may bring another cluster's.
func (c *Reserver) use(lineup config.Lineup) {
	if lineup.Number > c.lineup.Number || lineup.Founded != c.lineup.Founded {
		c.connect(lineup)
		c.greetAll()
		c.settleAt(c.env.Now())
	}
}

// connect makes the links those of a lineup, in its order.
func (c *Reserver) connect(lineup config.Lineup) {
	addrs, taken := lineup.All(), voters(0)
	addrs = addrs[:min(len(addrs), MaxRegistrars)]
	for _, l := range c.links {
		if slices.Contains(addrs, l.addr) {
			taken |= l.bit
		} else {
			l.dismiss()
		}
	}
	var links []*link
	for _, addr := range addrs {
		l := c.linkTo(addr)
		if l == nil {
			index := bits.TrailingZeros16(^uint16(taken))
			l = &link{reserver: c, addr: addr, index: index, bit: 1 << index}
			taken |= l.bit
			l.dial()
		}
		links = append(links, l)
	}
	c.lineup, c.links = lineup, links
	c.voters, c.recorders = c.quorumOf(lineup.Voters()), c.quorumOf(lineup.Recorders())
}

// dismiss ends a link for good. It strikes out the registrar's votes, since another may get its bit.
func (l *link) dismiss() {
	c := l.reserver
	c.live &^= l.bit
	l.drop()
	for _, b := range c.sent {
		b.briefed &^= l.bit
		for i := range b.reservations {
			b.reservations[i].held &^= l.bit
			b.reservations[i].rivalled &^= l.bit
		}
	}
}

func (c *Reserver) greetAll() {
	for _, l := range c.links {
		if l.opened {
			l.greet()
		}
	}
}

// greet must wait until the connection has opened. A hello that was written earlier could be older than the registrar's run.
func (l *link) greet() {
	c := l.reserver
	remind := l == c.links[0] && c.voters.majority < c.voters.members.count()
	node.SendJSON(l.conn, kindHello, hello{
		Lineup: c.lineup, You: l.addr, Dispatcher: c.env.Self().Name, Run: cmp.Or(c.direct, c).run, Slot: cmp.Or(c.direct, c).slot,
		Membership: c.membership, Shares: c.shares, Remind: remind,
		Roster: l.latest.seat.Roster, Seat: l.earlier.seat, SeatAge: c.env.Now() - l.earlier.came, SeatClock: l.earlier.clock,
		High: l.high.latest, HighRun: l.high.run,
	})
}

// firstOf returns the one that comes first in the lineup. Bits won't do, since reservers that joined at other times differ in those.
func (c *Reserver) firstOf(v voters) voters {
	for _, l := range c.links {
		if v&l.bit != 0 {
			return l.bit
		}
	}
	return 0
}
