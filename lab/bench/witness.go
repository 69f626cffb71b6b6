package bench

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/host"
	"larkspur/lab/load"
	"larkspur/lab/record"
	result "larkspur/lab/report"
	"larkspur/lab/witness"
)

const (
	// listedStall is the shortest stall of a host that the result lists, and maxListedStalls the most for one host.
	listedStall, maxListedStalls = 25 * time.Millisecond, 1000
	// Before the hosts are measured as idle, they get startSettling for witnesses to start, or endSettling for thousands of
	// processes to end. Virtual hosts still stalled for over 60 ms more than 2 s after the kill.
	startSettling, endSettling = 2 * time.Second, 8 * time.Second
)

// testimony is what one host's witness has reported, with times on the bench's clock.
type testimony struct {
	order   witness.Order
	reports []witness.Report
}

// witnesses are no members of the cluster, so no event of a scenario hits them.
type witnesses struct {
	of         map[*host.Remote]*testimony
	idleBefore time.Duration // when that measurement began
}

// startWitnesses starts one on each host, measures the idle hosts if that was asked for, and then calls next.
func (c *cluster) startWitnesses(next func()) {
	if c.opts.Play.Idle {
		next()
		return
	}
	peers := make([]witness.Peer, len(c.crew.Remotes))
	reserved := newGathering(len(peers), func(error) {
		c.orderWitnesses(peers)
		if idle := c.opts.WitnessIdle; idle > 0 {
			c.say("the witnesses measure the idle hosts for %v", idle)
			c.witnesses.idleBefore = c.env.Now() + startSettling
			c.laid = c.witnesses.idleBefore + idle // only then do the hosts begin to join the cloud
			c.env.NewTimer(next).Set(c.laid)
		} else {
			next()
		}
	})
	for i, r := range c.crew.Remotes {
		r.Ask(host.Request{Reserve: 1}, c.unlessFailed(func(reply *host.Reply) {
			peers[i] = witness.Peer{Host: r.Name, Addr: reply.Addrs[0]}
			host.HoldPort(c.ctx, reply.Addrs[0])
			reserved.add(nil)
		}))
	}
}

// orderWitnesses has each dispatcher's host watch its paths to the clients and the registrars. Those are the paths whose
// stalls can make the client library end a query.
func (c *cluster) orderWitnesses(peers []witness.Peer) {
	run := record.Run{Scenario: c.opts.Play.Scenario}
	shared := witness.Order{Token: c.env.Rand().Uint64(), Peers: peers, MinStall: min(listedStall, record.MinStall(run.ShortestDeadline()))}
	c.witnesses.of = map[*host.Remote]*testimony{}
	for i, r := range c.crew.Remotes {
		t := &testimony{order: shared}
		t.order.Self, c.witnesses.of[r] = i, t
		for k, other := range c.crew.Remotes {
			if k != i && len(c.on(r, node.Dispatcher)) > 0 && len(c.on(other, node.Client, node.Registrar)) > 0 {
				t.order.Watch = append(t.order.Watch, k)
			}
		}
		c.startWitness(r)
	}
}

// on returns a host's members of some roles.
func (c *cluster) on(r *host.Remote, roles ...node.Role) (members []*member) {
	for _, role := range roles {
		members = append(members, slices.DeleteFunc(slices.Clone(c.roles[role]), func(m *member) bool { return m.host != r })...)
	}
	return members
}

// startWitness starts a host's witness, or starts it again, if the play has witnesses.
func (c *cluster) startWitness(r *host.Remote) {
	if t := c.witnesses.of[r]; t != nil {
		r.Ask(host.Request{Witness: &t.order}, nil)
	}
}

