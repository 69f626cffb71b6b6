package play

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// sweepEvery is how often a lost zone is searched for nodes that have started since, as another event's victims may.
const sweepEvery = 250 * time.Millisecond

// zoneLoss is one lose_zone event as it is played.
//
// Load generators are always cut off, and never killed, since they hold the run's rows. In a silent loss the zone's
// dispatchers, registrars, controllers and callers still reach each other. Its workers reach nobody, because they never return.
type zoneLoss struct {
	*Player
	*scenario.LoseZone
	rule     int // the ID of its cuts
	at       time.Duration
	victims  []node.Peer
	hit      map[node.Peer]bool
	noted    map[node.Role]*record.Fault
	returned bool
}

func (p *Player) loseZone(e *scenario.LoseZone, rule int) {
	l := &zoneLoss{Player: p, LoseZone: e, rule: rule, at: p.env.Now(), hit: map[node.Peer]bool{}, noted: map[node.Role]*record.Fault{}}
	l.tellCloud()
	l.sweep()
	p.Say("zone %s is lost, with %d nodes", e.Zone, len(l.victims))
	if e.For != nil {
		p.after(*e.For, l.end)
	}
}

func (l *zoneLoss) tellCloud() {
	if l.returned {
		return
	}
	left := *cmp.Or(l.For, new(node.Never)) - (l.env.Now() - l.at)
	l.stage.LoseZone(l.Zone, left, func(err error) {
		if err != nil {
			l.after(retryEvery, l.tellCloud)
		}
	})
}

// sweep hits whatever runs in the zone, until the zone returns.
func (l *zoneLoss) sweep() {
	if l.returned {
		return
	}
	running := l.stage.InZone(l.Zone)
	slices.SortFunc(running, func(a, b node.Peer) int { return cmp.Compare(a.Name, b.Name) })
	island := slices.DeleteFunc(slices.Clone(running), func(n node.Peer) bool { return n.Role == node.Worker })
	for _, n := range running {
		switch {
		case l.kills(n.Role):
			l.stage.Kill(n)
			l.ended(n)
		case l.hit[n]:
		case n.Role == node.Worker:
			l.cut(n, cut.Rule{ID: l.rule})
		default:
			l.cut(n, cut.Rule{ID: l.rule, Except: island})
		}
		l.noteVictim(n)
	}
	l.after(sweepEvery, l.sweep)
}

func (l *zoneLoss) kills(role node.Role) bool { return !l.Silent && role != node.Client }

// noteVictim adds a node to its role's fault. Callers have none: the scenario says what becomes of their queries.
func (l *zoneLoss) noteVictim(n node.Peer) {
	if l.hit[n] {
		return
	}
	l.hit[n], l.victims = true, append(l.victims, n)
	if n.Role == node.Client {
		return
	}
	f := l.noted[n.Role]
	if f == nil {
		f = &record.Fault{Kind: record.Kill, At: l.at, Until: node.Never, Role: n.Role, Zone: l.Zone}
		if l.Silent {
			f.Kind = record.Partition
		}
		l.noted[n.Role], l.faults = f, append(l.faults, f)
	}
	f.Nodes = append(f.Nodes, n.Name)
}

// end brings back every victim but the workers.
func (l *zoneLoss) end() {
	l.returned = true
	l.Say("zone %s returns", l.Zone)
	for _, role := range []node.Role{node.Controller, node.Registrar, node.Dispatcher, node.Client} {
		victims := slices.DeleteFunc(slices.Clone(l.victims), func(n node.Peer) bool { return n.Role != role })
		f := l.noted[role]
		if f != nil && l.kills(role) {
			l.reviveAll(f, victims, scenario.DiskKept)
			continue
		}
		for _, n := range victims {
			l.heal(n, l.rule)
		}
		if f != nil {
			f.Until = l.env.Now()
		}
	}
}

// meterCrossings notes the bytes that cross between zones during a run, second by second.
func (p *Player) meterCrossings(o *Outcome) {
	const mostReadings = 600
	if len(p.scenario.Catalog.Zones()) == 0 {
		return
	}
	every := max(time.Second, o.Run.End()/mostReadings)
	var from func(at time.Duration)
	from = func(at time.Duration) {
		before, until := p.stage.Crossed(), min(at+every, o.Run.End())
		p.after(o.Zero+until-p.env.Now(), func() {
			o.crossings = append(o.crossings, record.Crossing{At: at, Until: until, Bytes: p.stage.Crossed() - before})
			if until < o.Run.End() {
				from(until)
			}
		})
	}
	p.after(o.Zero-p.env.Now(), func() { from(0) })
}

// clientZones names each client's zone, or is nil if callers have none.
func clientZones(s *scenario.Scenario) (zones []string) {
	if s.ClientZones == nil {
		return nil
	}
	for _, c := range s.AllClients() {
		zones = append(zones, c.Zone)
	}
	return zones
}
