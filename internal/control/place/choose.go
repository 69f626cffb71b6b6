package place

import (
	"cmp"
	"math"
	"slices"
)

// maxSlowed is the share of a cell's capacity that may be loading at once. A machine's calls take longer while it loads, so
// loading a busy version on all of its machines together would use up the cell's reserve.
const maxSlowed = 0.24

// keptFree is the share of a cell's memory that groups at ease leave free. Each rollout would otherwise displace copies, which are then
// loaded again.
const keptFree = 0.15

// right says which copies a new one may displace.
type right struct {
	strain   float64 // that their groups may be left with
	appetite bool    // the machine must stay as well fed as it needs to be
	food     float64 // if set, the most food that they may be together
	heir     *model  // if set, its superseded version may be left with no margin at all
	rescue   bool    // their versions may be left with too few zones
}

// mildRight leaves every group safe, and the machine fed.
var mildRight = right{strain: safeStrain, appetite: true}

// strained returns the groups that should have more copies to be within a strain.
func (c *cell) strained(strain float64) (groups []*group) {
	for _, g := range c.groups {
		if g.home && g.spreads() && g.strain(g.listed) > strain {
			groups = append(groups, g)
		}
	}
	return groups
}

// feedNewMachines comes before all else, or small versions could fill the machines that suit them, and leave those half idle.
// In a cell that serves, each first takes the work that is most to be had. If all began with a staple, they would share its load, and
// be mostly idle until their next load had ended.
func (c *cell) feedNewMachines() {
	empty := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return len(m.copies) > 0 })
	for added := true; added; {
		added = false
		for _, m := range empty {
			added = m.employ(newWork, func(g *group) bool { return g.wide(g.held) }) || added
		}
	}
	for _, m := range empty {
		m.feed(m.appetite(), safeStrain)
	}
}

// started reports whether the version has queries or copies. Such versions are made safe before a new one gets any
// memory.
func (v *version) started() bool { return v.Load > 0 || v.listed > 0 }

// startRollouts gives new versions their first copies, unless an earlier one has found no room. They could otherwise each take a
// part of the memory that any one of them needs, and all wait for ever.
func (p *pool) startRollouts() {
	largest := 0.0
	for _, v := range p.versions {
		if v.Load == 0 && v.started() && v.blockedHome() != nil {
			largest = max(largest, v.MemoryGB)
		}
	}
	// A smaller version can use room that a larger one can't, so one that fits nowhere doesn't hold up all the others.
	mayStart := map[*version]bool{}
	for _, v := range p.versions {
		if !v.started() && (largest == 0 || v.MemoryGB < largest) {
			mayStart[v] = true
		}
	}
	for i := 0; i < len(p.cells) && len(mayStart) > 0; i++ {
		p.cells[i].makeSafe(func(v *version) bool { return mayStart[v] })
	}
	p.makeShift(func(v *version) bool { return mayStart[v] })
}

// makeSafe adds copies until some versions' groups are safe, or can't be for now. Large versions go first, since small ones fit in
// what is left.
func (c *cell) makeSafe(chosen func(*version) bool) {
	unsafe := slices.DeleteFunc(c.strained(safeStrain), func(g *group) bool { return !chosen(g.version) })
	slices.SortStableFunc(unsafe, func(a, b *group) int { return cmp.Compare(b.MemoryGB, a.MemoryGB) })
	unsafe = slices.DeleteFunc(unsafe, func(g *group) bool { return g.listed.copies == 0 && !g.addCopy() })
	for _, g := range unsafe {
		for added := true; added && g.strain(g.listed) > safeStrain; {
			added = g.addCopy()
		}
	}
}

// makeShift gives a version a group in another cell, if it has too few zones because one of its homes has no room.
func (p *pool) makeShift(chosen func(*version) bool) {
	const tries = 3
	for _, v := range p.versions {
		blocked := v.blockedHome()
		if blocked == nil || !chosen(v) {
			continue
		}
		cells := slices.DeleteFunc(slices.Clone(p.cells), func(c *cell) bool { return v.model.livesIn(c) || v.comingTo(c.zone) })
		slices.SortStableFunc(cells, func(a, b *cell) int {
			return cmp.Or(cmp.Compare(v.model.presence(b), v.model.presence(a)), cmp.Compare(b.freeGB, a.freeGB))
		})
		for _, c := range cells[:min(tries, len(cells))] {
			g := v.groupIn(c)
			g.home, g.load, g.busy = true, blocked.load, blocked.busy
			c.makeSafe(func(other *version) bool { return other == v })
			g.home = g.coming()
			if g.home {
				break
			}
		}
	}
}

