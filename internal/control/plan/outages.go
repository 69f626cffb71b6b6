package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
)

// A cloud may go on accepting launches in a zone that is lost, or of a type that can't start. It refuses nothing, so the
// only sign is what becomes of the machines. journal/outages.md has the runs.

// outageMemory is how long a failure counts. A pool that has no money left for a probe tries again after that.
const outageMemory = 5 * time.Minute

// Outages remembers which types' machines have lately died or never come up. The zero value is ready. Unlike the rest of
// the package, it isn't safe for concurrent use.
type Outages struct {
	up, died, neverUp map[string]time.Duration // the latest time of each, by the type's name
	back              map[string]time.Duration // by zone: when its dispatchers ended an outage by reporting again
	emptied           map[string]time.Duration // by zone that has no healthy machine: when one last died there
	silent, dark      map[string]bool          // by zone; see SetSilent
	// witnesses has, for each zone that is lost, the tags of the pools that have found that out, and whether each still has machines.
	witnesses map[string]map[string]bool
}

func mark(times *map[string]time.Duration, name string, now time.Duration) {
	if *times == nil {
		*times = map[string]time.Duration{}
	}
	(*times)[name] = now
}

// CameUp notes that a new machine serves, which clears its type.
func (o *Outages) CameUp(machineType string, now time.Duration) {
	mark(&o.up, machineType, now)
	delete(o.died, machineType)
	delete(o.neverUp, machineType)
}

// Died notes that a machine stopped answering, with no notice, at some time.
func (o *Outages) Died(machineType string, at time.Duration) {
	mark(&o.died, machineType, max(at, o.died[machineType]))
}

// NeverUp notes that a machine has been given up while booting. If another of its type has come up since it was launched,
// the fault was its own.
func (o *Outages) NeverUp(machineType string, launched, now time.Duration) {
	if up, ok := o.up[machineType]; !ok || up <= launched {
		mark(&o.neverUp, machineType, now)
	}
}

// SetSilent says, of each zone that has dispatchers, whether all of them have stopped reporting. A zone that has no healthy machine
// meanwhile is dark, and is cleared when one reports again: its callers are coming back, and a probe that was launched in the dark
// would take minutes to fail.
func (o *Outages) SetSilent(c *catalog.Catalog, silent map[string]bool, healthy Pool, now time.Duration) {
	dark := maps.Clone(silent)
	for _, t := range c.Types {
		if healthy[t.Name] > 0 || t.Zone == "" {
			delete(dark, t.Zone)
		}
		if stillSilent, hasDispatchers := silent[t.Zone]; o.dark[t.Zone] && hasDispatchers && !stillSilent {
			o.CameUp(t.Name, now)
			mark(&o.back, t.Zone, now)
		}
	}
	o.silent, o.dark = silent, dark
	o.noteEmptied(c, healthy)
	o.noteWitnesses(c, healthy, now)
}

// noteWitnesses finds the zones in which some pool's machines have failed, and no pool has a healthy one. Where one has, the fault
// may be a model version's own.
func (o *Outages) noteWitnesses(c *catalog.Catalog, healthy Pool, now time.Duration) {
	present, serves := make([]Presence, len(c.Types)), map[string]bool{}
	for i, t := range c.Types {
		if healthy[t.Name] > 0 {
			present[i].Answering, serves[catalog.TagOf(t.Name)] = true, true
		}
	}
	out, answers := o.zonesOut(c, present, now)
	o.witnesses = map[string]map[string]bool{}
	for _, t := range c.Types {
		if failed := lately(o.died, t.Name, now) || lately(o.neverUp, t.Name, now); !failed || !out[t.Zone] || answers[t.Zone] {
			continue
		}
		if o.witnesses[t.Zone] == nil {
			o.witnesses[t.Zone] = map[string]bool{}
		}
		o.witnesses[t.Zone][catalog.TagOf(t.Name)] = serves[catalog.TagOf(t.Name)]
	}
}

// hearsay reports whether a pool other than the type's own has found its zone lost, and whether one of them is still there to probe it.
func (o *Outages) hearsay(t *catalog.Type) (lost, probed bool) {
	for tag, serves := range o.witnesses[t.Zone] {
		if tag == catalog.TagOf(t.Name) {
			continue
		}
		if serves {
			return true, true
		}
		lost = true
	}
	return lost, false
}

func (o *Outages) noteEmptied(c *catalog.Catalog, healthy Pool) {
	clear(o.emptied)
	for _, t := range c.Types {
		if at, died := o.died[t.Name]; died && t.Zone != "" {
			mark(&o.emptied, t.Zone, max(at, o.emptied[t.Zone]))
		}
	}
	for _, t := range c.Types {
		if healthy[t.Name] > 0 {
			delete(o.emptied, t.Zone)
		}
	}
}

// EmptiedSince reports whether a zone's last healthy machine has died since a launch there. Whatever killed it has most likely
// killed the machine that was booting too.
func (o *Outages) EmptiedSince(zone string, launched time.Duration) bool {
	at, emptied := o.emptied[zone]
	return emptied && launched < at
}

// LaunchedInTheDark reports whether a machine was launched before its zone came back. It won't come up, and a pool that waited
// for it would keep all the machines that stood in for the zone.
func (o *Outages) LaunchedInTheDark(zone string, launched time.Duration) bool {
	back, ok := o.back[zone]
	return ok && launched < back
}

