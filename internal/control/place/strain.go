package place

import (
	"cmp"
	"math"
	"slices"
)

// A group's strain is the part of its machines that its load takes, plus the part that its largest query takes if each slot runs
// one full batch of it. Other versions use the same machines, so a query can count on no more than that.
const (
	// loadMargin is the least capacity of a group's machines over its load.
	loadMargin = 1.5
	// A group is safe up to safeStrain. A new version gets its queries at easyStrain. Under ampleStrain more copies gain nothing.
	safeStrain, easyStrain, ampleStrain = 1, 0.7, 0.4
	// Over direStrain, a group that is sent queries misses some.
	direStrain = 1.15
	// A group gives up a copy only if it stays under this share of the taker's strain, so that noise in the loads moves no copies.
	yieldBelow = 0.85
	// SafeCopies is the fewest copies that outlast the loss of a machine.
	SafeCopies = 2
	// BusyCopies is about how many copies a model needs, beyond its fewest, for each machine that its load would fill.
	BusyCopies = 1.25
	// A machine is fed if its staples have fedShare of its cell's load, or would fill fedMachines like it.
	fedShare, fedMachines = 0.08, 3
	// A group suits a machine if its batches waste at most this much more of the time there than on any other in the cell.
	extraWaste = 0.08
	// pickyMargin is the load that picky machines take on, over their capacity.
	pickyMargin = 1.2
	// Picky machines all hold the same few staples, so they fill up together. They count for at most this many times a staple's load, and
	// it has some other machines to overflow to.
	mostPicky = 1.8
	// A cell's staples are its busiest groups, up to this share of its load or what its picky machines need.
	stapleShare = 0.6
)

// tally sums up some copies of one group.
type tally struct {
	copies   int
	capacity float64
	picky    float64 // the part of the capacity that is on picky machines
	width    float64 // the products of one query that their slots can take at once
}

// width returns how much of one query a machine can take at once. One slot may be busy, however fast it is, so it counts for a limited part.
func (b Batches) width(q Queries) float64 {
	const mostOfASlot = 1.5 // largest queries
	return float64(b.Slots) * min(b.Full, mostOfASlot*q.Largest)
}

// with returns a tally with a machine's copy, or with a sign of -1, without it.
func (g *group) with(t tally, m *machine, sign int) tally {
	t.copies += sign
	t.capacity += float64(sign) * m.Capacity
	t.width += float64(sign) * m.width(g.Queries)
	if m.picky() {
		t.picky += float64(sign) * m.Capacity
	}
	return t
}

// strain returns what the group's strain would be with some copies.
func (g *group) strain(t tally) float64 {
	if t.copies < g.leastCopies {
		return math.Inf(1)
	}
	capacity := t.capacity
	if g.food > 0 {
		capacity -= max(0, t.picky-mostPicky*g.busy)
	}
	return loadMargin*g.load/max(capacity, rounding) + g.largestPart()/max(t.width, rounding)
}

// largestPart returns the products of the largest query that fall to the group. A dispatcher splits it among all of its cells.
func (g *group) largestPart() float64 { return g.model.largestIn(g.cell) }

// wideShare is the part of the largest query that copies must take at once to be worth sending queries to.
const wideShare = 0.75

func (g *group) wide(t tally) bool {
	return t.copies > 0 && t.width+rounding >= wideShare*g.largestPart()
}

// efficiency returns the share of a machine's time that goes into products, for a version that is sent some load in its cell.
func (b Batches) efficiency(q Queries, load float64) float64 {
	if b.Overhead == 0 {
		return 1
	}
	products := b.Size(q, load)
	return products / (products + b.Overhead)
}

// taste says which groups a machine is best used for. An accelerator beside small machines is picky: it would waste most of its time
// on a quiet group's short batches, which cost them little.
type taste struct {
	frugal *machine // the one in its cell with the least overhead
	// The cell's busiest groups, down to one of leastBusy, are needed to fill the machines that have this much overhead or more.
	// Those groups have pickyLoad together.
	leastBusy, pickyLoad float64
}