// coming reports whether the group has a copy listed, or will get one in a later step.
func (g *group) coming() bool { return g.listed.copies > 0 || g.waiting }

func (v *version) comingTo(zone int) bool {
	return slices.ContainsFunc(v.groups, func(g *group) bool { return g.coming() && g.cell.zone == zone })
}

// blockedHome returns a home that has no room for the version, if that leaves it in too few zones. Otherwise it returns nil.
func (v *version) blockedHome() *group {
	i := slices.IndexFunc(v.groups, func(g *group) bool { return g.home && !g.coming() })
	if i < 0 || !v.spreads() {
		return nil
	}
	zones := 0
	for zone := range v.heldInZone {
		if v.comingTo(zone) {
			zones++
		}
	}
	if zones >= v.model.zones {
		return nil
	}
	return v.groups[i]
}

// rescue gives a first copy to each version that is sent queries and has no other way to one, at the cost of others' safety.
func (p *pool) rescue() {
	for _, v := range p.versions {
		if !v.spreads() || v.Load == 0 || slices.ContainsFunc(v.groups, func(g *group) bool { return g.waiting }) {
			continue
		}
		for i := 0; v.listed == 0 && i < len(p.cells); i++ {
			g, all := v.groupIn(p.cells[i]), right{strain: math.Inf(1), rescue: true}
			if m := g.best(all, func(*machine) bool { return true }); m != nil {
				m.load(g, all)
			}
		}
	}
}

// claimNewMachines gives the room of machines that hold nothing yet to the versions that are stuck without it. They may have been
// rented for just that, and other versions' further homes would otherwise fill each as it came.
func (p *pool) claimNewMachines() {
	first := right{strain: math.Inf(1)}
	for _, m := range p.machines {
		if m.Leaving || m.cell.founding || slices.ContainsFunc(m.copies, func(r replica) bool { return !r.fresh }) {
			continue
		}
		if i := slices.IndexFunc(p.versions, func(v *version) bool { return v.stuck() && m.fits(v.groupIn(m.cell), first) }); i >= 0 {
			m.load(p.versions[i].groupIn(m.cell), first)
			m.reserved = true
		}
	}
}

// stuck reports whether the version's copies can't carry its planned load, or a rollout has left it only one, and no later step will add any.
func (v *version) stuck() bool {
	capacity := 0.0
	for _, g := range v.groups {
		if g.waiting {
			return false
		}
		capacity += g.listed.capacity
	}
	lacksSecond := len(v.model.versions) > 1 && v.listed < SafeCopies && !v.superseded()
	return v.spreads() && (lacksSecond || capacity+rounding < v.Planned*min(1, v.model.fullness))
}

// useSpareMemory meets the needs that come after safety. Each may free memory for another, so it goes on until none adds a copy.
func (c *cell) useSpareMemory() {
	for added := true; added; {
		added = false
		for _, m := range c.machines {
			added = m.feed(m.appetite(), safeStrain) || added
		}
		c.makeRoomForStaples()
		for _, g := range c.groups {
			added = g.relieve() || added
		}
		for _, m := range c.machines {
			added = m.employ(leastWork, func(*group) bool { return true }) || added
		}
		added = c.evenOut() || added
		for _, m := range c.machines {
			added = m.feed(m.pickyLoad, ampleStrain) || added
		}
	}
}

// A machine's work is how busy it would be if each group spread its load evenly over its own machines. The mean is 1.
const (
	// A new machine gets newWork at once. Any other gets more if it has under leastWork.
	newWork, leastWork = 0.9, 0.6
	// A group whose machines have over mostWork gets one that has less.
	mostWork = 1.25
)

func (m *machine) work() (work float64) {
	for _, r := range m.copies {
		work += r.busy * min(1, r.Load/max(rounding, r.Planned)) / max(rounding, r.listed.capacity)
	}
	return work
}

// employ gives a machine that has under some work one more allowed group, from its free memory. It reports whether it did.
func (m *machine) employ(work float64, allowed func(*group) bool) bool {
	const worthALoad = 0.1 // of the machine's time
	if m.work() >= work {
		return false
	}
	g := m.bestWork(func(g *group) bool {
		worthLoading := g.Load > 0 && g.busy > worthALoad*(g.listed.capacity+m.Capacity)
		return worthLoading && allowed(g) && m.fits(g, right{})
	})
	if g == nil || (m.serves && !m.mayLoad(g)) {
		return false
	}
	m.load(g, right{})
	return true
}

