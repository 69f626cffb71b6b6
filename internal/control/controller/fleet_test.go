package controller

import (
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/cloud"
	"larkspur/lab/virtual"
)

// fakeFleet is what controllers can see of dispatchers and workers. Each dispatcher has a real uplink, and reports the
// running machines that prefer it among those that they can reach.
type fakeFleet struct {
	world       *virtual.World
	dispatchers []*standIn
	running     map[string]cloud.Machine
	own         map[string]bool
	real        map[string]bool // they run a real model
	frozen      map[string]bool
	ailments    map[string]func(*config.Machine) // changes to the reports of some machines, which every summary lists
	notices     map[string]time.Duration         // when they end
	holdings    map[string]wire.Holdings         // of the shared machines
	unloadable  string                           // a version of which no new copy finishes loading
	// undrained names the machines that were killed while a dispatcher was still sending them batches.
	undrained []string

	// The traffic, spread evenly, and each type's speed.
	qps      func(now time.Duration) float64
	size     int
	deadline time.Duration
	speeds   map[string]float64
	parked   map[string]int   // for each machine that serves
	odd      []config.Offered // added to each summary
	refusing bool
	answered int                                   // the queries that a summary has for each part of a listed version's weight
	edit     func(*config.Summary)                 // nil for none
	delay    func(dispatcher string) catalog.Delay // nil for none
}

type standIn struct {
	*fakeFleet
	name, zone  string
	node        *virtual.Node
	uplink      *uplink.Link
	snapshot    *config.Snapshot
	reported    map[string]config.MachineState
	types       map[string]string // under which it has reported machines
	unreachable bool              // by workers
}

func newFakeFleet(w *virtual.World, dispatchers int) *fakeFleet {
	f := &fakeFleet{
		world: w, running: map[string]cloud.Machine{}, own: map[string]bool{}, frozen: map[string]bool{},
		real: map[string]bool{}, notices: map[string]time.Duration{}, holdings: map[string]wire.Holdings{},
		qps: func(time.Duration) float64 { return 0 }, size: 100, deadline: 100 * time.Millisecond, answered: 1,
	}
	for range dispatchers {
		f.addDispatcher()
	}
	return f
}

func (f *fakeFleet) addDispatcher() {
	d := &standIn{fakeFleet: f, name: fmt.Sprint("d", len(f.dispatchers)), types: map[string]string{}}
	f.dispatchers = append(f.dispatchers, d)
	d.boot()
}

func (d *standIn) boot() {
	d.node, d.snapshot, d.reported = d.world.Start(node.Peer{Role: node.Dispatcher, Name: d.name}), nil, nil
	if _, err := d.node.Listen(d.name, func(node.Conn) node.Handler { return d }); err != nil {
		panic(err)
	}
	d.uplink = uplink.New(d.node, uplink.Options{
		Controllers: peers, Self: config.Dispatcher{Name: d.name, Addr: d.name, Zone: d.zone},
		OnSnapshot: func(v *config.Snapshot) { d.snapshot = v }, Summarize: d.summarize, OnOrders: d.obey,
	})
}

func (*standIn) Opened(node.Conn)        {}
func (*standIn) Closed(node.Conn, error) {}

func (d *standIn) Frame(c node.Conn, _ byte, body []byte) {
	if err := d.uplink.ServeRelay(c, body); err != nil {
		panic(err)
	}
}

func (f *fakeFleet) Start(m cloud.Machine)                { f.running[m.Name] = m }
func (f *fakeFleet) Warn(name string, left time.Duration) { f.notices[name] = f.world.Now() + left }

// startOwn starts a machine of the operator's.
func (f *fakeFleet) startOwn(name string, t catalog.Type, realModel bool) {
	f.running[name] = cloud.Machine{Name: name, Type: t, Seat: len(f.own)}
	f.own[name], f.real[name] = true, realModel
}

func (f *fakeFleet) Kill(name string) {
	if slices.ContainsFunc(f.dispatchers, func(d *standIn) bool { return d.reported[name] == config.Serving }) {
		f.undrained = append(f.undrained, name)
	}
	delete(f.running, name)
}

