package route

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// A dispatcher with one of these weights gets queries only while no other has more. Any other weight above 0 is far larger.
const (
	// LastResort is the weight of a cell that is just opening or closing.
	LastResort = 1e-3
	// Relaying is that of a dispatcher without machines, which can pass queries on to a cell that its client may not reach.
	Relaying = 1e-6
)

// outlet is a dispatcher as one spreader sees it.
type outlet struct {
	// A wheel reads the first three of every member for each run, so they share a cache line.
	link *link
	// share is its part of its wheel's products, from 0 to 1. owed is how many products it is behind that part.
	share, owed float64
	wheel       *wheel // that it is a member of, or nil

	// weight is what the dispatcher asks for, in products a second, or LastResort or Relaying.
	weight float64
	told   wire.Share // what the dispatcher last said of the spreader's machines
	level

	intake  wire.Intake
	covered float64 // the share of the cell's fair rate that its own intake covers
	filled  float64 // the same, as far as this router's overflow goes by it
}

// spreader divides queries among the cells that can score them: those of the router's own zone first, by weight. A router
// has one for whole cells, and one for each model version while machines run several.
type spreader struct {
	router  *Router
	id      string    // its version as NAME/VERSION, or empty for whole cells
	target  uint64    // the wire.Target of that, or 0
	outlets []*outlet // of the dispatchers that may have a weight for it
	subset  subset
	freshness

	// first has the cells of the router's zone, or if that has none, all. overflow has the other zones' cells that have
	// room, and gets the part of the queries that spill says.
	first, overflow wheel
	spill           wire.Spill
	spillOwed       float64 // products that overflow is behind that part by
	home            home

	weighted   bool    // the shares come from weights: some member leads to machines
	best       float64 // the grade of their weights
	registrars bool    // some dispatcher reaches them
}

// reweigh works out the shares again, after any link's weight or health has changed.
func (s *spreader) reweigh() {
	s.first.clear()
	s.overflow.clear()
	// In an outage of the registrars every dispatcher is as good as any other, since generated IDs need none.
	s.registrars = slices.ContainsFunc(s.router.links, func(l *link) bool { return l.willing() && !l.dormant && !l.noRegistrars })
	// Dispatchers outside the subset get queries only while no member can take them.
	served := slices.ContainsFunc(s.outlets, func(o *outlet) bool { return s.able(o.link) && o.link.awakeMember() && o.weight > LastResort })
	open := func(l *link) bool {
		if !s.able(l) {
			return false
		}
		return l.awakeMember() || (!served && l.mayBeTried())
	}
	s.best = 0
	for _, o := range s.outlets {
		if open(o.link) {
			s.best = max(s.best, grade(o.weight))
		}
	}
	s.weighted = s.best > 0
	fit := func(o *outlet) bool { return open(o.link) && grade(o.weight) == s.best }
	zoneServes := slices.ContainsFunc(s.outlets, func(o *outlet) bool { return !o.link.far && fit(o) })
	zones := s.surveyZones(fit)
	s.spill = zones.spill()
	for _, o := range s.outlets {
		if o.share == 0 {
			// Clients that start together would otherwise visit the dispatchers in step.
			o.owed = (s.router.env.Rand().Float64() - 0.5) * RunProducts / runQueries
		}
		isFirst := !o.link.far || !zoneServes
		switch {
		case fit(o) && isFirst:
			s.first.add(o, o.wants())
			continue
		case fit(o) && s.spill > 0 && zones.roomAt(o) > 0:
			s.overflow.add(o, zones.roomAt(o))
		default:
			o.wheel, o.share = nil, 0
		}
		o.disturbed = true
	}
	s.first.balance()
	s.overflow.balance()
	s.subset.excess = zones.excess()
}

// wants is the outlet's weight among the first cells: its leveled weight, less what its own gateway fills. Where no
// dispatcher has a weight, all count alike.
func (o *outlet) wants() float64 {
	if o.weight == 0 {
		return 1
	}
	return o.leveled(o.weight) * (1 - o.filled)
}

// able reports whether the dispatcher could take the spreader's queries now.
func (s *spreader) able(l *link) bool {
	available := l.usable() && !l.excepted()
	return available && (!l.lacksRegistrars() || !s.registrars)
}

func (l *link) awakeMember() bool { return !l.spare && !l.dormant }

// mayBeTried is false for a client's dormant link. If its dispatcher froze long ago, the client would have to end the query
// itself, which it may do only as a fault begins.
func (l *link) mayBeTried() bool { return !l.dormant || l.router.watchesAll() }

// uses reports whether the dispatcher is one of the spreader's first cells.
func (s *spreader) uses(l *link) bool {
	return slices.ContainsFunc(s.first.members, func(o *outlet) bool { return o.link == l })
}

// grade returns 1 for a cell's usual weights, and any other weight as it is.
func grade(weight float64) float64 {
	if weight > LastResort {
		return 1
	}
	return weight
}

// lacksRegistrars reports whether the dispatcher can't win this router's IDs. A gateway or a relay wins its own.
func (l *link) lacksRegistrars() bool {
	return l.noRegistrars && l.router.opts.Home == "" && l.router.opts.Except == ""
}

func (l *link) excepted() bool { return l.name != "" && l.name == l.router.opts.Except }

// placing is where a query goes.
type placing struct {
	link  *link         // nil if there is nowhere
	hold  time.Duration // how long its frame may wait
	spill wire.Spill    // as in wire.Query
}

// next chooses for a query that names no dispatcher. Alone says that the router has no other query open.
func (s *spreader) next(q *Query, now time.Duration, alone bool) placing {
	w, p := &s.first, placing{spill: s.spill}
	if s.spill > 0 && !q.Spilled && s.spills(q.Rows.Count) {
		w, p.spill = &s.overflow, wire.Guest
	}
	w.serial++
	if !alone {
		w.serial = 0
	}
	switch opts := &s.router.opts; {
	case w == &s.first && opts.Home != "" && s.home.keeps(q, now):
		p.link = s.home.outlet.link
	case opts.Distance != nil:
		p.link, p.hold = w.byKey(q, now, opts.Distance)
	default:
		p.link, p.hold = w.next(q, now)
	}
	return p
}
