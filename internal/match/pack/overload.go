package pack

import (
	"math"
	"slices"
	"time"
)

const (
	// An overload has set in once the excess comes to onsetDeadlines of the cell's work. It is forgotten in forgetDeadlines.
	// Both count in the traffic's horizon.
	onsetDeadlines, forgetDeadlines = 0.2, 5
	// The reserve is reserveQueries of the mean size, times the traffic's spread, but at most reserveShare of the room.
	reserveQueries, reserveShare = 12, 0.3
	// lullWorth is how many products of room are given back for each that fails to arrive.
	lullWorth = 6
	sizeGain  = 1.0 / 64
	// In an overload the backlog is at most shortWait of the cell's work in a deadline, if that is over fewestWaiting
	// queries, times the traffic's spread.
	shortWait, fewestWaiting = 0.12, 60
	// Refusals may cut a standing backlog by quickDrain of the cell's work at once, and then take slowDrain of its capacity.
	// Goodput counts queries by when they arrive, so a faster cut would show as a gap in it.
	quickDrain, slowDrain = 100 * time.Millisecond, 0.01
	// Among more slots than fewSlots, one is always about to free.
	fewSlots = 32
)

// overload keeps the backlog short of its bound while more arrives than the cell can serve. A queue that stood at its
// bound when the overload ended would have no room for chance, and would go on refusing queries that the rating covers.
type overload struct {
	depth float64 // from 0, with no overload or just a burst, to 1 in one that lasts
	// lull is the evidence that it has ended: by how many products the latest arrivals fall short of a rate between the
	// overload's and the cell's. That is a CUSUM test, which needs a few queries where an average needs a deadline.
	lull float64
	// standing is the part of the backlog that the bound may not yet cut.
	standing float64
	// size is the mean of recent queries. Each counts as that, so a query's own size has no bearing on its admission.
	size float64
	at   time.Duration
}

func (p *Policy) noteArrival(now time.Duration, size int) {
	o, t := &p.overload, &p.traffic
	span, offered := (now - o.at).Seconds(), max(t.lasting, p.capacity)
	p.deepen((offered - p.capacity*(1+onsetDeadlines/forgetDeadlines)) * span)
	o.lull = max(0, min(p.admission.room*float64(t.horizon)/float64(t.slack), o.lull+math.Sqrt(offered*p.capacity)*span-o.size))
	o.standing = max(o.standing-slowDrain*p.capacity*span, float64(p.queue.products)-quickDrain.Seconds()*p.capacity)
	o.at, o.size = now, o.size+sizeGain*(float64(size)-o.size)
}

// deepen counts products that the cell has no time for. Both refusals and the average rate do, since a cell may
// serve less than its estimate, and long deadlines put off the first refusal.
func (p *Policy) deepen(products float64) {
	onset := max(1, onsetDeadlines*p.capacity*p.traffic.horizon.Seconds())
	p.overload.depth = max(0, min(1, p.overload.depth+products/onset))
}

// shorten cuts a large cell's room in an overload, when a long queue has no lull to fill. It would only leave each query
// less time: at the peak that doubled the calls, just when the hosts had least CPU to spare.
func (p *Policy) shorten(room float64, usable time.Duration) float64 {
	// A few machines make few calls, and need the queue to find a query that fits each.
	if p.overload.depth == 0 || !slices.ContainsFunc(p.groups, func(g *group) bool { return !g.few() }) {
		return room
	}
	enough := max(shortWait*p.capacity*usable.Seconds(), fewestWaiting*p.traffic.spread*p.traffic.size)
	return room - max(0, p.overload.depth*(room-enough)-lullWorth*p.overload.lull)
}

// tooLong reports whether the backlog is too long for a query with that much time and that many ahead.
func (p *Policy) tooLong(now, usable time.Duration, ahead int) bool {
	o := &p.overload
	withheld := 0.0
	if o.depth > 0 {
		reserve := min(reserveQueries*p.traffic.spread*o.size, reserveShare*p.admission.room)
		withheld = max(0, o.depth*(p.unearned(now)+reserve)-lullWorth*o.lull)
	}
	// Most queries of a large cell have the usual time and a short queue, and working out their room took 2% of a dispatcher.
	plenty := withheld == 0 && usable >= p.admission.nearlyUsual && float64(ahead) < p.admission.plenty
	if ahead > 0 && !plenty {
		// A short deadline gives up no larger a share of its room than a typical one, or it would have none left.
		if room := p.room(usable); ahead > int(room-withheld*min(1, room/max(p.admission.room, 1))) {
			return true
		}
	}
	// In an overload that lasts, every query gets the typical one's room. Long deadlines would otherwise build a backlog
	// that shuts out the short ones for seconds after the overload has ended.
	return (float64(p.queue.products)+withheld)*o.depth > p.admission.room
}

// unearned is the most that the queue will grow by if it is fed just as fast as the machines score.
// Without it a few slots that free close together would fill the queue at once, and then refuse everything until
// their next turn. It looks past the next slot to free, since the long gap may come after any of them.
func (p *Policy) unearned(now time.Duration) (products float64) {
	for _, g := range p.groups {
		if !g.few() {
			continue
		}
		frees := p.frees[:0]
		for s := range g.all {
			frees = s.AppendFrees(frees, now)
		}
		slices.Sort(frees)
		most := 0.0
		for taken, at := range frees {
			most = max(most, g.rate*min(at-now, p.traffic.slack).Seconds()-float64(taken*g.want))
		}
		products, p.frees = products+most, frees
	}
	return products
}
