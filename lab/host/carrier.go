package host

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/machine"
	"larkspur/lab/proc"
)

// carrier runs the workers that the cloud places on this host. They carry on while the cloud is away.
type carrier struct {
	agent *Agent
	Carry
	tether   *tether
	joined   bool
	left     func() // set while it waits to leave
	machines map[string]*carried
	packs    []*pack
	lastPack int
	perCore  int               // workers
	early    map[string]*child // processes whose machines are still booting
}

// These are numbers of workers for each core. Past few, workers don't preempt other processes as they wake. Past crowd,
// they run at idle priority. Fewer than few can't hold up a dispatcher, and a lower priority would only let whatever else
// the host is doing starve them.
const few, crowd = 4, 32

// earlyGracePeriod is how long past its boot time a process waits for a machine that may have been released.
const earlyGracePeriod = 10 * time.Second

// carried is a machine that the cloud has booted and not ended. Its worker may be dead.
type carried struct {
	spec *machine.Spec
	end  time.Duration // of its notice, or Never
	pack *pack         // nil unless it is running in one
}

func newCarrier(a *Agent, carry Carry) *carrier {
	c := &carrier{agent: a, Carry: carry, machines: map[string]*carried{}, early: map[string]*child{}}
	c.tether = &tether{env: a.env, addr: carry.Cloud, role: node.Cloud, frame: c.frame, lost: c.mayGo, opened: func(conn node.Conn) {
		node.SendJSON(conn, kindJoin, joining{a.session, carry.Cores, a.opts.Zone, slices.Collect(maps.Keys(c.machines))})
	}}
	c.tether.start()
	return c
}

// leave asks the cloud to have the machines replaced. It calls done when they are, or can't be.
func (c *carrier) leave(done func()) {
	c.left = done
	if !c.tether.open {
		c.mayGo(nil)
		return
	}
	c.tether.conn.Reserve(kindLeaving, 0, 0)
}

func (c *carrier) mayGo(error) {
	if done := c.left; done != nil {
		c.left = nil
		done()
	}
}

func (c *carrier) frame(kind byte, body []byte) {
	if kind == kindMayGo {
		c.mayGo(nil)
		return
	}
	var orders []machine.Order
	if kind != kindOrders || json.Unmarshal(body, &orders) != nil {
		c.agent.env.Log().Warn("bad frame from the cloud", "kind", kind)
		return
	}
	if !c.joined {
		c.joined = true
		c.agent.env.Log().Info("joined the cloud", "addr", c.Cloud, "cores", c.Cores)
		c.agent.tell(Event{Carrying: true})
	}
	booting := 0
	for _, o := range orders {
		if o.Boot != nil {
			booting++
		}
	}
	c.perCore = (len(c.machines) + booting + runtime.NumCPU() - 1) / runtime.NumCPU()
	for _, o := range orders {
		switch m := c.machines[o.Machine]; {
		case o.Boot != nil && m == nil:
			c.machines[o.Machine] = &carried{spec: o.Boot, end: node.Never}
			c.boot(o.Machine, false)
		case o.BootsIn > 0 && c.Pack <= 1:
			c.startEarly(o.Machine, o.BootsIn)
		case o.Kill && m != nil:
			c.end(o.Machine)
			delete(c.machines, o.Machine)
			delete(c.agent.named, o.Machine)
		case o.Warn != nil && m != nil:
			m.end = c.agent.env.Now() + *o.Warn
			c.warn(m)
		}
	}
}

// end stops a machine that the cloud has ended, perhaps with hundreds of others.
func (c *carrier) end(name string) {
	if p := c.agent.named[name]; c.agent.running[p] {
		c.agent.halt(p)
	} else {
		c.act(Act{Node: name, Signal: Kill})
	}
}

// startEarly starts a machine's process at some time during its boot. Real machines boot on their own processors, but
// here fifty that started together starved the host's other workers for a second.
func (c *carrier) startEarly(name string, bootsIn time.Duration) {
	env := c.agent.env
	booted := env.Now() + bootsIn
	env.NewTimer(func() {
		if c.agent.carrier != c || c.machines[name] != nil {
			return
		}
		p := c.spawn(node.Peer{Role: node.Worker, Name: name}, "--rented", false)
		c.early[name], p.onExit = p, func(string) {
			if c.early[name] == p {
				delete(c.early, name)
				delete(c.agent.named, name)
			}
		}
		env.NewTimer(func() {
			if c.early[name] == p {
				p.signal(Kill)
			}
		}).Set(booted + earlyGracePeriod)
	}).Set(env.Now() + time.Duration(0.9*env.Rand().Float64()*float64(bootsIn)))
}

// boot starts a machine's worker, and reports whether the cloud still has that machine.
// One that announces itself says when it serves, which takes a second pipe.
func (c *carrier) boot(name string, announce bool) bool {
	m, worker := c.machines[name], node.Peer{Role: node.Worker, Name: name}
	if m == nil {
		return false
	}
	early := c.early[name]
	delete(c.early, name)
	switch {
	case c.mayPack(m.spec):
		m.pack = c.roomyPack(m.spec)
		m.pack.machines[name] = m.spec
		m.pack.send(machine.Order{Machine: name, Boot: m.spec})
	case early != nil && !early.asked:
		early.onExit = nil
		early.send(machine.Order{Boot: m.spec})
	default:
		c.spawn(worker, "--rented", announce).send(machine.Order{Boot: m.spec})
	}
	c.agent.tell(Event{Node: worker, Started: true, Type: m.spec.Type.Name})
	c.warn(m)
	return true
}

func (c *carrier) spawn(n node.Peer, arg string, announce bool) *child {
	// With a thread and a heap cache for each core, thousands of workers would use up the process IDs and the memory.
	spec := proc.Spec{Args: []string{"worker", arg}, Env: []string{"GOMAXPROCS=1"}}
	switch {
	case slices.Equal(c.agent.opts.Roles, []node.Role{node.Worker}): // there is no one to give way to
	case c.perCore > crowd:
		spec.Args = append(spec.Args, "--yield=always")
	case c.perCore > few:
		spec.Args = append(spec.Args, "--yield=waking")
	}
	if announce {
		spec.Args, spec.Line = append(spec.Args, "--announce"), c.agent.relay(n)
	}
	if c.agent.folder != "" {
		spec.Log = filepath.Join(c.agent.folder, "workers.log")
	}
	return c.agent.spawn(n, spec)
}

func (c *carrier) warn(m *carried) {
	if m.end != node.Never {
		line, _ := json.Marshal(machine.Order{Machine: m.spec.Name, Warn: new(max(m.end-c.agent.env.Now(), 0))})
		c.act(Act{Node: m.spec.Name, Line: line})
	}
}
