package dispatch

import (
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/blame"
	"larkspur/internal/serve/match"
	"larkspur/internal/serve/match/flow"
	"larkspur/internal/serve/match/learn"
	"larkspur/internal/serve/match/whole"
)

// version is the part of a cell that runs one version of the model. It has a policy of its own, which knows no other
// machines, so no split, retry or hedge can mix two versions' scores in one answer.
//
// It is listed for as long as it has a machine or a query. So a machine that leaves and comes back joins the very version that
// the queries of its open batches have.
type version struct {
	match.Policy
	model     wire.Model
	shared    bool              // its machines hold other versions too
	awake     bool              // see versions.awake
	track     *track            // nil once the configuration has withdrawn it
	targets   []uint64          // the wire.Targets that it answers to, of queries for an open model
	workload  *catalog.Workload // that its policy expects
	deadlines deadlines         // in that
	weight    float64           // what its machines add to the cell's capacity
	machines  []*worker         // those that serve
	slots     int               // that those have
	capacity  float64           // products a second, by their profiles
	debut     *blame.Debut
	specimen  blame.Specimen
	calls     *calls // nil unless it is real
	hearings  blame.Hearings
	// usualBytes is for each product, over usualBatches. See bulk.go.
	usualBytes   float64
	usualBatches int
	takesBulk    bool // see expectBulk
	// booked is the machine time that it has been given, in seconds of its whole capacity. Only differences between
	// versions matter: the one with the least gets the next query.
	booked  float64
	queries int  // that it has taken, and that anything still refers to
	queued  bool // its policy may hold parts
	// stranded holds the parts that were waiting when its last machine left. See moveStranded.
	stranded []match.Part
}

// versions is the dispatcher's policy. It admits each query to one version, and passes everything else on to the
// policy of the query's or the machine's version. Most clusters have one version, except during a rollout.
type versions struct {
	d       *Dispatcher
	factory match.Factory
	list    []*version
	// awake has the versions that Match looks at. One on shared machines is there only while it has work that shared doesn't do.
	awake                  []*version
	shared                 *flow.Shared // nil until a shared machine serves
	regrouped              bool         // see settle
	served                 []wire.Model // by this cell's machines
	toPeers, toClients     []wire.Model // as last told
	peersJSON, clientsJSON circular
	lane                   lane
	gate                   gate
	arriving               wire.Rows // of the query that is being admitted, until it keeps them. They are only lent.

	estimators map[string]*learn.Estimator // by machine type: see learning.go
}

func (v *version) target() uint64 { return wire.Target(v.model.Name, v.model.Version) }

// add gives a machine to the policy of one of its versions.
func (vs *versions) add(w *worker, h *holding) {
	i := slices.IndexFunc(vs.list, func(v *version) bool { return v.model == h.model && v.shared == w.config.Shared })
	if i < 0 {
		i, vs.list = len(vs.list), append(vs.list, vs.newVersion(h.model, w.config.Shared))
	}
	v, m := vs.list[i], w.machine
	h.version = v
	h.stretchProfile(m.Type)
	h.profiled = max(w.profileOf(h).Limit(v.deadlines.longest, v.workload.MeanSize()), 1)
	h.speed = h.profiled / max(m.Type.Limit(v.deadlines.longest, v.workload.MeanSize()), 1)
	v.machines, v.capacity = append(v.machines, w), v.capacity+h.profiled
	v.slots += m.Type.Slots
	if sharer, shares := v.Policy.(match.Sharer); shares {
		sharer.AddAs(w.profileOf(h), m)
	} else {
		v.Add(m)
	}
	vs.wake(v)
	if len(v.machines) == 1 {
		if v.track != nil {
			v.track.openedAt = vs.d.env.Now()
		}
		vs.regrouped = true
	}
}

func (vs *versions) newVersion(m wire.Model, shared bool) *version {
	v := &version{model: m, shared: shared, track: vs.d.listing.trackOf(m)}
	if m.Real {
		v.calls = newCalls(&m)
	}
	v.workload = vs.workloadOf(v)
	v.deadlines = deadlinesOf(v.workload)
	v.Policy = vs.newPolicy(v)
	return v
}