// relieve gives a group one more copy, from free memory, if its machines are overworked, and reports whether it did. Several groups that have the same
// few machines can each be safe by their own strain, and not be together.
func (g *group) relieve() bool {
	if !g.home || !g.spreads() || g.Load == 0 {
		return false
	}
	feedsPicky := g.listed.picky > 0 && g.food > 0
	if g.superseded() || feedsPicky {
		return false
	}
	work := 0.0
	for _, m := range g.cell.machines {
		if m.has(g) {
			work += m.work() * m.Capacity / g.listed.capacity
		}
	}
	if work <= mostWork {
		return false
	}
	m := g.best(right{}, func(m *machine) bool { return m.work() < 1 && m.suits(g) && m.mayLoad(g) })
	if m != nil {
		m.load(g, right{})
	}
	return m != nil
}

// evenOut gives one copy after another to the safe group with most strain, and reports whether it added any.
func (c *cell) evenOut() (added bool) {
	byStrain := func(a, b *group) int { return cmp.Compare(a.strain(a.listed), b.strain(b.listed)) }
	queue := slices.DeleteFunc(c.strained(ampleStrain), func(g *group) bool { return g.strain(g.listed) > safeStrain || g.superseded() })
	slices.SortStableFunc(queue, byStrain)
	for len(queue) > 0 {
		g := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		if !g.addCopy() {
			continue
		}
		added = true
		if g.strain(g.listed) > ampleStrain {
			at, _ := slices.BinarySearchFunc(queue, g, byStrain)
			queue = slices.Insert(queue, at, g)
		}
	}
	return added
}

// addCopy gives a group one more copy, and reports whether it could.
func (g *group) addCopy() bool {
	suited := func(m *machine) bool { return !m.picky() || (m.suits(g) && g.listed.picky < mostPicky*g.busy) }
	switch strain := g.strain(g.listed); {
	case strain <= easyStrain:
		return g.cell.freeGB-g.MemoryGB >= keptFree*g.cell.memoryGB && g.addCopyOn(right{}, suited)
	case strain <= safeStrain:
		return g.addCopyOn(right{strain: yieldBelow * strain, appetite: true}, suited)
	}
	if g.addCopyOn(mildRight, suited) || (!g.waiting && g.addCopyAnywhere()) {
		return true
	}
	if !g.waiting && g.version.listed < SafeCopies { // its fewest copies come before any machine's food
		g.waiting = g.makeRoom(right{strain: safeStrain})
	}
	return false
}

// addCopyAnywhere is for a group that isn't safe, and has no room on the machines that suit it. It leaves a machine hungry only if
// no room can be made. It makes others less safe only if its version's queries are at risk, and never as unsafe as it was.
func (g *group) addCopyAnywhere() bool {
	strain := g.strain(g.listed)
	helps := func(m *machine) bool { return math.IsInf(strain, 1) || g.strain(g.with(g.listed, m, 1)) < strain }
	if added := g.addCopyOn(mildRight, helps); added || g.waiting {
		return added
	}
	g.waiting = g.makeRoom(mildRight)
	if g.waiting {
		return false
	}
	if g.Load < g.Planned {
		if added := g.addCopyOn(right{strain: safeStrain}, helps); added || g.waiting {
			return added
		}
	}
	switch {
	case g.Load < g.Planned && len(g.model.versions) > 1: // it gets only the weight that its copies can carry
		return g.listed.capacity < g.load && g.addCopyOn(right{strain: safeStrain, heir: g.model}, helps)
	case g.atRisk() && !g.superseded():
		return g.addCopyOn(right{strain: max(safeStrain, min(yieldBelow*strain, math.MaxFloat64))}, helps)
	}
	return false
}

// atRisk reports whether no home of the version is on its way to being safe.
func (v *version) atRisk() bool {
	return !slices.ContainsFunc(v.groups, func(g *group) bool { return g.home && g.strain(g.listed) <= safeStrain })
}

// addCopyOn is addCopy for some of the machines. If one has room but may not load yet, the group waits.
func (g *group) addCopyOn(r right, allowed func(*machine) bool) bool {
	if m := g.best(r, func(m *machine) bool { return allowed(m) && m.mayLoad(g) }); m != nil {
		m.load(g, r)
		return true
	}
	later := func(m *machine) bool { return !m.mayLoad(g) && allowed(m) }
	g.waiting = slices.ContainsFunc(g.cell.machines, func(m *machine) bool { return later(m) && m.fits(g, r) })
	for t := g.listed; g.waiting && g.strain(t) > safeStrain; {
		m := g.best(r, later)
		if m == nil {
			break
		}
		m.reserved, t = true, g.with(t, m, 1)
	}
	return false
}

