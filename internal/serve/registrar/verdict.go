package registrar

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/prefetch"
)

// Attempts that race can take one registrar each. Each then finds the key held at a majority, though no one has won it.
// So the attempt that has the first registrar asks again, while the others give their grants back and leave the ID to it.
const (
	// contestFor is how long that attempt goes on asking. Whoever still holds the key then has won it.
	contestFor = 50 * time.Millisecond
	// contestEvery is how often it asks.
	contestEvery = 8 * time.Millisecond
	// yieldWithin is how soon the others must give back. One that is later may have left the ID to no one.
	yieldWithin = contestFor / 2
)

// Steps that aren't verdicts yet.
const (
	// wait says that the votes which are still owed may decide it.
	wait Verdict = verdicts + iota
	// askAgain says that the votes have split, and that this is the attempt which goes on. Or else its outlet is being listed.
	askAgain
)

// judge says what the votes so far make of an open reservation.
//
// Won and Duplicate each need a majority's word. Whatever can't be shown either way ends Unknown, and then gets no
// response, so that the caller's retry may have one.
func (c *Reserver) judge(b *batch, cl *reservation, counted voters, now time.Duration) Verdict {
	soon := counted & cl.listing
	counted &^= cl.forgetful
	grants, hoped, inTime := counted&^cl.refused, b.awaited&c.live, now < cl.by
	switch {
	case c.suffice(b, cl, grants) && now <= cl.by:
		// A reserver that wakes from a pause reads grants that may have expired, and been won by another since.
		return Won
	case c.voters.metBy(cl.rivalled & counted):
		return Duplicate
	case hoped&(c.voters.members|c.recorders.members) != 0:
		if inTime && c.voters.metBy(grants|cl.held|hoped|soon) {
			return wait
		}
		return Unknown
	case soon != 0 && inTime && c.voters.metBy(grants|soon):
		return askAgain
	case grants&c.firstOf(counted) != 0 && b.sent < cl.contestEnds && !b.renews:
		if inTime && c.voters.metBy(grants|cl.held&counted) {
			return askAgain
		}
		return Unknown
	case !c.voters.metBy(counted): // nor could the attempt win to which the ID would be left
	case c.voters.metBy(cl.held) && (grants == 0 || now-b.sent <= yieldWithin):
		return Duplicate
	}
	return Unknown
}

// suffice reports whether those grants by voters win a reservation.
//
// If the voters have changed since it was sent, it needs the earlier ones too. A newcomer may have granted it before its copy was
// done, and so have missed a winner.
func (c *Reserver) suffice(b *batch, cl *reservation, grants voters) bool {
	if cl.byRoster != 0 && !b.renews {
		grants = c.withoutUnbacked(grants, cl)
	}
	recorded := b.briefed &^ cl.refused
	if !b.cards.meet(c.voters, grants) || !c.voters.inTheOpen(grants&b.introduced, recorded) {
		return false
	}
	// The blank ones may have made a majority for the key with those whose grants are missing.
	if blank := grants & b.depths.blank; blank != 0 && !c.voters.areAllIn(grants) && c.voters.metBy(blank|^grants) {
		return false
	}
	if c.survivors(b)&^recorded != 0 && !b.cards.meet(c.voters, grants&b.depths.caughtUp) {
		return false
	}
	return b.cards.meet(c.recorders, recorded) && (b.voters == c.voters || b.cards.meet(b.voters, recorded&b.depths.whole&b.depths.caughtUp&^cl.forgetful))
}

// settle gives every verdict that can be given in a batch that has open reservations.
func (c *Reserver) settle(b *batch) {
	now, counted := c.env.Now(), b.briefed&c.counting(&b.depths)
	b.soonest = node.Never
	for i := range b.reservations {
		cl := &b.reservations[i]
		if cl.ended {
			continue
		}
		v := c.judge(b, cl, counted, now)
		if v == wait {
			b.soonest = min(b.soonest, cl.by)
			continue
		}
		if v == Unknown {
			v = max(v, cl.cause)
		}
		c.expect(b.reservations[i:])
		cl.ended = true
		b.open--
		if v != Won && !b.renews {
			cl.lost = true
			b.lost++
			for _, l := range c.links {
				l.giveBack(b, cl)
			}
		}
		switch {
		case v == askAgain:
			c.contest(cl, now)
		case cl.tell != nil:
			cl.tell(v)
		case v == Won:
			cmp.Or(c.direct, c).hold(cl.hold, cl, c.sleep.Local(b.stamp), now)
			fallthrough
		default:
			c.verdict(cl.handle, v)
		}
	}
	for _, l := range c.links {
		l.sendGivenBack(b)
	}
	if b.open == 0 {
		i := slices.Index(c.sent, b)
		c.sent = slices.Delete(c.sent, i, i+1)
	}
}

// contest puts the reservation in the next batch.
func (c *Reserver) contest(cl *reservation, now time.Duration) {
	again := *cl
	again.tally, again.contestEnds = tally{}, min(cl.contestEnds, now+contestFor)
	c.filling.add(again)
	c.sendBy(now + min(contestEvery, (cl.by-now)/2))
}

// expect prefetches for one of the next verdicts. Its query has left the cache while the registrars were asked.
func (c *Reserver) expect(next []reservation) {
	const ahead = 4
	if len(next) <= ahead || next[ahead].tell != nil {
		return
	}
	prefetch.Value(next[ahead].hold)
	if c.Expect != nil {
		c.Expect(next[ahead].handle)
	}
}
