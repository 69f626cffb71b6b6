package worker_test

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/lab/machine"
	"larkspur/lab/virtual"
)

// named resolves "service", as a name in DNS would.
type named struct {
	node.Env
	addr string
}

func (e *named) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	if addr == "service" {
		addr = e.addr
	}
	return e.Env.Dial(addr, role, h)
}

func TestAWorkerFindsItsDispatcherAgainByTheNameThatItWasGiven(t *testing.T) {
	for _, lose := range []func(*virtual.Node){(*virtual.Node).Kill, (*virtual.Node).Pause} { // the old address refuses, or hangs
		c := newCluster(t, 1)
		c.node.Kill()
		env := &named{c.Start(c.node.Self()), c.d[0].Addr}
		seeds := config.Membership{Dispatchers: []config.Dispatcher{{Name: "service", Addr: "service"}}}
		c.machine = machine.New(env, machine.Spec{Name: "m", Type: box, Membership: seeds})
		c.RunFor(time.Second)
		c.expectAt(t, 0)
		lose(c.d[0].Node)
		c.RunFor(5 * time.Second)
		moved := config.Dispatcher{Name: c.d[0].Name, Addr: "elsewhere:1"}
		c.membership, env.addr = config.Membership{Version: 2, Dispatchers: []config.Dispatcher{moved}}, moved.Addr
		c.d[0] = c.startDispatcher(t, moved)
		c.RunFor(4 * time.Second)
		c.expectAt(t, 0)
	}
}
