package dispatch

import (
	"math"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/match"
)

// Queries share a call to a real model only if they are of one kind: they have the same parameters, and the same tensor.Signature.CallForm.
// The policy plans a batch as one call. So only k kinds may be merged: those that at least one in k of the version's latest queries
// have. k is as many calls as fit in a third of the deadline, from 2 to 8. Any other query is a batch of its own, whose time is
// predicted rightly, unless it is so large that it needs to be split.
//
// Without this, one caller with an ID among its parameters makes every batch late. See journal/parameters.md.
const (
	recentKinds                        = 256
	fewestMergedKinds, mostMergedKinds = 2, 8
	// A version is rated as taking its queries whole once over mostlyApart of them share no call, and until under seldomApart do.
	mostlyApart, seldomApart = 0.5, 0.25
	// Otherwise it is rated for the share of its last longMemory queries that share none, with a margin, if that is over fewestUnshared.
	longMemory, unsharedMargin, fewestUnshared = 4 * recentKinds, 1.2, 0.004
)

// callKind has hashes of what two queries need in common to share a call. Either is 0 if it asks for nothing.
type callKind struct{ parameters, form uint64 }

// callNeeds is a query's kind, and the verdict of the first version that has counted it.
type callNeeds struct {
	callKind
	counted, rare bool
	kept          bool // it has its rows
}

// calls is what a real version knows of how far its queries share calls.
type calls struct {
	parameters, forms recentHashes
	apart             float64 // the share of its latest queries that share none
	ratedWhole        bool
	usuallyApart      float64 // apart, over longMemory
	unshared          float64 // that, as the controllers are told it. It changes seldom, since each change is saved.
}

// newCalls starts from what the model's inputs suggest, so that the first rating is right too.
func newCalls(m *wire.Model) *calls {
	if s := tensor.SignatureOf(m); s != nil && s.SeldomShares() {
		return &calls{apart: 1, usuallyApart: 1, unshared: 1, ratedWhole: true}
	}
	return new(calls)
}

// sharesNoCall reports whether a query needs a batch of its own for its kind. The first answer for a query stands.
func (v *version) sharesNoCall(q *query) bool {
	if q.needs.counted || len(v.machines) == 0 {
		return q.needs.rare
	}
	rows := &q.d.policy.arriving
	if q.needs.kept {
		rows = q.rows()
	}
	kind := callKind{parameters: tensor.HashParameters(rows)}
	if s := tensor.SignatureOf(&v.model); s != nil {
		kind.form = s.CallForm(rows)
	}
	m, c := v.machines[0].machine, v.calls
	merged := min(max(int(q.limit/3/max(m.Type.Curve.Time(1), 1)), fewestMergedKinds), mostMergedKinds)
	rareParameters, rareForm := c.parameters.isRare(kind.parameters, merged), c.forms.isRare(kind.form, merged)
	q.needs.callKind, q.needs.counted = kind, true
	q.needs.rare = (rareParameters || rareForm) && q.Size <= m.Within(q.limit/2)
	if t := &q.d.tenants; !t.declared() || (q.party.Weight > 0 && (!t.calm || q.party.Calm(q.Arrived))) { // a flood changes no plan
		c.note(rareParameters || rareForm)
	}
	return q.needs.rare
}

func (c *calls) note(apart bool) {
	c.apart -= c.apart / recentKinds
	c.usuallyApart -= c.usuallyApart / longMemory
	if apart {
		c.apart += 1.0 / recentKinds
		c.usuallyApart += 1.0 / longMemory
	}
	chance := 3 * math.Sqrt(c.apart/(2*recentKinds)) // a rise that is greater counts at once
	if c.apart-chance > c.usuallyApart {
		c.usuallyApart = c.apart
	}
	switch usual := c.usuallyApart; {
	case usual < fewestUnshared/2:
		c.unshared = 0
	case usual > max(c.unshared, fewestUnshared) || usual*unsharedMargin*unsharedMargin+fewestUnshared < c.unshared:
		c.unshared = min(1, usual*unsharedMargin)
	}
	c.ratedWhole = c.apart > mostlyApart || (c.ratedWhole && c.apart >= seldomApart)
}

// isRatedWhole reports whether the version's machines make a call for nearly each query. A workload with queries that must be split
// can't be rated so.
func (v *version) isRatedWhole(w *worker) bool {
	if v == nil || v.calls == nil {
		return false
	}
	return v.calls.ratedWhole && !w.machine.Type.MustSplit(v.workload)
}

// reportCalls has the controllers told if more or fewer of a machine's queries now take a call each.
func (w *worker) reportCalls() {
	if w.machine == nil || w.left || w.config.Shared || len(w.held) != 1 || !w.config.Model.Real {
		return
	}
	v, unshared := w.held[0].version, 0.0
	each := v.isRatedWhole(w)
	if v != nil && v.calls != nil && !each {
		unshared = v.calls.unshared
	}
	if each != w.config.CallForEach || unshared != w.config.Unshared {
		w.config.CallForEach, w.config.Unshared = each, unshared
		w.d.tally.Changed(&w.config)
	}
}

// byKind divides the parts of a real model's batch into those that can share a call.
func byKind(parts []match.Part) (groups [][]match.Part) {
	isOther := func(p match.Part) bool { return owner(p).needs.callKind != owner(parts[0]).needs.callKind }
	if !slices.ContainsFunc(parts, isOther) {
		return nil
	}
	for _, p := range parts {
		i := slices.IndexFunc(groups, func(g []match.Part) bool { return owner(g[0]).needs.callKind == owner(p).needs.callKind })
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], p)
	}
	return groups
}

// recentHashes counts the latest hashes, other than 0, that one version has been offered.
type recentHashes struct {
	latest [recentKinds]uint64
	counts map[uint64]int
	seen   int
}

// isRare adds a hash, and reports whether under one in k of the latest are equal to it.
func (r *recentHashes) isRare(hash uint64, k int) bool {
	if hash == 0 {
		return false
	}
	if r.counts == nil {
		r.counts = map[uint64]int{}
	}
	oldest := &r.latest[r.seen%recentKinds]
	r.counts[*oldest]--
	if r.counts[*oldest] <= 0 {
		delete(r.counts, *oldest)
	}
	*oldest = hash
	r.counts[hash]++
	r.seen++
	return r.counts[hash]*k < min(r.seen, recentKinds)
}