// witnessed takes an event of a host's witness.
func (c *cluster) witnessed(r *host.Remote, e *host.Event) {
	var report witness.Report
	switch {
	case e.Crash != "":
		// Without its excuses the run is only judged more strictly.
		c.notes = append(c.notes, fmt.Sprintf("the witness on host %s ended early: %s", r.Name, e.Crash))
	case e.Line != nil && json.Unmarshal(e.Line, &report) == nil:
		ahead := r.Clock(0)
		report.From, report.To = report.From-ahead, report.To-ahead
		for i := range report.Stalls {
			report.Stalls[i].At -= ahead
			report.Stalls[i].Until -= ahead
		}
		t := c.witnesses.of[r]
		t.reports = append(t.reports, report)
	}
}

// hearWitnesses waits for their last reports of a run and adds them to it. If that was asked for, it first ends the
// cluster's processes and measures the idle hosts again.
func (c *cluster) hearWitnesses(run *Run, done func()) {
	idle, from := c.opts.WitnessIdle, c.env.Now()
	if idle > 0 {
		c.say("the witnesses measure the idle hosts for %v", idle)
		from += endSettling
		c.Kill(c.cloud().Node) // first, or it would start more workers
		for _, m := range c.members {
			if m.alive {
				c.Kill(m.Node)
			}
		}
	}
	c.env.NewTimer(func() {
		run.usage.Witness = &result.Witness{Echoes: *c.echoes(run.Zero, run.Run.End())}
		if w := run.usage.Witness; idle > 0 {
			w.IdleBefore, w.IdleAfter = c.echoes(c.witnesses.idleBefore, idle), c.echoes(from, idle)
		}
		c.noteStalls(run)
		run.notes = c.notes
		done()
	}).Set(from + idle + witness.ReportLag)
}

// echoes sums up the reports whose middles fall in a stretch of time.
func (c *cluster) echoes(from, length time.Duration) *result.Echoes {
	var all witness.Counts
	e := &result.Echoes{}
	for _, r := range c.crew.Remotes {
		var own witness.Counts
		t := c.witnesses.of[r]
		for _, report := range t.reports {
			if middle := (report.From + report.To) / 2; middle >= from && middle < from+length {
				own.Add(&report.Counts)
			}
		}
		all.Add(&own)
		e.Hosts = append(e.Hosts, result.HostEchoes{Name: r.Name, Shield: t.shield(), RoundTrips: result.NewRoundTrips(&own)})
	}
	e.RoundTrips = result.NewRoundTrips(&all)
	return e
}

// shield is the one that the witness always had, across restarts of its host.
func (t *testimony) shield() record.Shield {
	if len(t.reports) == 0 || slices.ContainsFunc(t.reports, func(r witness.Report) bool { return !r.Shield.Holds() }) {
		return record.Unshielded
	}
	return t.reports[0].Shield
}

// noteStalls gives the checker the stalls and what ran where, and lists each host's own stalls in the result.
func (c *cluster) noteStalls(run *Run) {
	var stalls []record.Stall
	for _, r := range c.crew.Remotes {
		t := c.witnesses.of[r]
		h := record.Host{Name: r.Name, Witness: t.shield()}
		for _, m := range c.on(r, node.Dispatcher, node.Registrar) {
			h.Nodes = append(h.Nodes, m.Node.Name)
		}
		for _, m := range c.on(r, node.Client) {
			h.Clients = append(h.Clients, load.Clients(run.Run.Scenario, m.Index, c.shared.Generators)...)
		}
		run.Facts.Hosts = append(run.Facts.Hosts, h)
		for _, report := range t.reports {
			stalls = append(stalls, report.Stalls...)
		}
	}
	run.Facts.Stalls = append(run.Facts.Stalls, record.Notable(run.Run, run.Zero, stalls)...)
	for i := range run.usage.Hosts {
		h := &run.usage.Hosts[i]
		for _, s := range stalls {
			at, length := s.At-run.Zero, s.Until-s.At
			longStallHere := s.Host == h.Name && s.Peer == "" && length >= listedStall
			listed := longStallHere && at+length > 0 && at < run.Run.End()
			if listed && len(h.Stalls) < maxListedStalls {
				h.Stalls = append(h.Stalls, result.Stall{At: at.Round(time.Millisecond).Seconds(), MS: float64(length.Milliseconds())})
			}
		}
	}
}