// holder names the dispatcher that a machine is at, if any.
func (d *standIn) holder(name string) string {
	m, running := d.running[name]
	if !running {
		return ""
	}
	for _, choice := range d.snapshot.Membership.For(runs(m).String()).Preference(m.Type.Name, m.Seat) {
		other := d.dispatchers[slices.IndexFunc(d.dispatchers, func(x *standIn) bool { return x.name == choice.Name })]
		if other.node.Alive() && !other.unreachable && !other.uplink.Isolated() {
			return other.name
		}
	}
	return ""
}

func runs(m cloud.Machine) catalog.ModelID {
	if m.Runs == nil {
		return catalog.FirstModel
	}
	return m.Runs.ModelID
}

// typeOf returns the type under which a dispatcher reports a machine, and whether it takes the machine at all.
func (d *standIn) typeOf(m cloud.Machine) (name string, listed bool) {
	for _, model := range d.snapshot.Models {
		for _, v := range model.Versions {
			if runs(m) == (catalog.ModelID{Model: model.Name, Version: v.Version}) {
				return catalog.Tagged(m.Type.Name, v.Tag), true
			}
		}
	}
	return m.Type.Name, d.snapshot.Models[0].Open() || runs(m) == catalog.SharedModels
}

func (d *standIn) summarize(full bool) config.Summary {
	s := config.Summary{Version: d.snapshot.Version, Span: uplink.SummaryEvery}
	states := map[string]config.MachineState{}
	for _, name := range sets.Sorted(d.running) {
		m := d.running[name]
		machineType, listed := d.typeOf(m)
		switch {
		case d.holder(name) != d.name:
			continue
		case !listed:
			s.Unlisted = append(s.Unlisted, runs(m))
			continue
		case slices.Contains(d.snapshot.Draining, name) || d.real[name] != d.snapshot.RealModel || (d.real[name] && d.snapshot.Models[0].Unnamed):
			states[name] = config.Drained
		case d.frozen[name]:
			states[name] = config.Silent
		default:
			states[name] = config.Serving
		}
		d.types[name] = machineType
		report := config.Machine{Name: name, Type: machineType, Own: d.own[name], State: states[name]}
		report.Model = wire.Model{Name: runs(m).Model, Version: runs(m).Version, Real: d.real[name]}
		report.Shared = runs(m) == catalog.SharedModels
		if report.Shared {
			s.Holdings = append(s.Holdings, config.Holdings{Machine: name, Holdings: d.holdings[name]})
		}
		if end, warned := d.notices[name]; warned {
			report.Notice = max(1, end-d.world.Now())
		}
		if ail := d.ailments[name]; ail != nil {
			ail(&report)
		}
		if full || states[name] != d.reported[name] || d.ailments[name] != nil || report.Notice > 0 {
			s.Machines = append(s.Machines, report)
		}
	}
	for _, name := range sets.Sorted(d.reported) {
		if states[name] == "" && !full {
			s.Machines = append(s.Machines, config.Machine{Name: name, Type: d.types[name], State: config.Gone})
		}
	}
	d.reported = states
	for _, name := range sets.Sorted(d.speeds) {
		s.Types = append(s.Types, config.Usage{Type: name, Machines: 1, Speed: d.speeds[name], Parked: d.parked[name]})
	}
	if n := uint64(d.qps(d.world.Now()) * s.Span.Seconds() / float64(len(d.dispatchers))); n > 0 {
		s.Offered = []config.Offered{{Deadline: d.deadline, Queries: n, Products: n * uint64(d.size)}}
	}
	s.Offered = append(s.Offered, d.odd...)
	if d.delay != nil {
		s.Delay = d.delay(d.name)
	}
	for _, m := range d.snapshot.Models {
		for _, v := range m.Versions {
			if n := uint64(v.Weight * d.answered); n > 0 {
				s.Versions = append(s.Versions, config.VersionUsage{ModelID: catalog.ModelID{Model: m.Name, Version: v.Version}, Queries: n, InTime: n})
			}
		}
	}
	if d.edit != nil {
		d.edit(&s)
	}
	if d.refusing {
		s.Outcomes[wire.Predicted], s.Outcomes[wire.Overloaded] = 100, 100
	}
	return s
}
