package dispatch

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// Until the operator first rolls a model out, the configuration lists none, and a cell serves whatever its workers run.
// From then on it takes only workers of the listed versions, and gives each query to the version that config.Table finds.
// Clients use the same table, so a query seldom reaches a cell that lacks its version. One that does is passed on.

// listing is the dispatcher's state for the listed models. It is zero while there are none.
type listing struct {
	routes config.Routes
	split  bool
	table  *config.Table[*track]
	tracks []*track
	shares wire.Shares // as last worked out
	intake wire.Shares // of the gateway in this process
}

// listedModel is one model. Its versions take the same inputs, so they share the sample for probes.
type listedModel struct {
	*config.Model
	first   bool // it is the default model
	sample  sample
	offered offers
	places  []uint32 // as in config.Summary; nil if there were none
}

// track is one listed version of a model, whether or not this cell has machines for it.
type track struct {
	*config.ModelVersion
	model  *listedModel
	target uint64 // the wire.Target that names it
	usage  config.VersionUsage
	division

	queries, refused int           // since the last review
	openedAt         time.Duration // when the cell got its first machine for it
	closingUntil     time.Duration // when the last one goes
	announced        float64       // its weight, as clients were last told
}

// adoptModels follows a new config snapshot.
func (d *Dispatcher) adoptModels() {
	l, routes := &d.listing, d.snapshot.Routes()
	if len(routes.Models) == 0 {
		return
	}
	changed, old := !reflect.DeepEqual(routes.Models, l.routes.Models), l.tracks
	if l.tracks = nil; changed {
		l.routes, l.split = routes, routes.Split()
	}
	l.table = config.NewTable(&config.Routes{Models: d.snapshot.Models}, func(m *config.Model, v *config.ModelVersion) *track {
		t := keptTrack(slices.Concat(old, l.tracks), catalog.ModelID{Model: m.Name, Version: v.Version})
		if t.model.Model != nil && !reflect.DeepEqual(t.model.Workload, m.Workload) {
			d.policy.expect(t.model, m.Workload)
		}
		t.ModelVersion, t.model.Model, t.model.first = v, m, m == &d.snapshot.Models[0]
		l.tracks = append(l.tracks, t)
		return t
	})
	if !changed {
		return
	}
	for _, v := range d.policy.list {
		v.track = l.trackOf(v.model)
	}
	for _, w := range slices.Clone(d.workers) {
		if w.usage == nil {
			continue
		}
		plain, _ := catalog.Untagged(w.config.Type)
		if name, err := d.typeOf(plain, w.config.Model); err != nil || name != w.config.Type {
			w.drop(fmt.Errorf("the configuration now says otherwise of model %v", w.config.Model))
		}
	}
	for _, c := range d.clients {
		d.sendRoutes(c.conn)
		d.sendStatus(c, -1)
	}
}

// keptTrack returns a version's track from a list, or else a new one.
func keptTrack(list []*track, id catalog.ModelID) *track {
	model := new(listedModel)
	for _, t := range list {
		if t.usage.ModelID == id {
			return t
		}
		if t.usage.Model == id.Model {
			model = t.model
		}
	}
	return &track{model: model, target: wire.Target(id.Model, id.Version), usage: config.VersionUsage{ModelID: id}}
}

// trackOf returns the track of what a machine has declared, or nil.
func (l *listing) trackOf(m wire.Model) *track {
	if l.table == nil {
		return nil
	}
	t, _, _ := l.table.Find(wire.Target(m.Name, m.Version), 0)
	return t
}

// typeOf returns the name of the type that describes a machine, or why the cell can't take it.
func (d *Dispatcher) typeOf(plain string, m wire.Model) (string, error) {
	name := plain
	if t := d.listing.trackOf(m); t != nil {
		name = catalog.Tagged(plain, t.Tag)
	} else if d.listing.table != nil {
		return "", fmt.Errorf("model %v is not one that the cluster serves: 'larkspur rollout %[1]v' adds it", m)
	}
	if d.types[name] == nil {
		return "", fmt.Errorf("the catalog has no type %q", name)
	}
	return name, nil
}

func (d *Dispatcher) sendRoutes(c node.Conn) {
	if d.listing.table != nil && c.Peer().Role != node.Worker {
		node.SendJSON(c, wire.KindRoutes, &d.listing.routes)
	}
}

// assignment is the version that should score a query. It is zero while no models are listed.
type assignment struct {
	track *track
	named bool // the query names it, so no other version will do
}

