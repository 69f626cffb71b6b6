package controller

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/shoppers"
)

const (
	// goneAfter is how long a version must have had none of the operator's workers before its weight goes for that reason.
	// Other versions stand in for it meanwhile.
	goneAfter = 30 * time.Second
	// minReturnGain is the least factor by which a move back must raise a rating that still falls short.
	minReturnGain = 1.02
)

// scales weighs one model's versions against their ratings. Its slices are in the order of the versions.
type scales struct {
	*Model
	places  *shoppers.Split
	ratings []Rating
	hold    float64 // the rating to keep
	// away marks the versions whose machines may be back at any moment, so that their rating is no reason to move a weight.
	away []bool
}

func (m *Model) weights() []int { return m.each(present) }

func (m *Model) each(weight func(*ModelVersion) int) (weights []int) {
	for i := range m.Versions {
		weights = append(weights, weight(&m.Versions[i]))
	}
	return weights
}

func (m *Model) ahead() bool {
	return slices.ContainsFunc(m.Versions, func(v ModelVersion) bool { return v.Ahead != 0 })
}

func (l *leader) scalesOf(d *draft, m *Model, ratings map[string]Rating) scales {
	s := scales{Model: m, places: m.split(), hold: d.settings().demandOf(m)}
	if m.HoldQPS > 0 {
		s.hold = min(s.hold, max(m.HoldQPS, d.base.ModelRating(m))) // it may have reached more since that was noted
	}
	for i := range m.Versions {
		v := &m.Versions[i]
		r := ratings[m.ID(v)]
		if p := l.stewardOf(v.Tag).previous; p != nil && p.DeclaredQPS != nil && d.settings().TrafficOf(m).Declared != nil && d.base.rentsFor(m) {
			r.QPS = min(r.QPS, *p.DeclaredQPS) // lighter traffic may end at any moment, and the other versions' machines go with their weight
		}
		s.ratings, s.away = append(s.ratings, r), append(s.away, l.away(d, v, r))
	}
	return s
}

// moveWeights gives a model the weights that are furthest on the way to its goals.
//
// Weights go back only to raise a rating that falls short, and then only those of a canary, beside which the old versions
// keep their machines, and those that are ahead of what their versions are rated for.
func (l *leader) moveWeights(d *draft, m *Model, ratings map[string]Rating) {
	s := l.scalesOf(d, m, ratings)
	earned := m.each(func(v *ModelVersion) int { return v.Weight - v.Ahead })
	if !m.Rollout.active() && !m.ahead() {
		return
	}
	next, origin := s.advance(m.weights()), earned
	if m.Rollout.Phase == Canary {
		origin = m.each(before)
	}
	if has := s.carries(next); has < s.hold {
		back := s.advance(origin)
		if could := s.carries(back); could >= s.hold || could > minReturnGain*has {
			next = back
		}
	}
	ahead, holds := make([]int, len(next)), s.holds(next)
	for i := range next {
		if next[i] > earned[i] && holds[i] < s.hold && m.Rollout.Phase != Canary && !m.Rollout.Now {
			for j := range next {
				ahead[j] = next[j] - earned[j]
			}
		}
	}
	moved := !slices.Equal(next, m.weights())
	if !moved && slices.Equal(ahead, m.each(func(v *ModelVersion) int { return v.Ahead })) {
		return
	}
	m = d.editModel(m.Name)
	m.setWeights(next)
	for i := range next {
		m.Versions[i].Ahead = ahead[i]
	}
	if v := m.Version(m.Rollout.Version); moved && v != nil {
		d.note("%s has %s of the shoppers", m.ID(v), Percent(v.Weight))
	} else {
		d.note("%s's weights have been checked against the ratings", m.Name)
	}
}

// rentsFor reports whether any of a model's machines are rented. The operator's own don't go with their version's weight.
func (c *Config) rentsFor(m *Model) bool {
	return slices.ContainsFunc(m.tags(), func(tag string) bool { return c.rented(tag) > 0 })
}

// away reports whether a version is out of touch with machines that haven't been given up.
func (l *leader) away(d *draft, v *ModelVersion, r Rating) bool {
	s := l.stewardOf(v.Tag)
	rented := d.base.rented(v.Tag) > 0
	if len(r.Healthy) > 0 || rented || s.lastSeen == 0 {
		s.lastSeen = l.env.Now()
	}
	if !rented {
		return len(r.Healthy) == 0 && l.health.watched(s.lastSeen) < goneAfter
	}
	for name := range l.exceptions(d) {
		if m, _ := d.machine(name); m.Stage == Serving && tagOf(m.Type) == v.Tag && !l.health.present(name, l.env.Now()) {
			return true
		}
	}
	return false
}

// holds returns the model's load at which each version reaches its rating, at some weights.
func (s *scales) holds(weights []int) (holds []float64) {
	for i, places := range s.places.At(weights) {
		holds = append(holds, math.Inf(1))
		if weights[i] > 0 {
			holds[i] = max(0, s.ratings[i].QPS-s.Versions[i].DemandQPS) / s.Spread.share(&places)
		}
	}
	return holds
}

// carries returns the load that every version holds its part of.
func (s *scales) carries(weights []int) float64 { return slices.Min(s.holds(weights)) }

// advance moves each version that gains as far as it can go, so that none waits for another's machines.
func (s *scales) advance(weights []int) []int {
	for i, v := range s.Versions {
		switch way := v.Goal - weights[i]; {
		case way <= 0:
		case s.Rollout.Now && len(s.ratings[i].Healthy) > 0:
			weights = s.give(weights, i, way)
		case s.ratings[i].Provisional: // the rehearsal may come out lower, after the other versions' machines have gone
			weights = s.give(weights, i, max(0, v.Weight-weights[i]))
		default:
			for way > 0 && !s.allows(weights, s.give(weights, i, way), i) {
				way--
			}
			weights = s.give(weights, i, way)
		}
	}
	return weights
}

// give returns the weights once a version has gained that much, from those that are over their goals.
func (s *scales) give(from []int, to, gain int) []int {
	weights, over := slices.Clone(from), 0
	for i, v := range s.Versions {
		over += max(0, from[i]-v.Goal)
	}
	weights[to] += gain
	for i, v := range s.Versions {
		if way := from[i] - v.Goal; way > 0 {
			lost := gain * way / over
			weights[i], gain, over = from[i]-lost, gain-lost, over-way
		}
	}
	return weights
}

// allows reports whether the versions whose load a move raises still hold the demand. If the others are the weaker, it is
// enough to hold what they do.
func (s *scales) allows(from, to []int, gainer int) bool {
	had, has := s.holds(from), s.holds(to)
	gaining, losing := math.Inf(1), math.Inf(1)
	for i := range s.Versions {
		switch {
		case i == gainer || has[i] < had[i]:
			gaining = min(gaining, has[i])
		case to[i] >= from[i] || s.away[i]:
		case len(s.ratings[i].Healthy) == 0:
			losing = 0
		default:
			losing = min(losing, has[i])
		}
	}
	return gaining > 0 && gaining >= min(s.hold, losing)
}
