package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
	"larkspur/lab/host"
	"larkspur/lab/machine"
	"larkspur/lab/noise"
	"larkspur/lab/play"
	"larkspur/lab/scenario"
)

// Alive implements play.Stage.
func (c *cluster) Alive(role node.Role, machineType string) (names []string) {
	for name, m := range c.members {
		running := m.alive && m.Node.Role == role
		if running && (machineType == "" || m.machineType == machineType) {
			names = append(names, name)
		}
	}
	return names
}

// CopyDisks implements play.Stage.
func (c *cluster) CopyDisks(done func(error)) {
	all := newGathering(len(c.crew.Remotes), done)
	for _, r := range c.crew.Remotes {
		r.Ask(host.Request{CopyDisks: true}, func(_ *host.Reply, err error) { all.add(err) })
	}
}

func (c *cluster) signal(n node.Peer, s host.Signal) {
	c.members[n.Name].host.Ask(host.Request{Act: &host.Act{Node: n.Name, Signal: s}}, nil)
}

func (c *cluster) write(name string, v any) { c.members[name].write(v) }

// write sends a line to the member's control pipe.
func (m *member) write(v any) {
	line, _ := json.Marshal(v) // orders hold nothing that JSON can't
	m.host.Ask(host.Request{Act: &host.Act{Node: m.Node.Name, Line: line}}, nil)
}

// Kill implements play.Stage.
func (c *cluster) Kill(n node.Peer) {
	c.signal(n, host.Kill)
	m := c.members[n.Name]
	c.gone(m)
	once(&m.onReady) // or a rolling restart that was waiting for it would never go on
}

// Stop implements play.Stage.
func (c *cluster) Stop(n node.Peer, done func()) {
	c.members[n.Name].onExit = done
	c.signal(n, host.Stop)
}

// Revive implements play.Stage.
func (c *cluster) Revive(n node.Peer, disk scenario.Disk, done func()) {
	if n.Role == node.Cloud {
		disk = scenario.DiskKept
	}
	if disk == scenario.DiskOld && c.members[n.Name].successor {
		disk = scenario.DiskEmpty
	}
	c.start(c.members[n.Name], false, disk, done)
}

// Pause implements play.Stage.
func (c *cluster) Pause(n node.Peer) { c.signal(n, host.Pause) }

// Resume implements play.Stage.
func (c *cluster) Resume(n node.Peer) { c.signal(n, host.Resume) }

// Cut implements play.Stage.
func (c *cluster) Cut(n node.Peer, r cut.Rule) {
	c.write(n.Name, cut.Command{Cut: &r})
	if (cut.Set{r}).Blocks(n, node.Peer{Role: node.Client}) {
		c.tellStockClients(n, cut.Command{Cut: &cut.Rule{ID: r.ID, Peers: []node.Peer{n}}})
	}
}

// Heal implements play.Stage.
func (c *cluster) Heal(n node.Peer, rule int) {
	c.write(n.Name, cut.Command{Heal: &rule})
	c.tellStockClients(n, cut.Command{Heal: &rule})
}

// Slow implements play.Stage.
func (c *cluster) Slow(worker string, factor float64) {
	c.write(worker, machine.Order{Machine: worker, Slow: factor})
}

// SetNoise implements play.Stage.
func (c *cluster) SetNoise(rules noise.Rules) {
	c.noise = rules
	for _, r := range c.crew.Remotes {
		c.sendNoise(r)
	}
}

func (c *cluster) sendNoise(r *host.Remote) {
	r.Ask(host.Request{Noise: new(c.noise.Shift(r.Clock(0)))}, nil)
}

func (c *cluster) order(m *member, o order, done func(*answer, error)) {
	if !m.alive {
		done(nil, fmt.Errorf("%s is not running", m.Node.Name))
		return
	}
	m.waiting = append(m.waiting, done)
	c.write(m.Node.Name, o)
}

func (c *cluster) cloud() *member { return c.roles[node.Cloud][0] }

// Reclaim implements play.Stage.
func (c *cluster) Reclaim(r cloud.Reclaim, done func([]string, error)) {
	c.askToWarn(order{Reclaim: &r}, done)
}

