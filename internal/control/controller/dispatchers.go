package controller

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/store"
)

// dispatchersRating returns the queries a second that the dispatchers which still report are rated for.
func (l *leader) dispatchersRating(d *store.Draft) float64 {
	reporting := 0
	for _, member := range d.Membership().Dispatchers {
		reporting += sets.OneIf(l.presence.StillReports(member.Name, l.env.Now()))
	}
	s, layout := d.Settings(), plan.Layout{Dispatchers: max(1, reporting), Cells: d.Membership().Cells}
	relay := relayOf(d)
	relay.Speed = l.gauges.dispatchers.Speed(s.Protocol)
	return overModels(s, func(c *catalog.Catalog, w *catalog.Workload) float64 { return relay.Rating(layout, c, w) })
}

// relayOf returns what is assumed of the dispatchers. They use TLS unless all of them are on loopback.
func relayOf(d *store.Draft) plan.Relay {
	usesTLS := func(member config.Dispatcher) bool {
		addr, err := netip.ParseAddrPort(member.Addr)
		return err != nil || !addr.Addr().IsLoopback()
	}
	members := d.Membership().Dispatchers
	return plan.Relay{Protocol: d.Settings().Protocol, Plaintext: len(members) > 0 && !slices.ContainsFunc(members, usesTLS)}
}

// overModels returns a rate of the dispatchers', for the models' queries in the mix of their demands. Each model's queries
// take the time that its own sizes and bytes do.
func overModels(s *store.Settings, rate func(*catalog.Catalog, *catalog.Workload) float64) float64 {
	var queries, seconds float64
	for i := range s.Models {
		m := &s.Models[i]
		if t := s.TrafficOf(m); t.DemandQPS > 0 {
			queries += t.DemandQPS
			seconds += t.DemandQPS / rate(&catalog.Catalog{Features: m.Features, Bytes: m.Bytes, DispatcherNetwork: s.Catalog.DispatcherNetwork}, &t.Workload)
		}
	}
	if len(s.Models) <= 1 || queries == 0 {
		return rate(&s.Catalog, &s.Workload)
	}
	return math.Floor(queries / seconds)
}

// limitToDispatchers makes a draft's rating the least of its machines', its dispatchers' and the registrars' room.
func (l *leader) limitToDispatchers(d *store.Draft, dispatchersQPS float64) {
	r, was := *cmp.Or(d.Change.Rating, &d.Base.Rating), &d.Base.Rating
	if d.Change.Rating == nil && !l.presence.Informed(l.env.Now()) {
		return // the previous leader knew more
	}
	r.QPS, r.MachinesQPS, r.RegistrarsQPS = r.OfMachines(), 0, 0
	if room := l.room(); room < min(r.QPS, dispatchersQPS) {
		r.QPS, r.MachinesQPS, r.RegistrarsQPS = room, r.QPS, room
	} else if dispatchersQPS < r.QPS {
		r.QPS, r.MachinesQPS = dispatchersQPS, r.QPS
	}
	switch {
	case r.RegistrarsQPS > 0 && r.QPS != was.QPS:
		d.Note("the registrars' memory limits the rating to %.0f queries a second", r.QPS)
	case r.RegistrarsQPS == 0 && was.RegistrarsQPS > 0:
		d.Note("the registrars no longer limit the rating")
	case r.MachinesQPS > 0 && r.QPS != was.QPS:
		d.Note("the dispatchers limit the rating to %.0f queries a second by %v", r.QPS, d.Settings().Protocol)
	case r.MachinesQPS == 0 && was.MachinesQPS > 0:
		d.Note("the dispatchers no longer limit the rating")
	case d.Change.Rating == nil:
		return
	}
	d.Change.Rating = &r
}
