package controller

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/plan"
)

// dispatchersRating returns the queries a second that the dispatchers which still report are rated for.
func (l *leader) dispatchersRating(d *draft) float64 {
	reporting := 0
	for _, member := range d.membership().Dispatchers {
		reporting += count(l.stillReports(member.Name))
	}
	s, layout := d.settings(), plan.Layout{Dispatchers: max(1, reporting), Cells: d.membership().Cells}
	relay := d.relay()
	relay.Speed = l.gauges.dispatchers.Speed(s.Protocol)
	return s.overModels(func(c *catalog.Catalog, w *catalog.Workload) float64 { return relay.Rating(layout, c, w) })
}

// stillReports reports whether a dispatcher counts as working. A leader that is too new to know takes it to be.
func (l *leader) stillReports(dispatcher string) bool {
	c := l.health.cells[dispatcher]
	return !l.health.informed(l.env.Now()) || c != nil && l.health.heard-c.heard < lostAfter
}

// relay returns what is assumed of the dispatchers. They use TLS unless all of them are on loopback.
func (d *draft) relay() plan.Relay {
	usesTLS := func(member config.Dispatcher) bool {
		addr, err := netip.ParseAddrPort(member.Addr)
		return err != nil || !addr.Addr().IsLoopback()
	}
	members := d.membership().Dispatchers
	return plan.Relay{Protocol: d.settings().Protocol, Plaintext: len(members) > 0 && !slices.ContainsFunc(members, usesTLS)}
}

// overModels returns a rate of the dispatchers', for the models' queries in the mix of their demands. Each model's queries
// take the time that its own sizes and bytes do.
func (s *Settings) overModels(rate func(*catalog.Catalog, *catalog.Workload) float64) float64 {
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

// limitToDispatchers makes a draft's rating the lesser of its machines' and its dispatchers'.
func (l *leader) limitToDispatchers(d *draft, dispatchersQPS float64) {
	r, was := *cmp.Or(d.change.Rating, &d.base.Rating), &d.base.Rating
	if d.change.Rating == nil && !l.health.informed(l.env.Now()) {
		return // the previous leader knew more
	}
	r.QPS, r.MachinesQPS = r.OfMachines(), 0
	if dispatchersQPS < r.QPS {
		r.QPS, r.MachinesQPS = dispatchersQPS, r.QPS
	}
	switch {
	case r.MachinesQPS > 0 && r.QPS != was.QPS:
		d.note("the dispatchers limit the rating to %.0f queries a second by %v", r.QPS, d.settings().Protocol)
	case r.MachinesQPS == 0 && was.MachinesQPS > 0:
		d.note("the dispatchers no longer limit the rating")
	case d.change.Rating == nil:
		return
	}
	d.change.Rating = &r
}
