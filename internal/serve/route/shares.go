package route

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/wire"
)

// A cluster may have a thousand model versions, of which a router uses few. So a version's spreader costs nothing until it is
// asked: news only marks it as stale, and it picks members and works out their shares when a query needs them.

// enlistFor is how long a version's members outlast its last query. A version with rarer queries has them passed on by
// another member.
const enlistFor = 30 * time.Second

// repickEvery is how often a version picks its members again though none has changed. That visits every cell of the zone.
const repickEvery = time.Second

// longAgo is before any time on an Env's clock.
const longAgo = time.Duration(math.MinInt64 / 2)

// freshness says how far a version's spreader is up to date.
type freshness struct {
	dormant   bool          // as in config.ModelVersion
	gathered  uint64        // Router.changes, when it last listed its outlets
	stale     bool          // some of them have had news since it last worked out their shares
	picked    uint64        // Router.changes, when it last picked members
	pickedAt  time.Duration // or longAgo, if it is not in use
	weighedAt time.Duration // when it last took in its leveling
	ranked    bool          // by the router's membership
}

// condition is all of a link's state that decides whether it may get queries.
type condition struct{ live, usable, spare, dormant, noRegistrars, hasMachines bool }

// reweigh works out the shares of whole cells again, and leaves those of the versions to be.
func (r *Router) reweigh() {
	best := r.spread.best
	r.spread.reweigh()
	if r.spread.best != best {
		r.changes++
	}
	if !r.versions.split {
		return
	}
	for _, l := range r.links {
		if now := (condition{l.live, l.usable(), l.spare, l.dormant, l.noRegistrars, l.weight >= LastResort}); now != l.condition {
			l.condition = now
			r.changes++
		}
	}
}

// keptSpreader lists a version's spreader, which it takes from an older list if that has one.
func (r *Router) keptSpreader(old map[uint64]*spreader, t *track) *spreader {
	s := old[t.target]
	if s == nil {
		now := r.env.Now()
		s = &spreader{router: r, id: t.id, target: t.target, subset: subset{measured: now, periodStart: now}}
		s.pickedAt, s.weighedAt = longAgo, longAgo
	}
	s.dormant = t.dormant
	r.versions.byTarget[t.target] = s
	if s.pickedAt != longAgo {
		r.versions.inUse = append(r.versions.inUse, s)
	}
	return s
}

// readShares takes what has changed at a dispatcher.
func (l *link) readShares(body []byte) error {
	r, news := l.router, &l.router.news
	if err := news.Parse(body); err != nil || l.main != l {
		return err
	}
	old, byVersion, others := l.outlets, l.byVersion, l.otherVersions
	if news.Whole || old == nil {
		l.outlets, l.told = make(map[uint64]*outlet, len(news.List)), wire.Share{}
		l.byVersion, l.otherVersions = false, 0
	}
	for _, share := range news.List {
		switch share.Target {
		case 0:
			l.told = share
		case wire.OtherVersions:
			l.byVersion, l.otherVersions = true, share.Weight
		default:
			l.takeShare(share, old[share.Target])
		}
	}
	if old == nil || l.byVersion != byVersion || l.otherVersions != others {
		r.changes++
	}
	if news.Whole {
		for target := range old {
			if l.outlets[target] == nil {
				r.versionMoved(target)
			}
		}
	}
	return nil
}

// versionMoved notes that some cell has gained or lost a version. Only that version need look for its cells again.
func (r *Router) versionMoved(target uint64) {
	r.moves++
	if s := r.versions.byTarget[target]; s != nil {
		s.gathered, s.picked = 0, 0
	}
}

// takeShare updates a version's outlet, which is nil if it is new.
func (l *link) takeShare(share wire.Share, o *outlet) {
	r := l.router
	if o == nil || grade(o.weight) != grade(share.Weight) {
		r.versionMoved(share.Target)
	}
	if o == nil {
		o = &outlet{link: l}
	}
	o.told, o.weight, o.intake = share, share.Weight, share.Intake
	l.outlets[share.Target] = o
	if s := r.versions.byTarget[share.Target]; s != nil {
		s.stale = true
	}
}

