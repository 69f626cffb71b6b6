package controller

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/observe"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/store"
)

// dispatchersRating returns the queries a second that the dispatchers which still report are rated for.
func (l *leader) dispatchersRating(d *store.Draft) float64 {
	layout, relay := plan.Layout{Dispatchers: max(1, len(l.reporting(d))), Cells: d.Membership().Cells}, l.measuredRelay(d)
	return overModels(d.Settings(), func(c *catalog.Catalog, w *catalog.Workload) float64 { return relay.Rating(layout, c, w) })
}

// reporting names the dispatchers that still report.
func (l *leader) reporting(d *store.Draft) (names []string) {
	for _, member := range d.Membership().Dispatchers {
		if l.presence.StillReports(member.Name, l.env.Now()) {
			names = append(names, member.Name)
		}
	}
	return names
}

// followDispatchers takes what each dispatcher has measured of itself.
func (l *leader) followDispatchers(d *store.Draft, loads map[string]observe.DispatcherLoad) {
	l.gauges.dispatchers.Observe(l.reporting(d), loads, d.Settings().Protocol, overModels(d.Settings(), assumedRelay(d).Capacity))
}

// measuredRelay is assumedRelay at the speeds that the dispatchers have measured.
func (l *leader) measuredRelay(d *store.Draft) plan.Relay {
	relay := assumedRelay(d)
	relay.Speed, relay.CellSpeed = l.gauges.dispatchers.Speeds(relay.Protocol)
	return relay
}

// assumedRelay returns the planner's starting estimate of the dispatchers. They use TLS unless all of them are on loopback.
func assumedRelay(d *store.Draft) plan.Relay {
	usesTLS := func(member config.Dispatcher) bool {
		addr, err := netip.ParseAddrPort(member.Addr)
		return err != nil || !addr.Addr().IsLoopback()
	}
	members, rating := d.Membership().Dispatchers, cmp.Or(d.Change.Rating, &d.Base.Rating)
	relay := plan.Relay{Protocol: d.Settings().Protocol, Plaintext: len(members) > 0 && !slices.ContainsFunc(members, usesTLS)}
	var seconds, limit, largest float64
	d.Settings().EachPool(func(_ *store.Model, v *store.ModelVersion) {
		r := rating.Pools[v.Tag]
		seconds, limit = seconds+r.Fanout*r.LimitQPS, limit+r.LimitQPS
		if r.LimitQPS > largest {
			largest, relay.Light = r.LimitQPS, r.Light
		}
	})
	relay.Fanout = seconds / cmp.Or(limit, 1)
	if relay.Light.Cells > 0 { // the other pools' machines may be in those cells
		relay.Light.QPS += (limit - largest) / float64(relay.Light.Cells)
	}
	return relay
}

// Cores returns the cores that each process needs at the machines' rating. Unless this controller leads, it has no measurement, and
// gives the starting estimate.
func (c *Controller) Cores() plan.Cores {
	d, s := store.NewDraft(&c.state.Config), &c.state.Settings
	if len(s.Workload.Classes) == 0 {
		return plan.Cores{} // nothing has been saved yet
	}
	relay, used := assumedRelay(d), 0.0
	if l := c.leader; l != nil {
		relay, used = l.measuredRelay(d), l.gauges.dispatchers.MostCores()
	}
	return relay.Cores(&s.Catalog, &s.Workload, len(d.Membership().Dispatchers), c.state.Rating.OfMachines()).AtLeast(used)
}

// overModels returns a rate of the dispatchers', for the models' queries in the mix of their demands. Each model's queries
// take the time that its own sizes and bytes do.
func overModels(s *store.Settings, rate func(*catalog.Catalog, *catalog.Workload) float64) float64 {
	var queries, seconds float64
	for i := range s.Models {
		m := &s.Models[i]
		if t := s.TrafficOf(m); t.DemandQPS > 0 {
			queries += t.DemandQPS
			seconds += t.DemandQPS / rate(&catalog.Catalog{Features: m.FeaturesOf(m.Heaviest()), Bytes: m.Bytes, DispatcherNetwork: s.Catalog.DispatcherNetwork}, &t.Workload)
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
	if room := l.room() * d.Settings().CallsPerQuery(); room < min(r.QPS, dispatchersQPS) {
		r.QPS, r.MachinesQPS, r.RegistrarsQPS = room, r.QPS, l.room()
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