// newPolicy returns a version's policy. Only the default policy can share machines.
func (vs *versions) newPolicy(v *version) match.Policy {
	if v.shared {
		if vs.shared == nil {
			vs.shared = flow.NewShared()
		}
		return vs.shared.Version(v.workload, v.wholeTest())
	}
	types := vs.d.snapshot.Catalog
	types.Real = types.Real || vs.d.snapshot.RealModel
	if v.track != nil {
		types.Types = types.TypesOf(v.track.Tag)
	}
	p := vs.factory(&types, v.workload)
	if isWhole := v.wholeTest(); isWhole != nil {
		return whole.Beside(p, v.workload, isWhole)
	}
	return p
}

// wake has the next Match look at a version.
func (vs *versions) wake(v *version) {
	if !v.awake {
		v.awake, vs.awake = true, append(vs.awake, v)
	}
}

func (vs *versions) workloadOf(v *version) *catalog.Workload {
	if v.track != nil {
		return v.track.model.Workload
	}
	return &vs.d.snapshot.Workload
}

// relabel works out again what each version is to the configuration, after that or the versions have changed.
func (vs *versions) relabel() {
	for _, t := range vs.d.listing.tracks {
		t.versions, t.model.versions = nil, nil
	}
	for _, v := range vs.list {
		v.track = vs.d.listing.trackOf(v.model)
		v.targets = nil
		if t := v.track; t != nil {
			t.versions, t.model.versions = append(t.versions, v), append(t.model.versions, v)
		}
		if v.track != nil && v.track.model.first {
			for _, name := range append([]string{"", v.model.Name, v.track.model.Name}, v.track.model.Aliases...) {
				v.targets = append(v.targets, config.Targets(name, v.model.Version)...)
			}
		}
		workload := vs.workloadOf(v)
		if p, ok := v.Policy.(match.Adaptive); ok && !reflect.DeepEqual(v.workload, workload) {
			p.Expect(workload)
		}
		v.workload, v.deadlines = workload, deadlinesOf(workload)
	}
}

// mayScore reports whether the version may score a query.
func (vs *versions) mayScore(v *version, q *query) bool { return vs.isFor(v, q) && !v.lacksOrderFor(q) }

// isFor reports whether the routes allow that. If the query is assigned to a version that has machines here, they allow only that one.
func (vs *versions) isFor(v *version, q *query) bool {
	switch {
	case q.track == nil || q.track.open(): // its model may have got named versions since it came
		return slices.Contains(v.targets, q.wanted)
	case v.track == q.track: // its sender may have chosen it in place of one that is away
		return q.owed == nil || q.mayGoTo(v.track) || !q.ownIsAway()
	}
	return !q.named && v.track != nil && q.mayGoTo(v.track) && vs.machinesOf(q.track) == 0
}

// ofModel returns the versions that mayScore need be asked about.
func (vs *versions) ofModel(q *query) []*version {
	if q.track == nil || q.track.open() {
		return vs.list
	}
	return q.track.model.versions
}

// canScore reports whether some machine of the cell may score the query.
func (vs *versions) canScore(q *query) bool {
	for _, v := range vs.ofModel(q) {
		if len(v.machines) > 0 && vs.mayScore(v, q) {
			return true
		}
	}
	return false
}

// remove takes a machine out of the policy of one of its versions.
func (vs *versions) remove(w *worker, h *holding) {
	v := h.version
	v.machines, v.capacity = remove(v.machines, w), v.capacity-h.profiled
	v.slots -= w.machine.Type.Slots
	if now := vs.d.env.Now(); v.model.Real && h.record.Credible(now) {
		vs.d.blame.Sightings[blame.Sighting{Model: v.model, Machine: w.config.Name}] = now
	}
	v.Remove(w.machine)
	vs.wake(v)
	vs.regrouped = vs.regrouped || len(v.machines) == 0
}

// settle works out which versions are served, if one has got its first machine or lost its last. Clients are told as the turn ends.
func (vs *versions) settle() {
	if !vs.regrouped {
		return
	}
	vs.regrouped = false
	vs.served, vs.d.readiness.regrouped = nil, true
	for _, v := range vs.list {
		v.booked = 0
		if len(v.machines) > 0 {
			vs.served = append(vs.served, v.model)
		}
	}
	vs.relabel()
}

