package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/tally"
	"larkspur/internal/serve/route"
	"larkspur/internal/serve/shadow"
)

// A cell takes only workers of the listed versions, and gives each query to the version that config.Table finds.
// Clients use the same table, so a query seldom reaches a cell that lacks its version. One that does is passed on.
// An open model has one track, whose machines may run any versions.

// listing is the dispatcher's state for the listed models.
type listing struct {
	routes     config.Routes
	routesJSON circular
	split      bool
	table      *config.Table[*track]
	tracks     []*track
	unlisted   []catalog.ModelID     // for the next summary
	described  string                // likewise
	unfit      []config.VersionUsage // likewise
}

// listedModel is one model.
type listedModel struct {
	*config.Model
	first    bool   // it is the default model
	target   uint64 // the wire.Target that names it, and no version
	offered  tally.Offers
	versions []*version     // that the cell has
	places   []uint32       // as in config.Summary; nil if there were none
	mirror   *shadow.Mirror // nil unless it has a shadow version
}

// track is one listed version of a model, whether or not this cell has machines for it.
type track struct {
	*config.ModelVersion
	model    *listedModel
	target   uint64 // the wire.Target that names it
	usage    config.VersionUsage
	versions []*version // that the cell has for it
	division
	offered    offered
	toldDemand float64 // see chance.go
	leveled    bool    // it has more cells than a client's subset, so clients level them

	queries, refused int           // since the last review
	openedAt         time.Duration // when the cell got its first machine for it
	closingUntil     time.Duration // when the last one goes
	announced        float64       // its weight, as clients were last told
}

// adoptModels follows a new config snapshot. skipped says that versions have gone by which this dispatcher never had.
// Clients may have their routes, so they need these under the new number even if nothing has changed here.
func (d *Dispatcher) adoptModels(skipped bool) {
	l, routes := &d.listing, d.snapshot.Routes()
	unchanged, old := l.routes, keepTracks(l.tracks)
	unchanged.Version = routes.Version
	changed := skipped || !reflect.DeepEqual(routes, unchanged)
	l.table, l.tracks = nil, nil
	if changed {
		l.routes, l.routesJSON, l.split = routes, nil, routes.Split()
	}
	l.table = config.NewTable(&config.Routes{Models: d.snapshot.Models}, func(m *config.Model, v *config.ModelVersion) *track {
		t := old.of(catalog.ModelID{Model: m.Name, Version: v.Version})
		t.ModelVersion, t.model.Model, t.model.first = v, m, m == &d.snapshot.Models[0]
		l.tracks = append(l.tracks, t)
		return t
	})
	d.policy.relabel()
	for _, t := range l.tracks {
		if t.variance == 0 { // it is new, and would take every query for a flood until the next review
			t.review(d, d.env.Now(), t.model.Workload, t.versions)
		}
	}
	d.sortTracks(d.env.Now())
	d.postShares()
	if changed {
		for _, c := range d.clients {
			d.sendRoutes(c.conn)
			d.sendStatus(c, -1)
		}
	}
}

// dropStrangers drops the workers that the config snapshot in use would turn away, or take as another type.
func (d *Dispatcher) dropStrangers() {
	for _, w := range slices.Clone(d.workers) {
		if w.usage == nil {
			continue
		}
		plain, _ := catalog.Untagged(w.config.Type)
		if name, err := d.typeOf(plain, w.config.Model, w.config.Shared); err != nil || name != w.config.Type {
			w.drop(cmp.Or(err, fmt.Errorf("the configuration now gives it the type %q", name)))
		}
	}
}

// trackKeeper hands out the tracks of a new listing, so that a model or a version that stays keeps its counts.
type trackKeeper struct {
	tracks map[catalog.ModelID]*track
	models map[string]*listedModel
}

func keepTracks(old []*track) trackKeeper {
	k := trackKeeper{make(map[catalog.ModelID]*track, len(old)), make(map[string]*listedModel, len(old))}
	for _, t := range old {
		k.tracks[t.usage.ModelID], k.models[t.usage.Model] = t, t.model
	}
	return k
}

// of returns a version's old track, or else a new one.
func (k trackKeeper) of(id catalog.ModelID) *track {
	if t := k.tracks[id]; t != nil {
		return t
	}
	if k.models[id.Model] == nil {
		k.models[id.Model] = &listedModel{target: wire.Target(id.Model, "")}
	}
	return &track{model: k.models[id.Model], target: wire.Target(id.Model, id.Version), usage: config.VersionUsage{ModelID: id}}
}

// open reports whether the cluster's one model is open.
func (l *listing) open() bool { return len(l.tracks) == 1 && l.tracks[0].open() }

func (t *track) open() bool { return t.Version == "" }

