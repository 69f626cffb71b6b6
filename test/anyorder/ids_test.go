package anyorder

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/proxy"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/cost"
	"larkspur/lab/virtual"
)

// These are what a cluster has only if it is full: registrars' folders, a proxy, pipelines, timed IDs, and dispatchers that run short of CPU.

const pipelines = `
pipelines:
  - {name: rank, stages: [{model: search}, {model: ads, best: 20, least: 5}], fallback: search, top_k: 4, classes: &small [{name: small, share: 1, deadline: 100ms, sizes: [[30, 1]]}]}
  - {name: strict, stages: [{model: ads}, {model: search, best: 50}, {model: ads, best: 3}], demand_qps: 50, classes: *small}
`

// folder is a registrar's disk.
type folder struct {
	identity, blocks, outlets []byte
	keepsakes                 map[string][]byte
}

func (f *folder) Use(uint64) ([]byte, func() []registrar.File) {
	blocks := f.blocks
	return f.identity, func() []registrar.File {
		return []registrar.File{{Size: int64(len(blocks)), Read: func([]byte) []byte { return blocks }}}
	}
}

func (f *folder) KeepIdentity(identity []byte)             { f.identity = identity }
func (f *folder) Append(block []byte)                      { f.blocks = append(f.blocks, block...) }
func (f *folder) KeepKeepsake(cluster string, data []byte) { f.keepsakes[cluster] = data }
func (f *folder) Keepsake(cluster string) []byte           { return f.keepsakes[cluster] }
func (f *folder) KeepOutlets(list []byte)                  { f.outlets = list }
func (f *folder) Outlets() []byte                          { return f.outlets }
func (*folder) FailedUntil() time.Duration                 { return 0 }
func (*folder) IsCopy() bool                               { return false }

// mount returns a registrar's folder, which may have lost its last blocks.
func (c *cluster) mount(p *process) *folder {
	f := folder{keepsakes: map[string][]byte{}}
	if p.folder != nil {
		f = *p.folder
		f.blocks, f.keepsakes = slices.Clone(f.blocks[:max(len(f.blocks)-pick(c.draw, 0, 0, 0, 1000), 0)]), maps.Clone(f.keepsakes)
	}
	p.folder = &f
	return p.folder
}

// loseFolders restarts most registrars, or all, without their folders. The operator gives the word soon after, which is true.
func (c *cluster) loseFolders() {
	spared := pick(c.draw, "", "r0", "r1")
	for _, p := range c.processes {
		if self := p.Self(); self.Role == node.Registrar && self.Name != spared {
			p.Kill()
			p.folder = nil
			c.start(p, self)
		}
	}
	c.lost = c.Now()
	for _, after := range []time.Duration{pick(c.draw, time.Millisecond, time.Second), 3 * time.Second} {
		c.At(c.Now()+after, func() { c.offer(edits.Edit{Members: &members.Edit{Forget: true}}) })
	}
	c.RunFor(pick(c.draw, 0, 12*time.Second, 12*time.Second))
}

// meter makes a node's turns take time, and lets its role see how busy it is.
func meter(n *virtual.Node, env node.Env) node.Env {
	n.SetOwnCores(2)
	n.SetCosts(&virtual.Costs{Main: cost.Prices{cost.Turn: float64(50 * time.Microsecond)}})
	return struct {
		node.Env
		node.BusyMeter
	}{env, n}
}

// starve takes most of each dispatcher's time during a flood, so that it gives rations.
func (c *cluster) starve() {
	c.floodUntil = c.Now() + time.Second
	for _, p := range c.processes {
		if n := p.Node; n.Self().Role == node.Dispatcher {
			takes := pick(c.draw, 3*time.Millisecond, 5*time.Millisecond)
			for at := c.Now(); at < c.floodUntil; at += 5 * time.Millisecond {
				c.At(at, func() { n.Post(func() { n.Block(takes) }) })
			}
		}
	}
}

func (c *cluster) bootProxy(p *process, env node.Env) {
	ip := addressOf(env.Self().Name)
	g, err := gateway.Listen(gateway.Options{HTTP: ip.String() + restPort, GRPC: ip.String() + grpcPort, Process: c.tcp.Start(p.Node, ip)})
	c.must(err)
	backend := proxy.New(env, c.dispatchers, c.zoneOf(env))
	backend.ClosesLast = true
	g.ServeBackend(env, backend, gateway.Hooks{})
	p.stop = g.Stop
}

// timedID returns a UUIDv7 under the prefix.
func timedID(born time.Duration, number uint64) string {
	ms := born.Milliseconds()
	return fmt.Sprintf("larkspur-at:%08x-%04x-7000-8000-%012x", ms>>16, ms&0xffff, number)
}
