package scenario

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/base/node"
	"larkspur/internal/control/settings"
)

const (
	// minStallGap keeps the work of drawing stalls below that of playing the run.
	minStallGap = time.Millisecond
	// minShare is above 0, and so small that it picks one node.
	minShare = 1e-9
	// maxStalls is how many kinds of stall one noise event may have. The reference scenarios need four.
	maxStalls = 64
)

var (
	eventKinds = []string{
		"reclaim", "slow", "kill", "pause", "partition", "restart", "budget", "price", "spot_price",
		"classes", "resend", "noise", "flood", "rollout", "rollback", "client_zones", "lose_zone", "swap_shares", "replace",
		"slow_host",
	}
	victimRoles = []string{
		string(node.Worker), string(node.Dispatcher), string(node.Controller), string(Leader), string(node.Cloud), string(node.Registrar),
	}
)

func (s *Scenario) readEvent(item input.Value) Event {
	item.Keys(append([]string{"at"}, eventKinds...)...)
	e := Event{At: readTime(item.Get("at"))}
	if e.At > s.Load.End() {
		item.Get("at").Failf("%v is after the last load point, which ends the run at %v", e.At, s.Load.End())
	}
	kind := item.OneOf(eventKinds...)
	switch v := item.Get(kind); kind {
	case "reclaim":
		v.Keys("type", "share", "notice", "sold_out_for")
		e.Reclaim = &Reclaim{s.readFamily(v), readShare(v), readTime(v.Get("notice")), readTime(v.Get("sold_out_for").Or("0s"))}
	case "slow":
		v.Keys("type", "share", "factor", "for")
		e.Slow = &Slow{s.readFamily(v), readShare(v), readFactor(v), readTime(v.Get("for"))}
	case "slow_host":
		e.SlowHost = &SlowHost{s.readVictims(v, "factor", "for"), readFactor(v), readTime(v.Get("for"))}
	case "kill":
		e.Kill = s.readKill(v)
	case "pause":
		e.Pause = &Pause{s.readVictims(v, "for"), readTime(v.Get("for"))}
	case "partition":
		e.Partition = &Partition{s.readVictims(v, "from", "for"), readFrom(v.Get("from")), readTime(v.Get("for"))}
	case "restart":
		v.Keys("role", "type")
		e.Restart = new(Restart)
		e.Restart.Role, e.Restart.Type = s.readRole(v)
	case "budget":
		v.Keys("usd_per_hour")
		e.Budget = &Budget{catalog.FromUSD(v.Get("usd_per_hour").Float(0, settings.MaxBudget))}
	case "price":
		e.Price = s.readPrice(v)
	case "spot_price":
		e.SpotPrice = s.readPrice(v)
	case "classes":
		e.Classes = s.ReadClasses(v)
	case "resend":
		v.Keys("share", "after", "for")
		e.Resend = &Resend{readShare(v), readTime(v.Get("after")), readTime(v.Get("for"))}
	case "flood":
		e.Flood = s.readFlood(v)
	case "rollout":
		e.Rollout = readRollout(v)
	case "rollback":
		e.Rollback = readRollback(v)
	case "noise":
		e.Noise = s.readNoise(v)
	case "client_zones":
		e.ClientZones = s.readZoneShift(v)
	case "lose_zone":
		e.LoseZone = s.readLoseZone(v)
	case "replace":
		e.Replace = readReplace(v)
	case "swap_shares":
		e.SwapShares = s.readSwap(v)
	}
	return e
}

func (s *Scenario) readPrice(v input.Value) *Price {
	v.Keys("type", "usd_per_hour")
	return &Price{s.readFamily(v), catalog.ReadPrice(v.Get("usd_per_hour"))}
}

func readTime(v input.Value) time.Duration { return v.Duration(0, longestRun) }

func readFactor(event input.Value) float64 { return event.Get("factor").Float(0.001, 1000) }

func readShare(event input.Value) float64 { return event.Get("share").Float(minShare, 1) }