// setNeeds puts the cell's groups in order, busiest first, and gives each machine its taste.
func (c *cell) setNeeds() {
	slices.SortStableFunc(c.groups, func(a, b *group) int { return cmp.Or(cmp.Compare(b.busy, a.busy), cmp.Compare(a.ID, b.ID)) })
	frugal := slices.MinFunc(c.machines, func(a, b *machine) int { return cmp.Compare(a.Overhead, b.Overhead) })
	tastes, staples := map[float64]taste{}, stapleShare*c.capacity
	for _, m := range c.machines {
		if _, known := tastes[m.Overhead]; !known {
			tastes[m.Overhead] = c.tasteOf(m, frugal)
		}
		m.taste = tastes[m.Overhead]
		staples = max(staples, m.pickyLoad)
		m.countPicky()
	}
	leastBusy, _ := c.busiest(staples - rounding)
	for _, g := range c.groups {
		if g.busy >= leastBusy {
			g.food = g.busy
		}
	}
	c.chooseLodgers()
}

// chooseLodgers picks the quiet groups that must live on picky machines, because the others have too little memory for all. They are
// those with least load for their memory, which waste least time there.
func (c *cell) chooseLodgers() {
	// These shares of the picky machines' memory and of the others' are for groups that aren't staples.
	const pickyRoom, otherRoom = 0.5, 0.7
	var pickyGB, otherGB float64
	for _, m := range c.machines {
		if m.picky() {
			pickyGB += pickyRoom * m.MemoryGB
		} else {
			otherGB += otherRoom * m.MemoryGB
		}
	}
	if pickyGB == 0 {
		return
	}
	quiet := slices.DeleteFunc(slices.Clone(c.groups), func(g *group) bool { return !g.home || g.food > 0 })
	slices.SortStableFunc(quiet, func(a, b *group) int { return cmp.Compare(a.density(), b.density()) })
	frugal := c.machines[0].frugal
	weight := func(g *group) float64 { return min(1, g.Load/g.Planned) } // so a rollout's versions count as one
	takes := func(g *group) float64 {
		return weight(g) * g.MemoryGB * (frugal.SideBySide(Queries{Largest: g.largestPart()}) + BusyCopies*g.load/frugal.Capacity)
	}
	for _, g := range quiet {
		otherGB -= takes(g)
	}
	for _, g := range quiet {
		g.lodger = otherGB < 0 && pickyGB > 0
		otherGB, pickyGB = otherGB+takes(g), pickyGB-weight(g)*g.MemoryGB
	}
}

// countPicky brings the tallies of a machine's groups up to date with its taste.
func (m *machine) countPicky() {
	for _, r := range m.copies {
		if m.picky() && r.state != Failed {
			r.listed.picky += m.Capacity
		}
		if m.picky() && r.state == Held {
			r.held.picky += m.Capacity
		}
	}
}

// busiest takes the cell's busiest groups until they have some load. It returns the load of the last, and of all together.
func (c *cell) busiest(load float64) (least, sum float64) {
	counted := map[*model]bool{} // a rollout's versions have one load between them
	for _, g := range c.groups {
		if sum < load && !counted[g.model] {
			least, sum, counted[g.model] = g.busy, sum+g.busy, true
		}
	}
	return least, sum
}

func (c *cell) tasteOf(m, frugal *machine) taste {
	t, capacity := taste{frugal: frugal}, 0.0
	if !slices.ContainsFunc(c.groups, func(g *group) bool { return g.home && m.wastes(g, frugal) }) {
		return t
	}
	for _, other := range c.machines {
		if other.Overhead >= m.Overhead {
			capacity += other.Capacity
		}
	}
	t.leastBusy, t.pickyLoad = c.busiest(pickyMargin * capacity)
	return t
}

// wastes reports whether a group's short batches cost a machine clearly more than they cost another.
func (m *machine) wastes(g *group, other *machine) bool {
	keeps := func(m *machine) float64 {
		return m.efficiency(g.Queries, g.busy) / m.efficiency(Queries{Mean: m.Full}, 0)
	}
	return keeps(m) < keeps(other)-extraWaste
}

func (m *machine) picky() bool { return m.pickyLoad > 0 }

// suits reports whether the group is a fair use of the machine: it wastes little time there, or is needed to fill it,
// or has no room elsewhere.
func (m *machine) suits(g *group) bool {
	return g.lodger || g.busy >= m.leastBusy || !m.wastes(g, m.frugal)
}

// appetite returns how busy a machine's staples must be together for it to be fed.
func (m *machine) appetite() float64 { return min(fedShare*m.cell.capacity, fedMachines*m.Capacity) }

// food returns how busy a machine's staples are together.
func (m *machine) food() (busy float64) {
	for _, r := range m.copies {
		if r.state != Failed {
			busy += r.food
		}
	}
	return busy
}