// Presence is what a cluster has of one type just now.
type Presence struct {
	// Rentable says that the cloud would accept a launch. Answering says that some machine answers, and Booting that one boots.
	Rentable, Answering, Booting bool
	// Missing says that some machine should be serving, and is at no dispatcher.
	Missing bool
}

// Verdict says what to do about one type.
type Verdict struct {
	// Avoid says that a launch probably wouldn't come up, so that no plan should count on one.
	Avoid bool
	// Probe asks for one machine all the same, to find out. A zone has one such machine at a time.
	Probe bool
	// ZoneAvoided says that its whole zone is avoided. ZoneLost says that no machine answers there either, so that those
	// which are missing aren't worth waiting for.
	ZoneAvoided, ZoneLost bool
}

// Judge returns a verdict for each type of a catalog. It avoids a type whose launch never came up, and every type of a zone
// that is out. It drops either rule if that would leave nothing to rent, since waiting for a probe then only costs a boot.
func (o *Outages) Judge(c *catalog.Catalog, present []Presence, now time.Duration) []Verdict {
	verdicts := make([]Verdict, len(c.Types))
	out, answers := o.zonesOut(c, present, now)
	probed := map[string]bool{}
	for i := range c.Types {
		if t := &c.Types[i]; !out[t.Zone] && !answers[t.Zone] {
			out[t.Zone], probed[t.Zone] = o.hearsay(t)
		}
	}
	avoid := func(matches func(*catalog.Type) bool) {
		next, left := slices.Clone(verdicts), false
		for i := range c.Types {
			next[i].Avoid = present[i].Rentable && (next[i].Avoid || matches(&c.Types[i]))
			left = left || (present[i].Rentable && !next[i].Avoid)
		}
		if left {
			verdicts = next
		}
	}
	avoid(func(t *catalog.Type) bool { return lately(o.neverUp, t.Name, now) })
	avoid(func(t *catalog.Type) bool { return out[t.Zone] })
	for i, t := range c.Types {
		verdicts[i].ZoneAvoided = out[t.Zone] && (verdicts[i].Avoid || !present[i].Rentable)
		verdicts[i].ZoneLost = verdicts[i].ZoneAvoided && !answers[t.Zone]
	}
	o.chooseProbes(c, present, verdicts, probed, now)
	return verdicts
}

// AvoidedZones lists the zones that Judge finds to be out.
func (o *Outages) AvoidedZones(c *catalog.Catalog, present []Presence, now time.Duration) (zones []string) {
	for i, verdict := range o.Judge(c, present, now) {
		if verdict.ZoneAvoided {
			zones = append(zones, c.Types[i].Zone)
		}
	}
	return distinct(zones)
}

func lately(times map[string]time.Duration, machineType string, now time.Duration) bool {
	at, ok := times[machineType]
	return ok && now < at+outageMemory
}

// zonesOut returns the zones in which a machine has died and none answers, and those in which a launch never came up and none has since.
// Where the dispatchers are silent too, a missing machine counts as dead at once, which starts the replacements 6 s sooner.
// A zone that is dark needs no such sign, which a new leader wouldn't have.
// It also returns the zones in which some machine answers.
func (o *Outages) zonesOut(c *catalog.Catalog, present []Presence, now time.Duration) (out, answers map[string]bool) {
	answers, lastUp := map[string]bool{}, map[string]time.Duration{}
	for i, t := range c.Types {
		answers[t.Zone] = answers[t.Zone] || present[i].Answering
		if up, ok := o.up[t.Name]; ok {
			lastUp[t.Zone] = max(lastUp[t.Zone], up)
		}
	}
	out = map[string]bool{}
	for i, t := range c.Types {
		stands := func(times map[string]time.Duration) bool {
			up, cameUp := lastUp[t.Zone]
			return lately(times, t.Name, now) && (!cameUp || up <= times[t.Name])
		}
		died := stands(o.died) || o.dark[t.Zone] || (o.silent[t.Zone] && present[i].Missing)
		zoneDied := died && !answers[t.Zone]
		if t.Zone != "" && (zoneDied || stands(o.neverUp)) {
			out[t.Zone] = true
		}
	}
	return out, answers
}

// chooseProbes picks the cheapest avoided type of each zone in which none boots, and that no other pool has probed. Those that have
// failed to come up go last, so that one broken type can't keep a zone out.
func (o *Outages) chooseProbes(c *catalog.Catalog, present []Presence, verdicts []Verdict, probed map[string]bool, now time.Duration) {
	var avoided []int
	for i, t := range c.Types {
		if verdicts[i].Avoid {
			avoided = append(avoided, i)
			probed[t.Zone] = probed[t.Zone] || present[i].Booting
		}
	}
	counts := func(i int) time.Duration { // for how much longer its failure does
		if name := c.Types[i].Name; lately(o.neverUp, name, now) {
			return o.neverUp[name] + outageMemory - now
		}
		return 0
	}
	slices.SortStableFunc(avoided, func(a, b int) int {
		return cmp.Or(cmp.Compare(counts(a), counts(b)), cmp.Compare(c.Types[a].Price, c.Types[b].Price))
	})
	for _, i := range avoided {
		zone := c.Types[i].Zone
		verdicts[i].Probe, probed[zone] = !probed[zone], true
	}
}
