package shoppers

import "slices"

// Split is how a model's places are divided. Its slices are in the order of the model's versions.
type Split struct {
	// Now has each version's places, and Before those from before the latest rollout.
	Now, Before []Places
	// Settled has the places from when the weights were last at the operator's goals, if they have left those since, as when a
	// version loses its machines. The same weights then give the same places again, by whatever way they return.
	Settled []Places
	// Control is the index of the version that experiments take their shoppers from.
	Control int
	// Seed sets the order in which the latest rollout draws places.
	Seed uint64
}

// NextSeed returns the seed of a new rollout, from the previous one's and a hash of the version's name. It follows from
// what is saved, so a dry run and a command that is sent again draw as the command does.
func NextSeed(previous, version uint64) uint64 {
	return Mix(previous + golden + Mix(version))
}

// golden is the step of SplitMix64.
const golden = 0x9e3779b97f4a7c15

// Order returns all the places, in the order in which a rollout with that seed draws them.
func Order(seed uint64) (order [PlaceCount]uint8) {
	for i := range order {
		seed += golden
		j := Mix(seed) % uint64(i+1)
		order[i] = order[j]
		order[j] = uint8(i)
	}
	return order
}

// At returns each version's places once the weights have moved to those given. The caller must not change the result.
//
// The weights from before the rollout give the places from before it. Otherwise only the control and the versions that
// lose weight give up a place. They first return what they took in this rollout, and a version that gains then draws the rest.
func (s *Split) At(weights []int) []Places {
	switch {
	case fits(s.Now, weights):
		return s.Now
	case fits(s.Before, weights):
		return s.Before
	case fits(s.Settled, weights):
		return s.Settled
	}
	d := newDeal(s, weights)
	d.giveBack(func(to int) bool { return d.excess[to] < 0 })
	// Version 3 may be rolled out while version 2 is still being rolled back. If 3 drew straight from 2, it would get only
	// 2's shoppers. So those go back to the control, and 3 draws from all that the control then has.
	d.giveBack(func(to int) bool { return to == s.Control })
	for gainer := range weights {
		d.draw(gainer)
	}
	return d.result()
}

func fits(held []Places, weights []int) bool {
	return slices.EqualFunc(held, weights, func(s Places, weight int) bool { return s.Len() == weight })
}

// nobody holds the places that a retired version had.
const nobody = -1

// deal is a Split while its places move.
type deal struct {
	order       [PlaceCount]uint8
	now, before [PlaceCount]int // the version at each place
	excess      []int           // the places that each version holds, less its weight
}

func newDeal(s *Split, weights []int) *deal {
	d := &deal{order: Order(s.Seed), now: holders(s.Now), before: holders(s.Before)}
	for i, weight := range weights {
		d.excess = append(d.excess, s.Now[i].Len()-weight)
	}
	return d
}

func holders(held []Places) (versions [PlaceCount]int) {
	for place := range versions {
		versions[place] = nobody
	}
	for i := range held {
		for place := range held[i].All() {
			versions[place] = i
		}
	}
	return versions
}

// spare reports whether a place's version holds too many.
func (d *deal) spare(place uint8) bool { return d.now[place] != nobody && d.excess[d.now[place]] > 0 }

func (d *deal) move(place uint8, to int) {
	d.excess[d.now[place]]--
	d.excess[to]++
	d.now[place] = to
}

// giveBack returns spare places to the versions that held them before, if those take them. The last drawn goes first, so
// a canary that shrinks keeps the shoppers that it has had longest.
func (d *deal) giveBack(takes func(version int) bool) {
	for _, place := range slices.Backward(d.order[:]) {
		if to := d.before[place]; to != nobody && d.spare(place) && takes(to) {
			d.move(place, to)
		}
	}
}

// draw gives a version spare places until it has its weight.
func (d *deal) draw(gainer int) {
	for _, place := range d.order {
		if d.excess[gainer] >= 0 {
			return
		}
		if d.spare(place) {
			d.move(place, gainer)
		}
	}
}

func (d *deal) result() []Places {
	held := make([]Places, len(d.excess))
	for place, version := range d.now {
		if version != nobody {
			held[version].add(place)
		}
	}
	return held
}