// mayLoad reports whether a machine may start on a copy now. One that serves nothing yet has no calls to lose, so it gets all that it
// needs at once. It gets no more, or it would be slow for the minute in which it is needed most. Among the others, a version that has
// never loaded is tried on one alone.
func (m *machine) mayLoad(g *group) bool {
	if m.wouldSilence() && (g.version.listed > 0 || g.Load == 0) {
		return false
	}
	if m.cell.founding || g.version.listed == 0 {
		return true
	}
	if !m.serves {
		return m.food() < m.appetite() || g.strain(g.listed) > direStrain
	}
	if !g.proven || m.loads > 0 {
		return false
	}
	limit := maxSlowed * m.cell.capacity
	switch strain := g.strain(g.listed); {
	case strain > direStrain && g.Load > 0: // its queries are at risk, so rollouts mustn't hold it up
		limit *= 2
	case strain <= easyStrain && m.food() >= m.appetite(): // nor must a spare copy hold a rollout up
		limit /= 2
	}
	// A pool with much to spare can afford more.
	const margin = 1.15
	limit = max(limit, (1-margin/g.model.fullness)/(1-loadingSpeed))
	return m.cell.slowed < rounding || m.cell.slowed+m.Capacity/2 < limit
}

// load lists a new copy, and unloads what must make way for it. The caller has checked that it fits under that right.
func (m *machine) load(g *group, r right) {
	unload, _ := m.room(g.MemoryGB, r)
	for _, old := range unload {
		m.remove(old)
	}
	m.add(replica{group: g, fresh: true})
}

// best returns the allowed machine on which a new copy costs least, or nil if none has room.
func (g *group) best(r right, allowed func(*machine) bool) (best *machine) {
	least := 0.0
	for _, m := range g.cell.machines {
		if !allowed(m) || !m.fits(g, r) {
			continue
		}
		if cost := m.cost(g, r); best == nil || cost < least {
			best, least = m, cost
		}
	}
	return best
}

// cost says how bad a machine is for a new copy. A copy goes where there is most left of what it needs most, be that time or memory.
// A picky machine comes first, since few groups suit it.
func (m *machine) cost(g *group, r right) float64 {
	const picky, unloading = -2, 2
	timeUsed, memoryUsed := 0.0, 1-m.freeGB/m.MemoryGB
	for _, other := range m.copies {
		timeUsed += other.timeOn(m)
	}
	time, memory := g.timeOn(m), g.MemoryGB/m.MemoryGB
	cost := (time*timeUsed + memory*memoryUsed) / max(rounding, time+memory)
	if m.picky() && m.suits(g) {
		cost += picky
	}
	unload, _ := m.room(g.MemoryGB, r)
	for _, old := range unload {
		cost += unloading * min(old.strainWithout(m), 2*safeStrain)
	}
	return cost
}

// timeOn estimates the share of a machine's time that a copy takes, once its group has the copies that it needs.
func (g *group) timeOn(m *machine) float64 {
	needed := loadMargin*g.busy + m.Capacity*max(1, g.largestPart()/max(rounding, m.width(g.Queries)))
	return g.busy / max(g.listed.capacity, needed/easyStrain)
}

// feed gives a machine staples until it has some amount of food. Their work then flows to whichever machine is free, and away from
// one whose small versions have a burst. It leaves no other group over a strain, and reports whether it added a copy.
func (m *machine) feed(food, strain float64) (added bool) {
	rightTo := func(g *group) right { return right{strain: strain, food: g.food / 2} }
	for m.food()+rounding < food {
		g := m.bestStaple(func(g *group) bool { return m.fits(g, rightTo(g)) })
		if g == nil || !m.mayLoad(g) {
			break
		}
		m.load(g, rightTo(g))
		added = true
	}
	return added
}

func (m *machine) bestStaple(allowed func(*group) bool) *group {
	return m.bestWork(func(g *group) bool { return g.food > 0 && allowed(g) })
}

// bestWork returns the allowed group that has most work to give a machine for its memory, or nil. Memory counts by its root, or the
// smallest version would be on every machine, and have too little for each.
func (m *machine) bestWork(allowed func(*group) bool) (best *group) {
	most := 0.0
	for _, g := range m.cell.groups {
		worth := g.busy / (g.listed.capacity - g.listed.picky + m.Capacity) / math.Sqrt(g.MemoryGB+rounding)
		takesCopies := func() bool { return g.spreads() && g.started() && !g.superseded() }
		better := worth > most && takesCopies()
		if better && m.suits(g) && allowed(g) {
			best, most = g, worth
		}
	}
	return best
}