// trackOf returns the track of what a machine has declared, or nil.
func (l *listing) trackOf(m wire.Model) (t *track) {
	if l.open() {
		t = l.tracks[0]
	} else if l.table != nil {
		t, _, _ = l.table.Find(wire.Target(m.Name, m.Version), 0)
	}
	if t == nil || !t.model.RunBy(m) {
		return nil
	}
	return t
}

// typeOf returns the name of the type that describes a machine, or why the cell can't take it. A cell whose models share
// machines also takes a machine of one version. Otherwise a cluster that begins to share would lose all its machines at once.
func (d *Dispatcher) typeOf(plain string, m wire.Model, shared bool) (string, error) {
	var name string
	t := d.listing.trackOf(m)
	switch {
	case shared && d.snapshot != nil:
		name = d.sharedType(plain)
	case t == nil && d.listing.open():
		return "", fmt.Errorf("model %v is not one that the cluster serves, which is only %q: 'larkspur rollout %[1]v --demand QPS' adds it", m, d.snapshot.Models[0].Name)
	case t == nil:
		d.listing.noteUnlisted(m)
		return "", fmt.Errorf("model %v is not one that the cluster serves: 'larkspur rollout %[1]v' adds it", m)
	case len(t.model.Only) > 0 && !slices.Contains(t.model.Only, m.Version):
		return "", fmt.Errorf("model %v may have been a shadow, for all that the restored cluster knows: 'larkspur rollout %[1]v' adds it, "+
			"or if no other version serves, a catalog with that version", m)
	default:
		name = catalog.Tagged(plain, t.Tag)
	}
	if d.snapshot.Catalog.Find(name) == nil {
		return "", fmt.Errorf("the catalog has no type %q", name)
	}
	return name, nil
}

// noteUnlisted has the leader told of a worker's version. After a restore, it may be the only one that can serve its model.
func (l *listing) noteUnlisted(declared wire.Model) {
	m := l.routes.RunBy(declared)
	if m == nil {
		return
	}
	if id := (catalog.ModelID{Model: m.Name, Version: declared.Version}); id.Check() == nil && len(l.unlisted) < config.MaxUnlisted && !slices.Contains(l.unlisted, id) {
		l.unlisted = append(l.unlisted, id)
	}
}

// noteDescribed has the leader told that a worker took an unlisted version of the default model from its own catalog.
func (d *Dispatcher) noteDescribed(h *wire.Hello) {
	l := &d.listing
	if !h.Described || len(l.unlisted) == 0 {
		return
	}
	m := l.routes.RunBy(h.Model)
	if m != nil && m.Name == d.snapshot.Models[0].Name && slices.Contains(l.unlisted, catalog.ModelID{Model: m.Name, Version: h.Model.Version}) {
		l.described = h.Model.Version
	}
}

// checkSharing returns why a shared machine would never get an order, or nil. One that has had an order is taken all the same: after
// a restore from before the models shared machines, such machines are all that can serve.
func (d *Dispatcher) checkSharing() error {
	if d.snapshot == nil || d.snapshot.SharesMachines {
		return nil
	}
	return errors.New("this cluster's models don't share machines, since they have no memory_gb: apply a file that has it, or give the worker one model")
}

// sharedType returns the name of a shared machine's type. After such a restore, the catalog may have it only under some version's tag.
func (d *Dispatcher) sharedType(plain string) string {
	if c := &d.snapshot.Catalog; c.Find(plain) == nil {
		for _, t := range c.Types {
			if untagged, _ := catalog.Untagged(t.Name); untagged == plain {
				return t.Name
			}
		}
	}
	return plain
}

// awaitsName reports whether the machine must wait for the controllers to save which model the cluster serves, so that
// no two cells take different ones for it.
func (w *worker) awaitsName() bool { return w.config.Model.Real && w.d.snapshot.Models[0].Unnamed }

func (d *Dispatcher) sendRoutes(c node.Conn) {
	if c.Peer().Role != node.Worker {
		d.listing.routesJSON.send(c, wire.KindRoutes, &d.listing.routes)
	}
}

// assignment is the version that should score a query. It is zero for a query that has none.
type assignment struct {
	track  *track
	named  bool   // the query names it, so no other version will do
	isCopy bool   // see shadow.go
	owed   *track // the version that its shopper belongs to, unless it is named. Its sender may have chosen another.
}

// assign finds a query's version among the listed ones. The result has no track if there is none.
func (d *Dispatcher) assign(q *wire.Query) assignment {
	if q.ModelVersion == 0 && len(d.listing.tracks) == 1 { // the usual case, which needs no look-up
		return assignment{track: d.listing.tracks[0]}
	}
	t, place, known := d.listing.table.Find(q.ModelVersion, q.Rows.Shopper)
	if !known && d.listing.open() { // only its machines know its versions
		return assignment{track: d.listing.tracks[0], named: true}
	}
	if !known {
		return assignment{}
	}
	if m := t.model; d.listing.split && place != config.Named && q.Rows.Count <= wire.MaxProducts {
		if m.places == nil {
			m.places = make([]uint32, config.WholeWeight)
		}
		m.places[place] += uint32(q.Rows.Count)
	}
	a := assignment{track: t, named: place == config.Named}
	if d.listing.split && !a.named {
		a.owed, _, _ = d.listing.table.Find(t.model.target, q.Rows.Shopper)
	}
	return a
}

