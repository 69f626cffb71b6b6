package controller

import (
	"cmp"
	"fmt"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
)

// addRequests puts queued machines into new requests, as far as the budget and the cloud's rate limit allow.
func (l *leader) addRequests(d *store.Draft) {
	var queued []ledger.Queued
	for _, m := range slices.DeleteFunc(d.Queued(), d.DropIfOutdated) {
		queued = append(queued, ledger.Queued{Machine: provider.Machine{Name: m.Name, Seat: m.Seat}, Type: m.Type, Price: m.Price})
	}
	uncounted := !d.Base.Counted() && d.Change.CountedEpoch == 0
	if uncounted || (l.cutting() && d.Change.Set == nil) {
		return
	}
	if len(queued) == 0 {
		l.ledger.Rest()
		return
	}
	if l.awaitsFirstPlan(d) {
		return
	}
	ch := d.Change
	ch.Put, ch.Remove = d.MachineChanges()
	open := d.Base.RequestsAfter(&ch)
	picked := l.ledger.Pick(queued, open, d.Spendable()+d.Stuck-d.Base.LiabilityAfter(&ch)) // which has the stuck machines too
	for i, m := range picked {
		if i == 0 || m.Type != picked[i-1].Type {
			d.Change.Requests = append(d.Change.Requests, l.newRequest(d, m.Type, m.Price))
		}
		r := &d.Change.Requests[len(d.Change.Requests)-1]
		r.Machines = append(r.Machines, m.Machine)
	}
	if len(picked) > 0 && d.Empty() {
		d.Note("%d queued machines asked for", len(picked))
	}
}

// awaitsFirstPlan reports whether a cluster that has asked the cloud for nothing still has pools to plan. A cloud limits its
// launches, and the models that happened to be planned first would otherwise take them all.
func (l *leader) awaitsFirstPlan(d *store.Draft) bool {
	askedNothing := len(d.Base.Requests) == 0 && d.Base.InStage(store.Requested) == d.Base.MachineCount()
	stillPlanning := l.hurried || l.deferred
	return askedNothing && stillPlanning && l.env.Now() < l.gathered+firstPlanWithin
}

// newRequest returns a request, as yet without machines, for those of a type at a price.
func (l *leader) newRequest(d *store.Draft, machineType string, price catalog.Money) provider.Request {
	version, t := d.Change.Base+1, d.Settings().Catalog.Find(machineType)
	r := provider.Request{
		// The random part keeps a cluster that has lost versions from repeating their tokens.
		Token:   fmt.Sprintf("%s-%d-%08x", d.Base.Mark(version), len(d.Change.Requests), l.env.Rand().Uint32()),
		Version: version, Type: store.PlainType(machineType), Runs: d.Settings().Runs(machineType), Spot: t.Preemptible, MaxPrice: price, Membership: d.Membership().Only(""),
	}
	if m, v := d.Settings().VersionOf(machineType); m != nil && !m.Open() {
		r.Membership.Layouts = store.UnderEachName(m, v.Version, store.LayoutOf(d.Membership(), m, v))
	}
	r.Membership.Version = cmp.Or(r.Membership.Version, version) // which is 0 if the draft changes it
	if l.ledger.Terms().ByInstanceType {
		r.InstanceTypes, r.Zone = t.InstanceTypes, t.Zone
		// Such a cloud passes on only the first few addresses, so those of the dispatchers that report go first.
		silent := func(x config.Dispatcher) int { return sets.OneIf(!l.presence.Reporting(x.Name, l.env.Now())) }
		r.Membership.Dispatchers = slices.SortedStableFunc(slices.Values(r.Membership.Dispatchers), func(x, y config.Dispatcher) int { return silent(x) - silent(y) })
	}
	return r
}
