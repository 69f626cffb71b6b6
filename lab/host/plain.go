package host

import (
	"strconv"
	"strings"
	"time"

	"larkspur/internal/base/node"
)

// Plain describes a stack of ordinary parts, to compare larkspur with. A balancer takes each dispatcher's place, and model servers
// the workers'. Only an agent whose binary is tools/plain-stack has those commands.
type Plain struct {
	Servers     []string      `json:"servers"` // their addresses
	ServiceTime time.Duration `json:"service_time"`
	Threads     int           `json:"threads"` // of each balancer
}

// PlainPorts is Ports for a plain stack.
var PlainPorts = map[node.Role]int{node.Worker: 1, node.Dispatcher: 1, node.Client: 0}

func (s *Start) isPlain() bool { return s.Cluster != nil && s.Cluster.Plain != nil }

// arguments builds the command line of a server or a balancer.
func (p *Plain) arguments(role node.Role, listen string, h home) []string {
	common := []string{"--listen=" + listen, "--dir=" + string(h)}
	if role == node.Worker {
		return append([]string{"server", "--service-time=" + p.ServiceTime.String(), "--scenario-json=" + h.scenario()}, common...)
	}
	return append([]string{"balancer", "--servers=" + strings.Join(p.Servers, ","), "--threads=" + strconv.Itoa(p.Threads)}, common...)
}
