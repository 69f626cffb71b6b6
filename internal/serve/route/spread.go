package route

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// A run is the queries that go to one dispatcher in one write. Longer runs save it system calls, but reach its cell
// as a burst.
const (
	runQueries = 16
	// RunProducts is about the most that a client sends to one dispatcher at once, however small its weight.
	RunProducts = 4096
	// maxHold is the longest that a query waits for the rest of its run. It waits at most 1/holdDivisor of its deadline.
	maxHold     = time.Millisecond
	holdDivisor = 50
	// A slower client stays with a dispatcher for several writes, so that its replies can share writes too. It stays
	// for a run's products, or for as many as the cell scores in stayWork if those are fewer, since a small cell can't
	// absorb a run. After longestStay the replies would be too far apart.
	stayWork    = 450 * time.Microsecond
	longestStay = 15 * time.Millisecond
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
	link        *link
	weight      float64
	share, owed float64
	intake      wire.Intake
	filled      float64 // the share of the cell's fair rate that its own intake covers
}

// spreader shares products among the dispatchers by weighted deficit round robin. A router has one for whole cells, and
// one for each model version while machines run several.
type spreader struct {
	rand       *rand.Rand
	target     uint64    // the wire.Target of its version, or 0 for whole cells
	members    []*outlet // those with a share
	weighted   bool      // the shares come from weights: some member leads to machines
	best       float64   // the grade of their weights
	changes    uint64    // of best
	registrars bool      // some dispatcher reaches them
	home       home

	run               *outlet
	queries, products int
	runEnds, stayEnds time.Duration

	lastSent, meanGap time.Duration
	serial            int // queries in a row that found no other open
}

// reweigh works out the shares again, after any link's weight or health has changed.
func (s *spreader) reweigh(links []*link) {
	s.credit()
	// In an outage of the registrars every dispatcher is as good as any other, since generated IDs need none.
	s.registrars = slices.ContainsFunc(links, func(l *link) bool { return l.willing() && !l.dormant && !l.noRegistrars })
	able := func(l *link) bool { return l.usable() && !l.excepted() && (!l.lacksRegistrars() || !s.registrars) }
	// Dispatchers outside the subset get queries only while no member can take them. A client never tries a dormant one:
	// if it froze long ago, the client would have to end the query itself, which it may do only as a fault begins.
	served := slices.ContainsFunc(links, func(l *link) bool { return able(l) && !l.spare && !l.dormant && s.outlet(l).weight > LastResort })
	open := func(l *link) bool {
		return able(l) && ((!l.spare && !l.dormant) || (!served && (!l.dormant || l.router.watchesAll())))
	}
	best := 0.0
	for _, l := range links {
		if open(l) {
			best = max(best, grade(s.outlet(l).weight))
		}
	}
	fit := func(l *link) bool { return open(l) && grade(s.outlet(l).weight) == best }
	total, usable := 0.0, 0
	for _, l := range links {
		if fit(l) {
			total += s.outlet(l).wants()
			usable++
		}
	}
	if s.best != best {
		s.changes++
	}
	s.weighted, s.best, s.members = total > 0, best, s.members[:0]
	owed := 0.0
	for _, l := range links {
		o := s.outlet(l)
		if o.share == 0 {
			// Clients that start together would otherwise visit the dispatchers in step.
			o.owed = (s.rand.Float64() - 0.5) * RunProducts / runQueries
		}
		switch {
		case !fit(l):
			o.share, l.disturbed = 0, true
		case s.weighted:
			o.share = o.wants() / total
		default:
			o.share = 1 / float64(usable)
		}
		if o.share > 0 {
			s.members = append(s.members, o)
			owed += o.owed
		}
	}
	for _, o := range s.members {
		o.owed -= owed * o.share
	}
	if s.run != nil && s.run.share == 0 {
		s.run = nil
	}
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

// credit charges the run's products so far to its dispatcher, and credits each one with its share of them.
func (s *spreader) credit() {
	if s.products == 0 {
		return
	}
	for _, o := range s.members {
		o.owed += float64(s.products) * o.share
	}
	s.run.owed -= float64(s.products)
	s.products = 0
}

// next returns the query's dispatcher, or nil, and how long its frame may wait.
func (s *spreader) next(q *Query, now time.Duration) (*link, time.Duration) {
	hold := s.hold(q, now)
	if s.run != nil && now > s.runEnds && s.mayStay(now) {
		s.runEnds = now + hold
	}
	if s.run == nil || now > s.runEnds || s.full() {
		s.credit()
		s.run, s.queries, s.runEnds, s.stayEnds = nil, 0, now+hold, now+longestStay
		for _, o := range s.members {
			if (s.run == nil || o.owed > s.run.owed) && !o.link.backedUp() {
				s.run = o
			}
		}
		if s.run == nil {
			return nil, 0
		}
	}
	s.queries++
	s.products += q.Rows.Count
	if s.full() {
		return s.run.link, 0
	}
	s.runEnds = min(s.runEnds, now+hold)
	return s.run.link, s.runEnds - now
}

func (s *spreader) mayStay(now time.Duration) bool {
	return now < s.stayEnds && float64(s.products) < s.run.weight*stayWork.Seconds() && !s.run.link.backedUp()
}

func (s *spreader) full() bool { return s.queries >= runQueries || s.products >= RunProducts }

// hold is how long the query may wait for company: not at all, if none is likely to come.
func (s *spreader) hold(q *Query, now time.Duration) time.Duration {
	s.meanGap += (min(max(now-s.lastSent, 0), 8*maxHold) - s.meanGap) / 8
	s.lastSent = now
	// A caller that waits for each answer can be quick, and yet never has a second query to add.
	if hold := min(maxHold, q.Deadline/holdDivisor); s.meanGap < hold && s.serial < 2 {
		return hold
	}
	return 0
}

// byKey returns the dispatcher that is nearest to the query's key.
func (s *spreader) byKey(q *Query, now time.Duration, distance func(key, salt uint64, share float64) float64) (home *link, hold time.Duration) {
	best := math.Inf(1)
	for _, o := range s.members {
		if d := distance(q.Key, o.link.salt, o.share); d < best && !o.link.backedUp() {
			home, best = o.link, d
		}
	}
	return home, s.hold(q, now)
}
