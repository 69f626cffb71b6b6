package netloop

import (
	"log/slog"
	"slices"

	"larkspur/internal/base/node"
)

// Lodger is a node.Env with a name of its own, which shares a loop's sockets, timers and turns with others. Unlike a guest it has no
// epoll set, so a turn that serves several lodgers costs one wait. It can't listen. Its methods run on the loop, like any Env's.
type Lodger struct {
	*Loop
	self    node.Peer
	log     *slog.Logger
	dialled []*conn
	own     node.Hooks
	woken   bool // something has happened to it in this turn, so its hooks are due
	left    bool
}

// Lodge returns an Env for the node with that name and the loop's role.
func (l *Loop) Lodge(name string, log *slog.Logger) *Lodger {
	return &Lodger{Loop: l, self: node.Peer{Role: l.opts.Self.Role, Name: name}, log: log}
}

// Self implements node.Env.
func (g *Lodger) Self() node.Peer { return g.self }

// Log implements node.Env.
func (g *Lodger) Log() *slog.Logger { return g.log }

// EachTurn implements node.Env. A lodger's turns are those in which it has a frame, a timer or a posted function.
func (g *Lodger) EachTurn(hook func()) (remove func()) { return g.own.Add(hook) }

// NewTimer implements node.Env.
func (g *Lodger) NewTimer(fire func()) node.Timer { return g.Loop.NewTimer(g.whileHere(fire)) }

// Post implements node.Env.
func (g *Lodger) Post(fn func()) { g.Loop.Post(g.whileHere(fn)) }

// Go implements node.Env.
func (g *Lodger) Go(work, done func()) {
	if done != nil {
		done = g.whileHere(done)
	}
	g.Loop.Go(work, done)
}

// Dial implements node.Env.
func (g *Lodger) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	c := g.dialMain(g.self, g.opts.Credentials, addr, role, h)
	c.lodger = g
	g.dialled = append(slices.DeleteFunc(g.dialled, func(c *conn) bool { return c.closed }), c)
	return c
}

// Leave closes the lodger's connections, as if its process had ended. None of its callbacks runs afterwards.
func (g *Lodger) Leave() {
	g.left = true
	for _, c := range g.dialled {
		c.Close()
	}
}

func (g *Lodger) whileHere(fn func()) func() {
	return func() {
		if !g.left {
			g.wake()
			fn()
		}
	}
}

// wake does nothing to nil.
func (g *Lodger) wake() {
	if g != nil && !g.woken {
		g.woken, g.lodgers = true, append(g.lodgers, g)
	}
}

// hookLodgers runs the hooks of those that have been woken.
func (l *Loop) hookLodgers() {
	for _, g := range l.lodgers {
		for hook := range g.own.All {
			if !g.left {
				hook()
			}
		}
		g.woken = false
	}
	clear(l.lodgers)
	l.lodgers = l.lodgers[:0]
}