func (s *Scenario) readType(event input.Value) string {
	return event.Get("type").Choice(s.Catalog.TypeNames()...)
}

// readFamily is readType, but also takes the name of a type with zones, which inEachZone then expands.
func (s *Scenario) readFamily(event input.Value) string {
	if v := event.Get("type"); v.Given() && len(s.Catalog.Named(v.Text())) > 0 {
		return v.Text()
	}
	return s.readType(event)
}

// inEachZone returns a copy of an event for each of the types that it names.
func (s *Scenario) inEachZone(e Event) (events []Event) {
	name := e.familyField()
	if name == nil {
		return []Event{e}
	}
	for _, pool := range s.Catalog.Named(*name) {
		each := Event{At: e.At, Reclaim: clone(e.Reclaim), Slow: clone(e.Slow), Price: clone(e.Price), SpotPrice: clone(e.SpotPrice)}
		*each.familyField() = pool
		events = append(events, each)
	}
	return events
}

func (e *Event) familyField() *string {
	switch price := cmp.Or(e.Price, e.SpotPrice); {
	case e.Reclaim != nil:
		return &e.Reclaim.Type
	case e.Slow != nil:
		return &e.Slow.Type
	case price != nil:
		return &price.Type
	}
	return nil
}

func clone[T any](p *T) *T {
	if p == nil {
		return nil
	}
	return new(*p)
}

func (s *Scenario) readRole(event input.Value) (role node.Role, machineType string) {
	role = node.Role(event.Get("role").Choice(victimRoles...))
	if !event.Get("type").Given() {
		return role, ""
	}
	if role != node.Worker {
		event.Get("type").Failf("only workers have a type")
	}
	return role, s.readType(event)
}

func (s *Scenario) readVictims(event input.Value, otherKeys ...string) Victims {
	event.Keys(append([]string{"role", "type", "count", "share"}, otherKeys...)...)
	var v Victims
	v.Role, v.Type = s.readRole(event)
	if event.OneOf("count", "share") == "count" {
		v.Count = event.Get("count").Int(1, catalog.MaxMachines)
	} else {
		v.Share = readShare(event)
	}
	return v
}

func (s *Scenario) readKill(v input.Value) *Kill {
	k := &Kill{Victims: s.readVictims(v, "restart_after", "disk")}
	k.Disk = Disk(v.Get("disk").Or(string(DiskKept)).Choice(string(DiskKept), string(DiskEmpty), string(DiskOld)))
	if after := v.Get("restart_after"); after.Given() {
		k.RestartAfter = new(readTime(after))
	}
	return k
}

func (s *Scenario) readNoise(v input.Value) *Noise {
	v.Keys("delay", "stalls", "role", "type", "share", "for")
	n := &Noise{Delay: readTime(v.Get("delay").Or("0s"))}
	n.Share = v.Get("share").Or("1").Float(minShare, 1)
	if v.Get("role").Given() {
		n.Role, n.Type = s.readRole(v)
	} else if v.Get("type").Given() {
		n.Role, n.Type = node.Worker, s.readType(v)
	}
	if stalls := v.Get("stalls"); stalls.Given() {
		for _, item := range stalls.List(0, maxStalls, "stalls") {
			item.Keys("every", "for")
			n.Stalls = append(n.Stalls, Stall{item.Get("every").Duration(minStallGap, longestRun), readTime(item.Get("for"))})
		}
	} else if !v.Get("delay").Given() {
		v.Failf("needs delay, stalls or both")
	}
	if lasts := v.Get("for"); lasts.Given() {
		n.For = new(readTime(lasts))
	}
	return n
}

func readFrom(v input.Value) []node.Role {
	if !v.Given() {
		return nil
	}
	choices := append(slices.Clone(victimRoles), string(node.Client))
	var roles []node.Role
	for _, item := range v.List(1, len(choices), "roles") {
		roles = append(roles, node.Role(item.Choice(choices...)))
	}
	return roles
}
