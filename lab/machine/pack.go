package machine

import (
	"context"
	"time"

	"larkspur/internal/base/netloop"
)

// packDoze is the time between a pack's turns. A batch starts as of when it arrived, so that costs its machine no time. Its result
// leaves up to that much late, which the cluster must absorb. See journal/floods.md.
const packDoze = time.Millisecond

// Pack runs many machines on one loop, for cheap scale tests. Each has its own name and socket.
type Pack struct {
	loop *netloop.Loop
	ran  chan struct{} // closed when the loop has ended

	// These belong to the loop.
	machines map[string]packed
	stopping bool
}

type packed struct {
	*Machine
	env *netloop.Lodger
}

// NewPack starts an empty pack, on a loop with these options.
func NewPack(o netloop.Options) (*Pack, error) {
	o.Doze = packDoze
	loop, err := netloop.New(o)
	if err != nil {
		return nil, err
	}
	p := &Pack{loop: loop, ran: make(chan struct{}), machines: map[string]packed{}}
	go func() {
		defer close(p.ran)
		if err := loop.Run(context.Background()); err != nil {
			loop.Log().Error("stopped", "error", err)
		}
	}()
	return p, nil
}

// Obey carries out an order for the machine that it names. One for a machine that is gone does nothing.
func (p *Pack) Obey(o Order) {
	p.loop.Post(func() {
		if s := o.Boot; s != nil && !p.stopping {
			p.end(s.Name)
			env := p.loop.Lodge(s.Name, p.loop.Log().With("machine", s.Name))
			p.machines[s.Name] = packed{New(env, *s), env}
		}
		if o.Kill {
			p.end(o.Machine)
		} else if m, ok := p.machines[o.Machine]; ok {
			m.Obey(o)
		}
	})
}

func (p *Pack) end(name string) {
	if m, ok := p.machines[name]; ok {
		delete(p.machines, name)
		m.env.Leave()
	}
	if p.stopping && len(p.machines) == 0 {
		p.loop.Stop()
	}
}

// Stop stops every machine gracefully, and waits for them.
func (p *Pack) Stop() {
	p.loop.Post(func() {
		p.stopping = true
		for name, m := range p.machines {
			m.Stop(func() { p.end(name) })
		}
		p.end("") // there may be none
	})
	<-p.ran
}
