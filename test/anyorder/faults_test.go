package anyorder

import (
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
	"larkspur/lab/cut"
)

var faultyRoles = []node.Role{node.Dispatcher, node.Dispatcher, node.Worker, node.Worker, node.Controller, node.Registrar, node.Client, node.Cloud}

// anyOf calls do with a running process of one of the roles, if the role that is drawn has any.
func (c *cluster) anyOf(roles []node.Role, do func(p *process)) {
	role := pick(c.draw, roles...)
	running := slices.DeleteFunc(slices.Clone(c.processes), func(p *process) bool { return p.Self().Role != role || !p.Alive() })
	if len(running) > 0 {
		do(pick(c.draw, running...))
	}
}

func (c *cluster) later(fn func()) {
	c.At(c.Now()+pick(c.draw, time.Millisecond, 150*time.Millisecond, time.Second, 4*time.Second, 12*time.Second), fn)
}

// restart kills a process or stops it gracefully, and starts it again.
func (c *cluster) restart() {
	c.anyOf(faultyRoles, func(p *process) {
		n, stop := p.Node, p.stop
		if stop != nil && oneIn(c.draw, 2) {
			p.stop = nil // a process is stopped once
			n.Post(func() { stop(n.Exit) })
		} else {
			n.Kill()
		}
		c.later(func() {
			n.Kill()
			if p.Node == n && slices.Contains(c.processes, p) {
				c.start(p, n.Self())
			}
		})
	})
}

func (c *cluster) pause() {
	c.anyOf(faultyRoles, func(p *process) {
		p.Pause()
		c.later(p.Resume)
	})
}

func (c *cluster) partition() {
	c.anyOf(faultyRoles, func(p *process) {
		c.cuts++
		n, rule := p.Node, cut.Rule{ID: c.cuts, Roles: pick(c.draw, nil, []node.Role{pick(c.draw, faultyRoles...)})}
		n.Cut(rule)
		c.later(func() { n.Heal(rule.ID) })
	})
}

// upsetServer has one model server, or all of them, slow down or fail for a while.
func (c *cluster) upsetServer() {
	slowdown, failOneIn := pick(c.draw, 1.0, 1, 3, 200), pick(c.draw, 0, 1, 3, 20)
	failsWith := pick(c.draw, wire.Failed, wire.Rejected, wire.Erred, wire.Unsent, wire.Crashed, wire.Stalled, wire.TurnedAway)
	upset := func(p *process) {
		if s := p.server; s != nil {
			s.slowdown, s.failOneIn, s.failsWith = slowdown, failOneIn, failsWith
			c.later(func() { c.later(func() { s.slowdown, s.failOneIn = 1, 0 }) })
		}
	}
	if !oneIn(c.draw, 4) {
		c.anyOf([]node.Role{node.Worker}, upset)
		return
	}
	for _, p := range c.processes {
		upset(p)
	}
}

// upsetWorker has a machine lose or reload a version, or be warned that it will be reclaimed.
func (c *cluster) upsetWorker() {
	c.anyOf([]node.Role{node.Worker}, func(p *process) {
		w := p.worker
		p.Post(func() {
			switch held := w.Holdings().Held; {
			case len(held) == 0 || oneIn(c.draw, 5):
				w.Warn(pick(c.draw, time.Second, 20*time.Second))
			case oneIn(c.draw, 4):
				w.Lose(pick(c.draw, held...), errUpset)
			default:
				w.Reload(pick(c.draw, held...))
			}
		})
	})
}

// edit offers a change to every controller, whatever its state. It may well be refused.
func (c *cluster) edit() {
	draw, model := c.draw, pick(c.draw, "search", "ads", catalog.FirstModel.Model)
	version := fmt.Sprint(model, "/", 1+draw.IntN(3))
	rollout := edits.Edit{Rollout: &edits.RolloutEdit{
		ModelID: catalog.ParseModelID(version), Canary: pick(draw, 0, config.WholeWeight/4), Bake: 2 * time.Second, Weight: config.WholeWeight / pick(draw, 1, 1, 2),
	}}
	offered := c.first.Describe().Catalog
	offered.Types = slices.Clone(pick(draw, offered.Types, offered.Types[:1], offered.Types[1:]))
	someone := pick(draw, c.processes...).Self().Name
	e := pick(draw, rollout, rollout, rollout, rollout,
		edits.Edit{Rollback: &edits.RollbackEdit{Model: model, Now: oneIn(draw, 2)}},
		edits.Edit{Retire: pick(draw, model, version, version)},
		edits.Edit{Budget: new(pick[catalog.Money](draw, 0, 2, 30, 30) * catalog.Dollar)},
		edits.Edit{DemandQPS: new(float64(100 + draw.IntN(700))), Auto: oneIn(draw, 3)},
		edits.Edit{Drain: someone}, edits.Edit{Undrain: someone},
		edits.Edit{RemoveDispatcher: pick(draw, c.dispatchers...)},
		edits.Edit{Members: &members.Edit{Role: node.Registrar, Remove: pick(draw, "r0", "r3"), Add: pick(draw, "r0", "r3")}},
		edits.Edit{Members: &members.Edit{Withdraw: true}},
		edits.Edit{Catalog: &offered},
		edits.Edit{Tenant: &edits.TenantEdit{Name: "web", Revoke: true}})
	c.offer(e)
}

func (c *cluster) offer(e edits.Edit) {
	for _, p := range c.processes {
		if target := p.controller; target != nil {
			p.Post(func() { target.Change(e, false, func(edits.Outcome, error) {}) })
		}
	}
}