// tellServed tells the clients of any change in what the cell serves. It also names what it can pass queries on to, since
// a client that is cut off from a model's cells must still pack its queries. Only a standby names those to other
// dispatchers, which don't repeat them: two cells would otherwise keep each other's news alive for ever.
func (vs *versions) tellServed() {
	d, toPeers, toClients := vs.d, vs.served, vs.served
	standby := d.readiness.idleReviews > standbyAfter && len(vs.served) == 0
	if d.relay.router != nil && (standby || d.listing.split) {
		toClients = d.relay.router.CellModels(vs.served)
	}
	if standby {
		toPeers = toClients
	}
	if !slices.Equal(toPeers, vs.toPeers) || !slices.Equal(toClients, vs.toClients) {
		vs.toPeers, vs.toClients = toPeers, toClients
		vs.peersJSON, vs.clientsJSON = nil, nil
		for _, c := range d.clients {
			vs.sendServed(c.conn)
		}
	}
}

// sendServed tells a peer which versions the cell serves. Workers don't need that.
func (vs *versions) sendServed(c node.Conn) {
	switch c.Peer().Role {
	case node.Worker:
	case node.Dispatcher:
		vs.peersJSON.send(c, wire.KindModels, vs.toPeers)
	default:
		vs.clientsJSON.send(c, wire.KindModels, vs.toClients)
	}
}

// freed has the policy look again at when the machine is free. All of a machine's versions have one account of that.
func (w *worker) freed(now time.Duration) {
	for _, h := range w.held {
		if h.serving {
			h.version.Freed(now, w.machine)
			return
		}
	}
}

// Admit implements match.Policy. A query that one version refuses is offered to the next best.
func (vs *versions) Admit(now time.Duration, mq *match.Query) bool {
	q, _ := mq.Owner.(*query)
	if q.inLane() {
		return vs.admitToLane(now, q)
	}
	var refused []*version
	for v := vs.choose(now, q, nil); v != nil; v = vs.choose(now, q, refused) {
		if q.Cut > 0 && v.takesWhole(q) {
			q.uncut()
		}
		v.expectBulk(q)
		if v.Admit(now, mq) {
			v.take(q)
			return true
		}
		if len(vs.ofModel(q)) == 1 {
			break
		}
		refused = append(refused, v)
	}
	return false
}

// leaveVersion undoes take's reference.
func (q *query) leaveVersion() {
	if q.version != nil {
		q.version.queries--
		q.version = nil
	}
}

func (v *version) take(q *query) {
	q.leaveVersion()
	v.queries++
	q.version, v.queued = v, true
	q.d.policy.wake(v)
	v.booked += float64(q.Size) / v.capacity
}

// choose returns the version that should score a query, or nil if none may. Versions get load in proportion to their
// capacity, except that one with few machines is spared the queries that it would be slow to finish.
func (vs *versions) choose(now time.Duration, q *query, except []*version) (best *version) {
	candidates := vs.ofModel(q)
	if len(candidates) == 1 && except == nil { // the usual case, in which there is nothing to compare
		v := candidates[0]
		onTrack := v.track == q.track && q.track != nil
		if onTrack && !q.named && len(v.machines) > 0 && vs.mayScore(v, q) {
			return v
		}
	}
	// A version is large enough if the query would take it half of the time that is left, or less.
	needed := 2 * float64(q.Size) / max(q.Deadline-now, time.Millisecond).Seconds()
	for _, v := range candidates {
		switch {
		case len(v.machines) == 0 || !vs.mayScore(v, q) || slices.Contains(except, v):
		case best == nil:
			best = v
		case min(v.capacity, best.capacity) < needed:
			if v.capacity > best.capacity {
				best = v
			}
		case v.booked < best.booked:
			best = v
		}
	}
	if best != nil && len(candidates) > 1 {
		// A version that was spared, or that refused, doesn't make up for it later with a long run of queries.
		for _, v := range candidates {
			v.booked = max(v.booked, best.booked-q.limit.Seconds()/2)
		}
	}
	return best
}

// Retry implements match.Policy.
func (vs *versions) Retry(now time.Duration, p match.Part) {
	if owner(p).inLane() {
		vs.lane.waiting = append(vs.lane.waiting, p)
		return
	}
	v := owner(p).version
	owner(p).unlimited = true // the part has lost time already
	vs.wake(v)
	v.queued = true
	v.Retry(now, p)
}

