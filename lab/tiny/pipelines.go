package tiny

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/lab/machine"
)

// listPipelines makes the snapshot list the pipelines, and version 1 of each model that they use.
func (c *Cluster) listPipelines() {
	s := &c.snapshot
	list := func(name string) {
		if name == "" || (&config.Routes{Models: s.Models}).Model(name) != nil {
			return
		}
		versions := []config.ModelVersion{{Version: "1", Tag: name + "/1", Weight: config.WholeWeight}}
		if name == c.opts.Halved {
			versions[0].Weight /= 2
			versions = append(versions, config.ModelVersion{Version: "2", Tag: name + "/2", Weight: versions[0].Weight})
		}
		s.Models = append(s.Models, config.Model{Name: name, Deadline: s.Workload.ShortestDeadline(), Workload: &s.Workload, Versions: versions})
		for _, v := range versions {
			s.Catalog.SetTypes(v.Tag, []catalog.Type{c.typeFor(name)})
		}
	}
	for _, p := range c.opts.Pipelines {
		for _, stage := range p.Stages {
			list(stage.Model)
		}
		list(p.Fallback)
		p.Deadline = s.Workload.ShortestDeadline()
		p.Divide(&s.Workload, func(model string) []catalog.Type { return []catalog.Type{c.typeFor(model)} })
		s.Pipelines = append(s.Pipelines, p)
	}
}

func (c *Cluster) typeFor(model string) catalog.Type {
	t := c.opts.server()
	if curve := c.opts.Curves[model]; curve != nil {
		t.Curve = curve
	}
	return t
}

// AddMachine starts a simulated machine for one of the Pipelines' models. It returns once that is attached, with its dispatcher's name.
func (c *Cluster) AddMachine(model string, seat int) (n Node, dispatcher string) {
	var m *machine.Machine
	c.servers++
	n = c.startAnywhere(node.Worker, c.servers, func(loop node.Env) {
		runs := catalog.ModelID{Model: model, Version: "1"}
		m = machine.New(loop, machine.Spec{Name: loop.Self().Name, Type: c.typeFor(model), Seat: seat, Membership: c.snapshot.Membership, Runs: runs})
	})
	n.await(c.t, "it is attached", func() bool {
		dispatcher = m.Dispatcher()
		return dispatcher != ""
	})
	return n, dispatcher
}
