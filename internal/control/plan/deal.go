package plan

import (
	"cmp"
	"slices"
)

const (
	// idleWeight is the weight of a zone without load, which gets machines only to have one, or once the others are at their quotas.
	idleWeight = 1e-4
	// moveSlack is how much fuller than another a zone may be, for its load, before a machine that is held is swapped for one there.
	moveSlack = 1.02
	// cellsSlack is the same where callers have no zones. Cells may then differ a good deal before any batch crosses.
	cellsSlack = 1.6
)

// deal turns a pool of groups into one of the original types. It starts from the machines that are held, and adds or takes
// one at a time, so as to level both the capacity pools of a group and the zones. Where callers have zones, it levels the zones
// for their load. It swaps machines that are held only if the zones would otherwise stay too uneven.
func (r *Request) deal(n counts) counts {
	g := r.grouping
	if g == nil {
		return n
	}
	d := g.newDealer()
	for t, set := range g.members {
		d.resize(set, n[t])
	}
	for moved := true; moved; {
		moved = false
		for _, set := range g.members {
			moved = d.moveOne(set) || moved
		}
	}
	return d.dealt
}

// placement is one kind of machine in one zone.
type placement struct {
	kind int
	zone string
}

// dealer is one run of deal. Its slices are by original type.
type dealer struct {
	*grouping
	dealt, least counts
	offers       []offer
	each         []float64 // products a second
	places       []placement
	loads        map[placement]float64
	inZone       map[string]int
}

func (g *grouping) newDealer() *dealer {
	r := g.source
	d := &dealer{
		grouping: g, dealt: make(counts, len(r.Catalog.Types)), least: r.AtLeast.counts(r.Catalog),
		loads: map[placement]float64{}, inZone: map[string]int{},
	}
	for i, kind := range r.kinds(g.shares == nil) {
		o := r.offer(i)
		d.offers, d.each = append(d.offers, o), append(d.each, max(1, r.products(i)))
		d.places = append(d.places, placement{kind, r.Catalog.Types[i].Zone})
		d.add(i, min(max(o.held, d.least[i]), o.most()))
	}
	return d
}

func (d *dealer) add(i, machines int) {
	d.dealt[i] += machines
	d.loads[d.places[i]] += float64(machines) * d.each[i]
	d.inZone[d.places[i].zone] += machines
}

// fullness says how much a capacity pool would have for its weight, with so many more machines.
func (d *dealer) fullness(i, more int) float64 {
	// Among equals the zone with fewest machines is emptiest, or one machine of each kind would all go to the first zone.
	const tieBreak = 1e-6
	zone := d.places[i].zone
	products := d.loads[d.places[i]] + float64(more)*d.each[i]
	if d.shares == nil {
		return (products+float64(d.dealt[i]+more)*d.each[i])/d.weight(i) + tieBreak*float64(d.inZone[zone])
	}
	return products/max(idleWeight, d.shares[zone]) + tieBreak*float64(d.inZone[zone])
}

// emptiest returns the capacity pool of a set that should get the next machine, or -1 if none may.
func (d *dealer) emptiest(set []int) int {
	open := slices.DeleteFunc(slices.Clone(set), func(i int) bool { return d.dealt[i] >= d.offers[i].most() })
	if len(open) == 0 {
		return -1
	}
	return slices.MinFunc(open, func(a, b int) int { return cmp.Compare(d.fullness(a, 0), d.fullness(b, 0)) })
}

// fullest returns the capacity pool of a set that would miss a machine least, or -1 if none may lose one.
func (d *dealer) fullest(set []int) int {
	open := slices.DeleteFunc(slices.Clone(set), func(i int) bool { return d.dealt[i] <= d.least[i] })
	if len(open) == 0 {
		return -1
	}
	return slices.MaxFunc(open, func(a, b int) int { return cmp.Compare(d.fullness(a, -1), d.fullness(b, -1)) })
}

// resize gives a set so many machines, or as near to that as its bounds allow.
func (d *dealer) resize(set []int, machines int) {
	lack := machines
	for _, i := range set {
		lack -= d.dealt[i]
	}
	step, pick := 1, d.emptiest
	if lack < 0 {
		step, pick = -1, d.fullest
	}
	for ; lack != 0; lack -= step {
		i := pick(set)
		if i < 0 {
			return
		}
		d.add(i, step)
	}
}

// moveOne moves one of a set's machines from its fullest zone to its emptiest, if the first would still be the fuller without
// it. It reports whether it did.
func (d *dealer) moveOne(set []int) bool {
	from, to := d.fullest(set), d.emptiest(set)
	if from < 0 || to < 0 {
		return false
	}
	slack := 1 + rounding
	if swaps := d.dealt[from] <= d.offers[from].held && d.dealt[to] >= d.offers[to].held; swaps {
		if !d.maySwap(from, to) {
			return false
		}
		slack = moveSlack
		if d.shares == nil {
			slack = cellsSlack
		}
	}
	if d.fullness(from, -1) <= slack*d.fullness(to, 0)+1 {
		return false
	}
	d.add(from, -1)
	d.add(to, 1)
	return true
}

// maySwap reports whether a machine that is held may give way to a new one. The market has counted neither a launch nor
// today's price for it.
func (d *dealer) maySwap(from, to int) bool {
	return d.source.Launches == nil && d.offers[to].fresh > 0 && d.offers[to].price <= d.offers[from].heldPrice
}