// SetSpotPrice implements play.Stage.
func (c *cluster) SetSpotPrice(machineType string, price catalog.Money, done func([]string, error)) {
	c.askToWarn(order{SpotPrice: &scenario.Price{Type: machineType, Price: price}}, done)
}

// askToWarn gives the cloud an order whose answer names the machines that it has warned.
func (c *cluster) askToWarn(o order, done func([]string, error)) {
	c.order(c.cloud(), o, func(a *answer, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(a.Warned, nil)
	})
}

// operate makes an operator's call, as the operator's own commands would.
func (c *cluster) operate(call func(context.Context, *admin.Client) error, done func(error)) {
	var err error
	operator := c.admin
	c.env.Go(func() { err = call(c.ctx, operator) }, func() { done(err) })
}

// Change implements play.Stage.
func (c *cluster) Change(change admin.Change, done func(error)) {
	c.operate(func(ctx context.Context, operator *admin.Client) error {
		_, err := operator.Change(ctx, change)
		return err
	}, done)
}

// SetPrice implements play.Stage.
func (c *cluster) SetPrice(machineType string, price catalog.Money, base uint64, done func(error)) {
	c.order(c.cloud(), order{Price: &scenario.Price{Type: machineType, Price: price}}, func(_ *answer, err error) {
		if err != nil {
			done(err)
			return
		}
		c.operate(func(ctx context.Context, operator *admin.Client) error {
			_, err := operator.Change(ctx, admin.Change{BaseVersion: &base, Price: &admin.Price{Type: machineType, USD: price.USD()}})
			return err
		}, done)
	})
}

// Ledger implements play.Stage.
func (c *cluster) Ledger(done func([]cloud.Entry, time.Duration, error)) {
	c.cloud().host.Ask(host.Request{Ledger: c.cloud().Node.Name}, func(r *host.Reply, err error) {
		if err != nil {
			done(nil, 0, err)
			return
		}
		done(r.Ledger, r.Now+c.env.Now()-r.At, nil)
	})
}

// Offer implements play.Stage.
func (c *cluster) Offer(o play.Offer, done func([]play.Part, error)) {
	c.meter.follow(o)
	if c.stock() {
		done = c.followHops(o, done)
	}
	parts := make([]play.Part, len(c.roles[node.Client]))
	all := newGathering(len(parts), func(err error) { done(parts, err) })
	for i, m := range c.roles[node.Client] {
		c.order(m, order{Run: o.Run, Zero: m.host.Clock(o.Zero), Rows: o.Folder != ""}, func(a *answer, err error) {
			var rows *os.File
			if err == nil && o.Folder != "" {
				rows, err = os.CreateTemp(o.Folder, "rows-")
			}
			if err == nil {
				parts[i].Tally, parts[i].Misses, parts[i].ScoredBy = a.Tally, a.Misses, a.ScoredBy
				loads := c.meter.runs[o.Zero].loads
				loads[m.host.Name] = append(loads[m.host.Name], a.Tally.Totals)
			}
			if rows == nil {
				all.add(err)
				return
			}
			parts[i].Rows = rows.Name()
			fetchRows(m, rows, 0, func(err error) { all.add(errors.Join(err, rows.Close())) })
		})
	}
}

func fetchRows(m *member, into *os.File, offset int64, done func(error)) {
	m.host.Ask(host.Request{Rows: &host.Extract{Node: m.Node.Name, Offset: offset}}, func(r *host.Reply, err error) {
		if err == nil {
			_, err = into.Write(r.Rows)
		}
		if err != nil || len(r.Rows) == 0 {
			done(err)
			return
		}
		fetchRows(m, into, offset+int64(len(r.Rows)), done)
	})
}

// gathering calls done once: after the last of several results, or the first error.
type gathering struct {
	left int
	done func(error)
}

func newGathering(n int, done func(error)) *gathering { return &gathering{n, done} }

func (g *gathering) add(err error) {
	g.left--
	if g.left == 0 || err != nil && g.left > 0 {
		g.left = -1
		g.done(err)
	}
}