// wholeCellChanged notes a new weight, which matters to the versions if the dispatcher gives them none.
func (l *link) wholeCellChanged() {
	if l.router.versions.split && !l.byVersion && l.main == l {
		l.router.changes++
	}
}

// weightAt returns what a dispatcher asks for the spreader's queries.
func (s *spreader) weightAt(l *link) float64 {
	if s.target == 0 {
		return l.weight
	}
	runs := func(m wire.Model) bool {
		listed := s.router.versions.routes.RunBy(m)
		return listed != nil && wire.Target(listed.Name, m.Version) == s.target
	}
	switch o := l.outlets[s.target]; {
	case o != nil:
		return o.weight
	case l.byVersion && !s.dormant:
		return l.otherVersions
	case !l.byVersion && slices.ContainsFunc(l.models, runs):
		return l.weight // it has yet to hear of a second version, so its whole cell is for the one that its machines run
	}
	return 0
}

// gather lists a version's outlets. Every dispatcher may offer to pass its queries on, so those that only do that are listed
// only while no cell takes them.
func (s *spreader) gather() {
	links := s.router.links
	s.outlets = s.outlets[:0]
	for _, l := range links {
		if o := l.outlets[s.target]; o != nil {
			s.outlets = append(s.outlets, o)
		} else if !l.byVersion && s.weightAt(l) > 0 {
			s.outlets = append(s.outlets, &outlet{link: l, weight: l.weight})
		}
	}
	if slices.ContainsFunc(s.outlets, func(o *outlet) bool { return s.able(o.link) && o.link.mayBeTried() && o.weight > Relaying }) {
		return
	}
	for _, l := range links {
		lacksOutlet := l.byVersion && l.outlets[s.target] == nil
		if lacksOutlet && l.awakeMember() && s.weightAt(l) > 0 {
			s.outlets = append(s.outlets, &outlet{link: l, weight: l.otherVersions})
		}
	}
}

// refresh brings a version's shares up to date. Those of whole cells always are.
func (s *spreader) refresh() {
	if s.target == 0 {
		return
	}
	if s.gathered != s.router.changes {
		s.gathered, s.stale = s.router.changes, true
		s.gather()
	}
	if s.stale {
		s.stale = false
		s.reweigh()
	}
}

// prepare is refresh for a spreader that is about to get a query. It first picks its members again, after each change and
// when it needs some in other zones.
func (s *spreader) prepare() {
	r, now := s.router, s.router.env.Now()
	due := s.picked != r.changes
	if now-s.weighedAt >= wire.PingEvery {
		s.weighedAt, s.stale = now, true
		lacksFar := s.subset.excess > 0 && s.subset.neededFar == 0
		due = due || lacksFar || now-s.pickedAt >= repickEvery
	}
	if s.target != 0 && due && !r.closed {
		s.enlist(now)
	}
	s.refresh()
}

// widen picks members again, because the load needs more.
func (s *spreader) widen(now time.Duration) {
	if s.target == 0 {
		s.router.reselect()
	} else if !s.router.closed {
		s.enlist(now)
	}
}

func (s *spreader) leadsToMachines() bool {
	s.prepare()
	return s.weighted
}

// enlist picks a version's members. One sound cell is enough, since the members for whole cells can pass its queries on
// while it finds another.
func (s *spreader) enlist(now time.Duration) {
	r := s.router
	if s.pickedAt == longAgo {
		r.versions.inUse = append(r.versions.inUse, s)
		s.home = home{intake: intakeMeter{reviewed: now}}
	}
	if !s.ranked {
		s.ranked = true
		s.subset.rank(&r.roster, r.membership.For(s.id))
	}
	s.subset.age(now)
	joined := false
	s.pick(1, func(c *candidate) {
		joined = joined || c.link == nil || c.link.spare
		c.enlistedUntil = now + enlistFor
		r.admit(c, now)
	})
	if joined {
		r.reselect()
	}
	s.picked, s.pickedAt, s.stale = r.changes, now, true
}

// retireIdle stops tending the versions that have had no query for enlistFor.
func (v *versions) retireIdle(now time.Duration) {
	v.inUse = slices.DeleteFunc(v.inUse, func(s *spreader) bool {
		if now-s.pickedAt >= enlistFor {
			s.pickedAt = longAgo
		}
		return s.pickedAt == longAgo
	})
}
