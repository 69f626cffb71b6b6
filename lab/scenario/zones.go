package scenario

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/base/node"
)

// ReturnTime is how long the load takes to move back to a zone that was lost.
const ReturnTime = 30 * time.Second

// ZoneShares gives each zone's share of the load. The shares sum to 1, and a zone that is left out has none.
type ZoneShares = catalog.ZoneShares

// ZoneShift moves the load to new shares, linearly and unannounced.
type ZoneShift struct {
	Shares ZoneShares    `json:"shares"`
	Over   time.Duration `json:"over,omitempty"`
}

// LoseZone kills every node and machine in a zone, or cuts them off if it is Silent.
type LoseZone struct {
	Zone   string         `json:"zone"`
	Silent bool           `json:"silent,omitempty"`
	For    *time.Duration `json:"for,omitempty"` // nil means to the end of the run
}

// Loss is a lost zone with its times. To is node.Never if the zone does not return.
type Loss struct {
	*LoseZone
	From, To time.Duration
}

// Losses lists the losses of zones in order.
func (s *Scenario) Losses() (losses []Loss) {
	for _, e := range s.Events {
		if e.LoseZone == nil {
			continue
		}
		loss := Loss{e.LoseZone, e.At, node.Never}
		if loss.For != nil {
			loss.To = e.At + *loss.For
		}
		losses = append(losses, loss)
	}
	return losses
}

// kept returns how much of its load the loss leaves its zone at t, from 0 to 1.
func (l *Loss) kept(t time.Duration) float64 {
	if t < l.From {
		return 1
	}
	return progress(l.To, ReturnTime, t)
}

// progress returns how far a linear change has come by t, from 0 to 1. A change that takes no time is whole at its start.
func progress(start, over, t time.Duration) float64 {
	switch {
	case t < start:
		return 0
	case t-start >= over:
		return 1
	}
	return float64(t-start) / float64(over)
}

// CallerZones lists the zones that have some of the load at any time, in alphabetical order. Without the key
// client_zones it is empty.
func (s *Scenario) CallerZones() []string { return slices.Sorted(maps.Keys(s.highestZoneShares())) }

// highestZoneShares returns the most that the scenario ever asks of each zone's clients, apart from losses.
func (s *Scenario) highestZoneShares() ZoneShares {
	highest := maps.Clone(s.ClientZones)
	for _, e := range s.Events {
		if e.ClientZones == nil {
			continue
		}
		for zone, share := range e.ClientZones.Shares {
			highest[zone] = max(highest[zone], share)
		}
	}
	return highest
}

// ZoneSharesAt returns how the zones divide the load at t, and each flood. What a lost zone would have sent goes to the
// zones that are whole, in proportion.
func (s *Scenario) ZoneSharesAt(t time.Duration) ZoneShares {
	zones := s.CallerZones()
	shares := ZoneShares{}
	for _, zone := range zones {
		shares[zone] = s.askedOf(zone, t)
	}
	whole, moved := slices.Clone(zones), 0.0
	for _, zone := range zones {
		if kept := s.keptIn(zone, t); kept < 1 {
			moved += shares[zone] * (1 - kept)
			shares[zone] *= kept
			whole = slices.DeleteFunc(whole, func(other string) bool { return other == zone })
		}
	}
	shares.ScaleTo(shares.Sum(whole)+moved, whole)
	return shares
}

// LoadIn returns the part of a load that one zone's clients send. Callers without zones send it all.
func (s *Scenario) LoadIn(zone string, load Load, ratedQPS float64) Load {
	if zone == "" {
		return load
	}
	// While both the load and a share change, their product is a curve. So many straight pieces follow it.
	const piecesOfCurve = 32
	var part Load
	corners := s.corners(load)
	for i, from := range corners[:len(corners)-1] {
		to, pieces := corners[i+1], time.Duration(1)
		if !maps.Equal(s.ZoneSharesAt(from), s.ZoneSharesAt(to-1)) {
			pieces = piecesOfCurve
		}
		for k := range pieces + 1 {
			at := from + (to-from)*k/pieces
			before := min(at, to-1) // a step belongs to the stretch that it begins
			part = append(part, LoadPoint{At: at, QPS: load.At(before, ratedQPS) * s.ZoneSharesAt(before)[zone]})
		}
	}
	return part
}

