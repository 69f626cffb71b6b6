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
// out each query's version, and spreads each version's queries by the cells' weights for it. With one version,
// those are the weights of the whole cells.

// versions is what a router knows of the cluster's models.
type versions struct {
	routes *config.Routes       // nil until a dispatcher has sent some
	vetted map[scoring]struct{} // that routes.Answers has passed
	// split says that machines run several versions, so that each has a spreader.
	split bool
	// table finds the version for a query, by the model that it names and its shopper.
	table      *config.Table[*track]
	spreaders  []*spreader // by track.index
	byTarget   map[uint64]*spreader
	cellModels cellModels
	inUse      []*spreader // those that have had a query within enlistFor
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
	causeUnnamed    = []byte("it names a version, and nobody has named that of the machine that scored it: give its worker --model-version")
	causeGone       = []byte("the version that was chosen for it has just been withdrawn")
	causeBehind     = []byte("the dispatcher that it reached has yet to hear of the latest models")
)

// track is one model version, with the others of its model.
type track struct {
	index     int    // among all the tracks
	id        string // as NAME/VERSION
	target    uint64 // its wire.Target
	preferred uint64 // its wire.Preferred
	weight    int
	dormant   bool
	standsIn  bool
	siblings  *[]*track // the heaviest first
}

// listing is all that follows from some routes alone. It has tracks only while machines run several versions.
type listing struct {
	routes *config.Routes
	table  *config.Table[*track]
	tracks []*track
}

var (
	listings   = decoded[listing]{decode: decodeListing}
	modelLists = decoded[[]wire.Model]{decode: decodeModels}
)

func decodeModels(body []byte) (models []wire.Model, err error) {
	err = json.Unmarshal(body, &models)
	return slices.Clip(models), err
}

func decodeListing(body []byte) (listing, error) {
	l := listing{routes: new(config.Routes)}
	if err := json.Unmarshal(body, l.routes); err != nil || !l.routes.Split() {
		return l, err
	}
	siblings := map[string]*[]*track{}
	l.table = config.NewTable(l.routes, func(m *config.Model, v *config.ModelVersion) *track {
		if siblings[m.Name] == nil {
			siblings[m.Name] = new([]*track)
		}
		t := &track{
			index: len(l.tracks), id: m.Name + "/" + v.Version, target: wire.Target(m.Name, v.Version),
			preferred: wire.Preferred(m.Name, v.Version), weight: v.Weight, dormant: v.Dormant, standsIn: v.MayStandIn(), siblings: siblings[m.Name],
		}
		l.tracks = append(l.tracks, t)
		*t.siblings = append(*t.siblings, t)
		slices.SortStableFunc(*t.siblings, func(a, b *track) int { return b.weight - a.weight })
		return t
	})
	return l, nil
}

// Routes returns the newest routes that the router has heard, or nil. The caller must not change them.
func (r *Router) Routes() *config.Routes { return r.versions.routes }

func (r *Router) readRoutes(body []byte) error {
	if len(body) > 0 && bytes.Equal(body, r.routesJSON) {
		return nil // every dispatcher sends them
	}
	listed, err := listings.of(body)
	if err != nil {
		return err
	}
	routes, v := listed.routes, &r.versions
	r.routesJSON = append(r.routesJSON[:0], body...)
	if v.routes != nil && routes.Version <= v.routes.Version && !config.OtherCluster(routes.Cluster, v.routes.Cluster) {
		return nil
	}
	old := v.byTarget
	*v = versions{routes: routes, split: routes.Split(), table: listed.table, vetted: map[scoring]struct{}{}}
	v.byTarget = make(map[uint64]*spreader, len(listed.tracks))
	for _, t := range listed.tracks {
		v.spreaders = append(v.spreaders, r.keptSpreader(old, t))
	}
	r.changes++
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
	case turnedAway && r.Version < v.routes.Version:
		tryAgain(causeBehind)
	case turnedAway && p.preferred && bytes.HasPrefix(r.Body, []byte(wire.NoSuchModel)):
		tryAgain(causeGone)
	case r.Model.Name != "" && !v.answers(scoring{p.callersTarget(), r.Model}):
		cause := causeOtherModel
		if r.Model.Version == wire.UnknownVersion && v.routes.RunBy(r.Model) != nil {
			cause = causeUnnamed
		}
		r.Outcome, r.Body, r.Model = wire.Overloaded, cause, wire.Model{}
	}
}

