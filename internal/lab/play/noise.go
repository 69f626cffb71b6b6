package play

import (
	"math/rand/v2"
	"slices"

	"larkspur/internal/lab/noise"
	"larkspur/internal/lab/record"
	"larkspur/internal/lab/scenario"
	"larkspur/internal/node"
)

// servingRoles are those of every process but the load generators.
var servingRoles = []node.Role{node.Dispatcher, node.Registrar, node.Controller, node.Cloud, node.Worker}

func (p *Player) noise(e *scenario.Noise, draw *rand.Rand) {
	rule := &noise.Rule{Seed: draw.Uint64(), From: p.env.Now(), Delay: e.Delay, Stalls: e.Stalls}
	victims := p.victims(e.Victims, draw)
	f := p.note(record.Fault{Kind: "noise"}, victims)
	if e.Role == "" {
		f.Role = ""
	}
	if e.Everywhere() {
		f.Nodes = nil
	} else {
		rule.Victims = map[string]bool{}
		for _, v := range victims {
			rule.Victims[v.Name] = true
		}
	}
	p.setNoise(append(slices.Clone(p.rules), rule))
	if e.For != nil {
		p.after(*e.For, func() {
			p.setNoise(slices.DeleteFunc(slices.Clone(p.rules), func(r *noise.Rule) bool { return r == rule }))
			f.Until = p.env.Now()
		})
	}
}

func (p *Player) setNoise(rules noise.Rules) {
	p.rules = rules
	p.stage.SetNoise(rules)
}
