package host

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/machine"
)

// pack is a process that runs many machines on one thread. They are all in one zone, so they can fall silent together.
type pack struct {
	*child
	zone     string
	machines map[string]*machine.Spec
}

// coresFor estimates what a simulated machine takes of a pack's thread when it works flat out:
//
//	cores = 0.002 + bytes of features a second / 10⁹
//
// The first term is for its batches' reads, writes and timers. See journal/a-lighter-bench.md.
func coresFor(s *machine.Spec) float64 {
	const forBatches, bytesPerCore, featureBytes = 0.002, 1e9, 4
	return forBatches + s.Type.Limit(time.Second, catalog.OneQuery)*float64(featureBytes*s.Features)/bytesPerCore
}

// mayPack reports whether a machine goes into a pack. A pack only simulates.
func (c *Carry) mayPack(s *machine.Spec) bool {
	tooBusy := c.PackCores > 0 && coresFor(s) > c.PackCores
	return c.Pack > 1 && !s.Type.HasServer() && !tooBusy
}

// hasRoom reports whether a pack can take another machine.
func (c *Carry) hasRoom(p *pack, s *machine.Spec) bool {
	if p.paused || p.zone != s.Type.Zone || len(p.machines) >= c.Pack {
		return false
	}
	if c.PackCores == 0 {
		return true
	}
	cores := coresFor(s)
	for _, other := range p.machines {
		cores += coresFor(other)
	}
	return cores <= c.PackCores
}

// roomyPack returns a pack that can take a machine, and starts one if need be.
func (c *carrier) roomyPack(s *machine.Spec) *pack {
	if i := slices.IndexFunc(c.packs, func(p *pack) bool { return c.hasRoom(p, s) }); i >= 0 {
		return c.packs[i]
	}
	c.lastPack++
	process := c.spawn(node.Peer{Role: node.Worker, Name: fmt.Sprintf("pack.%d", c.lastPack)}, "--pack", false)
	p := &pack{process, s.Type.Zone, map[string]*machine.Spec{}}
	p.onExit = func(crash string) {
		c.packs = slices.DeleteFunc(c.packs, func(q *pack) bool { return q == p })
		for name := range p.machines {
			c.unpack(name, crash)
		}
	}
	c.packs = append(c.packs, p)
	return p
}

// act is Agent.act for a machine, which may be in a pack. There it takes orders, and can be killed. It can also be cut off, but only
// for good and with the rest of its zone: the whole pack then stops, with its sockets open, until its last machine has ended.
func (c *carrier) act(act Act) {
	switch p := c.machines[act.Node].pack; {
	case p == nil:
		c.agent.act(act)
	case act.Signal == Kill:
		p.send(machine.Order{Machine: act.Node, Kill: true})
		c.unpack(act.Node, "")
		if p.paused && len(p.machines) == 0 {
			p.signal(Kill)
		}
	case cutsOff(act.Line):
		p.signal(Pause)
	case act.Line != nil:
		p.Send(act.Line)
	}
}

// cutsOff reports whether a line for a control pipe cuts its node off from every peer.
func cutsOff(line []byte) bool {
	var command cut.Command
	return json.Unmarshal(line, &command) == nil && command.Cut != nil && reflect.DeepEqual(*command.Cut, cut.Rule{ID: command.Cut.ID})
}

func (c *carrier) unpack(name, crash string) {
	delete(c.machines[name].pack.machines, name)
	c.machines[name].pack = nil
	c.agent.tell(Event{Node: node.Peer{Role: node.Worker, Name: name}, Exited: true, Crash: crash})
}