// assign finds a query's version among the listed ones. The result has no track if there is none.
func (d *Dispatcher) assign(q *wire.Query) assignment {
	t, place, known := d.listing.table.Find(q.ModelVersion, q.Rows.Shopper)
	if !known {
		return assignment{}
	}
	if m := t.model; d.listing.split && place != config.Named && q.Rows.Count <= wire.MaxProducts {
		if m.places == nil {
			m.places = make([]uint32, config.WholeWeight)
		}
		m.places[place] += uint32(q.Rows.Count)
	}
	return assignment{t, place == config.Named}
}

// sampleOf returns the sample for probes of a track's machines. The track may be nil.
func (d *Dispatcher) sampleOf(t *track) *sample {
	if t == nil {
		return &d.sample
	}
	return &t.model.sample
}

func (w *worker) sample() *sample { return w.d.sampleOf(w.d.listing.trackOf(w.config.Model)) }

// elsewhere reports whether another cell should score a query, because this one has no machine for its version. Another
// version of its model will do only if no cell has that one, and then this cell's are preferred.
func (q *query) elsewhere(now time.Duration) bool {
	d := q.d
	if !d.listing.split || q.track == nil {
		return d.readiness.serving == 0 && d.relayReady(now)
	}
	if d.policy.machinesOf(q.track) > 0 {
		return false
	}
	if d.relayReady(now); d.relayServes(q.track) {
		return true
	}
	return !q.named && !d.policy.canScore(q) && slices.ContainsFunc(d.listing.tracks, func(t *track) bool {
		return t.model == q.track.model && d.relayServes(t)
	})
}

// weightOf is the load that the cell asks for one version, as weight is for all of them.
func (d *Dispatcher) weightOf(t *track) float64 {
	return d.weigh(t.target, d.policy.machinesOf(t), d.policy.capacityOf(t), t.openedAt, t.closingUntil)
}

// sendShares goes before each Status.
func (d *Dispatcher) sendShares(c node.Conn) {
	l := &d.listing
	if !l.split {
		return
	}
	l.shares = l.shares[:0]
	for _, t := range l.tracks {
		l.shares = append(l.shares, wire.Share{Target: t.target, Weight: d.weightOf(t), Intake: l.intake.Of(t.target).Intake})
	}
	l.shares.Send(c)
}

// count notes a query that has ended, under the version that was given it.
func (q *query) count(missed bool) {
	u := &q.track.usage
	if q.version != nil && q.version.track != nil {
		u = &q.version.track.usage
	}
	u.Queries, u.Products = u.Queries+1, u.Products+uint64(q.Size)
	switch {
	case q.cause == rejected:
		u.Rejected++
	case causes[q.cause].outcome == wire.Overloaded:
		u.Refused++
	case !missed:
		u.InTime++
	}
}

// summarize adds what each model and version has been offered to a summary, and starts the counts again.
func (l *listing) summarize(s *config.Summary) {
	for _, t := range l.tracks {
		s.Offered = t.model.offered.take(s.Offered, t.model.Name)
		if m := t.model; m.places != nil {
			if s.Places == nil {
				s.Places = map[string][]uint32{}
			}
			s.Places[m.Name], m.places = m.places, nil
		}
		if t.usage.Queries > 0 {
			s.Versions, t.usage = append(s.Versions, t.usage), config.VersionUsage{ModelID: t.usage.ModelID}
		}
	}
}

// expect tells the policies of a model's versions that its workload has changed.
func (vs *versions) expect(m *listedModel, w *catalog.Workload) {
	for _, v := range vs.list {
		if p, ok := v.Policy.(match.Adaptive); ok && v.track != nil && v.track.model == m {
			p.Expect(w)
		}
	}
}

// pressure is the highest match.Adaptive.Pressure among a track's policies, or with nil, among all.
func (vs *versions) pressure(t *track) (pressure float64) {
	for _, v := range vs.list {
		if p, ok := v.Policy.(match.Adaptive); ok && (t == nil || v.track == t) {
			pressure = max(pressure, p.Pressure())
		}
	}
	return pressure
}

// machinesOf counts the machines that serve a track.
func (vs *versions) machinesOf(t *track) (n int) {
	for _, v := range vs.list {
		if v.track == t {
			n += len(v.machines)
		}
	}
	return n
}

// capacityOf is their part of the cell's capacity.
func (vs *versions) capacityOf(t *track) (capacity float64) {
	for _, v := range vs.list {
		if v.track == t {
			capacity += v.weight
		}
	}
	return capacity
}
