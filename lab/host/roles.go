package host

import (
	"encoding/json"
	"fmt"
	"net"
	"runtime"
	"strconv"
	"strings"

	"larkspur/internal/base/node"
	"larkspur/lab/proc"
)

// Ports is how many addresses a role listens on. The first is for other nodes. A controller's second is for
// operators, and a dispatcher's others are for REST and gRPC.
var Ports = map[node.Role]int{node.Cloud: 1, node.Registrar: 1, node.Controller: 2, node.Dispatcher: 3, node.Client: 0}

func (a *Agent) start(s *Start) error {
	if s.Node.Role == node.Worker && !s.isPlain() {
		if a.carrier == nil || !a.carrier.boot(s.Node.Name, true) {
			return fmt.Errorf("the cloud has no machine %s here", s.Node.Name)
		}
		return nil
	}
	h, err := homeOf(a.folder, s.Node.Name)
	if err != nil {
		return err
	}
	args, err := a.arguments(s, h)
	if err != nil {
		return err
	}
	spec := proc.Spec{Args: args, Log: h.log(), Line: a.relay(s.Node), Prepare: func() error { return h.prepare(s.Disk, s.Cluster.Scenario) }}
	if s.Node.Role == node.Dispatcher && !s.isPlain() && s.Cluster.Scenario.DispatcherCores() > 1 {
		// A gateway, or wide rows, would spread over every core of the host, and the cost counts only those that are planned.
		spec.Env = []string{"GOMAXPROCS=" + strconv.Itoa(min(s.Cluster.Scenario.DispatcherCores(), runtime.GOMAXPROCS(0)))}
	}
	a.spawn(s.Node, spec)
	return nil
}

// relay returns the function that passes a process's lines on to the bench.
func (a *Agent) relay(n node.Peer) func(line []byte) {
	shift := a.shift
	return func(line []byte) {
		if at := Clock(); json.Valid(line) {
			a.env.Post(func() {
				if shift == a.shift {
					a.tell(Event{At: at, Node: n, Line: line})
				}
			})
		}
	}
}

// arguments builds a role's command line. Every value goes after an equals sign, so none can pass for a flag.
func (a *Agent) arguments(s *Start, h home) ([]string, error) {
	ports, known := Ports[s.Node.Role]
	if s.isPlain() {
		ports, known = PlainPorts[s.Node.Role]
	}
	runs := known && a.opts.Runs(s.Node.Role)
	if !runs || len(s.Addrs) != ports || s.Cluster == nil {
		return nil, fmt.Errorf("this agent can't start %s as a %s on %d addresses", s.Node.Name, s.Node.Role, len(s.Addrs))
	}
	listen := make([]string, ports)
	for i, addr := range s.Addrs {
		_, port, err := net.SplitHostPort(addr)
		if err != nil {
			return nil, err
		}
		listen[i] = net.JoinHostPort(a.listenHost(), port)
	}
	c, index := s.Cluster, "--index="+strconv.Itoa(s.Index)
	controllers, scenario := "--controllers="+strings.Join(c.Controllers, ","), "--scenario-json="+h.scenario()
	if s.isPlain() && s.Node.Role != node.Client {
		return c.Plain.arguments(s.Node.Role, listen[0], h), nil
	}
	const simulate = "--simulate" // the scenario's catalog is marked real where none may be
	switch s.Node.Role {
	case node.Cloud:
		return []string{"cloud", "--listen=" + listen[0], "--dir=" + h.disk(), "--scatter=" + strconv.FormatBool(c.Scatter), scenario, simulate}, nil
	case node.Registrar:
		args := []string{"registrar", "--listen=" + listen[0], "--dir=" + h.disk(), "--fresh=" + strconv.FormatBool(s.First)}
		return append(args, c.registrarRoom(s.Addrs[0])...), nil
	case node.Dispatcher:
		return []string{
			"dispatcher", "--listen=" + listen[0], "--http=" + listen[1], "--grpc=" + listen[2], "--advertise=" + a.opts.Advertise, controllers,
			"--zone=" + c.Scenario.ZoneOf(node.Dispatcher, s.Index),
		}, nil
	case node.Client:
		args := []string{
			"loadgen", index, "--of=" + strconv.Itoa(c.Generators), "--dispatchers=" + strings.Join(c.Dispatchers, ","),
			"--by-id=" + strconv.FormatBool(c.ByID), "--rows=" + h.rows(), scenario,
		}
		for name, addr := range c.Gateways {
			args = append(args, "--gateway="+name+"="+addr)
		}
		return args, nil
	}
	return []string{
		"controller", index, controllers, "--listen=" + listen[0], "--admin=" + listen[1], "--dir=" + h.disk(), "--cloud=" + c.Cloud,
		"--registrars=" + strings.Join(c.Registrars, ","), "--new-cluster=" + strconv.FormatBool(s.First), "--policy=" + c.Policy, scenario, simulate,
	}, nil
}

// registrarRoom returns the flags that divide a host's memory among its registrars, and fit their room to the length of the load.
func (c *Cluster) registrarRoom(addr string) []string {
	own, _, _ := net.SplitHostPort(addr)
	sharing := 0
	for _, other := range c.Registrars {
		if host, _, _ := net.SplitHostPort(other); host == own {
			sharing++
		}
	}
	flags := []string{"--sharing=" + strconv.Itoa(sharing)}
	if c.Generators > 0 && len(c.Scenario.Load) > 0 {
		flags = append(flags, "--load-lasts="+c.Scenario.Load.End().String())
	}
	return flags
}
