package route

import (
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

// Among more than config.MinSubset cells, a router sends to a subset of the dispatchers, its members. It ranks the
// dispatchers by a hash of their addresses and a salt of its own, and takes them from the top until their worth adds up
// to the subset's width. A sound dispatcher is worth 1, and a troubled one less, so trouble brings in the next in rank
// at once. A dispatcher that joins or leaves the cluster changes at most one member. See journal/subsets.md.
//
// Each spreader picks among the cells of its own machines, those of the router's zone first. The router's members are those
// that any spreader has picked, and a spreader sends to every member that has a weight for it.
const (
	// The width is config.MinSubset for a load of up to smallLoad, in cells' capacities. That is half again as much as
	// a tenth of a cell, so that the bursts of such a client don't widen its subset.
	smallLoad = 0.15
	// Beyond that the width grows by membersPerCell for each cell's capacity, so a member gets about half a percent of
	// its capacity from one client. With more, the cells' loads start further apart; with less, pings outnumber queries.
	membersPerCell = 200
	// membersPerZone is how many cells of each other zone a router uses at least, while its own has an excess.
	membersPerZone = 4
	// loadWindow is the time constant of the router's measure of its own load. A client that starts at a cell's capacity
	// begins to widen its subset within 10 ms, before its first members have a backlog.
	loadWindow = 50 * time.Millisecond
	// keepFor is how long a width outlasts the load that needed it, at least, and how long a former member stays
	// connected. Bursts and stalls tend to come again, and a handshake takes several round trips.
	keepFor = 5 * time.Second

	// A member that answers but can take no queries is worth idleWorth, and one that keeps refusing, refusingWorth. When
	// the whole cluster is in that state, every subset is then three or two times as wide, and no more.
	idleWorth, refusingWorth = 1.0 / 3, 1.0 / 2
)

// subset is the state from which a spreader chooses its members.
type subset struct {
	near, far ranking        // the dispatchers of the router's zone, and of the others
	cellsIn   map[string]int // each of those others
	excess    float64        // the part of its demand that the router's zone has no room for

	products float64 // sent lately: each fades with the time constant loadWindow
	// measured is when products was last brought up to date.
	measured   time.Duration
	cellWeight float64 // the mean of the members that have one
	// The width is the greater of the largest that the load has needed since periodStart, and in the period before. The same
	// goes for the members in other zones that the excess has needed.
	needed, neededBefore       int
	neededFar, neededFarBefore int
	periodStart                time.Duration
}

func (s *subset) width() int { return max(config.MinSubset, s.needed, s.neededBefore) }

// note adds products that were sent, and reports whether the subset must be wider for them.
func (s *subset) note(products int, now time.Duration) (wider bool) {
	s.products = s.products/(1+float64(now-s.measured)/float64(loadWindow)) + float64(products)
	s.measured = now
	if s.cellWeight == 0 {
		return false
	}
	load := s.products / loadWindow.Seconds() / s.cellWeight
	needed := int(min(config.MinSubset+(load-smallLoad)*membersPerCell, float64(s.near.cells+s.far.cells)))
	wider, s.needed = needed > s.width(), max(s.needed, needed)
	return wider
}

// age forgets a width that the load hasn't needed for a whole period.
func (s *subset) age(now time.Duration) {
	if now-s.periodStart >= keepFor {
		s.needed, s.neededBefore = 0, s.needed
		s.neededFar, s.neededFarBefore = 0, s.neededFar
		s.periodStart = now
	}
}

// watchesAll reports whether the router stays connected to the dispatchers outside its subset too. A dispatcher's does,
// since it must know of a model version that only one cell has.
func (r *Router) watchesAll() bool { return r.env.Self().Role == node.Dispatcher }

// pick passes the spreader's members to take, which must connect them. The router's own zone gives as many as the width, if it
// has that many cells. The other zones make up least sound cells in all, and give enough for the own zone's excess.
func (s *spreader) pick(least int, take func(*candidate)) {
	weight, weighted, sound := 0.0, 0, 0
	fill := func(from *ranking, wanted int) {
		lacking := float64(min(wanted, from.cells))
		for i, c := range from.candidates {
			// A small version may be in one cell of fifty.
			lacksVersion := s.target != 0 && wanted > 0 && sound == 0
			searching := lacksVersion && i < from.cells
			if lacking <= idleWorth/2 && !searching { // thirds don't add up exactly
				return
			}
			take(c)
			l, w := c.link, s.weightAt(c.link)
			lacking -= l.worth(w)
			if l.worth(w) == 1 {
				sound++
			}
			if l.live && w > LastResort {
				weight, weighted = weight+w, weighted+1
			}
		}
	}
	sub := &s.subset
	fill(&sub.near, sub.width())
	if sound == 0 {
		least = sub.width()
	}
	if sub.excess > 0 {
		sub.neededFar = max(sub.neededFar, membersPerZone*len(sub.cellsIn), int(sub.excess*float64(sub.width())))
	}
	fill(&sub.far, max(least-sound, sub.neededFar, sub.neededFarBefore))
	sub.cellWeight = weight / float64(max(weighted, 1))
}

// chooseMembers takes dispatchers into the subset and out of it, and dials those that are new.
func (r *Router) chooseMembers() {
	now := r.env.Now()
	all := !r.membership.Subsetted() || r.opts.Distance != nil || r.stranded()
	r.spread.pick(config.MinSubset, func(c *candidate) {
		c.chosen = true
		r.admit(c, now)
	})
	for _, c := range r.roster.candidates {
		switch {
		case c.chosen:
			c.chosen = false
		case all || c.addr == r.opts.Home || now < c.enlistedUntil:
			r.admit(c, now)
		case c.link != nil:
			c.link.spare = true
		case r.watchesAll():
			c.attach(r.linkTo(c.addr))
			c.link.spare = true
		}
	}
}

// admit makes a dispatcher a member.
func (r *Router) admit(c *candidate, now time.Duration) {
	if c.link == nil {
		c.attach(r.linkTo(c.addr))
	}
	l := c.link
	l.spare, l.neededUntil = false, now+keepFor
	if l.dormant && l.live && l.owesSince == 0 {
		l.ping()
	}
}

// stranded reports whether members have failed, and none answers. Trying the others a few at a time would then take too
// long, since each that is frozen holds its place until it is overdue.
func (r *Router) stranded() bool {
	hasAnswered := func(l *link) bool { return l.listed && !l.spare && l.everLive }
	return !r.memberLive() && slices.ContainsFunc(r.links, hasAnswered)
}

// worth is how much of a sound member the dispatcher counts for, with that weight.
func (l *link) worth(weight float64) float64 {
	switch {
	case l.joining():
		return 1
	case !l.usable() || l.excepted():
		return 0
	case l.lacksRegistrars() || weight <= LastResort:
		return idleWorth
	case l.refusing:
		return refusingWorth
	}
	return 1
}

// reselect chooses the members and their shares again, after the load, or any link's weight or health, has changed.
func (r *Router) reselect() {
	if !r.closed {
		r.chooseMembers()
	}
	had := len(r.spread.first.members)
	r.reweigh()
	if had > 0 && len(r.spread.first.members) == 0 && !r.closed {
		r.dialLost()
	}
	if len(r.held) > 0 {
		r.wakeBy(r.env.Now())
	}
}
