package route

import (
	"encoding/json"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// While machines run several model versions, each version has cells of its own, which may be few. The router then works
// out each query's version, and spreads each version's queries by the cells' weights for it. It
// uses every dispatcher meanwhile, since a subset could lack a version. With one version none of this runs.

// versions is what a router knows of the cluster's models.
type versions struct {
	routes    *config.Routes // nil unless the configuration lists its models
	split     bool
	table     *config.Table[*track]
	spreaders []*spreader
}

// track is one model version, with the others of its model.
type track struct {
	own       *spreader
	weight    int
	preferred uint64    // its wire.Preferred
	siblings  *[]*track // the heaviest first
}

// Routes returns the newest routes that the router has heard, or nil. The caller must not change them.
func (r *Router) Routes() *config.Routes { return r.versions.routes }

func (r *Router) readRoutes(body []byte) error {
	routes, v := new(config.Routes), &r.versions
	if err := json.Unmarshal(body, routes); err != nil || (v.routes != nil && routes.Version <= v.routes.Version) {
		return err
	}
	old, siblings := v.spreaders, map[string]*[]*track{}
	*v = versions{routes: routes, split: routes.Split()}
	if v.split {
		v.table = config.NewTable(routes, func(m *config.Model, version *config.ModelVersion) *track {
			s := r.spreaderOf(old, wire.Target(m.Name, version.Version))
			if v.spreaders = append(v.spreaders, s); siblings[m.Name] == nil {
				siblings[m.Name] = new([]*track)
			}
			t := &track{s, version.Weight, wire.Preferred(m.Name, version.Version), siblings[m.Name]}
			*t.siblings = append(*t.siblings, t)
			slices.SortStableFunc(*t.siblings, func(a, b *track) int { return b.weight - a.weight })
			return t
		})
	}
	for _, l := range r.links {
		kept := map[uint64]*outlet{}
		for _, s := range v.spreaders {
			kept[s.target] = s.outlet(l)
		}
		if l.outlets = kept; v.split {
			l.bias = 0 // leveling compares whole cells
		}
	}
	r.reselect()
	return nil
}

// spreaderOf returns a version's spreader from a list, or a new one.
func (r *Router) spreaderOf(list []*spreader, target uint64) *spreader {
	for _, s := range list {
		if s.target == target {
			return s
		}
	}
	return &spreader{rand: r.spread.rand, target: target, home: home{measured: r.env.Now()}}
}

// outlet returns the spreader's view of a main link.
func (s *spreader) outlet(l *link) *outlet {
	if s.target == 0 {
		return &l.outlet
	}
	o := l.outlets[s.target]
	if o == nil {
		if l.outlets == nil {
			l.outlets = map[uint64]*outlet{}
		}
		share := l.shares.Of(s.target)
		o = &outlet{link: l, weight: share.Weight, intake: share.Intake}
		l.outlets[s.target] = o
	}
	return o
}

func (l *link) readShares(body []byte) error {
	if err := l.shares.Parse(body); err != nil || l.main != l {
		return err
	}
	for _, s := range l.router.versions.spreaders {
		o, share := s.outlet(l), l.shares.Of(s.target)
		if o.intake = share.Intake; o.weight != share.Weight {
			o.weight = share.Weight
			s.reweigh(l.router.links)
		}
	}
	return nil
}

// reweigh has every spreader work out its shares again.
func (r *Router) reweigh() {
	r.spread.reweigh(r.links)
	for _, s := range r.versions.spreaders {
		s.reweigh(r.links)
	}
}

// rebalanceVersions measures each version's intake, and has the home dispatcher tell the other gateways.
func (r *Router) rebalanceVersions() {
	var intakes wire.Shares
	for _, s := range r.versions.spreaders {
		s.rebalance(r)
		intakes = append(intakes, wire.Share{Target: s.target, Intake: s.home.intake})
	}
	if home := r.spread.home.outlet; len(intakes) > 0 && home != nil && home.link.greeted {
		intakes.Send(home.link.conn)
	}
}

// trackFor returns the query's version, and whether it names that. If no cell has it, a query that doesn't name it gets
// another version of its model. The result is nil if nothing can score the query, and any dispatcher will then say why.
func (v *versions) trackFor(q *Query) (t *track, named bool) {
	t, place, ok := v.table.Find(q.ModelVersion, q.Rows.Shopper)
	if named = place == config.Named; ok && t.own.weighted {
		return t, named
	}
	if ok && !named {
		for _, other := range *t.siblings {
			if other.own.weighted {
				return other, false
			}
		}
	}
	return nil, named
}

func (r *Router) spreaderFor(q *Query) *spreader {
	if r.versions.split {
		if t, _ := r.versions.trackFor(q); t != nil {
			return t.own
		}
	}
	return &r.spread
}

// targetOf returns what the query's ModelVersion is on the wire.
func (v *versions) targetOf(q *Query) uint64 {
	if t, named := v.trackFor(q); t != nil && !named {
		return t.preferred
	}
	return q.ModelVersion
}

// Serves reports whether some cell has machines for a version, given as a wire.Target that names its model too.
func (r *Router) Serves(target uint64) bool { return r.Best(target) >= LastResort }

// Best returns the highest weight in use if that is LastResort or less, and otherwise 1. It is for whole cells if the
// target is 0, and otherwise for that version.
func (r *Router) Best(target uint64) float64 {
	if target == 0 {
		return r.spread.best
	}
	if r.versions.split {
		if t, _, ok := r.versions.table.Find(target, 0); ok {
			return t.own.best
		}
	}
	return 0
}

// Changes returns a number that changes when the results of Best do.
func (r *Router) Changes() uint64 {
	n := r.spread.changes
	for _, s := range r.versions.spreaders {
		n += s.changes
	}
	return n
}