// corners lists, from 0 to a load's end, the times at which it or a zone's share may step or bend.
func (s *Scenario) corners(load Load) []time.Duration {
	times := []time.Duration{0}
	for _, p := range load {
		times = append(times, p.At)
	}
	for _, e := range s.Events {
		if e.ClientZones != nil {
			times = append(times, e.At, e.At+e.ClientZones.Over)
		}
	}
	for _, loss := range s.Losses() {
		back := min(loss.To, load.End())
		times = append(times, loss.From, back, back+ReturnTime)
	}
	times = slices.DeleteFunc(times, func(t time.Duration) bool { return t > load.End() })
	slices.Sort(times)
	return slices.Compact(times)
}

// GeneratorZones returns the zone of each of a run's load generators. Each zone that has callers gets one, so there must
// be as many. Each further one goes to the zone with most load for each.
func (s *Scenario) GeneratorZones(generators int) []string {
	zones := s.CallerZones()
	if len(zones) == 0 {
		return make([]string, generators)
	}
	placed, peaks, counts := slices.Clone(zones), s.PeakZoneShares(), map[string]float64{}
	for len(placed) < generators {
		zone := slices.MaxFunc(zones, func(a, b string) int { return cmp.Compare(peaks[a]/(counts[a]+1), peaks[b]/(counts[b]+1)) })
		counts[zone]++
		placed = append(placed, zone)
	}
	return placed
}

// PeakZoneShares returns the largest share of the load that each zone ever has. They may sum to more than 1.
func (s *Scenario) PeakZoneShares() ZoneShares {
	peaks := ZoneShares{}
	for _, at := range s.corners(Load{{At: s.Load.End()}}) {
		for _, t := range []time.Duration{max(at-1, 0), at} {
			for zone, share := range s.ZoneSharesAt(t) {
				peaks[zone] = max(peaks[zone], share)
			}
		}
	}
	return peaks
}

// askedOf returns the share that client_zones and its events give a zone at t.
func (s *Scenario) askedOf(zone string, t time.Duration) float64 {
	share := s.ClientZones[zone]
	for _, e := range s.Events {
		if shift := e.ClientZones; shift != nil {
			share += (shift.Shares[zone] - share) * progress(e.At, shift.Over, t)
		}
	}
	return share
}

// keptIn returns how much of its load the losses leave a zone at t.
func (s *Scenario) keptIn(zone string, t time.Duration) float64 {
	kept := 1.0
	for _, loss := range s.Losses() {
		if loss.Zone == zone {
			kept = min(kept, loss.kept(t))
		}
	}
	return kept
}

func (s *Scenario) readZoneShift(v input.Value) *ZoneShift {
	if s.ClientZones == nil {
		v.Failf("callers have no zones to move between; give the scenario the key client_zones")
		return nil
	}
	return &ZoneShift{s.Catalog.ReadZoneShares(v, "over"), readTime(v.Get("over").Or("0s"))}
}

func (s *Scenario) readLoseZone(v input.Value) *LoseZone {
	v.Keys("zone", "silent", "for")
	e := &LoseZone{Zone: v.Get("zone").Choice(s.Catalog.ZonesFor(v)...), Silent: v.Get("silent").Or("false").Bool()}
	if lasts := v.Get("for"); lasts.Given() {
		e.For = new(readTime(lasts))
	}
	return e
}

// checkZones fails a file whose callers can't be dealt out over the zones, or whose load would have nowhere to go.
func (s *Scenario) checkZones(file input.Value) {
	zones := s.CallerZones()
	if need := len(zones) * max(1, len(s.Traffic)); s.Clients.Count < need {
		file.Get("client_zones").Failf("each zone needs a client, for each tenant that has traffic, so there must be %d clients, not %d", need, s.Clients.Count)
	}
	for _, f := range s.Floods() {
		if f.Clients < len(zones) {
			file.Get("events").Failf("the flood at %v has %d clients, and needs one in each of the %d zones", f.From, f.Clients, len(zones))
		}
	}
	losses := s.Losses()
	for i, loss := range losses {
		if slices.ContainsFunc(losses[:i], func(earlier Loss) bool { return earlier.Zone == loss.Zone && earlier.To >= loss.From }) {
			file.Get("events").Failf("zone %s is lost at %v, when it has not returned from an earlier loss", loss.Zone, loss.From)
		}
		isWhole := func(zone string) bool { return s.keptIn(zone, loss.From) == 1 }
		if len(zones) > 0 && !slices.ContainsFunc(zones, isWhole) {
			file.Get("events").Failf("once zone %s is lost at %v, no zone with callers is left to take its load; a zone takes %v to return",
				loss.Zone, loss.From, ReturnTime)
		}
	}
}
