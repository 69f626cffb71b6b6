package sim

import (
	"slices"

	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
)

func (s *stage) StartSuccessor(old, next node.Peer, done func(oldAddr, newAddr string)) {
	boot := s.registrarHost()
	if c := s.controllers[old.Name]; c != nil {
		host := &controllerHost{stage: s, peers: slices.Clone(c.peers), index: c.index, disk: &consensus.MemoryDisk{}, old: &consensus.MemoryDisk{}}
		host.peers[c.index], s.controllers[next.Name], boot = next.Name, host, host.boot
	}
	s.add(s.processes[old].lane, next, s.processes[old].zone, boot)
	done(old.Name, next.Name)
}

// founds reports whether a process is one of those that start a new cluster.
func (s *stage) founds(p *process) bool { return p.first() && !s.player.Begun() }