// Match implements match.Policy.
func (vs *versions) Match(now time.Duration, out match.Sink) time.Duration {
	if len(vs.lane.waiting) > 0 {
		vs.runLane(now) // first, so that a confined tenant's retries go before its new queries
	}
	vs.releaseHeld(now)
	if len(vs.list) > 1 || (len(vs.list) == 1 && len(vs.list[0].stranded) > 0) {
		vs.moveStranded(now)
	}
	next := node.Never
	for _, v := range vs.awake {
		due := v.Match(now, vs.sinkFor(v.model.Real, out))
		for _, p := range v.stranded {
			due = min(due, max(p.Query.Deadline, now+time.Millisecond))
		}
		leftToShared := v.shared && len(v.machines) > 0
		forgotten := v.isEmpty() && !slices.Contains(vs.list, v)
		next, v.awake = min(next, due), due != node.Never || (!leftToShared && !forgotten)
	}
	vs.awake = slices.DeleteFunc(vs.awake, func(v *version) bool { return !v.awake })
	if vs.shared != nil {
		next = min(next, vs.shared.Match(now, vs.sinkFor(vs.d.snapshot.RealModel, out)))
	}
	return min(next, vs.gate.next(now), vs.lane.next(now))
}

// adapt tells each policy that can adapt.
func (vs *versions) adapt(tell func(match.Adaptive)) {
	for _, v := range vs.list {
		if p, ok := v.Policy.(match.Adaptive); ok {
			tell(p)
		}
	}
}

// moveStranded saves the queries of a version that has lost its last machine. Each starts again, whole, in another
// cell or on another version, once none of it is in a batch. Another cell needn't wait for a silent machine's.
// Versions with nothing left are forgotten.
func (vs *versions) moveStranded(now time.Duration) {
	for _, v := range vs.awake {
		if v.queued && len(v.machines) == 0 {
			v.recall(now, vs.d.queries.all)
		}
		if len(v.stranded) > 0 {
			vs.restart(now, v)
		}
	}
	if slices.ContainsFunc(vs.awake, (*version).isEmpty) {
		vs.list = slices.DeleteFunc(vs.list, (*version).isEmpty)
	}
}

func (v *version) isEmpty() bool { return len(v.machines)+v.queries == 0 }

// recall moves every part from the version's policy to stranded. A policy lets go only of queries that have ended, so
// they are marked as such for the moment.
func (v *version) recall(now time.Duration, queries []*query) {
	var open []*query
	for _, q := range queries {
		if q.version == v && !q.Ended {
			q.Ended, open = true, append(open, q)
		}
	}
	v.Match(now, (*strand)(v))
	for _, q := range open {
		q.Ended = false
	}
	v.queued = false
}

// strand is the sink of a version that has no machine to send to.
type strand version

func (s *strand) Send(_ *match.Machine, parts []match.Part) {
	s.stranded = append(s.stranded, parts...)
}
func (s *strand) Drop(p match.Part) { s.stranded = append(s.stranded, p) }

func (vs *versions) restart(now time.Duration, v *version) {
	parts, products := v.stranded, map[*query]int{}
	silent := vs.d.inBatches(func(w *worker) bool { return now >= w.silentAt() })
	v.stranded = nil
	for _, p := range parts {
		products[owner(p)] += p.Count
	}
	for _, p := range parts {
		q := owner(p)
		switch other := vs.choose(now, q, nil); {
		case q.version != v: // an earlier part has restarted it
		case q.passedOn:
			q.release(p.Count)
		case q.Ended || now >= q.Deadline:
			giveUp(now, p, unmatched)
		case len(v.machines) > 0:
			vs.Retry(now, p)
		case products[q]+silent[q] == q.held && q.mayChangeCell() && q.elsewhere(now):
			q.passOn(q.rows())
			q.release(p.Count)
		case other != nil && products[q] == q.held:
			q.forgetScores()
			if other.takesWhole(q) {
				q.uncut()
			}
			q.held = q.Size
			if q.setback != nil {
				q.setback.forgetStrikes()
			}
			other.take(q)
			other.Retry(now, match.Part{Query: &q.Query, Count: q.Size})
		default:
			v.stranded = append(v.stranded, p)
		}
	}
}

func (q *query) mayChangeCell() bool {
	return (q.d.listing.split || q.d.readiness.serving > 0) && !q.passedOn
}
