package health

import (
	"cmp"
	"slices"
)

// A machine is an outlier if its trips are long much more often than is usual in the pool, as on a starved host. It is
// reported, so that the leader can replace it. Meanwhile it is ejected, as far as the pool can spare it: a machine
// that is seldom late beats a refusal. Heartbeats keep timing an ejected machine's trips.
//
// Clients spread their load by the cells' weights, so every cell is as full as the pool. A cell therefore needs no news
// of the others to know what is spare. If most of it is on a bad host, it ejects what it can spare, its weight falls,
// its load follows, and it can spare more.
const (
	// maxLoad is the utilization up to which ejections may load the other machines. A quiet pool is rated for about that.
	maxLoad = 0.95
	// Outliers whose long trips carry over maxSpoiled of the cell's capacity would break any rating, so they are ejected even if
	// the load needs them, and the rating falls. That takes at most maxUnspared of the capacity, or the pool would be under-rated.
	maxSpoiled, maxUnspared = 0.005, 0.15
)

// Crew describes some machines that can stand in for each other.
type Crew struct {
	Capacity, Load float64 // the products a second that its serving machines can score, and are offered
	Refused        float64 // the highest share of any of its versions' queries that is refused
}

// Suspect is a machine that is an outlier, or has been ejected as one.
type Suspect struct {
	Index int // the caller's name for it
	Path  *Path
	// Capacity is in products a second. Serving is how much of that is in the crew's now, which is none while it is ejected.
	Capacity, Serving float64
	// Crew.Eject sets these. Unspared says that it is ejected although the load needs it.
	Eject, Unspared bool
}

// Eject sorts a crew's suspects, the worst first, and marks those that it should do without. hostsBusy says that the long trips may be
// of the cell's own making.
func (c Crew) Eject(suspects []Suspect, hostsBusy bool) {
	whole, spare, saved := c.Capacity, c.Capacity-c.Load/maxLoad, 0.0 // products a second
	for _, s := range suspects {
		whole, spare, saved = whole+s.Capacity-s.Serving, spare+s.Capacity-s.Serving, saved+s.Capacity*s.Path.LongShare()
	}
	// A small cell, or one on slow paths, carries less than its profiles say. So it ejects nothing while it refuses more
	// products than the outliers make late.
	if c.Refused*c.Capacity > saved {
		spare = 0
	}
	slices.SortStableFunc(suspects, func(a, b Suspect) int { return cmp.Compare(b.Path.LongShare(), a.Path.LongShare()) })
	needed := 0.0 // the capacity that goes even if the load needs it
	if saved > maxSpoiled*whole && !hostsBusy {
		needed = maxUnspared * whole
	}
	for i := range suspects {
		s := &suspects[i]
		s.Eject = s.Path.Outlier() && s.Capacity < max(spare, needed)
		s.Unspared = s.Eject && s.Capacity >= spare
		if s.Eject {
			spare, needed = spare-s.Capacity, needed-s.Capacity
		}
	}
}
