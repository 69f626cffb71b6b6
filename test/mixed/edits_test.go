package mixed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/input"
	"larkspur/internal/base/schedule"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/settings"
)

const whole = config.WholeWeight

func rollout(id string, canary, weight int) edits.Edit {
	return edits.Edit{Rollout: &edits.RolloutEdit{ModelID: catalog.ParseModelID(id), Canary: canary, Bake: 5 * time.Second, Weight: weight}}
}

// anyEdit returns an edit of any kind but a change of members. The state may well refuse it.
func (c *cluster) anyEdit() edits.Edit {
	draw, s := c.draw, c.saved()
	model := cmp.Or(pick(draw, s.Models...).Name, catalog.FirstModel.Model)
	version, either, tenant := fmt.Sprint(model, "/", 1+draw.IntN(3)), pick(draw, "", model), pick(draw, "web", "bulk", "app")
	added := rollout(pick(draw, "ads/1", "ads/2", "feed/1"), 0, whole)
	added.DemandQPS, added.Rollout.MemoryGB = new(100.0), float64(sets.OneIf(s.SharesMachines))
	offered := c.sold
	offered.Types = slices.Clone(pick(draw, offered.Types, offered.Types[:1], offered.Types[1:]))
	file, err := settings.ReadManifest(input.Bytes("shop.yaml", []byte(pick(draw, plainFile, modelsFile, sharedFile))))
	c.must(err)
	token := edits.Edit{Tenant: &edits.TenantEdit{Name: tenant, Add: s.Tenants.Index(tenant) < 0, TokenHash: fmt.Sprintf("%04x%060x", len(c.backups), 0)}}
	return pick(draw,
		rollout(version, 0, whole), rollout(version, 0, whole), rollout(version, whole/2, whole), rollout(version, 0, whole/3), added,
		edits.Edit{Rollback: &edits.RollbackEdit{Model: model, Now: draw.IntN(2) == 0}},
		edits.Edit{Retire: pick(draw, model, version)},
		edits.Edit{Budget: new(catalog.Money(40+draw.IntN(80)) * catalog.Dollar)},
		edits.Edit{Budget: new(c.latest.Spend)},
		edits.Edit{Budget: new(c.latest.Spend * catalog.Money(draw.IntN(4)) / 4)},
		edits.Edit{Model: either, DemandQPS: new(float64(100 + draw.IntN(500))), Auto: draw.IntN(3) == 0},
		edits.Edit{Model: either, Floor: &schedule.Floor{Name: "sale", QPS: 400, From: c.clock(), Until: c.clock().Add(time.Hour)}},
		edits.Edit{Catalog: &offered},
		edits.Edit{Prices: map[string]catalog.Money{"cheap": catalog.Money(1+draw.IntN(2)) * catalog.Dollar}},
		edits.Edit{Drain: pick(draw, append(sets.Sorted(c.running), "none")...)},
		token, token, edits.Edit{Tenant: &edits.TenantEdit{Name: tenant, Revoke: true}},
		edits.Edit{Apply: &edits.ApplyEdit{File: file}},
		pick(draw,
			edits.Edit{Model: either, RemoveFloor: "sale"},
			edits.Edit{InTime: new(pick(draw, 0.99, 0.998))},
			edits.Edit{Protocol: new(catalog.Protocol(draw.IntN(2)))},
			edits.Edit{InsureZone: new(draw.IntN(2) == 0)},
			edits.Edit{Workload: &edits.Declaration{AcceptMix: true}},
			edits.Edit{RemoveDispatcher: pick(draw, dispatchers...)}))
}

// send reports whether an edit was acknowledged, and notes what the operator may then rely on.
func (c *cluster) send(e edits.Edit) bool {
	h, budget := c.leader(), c.budget
	before := h.Config().Settings
	if e.Budget != nil { // a raise may be spent before it is acknowledged
		c.budget = max(budget, *e.Budget)
	} else if e.Apply != nil {
		c.budget = max(budget, e.Apply.File.Budget)
	}
	answered, saved := false, false
	done := func(o edits.Outcome, err error) {
		answered, saved = true, err == nil
		switch {
		case errors.Is(err, consensus.ErrInDoubt):
		case saved && (e.Budget != nil || (e.Apply != nil && o.Version.Budget != before.Budget)):
			c.budget = o.Version.Budget
		default:
			c.budget = budget
		}
		if !saved {
			c.note("an edit fails: %v", err)
			return
		}
		if o.Report == nil || !o.Report.Repeat {
			c.acknowledged = append(c.acknowledged, o.Version)
		}
		for _, t := range before.Tenants {
			if t.TokenHash != "" && !honours(h.Config().Settings.Tenants, t.TokenHash) {
				c.revoked = append(c.revoked, t.TokenHash)
			}
		}
	}
	c.nodes[h.name].Post(func() { h.Change(e, false, done) })
	c.expect(c.RunUntil(c.Now()+10*time.Second, func() bool { return answered }), "an edit got no answer")
	return saved
}

// backUp takes a backup, and copies each member's disk.
func (c *cluster) backUp() {
	c.backups = append(c.backups, c.leader().Snapshot())
	c.note("backup %d", len(c.backups)-1)
	for _, name := range c.members {
		h := c.host(name)
		h.copies = append(h.copies, h.disk.Copy())
	}
}
