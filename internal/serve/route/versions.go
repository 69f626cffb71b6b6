package route

import (
	"bytes"
	"cmp"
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
	routes    *config.Routes       // nil until a dispatcher has sent some
	vetted    map[scoring]struct{} // that routes.Answers has passed
	split     bool
	table     *config.Table[*track]
	spreaders []*spreader
}

// scoring is a query's target, and what scored it.
type scoring struct {
	target uint64
	model  wire.Model
}

// maxVetted bounds versions.vetted, which otherwise grows with every version that workers bring.
const maxVetted = 1024

var (
	causeOtherModel = []byte("the cell that it reached has only another model")
	causeGone       = []byte("the version that was chosen for it has just been withdrawn")
	causeBehind     = []byte("the dispatcher that it reached has yet to hear of the latest models")
)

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
	if err := json.Unmarshal(body, routes); err != nil {
		return err
	}
	if v.routes != nil && routes.Version <= v.routes.Version && !config.OtherCluster(routes.Cluster, v.routes.Cluster) {
		return nil
	}
	old, siblings := v.spreaders, map[string]*[]*track{}
	*v = versions{routes: routes, split: routes.Split(), vetted: map[scoring]struct{}{}}
	if v.split {
		v.table = config.NewTable(routes, func(m *config.Model, version *config.ModelVersion) *track {
			s := r.spreaderOf(old, wire.Target(m.Name, version.Version))
			v.spreaders = append(v.spreaders, s)
			if siblings[m.Name] == nil {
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
		l.outlets = kept
		if v.split {
			l.bias = 0 // leveling compares whole cells
		}
	}
	r.reselect()
	return nil
}

// vet checks a dispatcher's reply against the newest routes, which the dispatcher may lack. No prediction of another model
// gets through, nor a verdict of "invalid" that was reached by older routes, or on a version that the caller didn't name.
func (v *versions) vet(p *pending, r *wire.Reply) {
	q, turnedAway := &p.query, r.Outcome == wire.Invalid && r.Model.Name == ""
	tryAgain := func(cause []byte) {
		r.Outcome, r.Body = wire.Unavailable, cause
		if q.Generated {
			r.Outcome = wire.Overloaded // there is no ID to try again
		}
	}
	switch {
	case v.routes == nil:
	case turnedAway && r.Version < v.routes.Version && len(v.routes.Models) > 0:
		tryAgain(causeBehind)
	case turnedAway && p.preferred && bytes.HasPrefix(r.Body, []byte(wire.NoSuchModel)):
		tryAgain(causeGone)
	case r.Model.Name != "" && !v.answers(scoring{q.ModelVersion, r.Model}):
		r.Outcome, r.Body, r.Model = wire.Overloaded, causeOtherModel, wire.Model{}
	}
}

func (v *versions) answers(s scoring) bool {
	if _, ok := v.vetted[s]; ok {
		return true
	}
	if !v.routes.Answers(s.target, s.model) {
		return false
	}
	if len(v.vetted) < maxVetted {
		v.vetted[s] = struct{}{}
	}
	return true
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
		o = &outlet{link: l}
		l.outlets[s.target] = o
	}
	return o
}

// shareOf returns what a dispatcher asks for one version. One that doesn't know of several versions gives only its cell's
// weight, which is then for the version that its machines run.
func (l *link) shareOf(target uint64) wire.Share {
	if len(l.shares) > 0 {
		return l.shares.Of(target)
	}
	routes := l.router.versions.routes
	for _, m := range l.models {
		if listed := routes.RunBy(m); listed != nil && wire.Target(listed.Name, m.Version) == target {
			return wire.Share{Weight: l.weight}
		}
	}
	return wire.Share{}
}

// takeShares brings a version's outlets up to date with what the dispatchers have said, and reports whether a weight has changed.
func (s *spreader) takeShares(links ...*link) (changed bool) {
	for _, l := range links {
		o, share := s.outlet(l), l.shareOf(s.target)
		changed = changed || o.weight != share.Weight
		o.weight, o.intake = share.Weight, share.Intake
	}
	return changed
}

func (l *link) readShares(body []byte) error {
	if err := l.shares.Parse(body); err != nil || l.main != l {
		return err
	}
	for _, s := range l.router.versions.spreaders {
		if s.takeShares(l) {
			s.reweigh(l.router.links)
		}
	}
	return nil
}

// reweigh has every spreader work out its shares again.
func (r *Router) reweigh() {
	r.spread.reweigh(r.links)
	for _, s := range r.versions.spreaders {
		s.takeShares(r.links...)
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
	named = place == config.Named
	if ok && t.own.weighted {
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

// targetOf returns what the query's ModelVersion is on the wire, and whether that is a wire.Preferred. One that was packed for a
// certain version keeps it, so that the dispatcher knows any other for a stand-in.
func (v *versions) targetOf(q *Query) (target uint64, preferred bool) {
	packedFor := func(t *track) bool { return t.preferred == q.ModelVersion }
	t, named := v.trackFor(q)
	if t == nil || named {
		return q.ModelVersion, false
	} else if q.Rows.Format.IsColumnar() && slices.ContainsFunc(*t.siblings, packedFor) {
		return q.ModelVersion, true
	}
	return t.preferred, true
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

// CellModels returns the versions that machines run in the cells which the router reaches, with some more, in a fixed order.
func (r *Router) CellModels(more []wire.Model) []wire.Model {
	models := slices.Clone(more)
	for _, l := range r.links {
		if l.live && l.weight >= LastResort && !l.excepted() {
			models = append(models, l.models...)
		}
	}
	slices.SortFunc(models, func(a, b wire.Model) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version), cmp.Compare(a.Signature, b.Signature))
	})
	return slices.Compact(models)
}

// CellFor finds a cell for a query where no models are listed, and cells may run different versions. It reports whether
// any that is in use can score it. The dispatcher's name is empty if all can.
func (r *Router) CellFor(target, key uint64) (name string, ok bool) {
	var having []string
	for _, o := range r.spread.members {
		if o.link.canScore(target) {
			having = append(having, o.link.name)
		}
	}
	if len(having) == 0 || len(having) == len(r.spread.members) {
		return "", len(having) > 0
	}
	return having[key%uint64(len(having))], true
}

// canScore reports whether the dispatcher has named a version that may score a query with that target.
func (l *link) canScore(target uint64) bool {
	v := &l.router.versions
	return slices.ContainsFunc(l.models, func(m wire.Model) bool {
		m.Signature = "" // it is long, and plays no part
		return v.routes == nil || v.answers(scoring{target, m})
	})
}

// CellWithRoom picks by weight among the cells that can score a query with the target wanted, and don't say that they are
// refusing. Version is as Best's target. It returns the dispatcher's name, or nothing.
func (r *Router) CellWithRoom(version, wanted uint64) (name string) {
	s, sum := &r.spread, 0.0
	if version != 0 {
		i := slices.IndexFunc(r.versions.spreaders, func(s *spreader) bool { return s.target == version })
		if i < 0 {
			return ""
		}
		s = r.versions.spreaders[i]
	}
	for _, o := range s.members {
		if o.weight > LastResort && !o.link.refusing && o.link.canScore(wanted) {
			sum += o.weight
			if s.rand.Float64()*sum < o.weight {
				name = o.link.name
			}
		}
	}
	return name
}