// hasStandIn reports whether a version of this cell has the query only because its own has no machine.
func (q *query) hasStandIn() bool {
	if q.passedOn || q.track == nil || q.version == nil {
		return false
	}
	given := q.version.track
	return given != q.track || (given != q.owed && q.ownIsAway())
}

// ownIsAway reports whether the version that the query's shopper belongs to has no machine in reach.
func (q *query) ownIsAway() bool {
	return q.owed != nil && q.d.policy.machinesOf(q.owed) == 0 && !q.d.relayServes(q.owed)
}

// mayGoTo reports whether a version may score the query in place of one that is away. One that isn't proven gets only its own shoppers.
func (q *query) mayGoTo(t *track) bool {
	return t.model == q.track.model && (t == q.owed || t.MayStandIn())
}

// elsewhere reports whether another cell should score a query, because this one has no machine for its version. Another
// version of its model will do only if no cell has that one, and then this cell's are preferred.
func (q *query) elsewhere(now time.Duration) bool {
	d := q.d
	if !d.listing.split || q.track == nil {
		if d.readiness.serving == 0 {
			return d.relayReady(now)
		}
		// Cells judge themselves as they judge each other, so the one that it goes to won't send it back.
		fits := func(m wire.Model) bool { return d.listing.routes.Answers(q.wanted, m) }
		belongsHere := !d.listing.open() || d.policy.canScore(q) || slices.ContainsFunc(d.policy.served, fits)
		if belongsHere || !d.relayReady(now) {
			return false
		}
		_, ok := d.relay.router.CellFor(q.wanted, q.record.Key())
		return ok
	}
	if d.policy.machinesOf(q.track) > 0 {
		return false
	}
	d.relayReady(now)
	if d.relayServes(q.track) {
		return true
	}
	return !q.named && !d.policy.canScore(q) && slices.ContainsFunc(d.listing.tracks, func(t *track) bool {
		return q.mayGoTo(t) && d.relayServes(t)
	})
}

// weightOf is the load that the cell asks for one version, as weight is for all of them.
func (d *Dispatcher) weightOf(t *track) float64 {
	weight := d.weigh(t.target, d.policy.machinesOf(t), d.policy.capacityOf(t), t.openedAt, t.closingUntil)
	if t.standsBy() {
		return min(weight, route.LastResort)
	}
	return weight
}

// count notes a query that has ended, under the version that was given it.
func (q *query) count(missed bool, took time.Duration) {
	u := &q.track.usage
	if q.version != nil && q.version.track != nil {
		u = &q.version.track.usage
	}
	if q.owed != nil && u != &q.owed.usage {
		q.owed.usage.Diverted++
	}
	u.Queries, u.Products = u.Queries+1, u.Products+uint64(q.Listed())
	if q.cause == scored {
		u.Latency.Observe(took)
	}
	switch {
	case q.cause == rejected || q.cause == unordered:
		u.Rejected++
	case causes[q.cause].outcome == wire.Overloaded:
		u.Refused++
	case !missed:
		u.InTime++
	case q.inTime:
		u.Short++
	}
}

// summarize adds what each model and version has been offered to a summary, and starts the counts again.
func (l *listing) summarize(s *config.Summary) {
	s.Unlisted, s.Described = l.unlisted, l.described
	l.unlisted, l.described = nil, ""
	s.Unfit, l.unfit = l.unfit, nil
	for _, t := range l.tracks {
		s.Offered = t.model.offered.Take(s.Offered, t.model.Name)
		if m := t.model; m.places != nil {
			if s.Places == nil {
				s.Places = map[string][]uint32{}
			}
			s.Places[m.Name], m.places = m.places, nil
		}
		if t.Shadow > 0 {
			t.usage.Shadow = t.model.mirror.TakeUsage()
		}
		if t.usage.Queries+t.usage.Diverted+t.usage.Shadow.Copies() > 0 {
			s.Versions, t.usage = append(s.Versions, t.usage), config.VersionUsage{ModelID: t.usage.ModelID}
		}
	}
}

// machinesOf counts the machines that serve a track.
func (*versions) machinesOf(t *track) (n int) {
	for _, v := range t.versions {
		n += len(v.machines)
	}
	return n
}

// capacityOf is their part of the cell's capacity.
func (*versions) capacityOf(t *track) (capacity float64) {
	for _, v := range t.versions {
		capacity += v.weight
	}
	return capacity
}
