package play

import (
	"larkspur/internal/base/node"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// HostSlower is a Stage that can slow a node's processor. On any other, slow_host events are left out, and excuse nothing.
type HostSlower interface {
	// SlowHost makes the node's own code take factor times as long from now on. A factor of 1 ends that.
	SlowHost(n node.Peer, factor float64)
}

func (p *Player) slowHost(e *scenario.SlowHost, victims []node.Peer) {
	if _, can := p.stage.(HostSlower); !can {
		p.Say("slow_host: left out, since only the simulator can slow a processor")
		return
	}
	f := p.note(record.Fault{Kind: record.SlowHost, Factor: e.Factor}, victims)
	for _, v := range victims {
		h := p.harmOf(v)
		h.slowHosts = append(h.slowHosts, f)
		p.setHostSpeed(v)
	}
	p.after(e.For, func() {
		for _, v := range victims {
			h := p.harmOf(v)
			h.slowHosts = without(h.slowHosts, f)
			p.setHostSpeed(v)
		}
		f.Until = p.env.Now()
	})
}

func (p *Player) setHostSpeed(n node.Peer) {
	if stage, can := p.stage.(HostSlower); can {
		stage.SlowHost(n, slowness(p.harmOf(n).slowHosts))
	}
}
