package bench

import (
	"encoding/json"
	"io"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/host"
	"larkspur/lab/inject"
)

// reportBytesEvery is short, since a process that is killed takes what it hasn't reported with it.
const reportBytesEvery = 200 * time.Millisecond

// meterOrder has a process report the bytes that it exchanges with each peer. Only the bench knows their zones.
type meterOrder struct {
	Meter bool `json:"meter"`
}

// ObeyMeter starts the reports that a line of a control pipe orders, and says whether it was such a line.
func ObeyMeter(env node.Env, faults *inject.Injector, line []byte, out io.Writer) bool {
	var order meterOrder
	if json.Unmarshal(line, &order) != nil || !order.Meter {
		return false
	}
	env.Post(func() {
		faults.Meter()
		node.Every(env, reportBytesEvery, func() { say(out, report{Bytes: faults.TakeBytes()}) })
	})
	return true
}

// meters reports whether a role's processes count their links. Every link has such a process at one end at least. A gateway
// doesn't know its callers' names, so stock callers count for themselves.
func (c *cluster) meters(role node.Role) bool {
	always := role == node.Dispatcher || role == node.Registrar || role == node.Controller
	return always || role == node.Client && c.stock()
}

// startMeter orders a new process to count its links, if they may cross zones.
func (c *cluster) startMeter(m *member) {
	if m.zone != "" && c.meters(m.Node.Role) && !c.opts.Play.Idle {
		c.write(m.Node.Name, meterOrder{true})
	}
}

// countCrossings takes a member's report. A link that both ends report counts half each time.
func (c *cluster) countCrossings(m *member, bytes map[string]uint64) {
	for name, n := range bytes {
		peer := c.members[name]
		if peer == nil || peer.zone == "" || peer.zone == m.zone {
			continue
		}
		if m.Node.Role != node.Client && c.meters(peer.Node.Role) {
			n /= 2
		}
		c.crossed += n
	}
}

// Crossed implements play.Stage.
func (c *cluster) Crossed() uint64 { return c.crossed }

func (c *cluster) zoneOf(role node.Role, index int) string { return zoneOf(&c.shared, role, index) }

// zoneOf returns the zone of a role's process with an index. The cloud is in none.
func zoneOf(c *host.Cluster, role node.Role, index int) string {
	switch role { //nolint:exhaustive // the other roles are placed alike
	case node.Cloud:
		return ""
	case node.Client:
		return c.Scenario.GeneratorZones(c.Generators)[index]
	}
	return c.Scenario.ZoneOf(role, index)
}

func (c *cluster) zoneOfType(name string) string {
	if t := c.opts.Play.Scenario.Actual.Type(name); t != nil {
		return t.Zone
	}
	return ""
}

// InZone implements play.Stage.
func (c *cluster) InZone(zone string) (running []node.Peer) {
	for _, m := range c.members {
		if m.alive && m.zone == zone {
			running = append(running, m.Node)
		}
	}
	return running
}

// lostZone is an order for the cloud.
type lostZone struct {
	Zone string        `json:"zone"`
	For  time.Duration `json:"for"`
}

// LoseZone implements play.Stage.
func (c *cluster) LoseZone(zone string, lasts time.Duration, done func(error)) {
	c.order(c.cloud(), order{LoseZone: &lostZone{zone, lasts}}, func(_ *answer, err error) { done(err) })
}
