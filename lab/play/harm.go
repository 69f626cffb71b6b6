package play

import (
	"slices"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// harm is the lasting faults on one node. They may overlap, and each must end alone.
type harm struct {
	pauses    []*record.Fault
	slows     []*record.Fault // of a worker's model
	slowHosts []*record.Fault
	cuts      cut.Set
}

func (p *Player) harmOf(n node.Peer) *harm {
	if p.harms[n] == nil {
		p.harms[n] = &harm{}
	}
	return p.harms[n]
}

// slowness multiplies the factors of slowdowns.
func slowness(faults []*record.Fault) float64 {
	factor := 1.0
	for _, f := range faults {
		factor *= f.Factor
	}
	return factor
}

func without(faults []*record.Fault, f *record.Fault) []*record.Fault {
	return slices.DeleteFunc(faults, func(g *record.Fault) bool { return g == f })
}

func (p *Player) pause(e *scenario.Pause, victims []node.Peer) {
	f := p.note(record.Fault{Kind: record.Pause}, victims)
	for _, v := range victims {
		h := p.harmOf(v)
		h.pauses = append(h.pauses, f)
		p.stage.Pause(v)
	}
	p.after(e.For, func() {
		for _, v := range victims {
			h := p.harmOf(v)
			h.pauses = without(h.pauses, f)
			if len(h.pauses) == 0 {
				p.stage.Resume(v)
			}
		}
		f.Until = p.env.Now()
	})
}

func (p *Player) slow(e *scenario.Slow, victims []node.Peer) {
	f := p.note(record.Fault{Kind: record.Slow, Factor: e.Factor}, victims)
	for _, v := range victims {
		h := p.harmOf(v)
		h.slows = append(h.slows, f)
		p.stage.Slow(v.Name, slowness(h.slows))
	}
	p.after(e.For, func() {
		for _, v := range victims {
			h := p.harmOf(v)
			h.slows = without(h.slows, f)
			p.stage.Slow(v.Name, slowness(h.slows))
		}
		f.Until = p.env.Now()
	})
}

func (p *Player) partition(e *scenario.Partition, victims []node.Peer, id int) {
	rule := cut.Rule{ID: id}
	var from []node.Role
	for _, role := range e.From {
		if role == scenario.Leader {
			rule.Peers, from = p.alive(role, ""), append(from, node.Controller)
		} else {
			rule.Roles, from = append(rule.Roles, role), append(from, role)
		}
	}
	if e.Role != node.Worker { // workers never talk to each other, and there may be thousands
		rule.Except = victims
	}
	f := p.note(record.Fault{Kind: record.Partition, From: from}, victims)
	if slices.Contains(e.From, scenario.Leader) && !slices.Contains(e.From, node.Controller) {
		f.Leader = p.leader
	}
	for _, v := range victims {
		p.cut(v, rule)
	}
	p.after(e.For, func() {
		for _, v := range victims {
			p.heal(v, id)
		}
		f.Until = p.env.Now()
	})
}

func (p *Player) cut(n node.Peer, rule cut.Rule) {
	h := p.harmOf(n)
	h.cuts = append(h.cuts, rule)
	p.stage.Cut(n, rule)
}

func (p *Player) heal(n node.Peer, rule int) {
	h := p.harmOf(n)
	h.cuts = h.cuts.Without(rule)
	p.stage.Heal(n, rule)
}

// ended forgets what died with a node's process.
func (p *Player) ended(n node.Peer) {
	p.harmOf(n).pauses = nil
	if n.Role == node.Controller {
		p.Leads(n.Name, 0, false)
	}
}

// revive starts a node again. Cuts and slowdowns belong to its machine, so they still hold.
func (p *Player) revive(n node.Peer, disk scenario.Disk, done func()) {
	p.replacements.reviving[n] = append(p.replacements.reviving[n], done)
	p.stage.Revive(n, disk, func() { p.replacements.revived(n) })
	if p.replacements.hasLeft(n) {
		p.replacements.revived(n)
	}
	h := p.harmOf(n)
	for _, rule := range h.cuts {
		p.stage.Cut(n, rule)
	}
	if len(h.slows) > 0 {
		p.stage.Slow(n.Name, slowness(h.slows))
	}
	p.setHostSpeed(n)
}