// Narrow keeps a query that names no version of a model to one version. Its answer may still say wire.UnknownVersion.
func (q *Query) Narrow(model, version string) {
	q.ModelVersion, q.narrowing = wire.Target(model, version), narrowing{true, wire.Target(model, "")}
}

// narrowing says whether Narrow has replaced a query's ModelVersion, and what that was.
type narrowing struct {
	done bool
	from uint64
}

func (p *pending) callersTarget() uint64 {
	if p.narrowing.done {
		return p.narrowing.from
	}
	return p.query.ModelVersion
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

// trackFor returns the query's version, and whether it names that. If no cell has it, a query that doesn't name it gets
// another version of its model that may stand in. The result is nil if nothing can score the query, and any dispatcher will then say why.
func (v *versions) trackFor(q *Query) (t *track, named bool) {
	t, place, ok := v.table.Find(q.ModelVersion, q.Rows.Shopper)
	named = place == config.Named
	if ok && v.spreaders[t.index].leadsToMachines() {
		return t, named
	}
	if ok && !named {
		for _, other := range *t.siblings {
			if other.standsIn && v.spreaders[other.index].leadsToMachines() {
				return other, false
			}
		}
	}
	return nil, named
}

func (r *Router) spreaderFor(q *Query) *spreader {
	if r.versions.split {
		if t, _ := r.versions.trackFor(q); t != nil {
			return r.versions.spreaders[t.index]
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
	s := r.spreaderOf(target)
	if s == nil {
		return 0
	}
	s.refresh()
	return s.best
}

// spreaderOf returns the spreader for a target of Best, or nil.
func (r *Router) spreaderOf(target uint64) *spreader {
	if target == 0 {
		return &r.spread
	}
	return r.versions.byTarget[target]
}

// Changes returns a number that changes whenever the results of Best do.
func (r *Router) Changes() uint64 { return r.changes + r.moves }

// CellModels returns the versions that machines run in the cells which the router reaches, with some more, in a fixed order.
// The caller must not change the result.
func (r *Router) CellModels(more []wire.Model) []wire.Model {
	last := &r.versions.cellModels
	if stands := r.versions.split && last.changes == r.Changes() && slices.Equal(last.more, more); !stands {
		*last = cellModels{r.Changes(), slices.Clone(more), r.listCellModels(more)}
	}
	return last.all
}

// cellModels is the last result of CellModels, which is asked for ten times a second, and may list a thousand versions.
type cellModels struct {
	changes   uint64
	more, all []wire.Model
}

func (r *Router) listCellModels(more []wire.Model) []wire.Model {
	models := slices.Clone(more)
	for _, l := range r.links {
		if l.live && l.weight >= LastResort && !l.excepted() {
			models = append(models, l.models...)
		}
	}
	slices.SortFunc(models, compareModels)
	return slices.Compact(models)
}

func compareModels(a, b wire.Model) int {
	return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version), cmp.Compare(a.Signature, b.Signature))
}

// CellFor finds a cell for a query for an open model, whose cells may run different versions. It reports whether
// any that is in use can score it. The dispatcher's name is empty if all can.
func (r *Router) CellFor(target, key uint64) (name string, ok bool) {
	s := &r.spread
	var having, near []string
	inUse := 0
	for _, o := range s.outlets {
		l := o.link
		goodButFar := func() bool { return l.far && s.able(l) && grade(o.weight) == s.best }
		if o.share == 0 && !goodButFar() {
			continue
		}
		inUse++
		if l.canScore(target) {
			having = append(having, l.name)
			if !l.far {
				near = append(near, l.name)
			}
		}
	}
	if len(having) == 0 || len(having) == inUse {
		return "", len(having) > 0
	}
	if len(near) > 0 {
		having = near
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
