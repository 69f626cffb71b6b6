package sim

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cloud"
	"larkspur/lab/machine"
	"larkspur/lab/scenario"
)

// fleet runs the cloud's machines, and outlives it. It implements cloud.Launcher.
type fleet struct {
	stage    *stage
	machines map[string]*rented
	backends []*machine.Backend // of every worker that was ever started
	zones    zoneMeter
}

// rented is a machine that the cloud has booted and not ended. Its worker may be dead.
type rented struct {
	*machine.Machine
	process   *process
	spec      machine.Spec
	reclaimAt time.Duration // in true time
}

func (r *rented) typeName() string {
	if r == nil {
		return ""
	}
	return r.spec.Type.Name
}

func (r *rented) warn() { r.Warn(r.reclaimAt - r.process.TrueTime()) }

func (f *fleet) Start(m cloud.Machine) {
	s := f.stage
	r := &rented{spec: machine.Spec{Name: m.Name, Type: m.Type, Seat: m.Seat, Membership: m.Membership, Seed: s.opts.Scenario.Seed}, reclaimAt: node.Never}
	f.machines[m.Name] = r
	if m.Runs != nil {
		r.spec.Runs = m.Runs.ModelID
		r.spec.Loading, r.spec.Preloaded = machine.Loading(s.opts.Scenario.Loading()), m.First
	}
	s.add(pick(s.lanes.workers, m.Seat), node.Peer{Role: node.Worker, Name: m.Name}, m.Type.Zone, func(p *process, _ scenario.Disk) error {
		r.process, r.Machine = p, machine.New(p.Node, r.spec)
		r.spec.Preloaded = false // a worker that restarts loads its models again
		p.stop, f.backends = r.Stop, append(f.backends, r.Backend)
		f.zones.watch(s, r)
		if r.reclaimAt != node.Never {
			r.warn()
		}
		when(p.Node, func() bool { return r.Dispatcher() != "" }, func() { s.becomeReady(p) })
		return nil
	})
}

func (f *fleet) Warn(name string, left time.Duration) {
	if r, world := f.machines[name], f.stage.world; r != nil {
		r.reclaimAt = world.Now() + left
		r.process.Post(r.warn)
	}
}

func (f *fleet) Kill(name string) {
	if r, peer := f.machines[name], (node.Peer{Role: node.Worker, Name: name}); r != nil {
		f.stage.Kill(peer)
		f.stage.tell(&r.process.onReady) // it never will be
		delete(f.machines, name)
		delete(f.stage.processes, peer)
	}
}

func (f *fleet) batches() (n uint64) {
	for _, b := range f.backends {
		n += b.Batches()
	}
	return n
}

func (s *stage) Slow(worker string, factor float64) {
	if r := s.fleet.machines[worker]; r != nil {
		r.Slow(factor)
	}
}
