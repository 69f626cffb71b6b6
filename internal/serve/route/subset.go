package route

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// Among more than config.MinSubset cells, a router sends to a subset of the dispatchers, its members. It ranks the
// dispatchers by a hash of their addresses and a salt of its own, and takes them from the top until their worth adds up
// to the subset's width. A sound dispatcher is worth 1, and a troubled one less, so trouble brings in the next in rank
// at once. A dispatcher that joins or leaves the cluster changes at most one member. See journal/subsets.md.
const (
	// The width is config.MinSubset for a load of up to smallLoad, in cells' capacities. That is half again as much as
	// a tenth of a cell, so that the bursts of such a client don't widen its subset.
	smallLoad = 0.15
	// Beyond that the width grows by membersPerCell for each cell's capacity, so a member gets about half a percent of
	// its capacity from one client. With more, the cells' loads start further apart; with less, pings outnumber queries.
	membersPerCell = 200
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

// subset is the state from which a router chooses its members.
type subset struct {
	salt   string
	ranked []candidate
	seeds  []string // by rank
	// seedsTried is how many of the seeds are in use, while no member answers.
	seedsTried int

	products   float64 // sent lately: each fades with the time constant loadWindow
	measured   time.Duration
	cellWeight float64 // the mean of the members that have one
	// The width is the greater of the largest that the load has needed since periodStart, and in the period before.
	needed, neededBefore int
	periodStart          time.Duration
}

// candidate is a dispatcher in the membership.
type candidate struct {
	addr string
	link *link // nil unless the router is connected to it, or trying to
}

func (s *subset) init(salt uint32, seeds []string, now time.Duration) {
	s.salt, s.seeds, s.periodStart = strconv.Itoa(int(salt)), slices.Clone(seeds), now
	if len(seeds) > config.MinSubset {
		slices.SortFunc(s.seeds, s.compare)
	}
}

func (s *subset) compare(a, b string) int { return cmp.Compare(wire.Key(s.salt+a), wire.Key(s.salt+b)) }

// rank orders the membership's dispatchers. The standbys come last, in the order in which machines would go to them.
func (s *subset) rank(membership *config.Membership) {
	s.ranked = s.ranked[:0]
	for _, d := range membership.Dispatchers {
		s.ranked = append(s.ranked, candidate{addr: d.Addr})
	}
	if membership.Subsetted() {
		slices.SortFunc(s.ranked[:membership.CellCount()], func(a, b candidate) int { return s.compare(a.addr, b.addr) })
	}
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
	needed := int(min(config.MinSubset+(load-smallLoad)*membersPerCell, float64(len(s.ranked))))
	wider, s.needed = needed > s.width(), max(s.needed, needed)
	return wider
}

// age forgets a width that the load hasn't needed for a whole period.
func (s *subset) age(now time.Duration) {
	if now-s.periodStart >= keepFor {
		s.needed, s.neededBefore, s.periodStart = 0, s.needed, now
	}
}

// watchesAll reports whether the router stays connected to the dispatchers outside its subset too. A dispatcher's does,
// since its gateway must know of a model version that only one cell has.
func (r *Router) watchesAll() bool { return r.env.Self().Role == node.Dispatcher }

// chooseMembers takes dispatchers into the subset and out of it, and dials those that are new.
func (r *Router) chooseMembers() {
	s, now := &r.subset, r.env.Now()
	lacking, weight, weighted := float64(s.width()), 0.0, 0
	all := !r.membership.Subsetted() || r.opts.Distance != nil || r.stranded() || r.versions.split
	if r.opts.Home != "" {
		lacking-- // it is a member whatever its rank
	}
	for i := range s.ranked {
		c := &s.ranked[i]
		home := c.addr == r.opts.Home
		member := all || home || lacking > idleWorth/2 // thirds don't add up exactly
		if c.link == nil && (member || r.watchesAll()) {
			c.link = r.linkTo(c.addr)
			c.link.listed = true
		}
		l := c.link
		if l == nil {
			continue
		}
		l.spare = !member
		if member {
			if l.dormant && l.live && l.owesSince == 0 {
				l.ping()
			}
			l.neededUntil = now + keepFor
			if !home {
				lacking -= l.worth()
			}
			if l.live && l.weight > LastResort {
				weight, weighted = weight+l.weight, weighted+1
			}
		}
	}
	s.cellWeight = weight / float64(max(weighted, 1))
}

// stranded reports whether members have failed, and none answers. Trying the others a few at a time would then take too
// long, since each that is frozen holds its place until it is overdue.
func (r *Router) stranded() bool {
	return !r.memberLive() && slices.ContainsFunc(r.links, func(l *link) bool { return l.listed && !l.spare && l.everLive })
}

// worth is how much of a sound member the dispatcher counts for.
func (l *link) worth() float64 {
	switch {
	case l.joining():
		return 1
	case !l.usable() || l.excepted():
		return 0
	case l.lacksRegistrars() || l.weight <= LastResort:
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
	had := len(r.spread.members)
	r.reweigh()
	if had > 0 && len(r.spread.members) == 0 && !r.closed {
		r.dialLost()
	}
	if len(r.held) > 0 {
		r.wakeBy(r.env.Now())
	}
}

// dialSeeds tries a subset's worth of seeds more than at its last call.
func (r *Router) dialSeeds() {
	s := &r.subset
	s.seedsTried = min(s.seedsTried+config.MinSubset, len(s.seeds))
	for _, addr := range s.seeds[:s.seedsTried] {
		r.linkTo(addr)
	}
}

// forget notes that the router has let go of a link.
func (s *subset) forget(l *link) {
	if i := slices.IndexFunc(s.ranked, func(c candidate) bool { return c.link == l }); i >= 0 {
		s.ranked[i].link = nil
	}
}
