package rollout

import (
	"cmp"
	"math"
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/shoppers"
	"larkspur/internal/control/pool"
)

// minReturnGain is the least factor by which a move back must raise a rating that still falls short.
const minReturnGain = 1.02

// scales weighs one model's versions against their ratings. Its slices are in the order of the versions.
type scales struct {
	*Model
	places  *shoppers.Split
	ratings []pool.Rating
	hold    float64 // the rating to keep
	// away marks the versions whose machines may be back at any moment, so that their rating is no reason to move a weight.
	away []bool
}

func (m *Model) weights() []int { return m.each(present) }

func (m *Model) each(weight func(*Version) int) (weights []int) {
	for i := range m.Versions {
		weights = append(weights, weight(&m.Versions[i]))
	}
	return weights
}

func (m *Model) ahead() bool {
	return slices.ContainsFunc(m.Versions, func(v Version) bool { return v.Ahead != 0 })
}

func (s *step) scales() scales {
	w := scales{Model: s.Model, places: s.split(), hold: s.Demand(s.traffic)}
	if s.HoldQPS > 0 {
		w.hold = min(w.hold, max(s.HoldQPS, s.SavedQPS)) // it may have reached more since that was noted
	}
	for _, c := range s.Capacities {
		r := c.Rating
		if c.DeclaredQPS != nil && s.traffic.Declared != nil && s.rents() {
			r.QPS = min(r.QPS, *c.DeclaredQPS) // lighter traffic may end at any moment, and the other versions' machines go with their weight
		}
		w.ratings, w.away = append(w.ratings, r), append(w.away, c.Away)
	}
	return w
}

// moveWeights gives a model the weights that are furthest on the way to its goals.
//
// Weights go back only to raise a rating that falls short, and then only those of a canary, beside which the old versions
// keep their machines, and those that are ahead of what their versions are rated for.
func (s *step) moveWeights() {
	m, w := s.Model, s.scales()
	earned := m.each(func(v *Version) int { return v.Weight - v.Ahead })
	if !m.Rollout.Active() && !m.ahead() {
		return
	}
	next, origin := w.advance(m.weights()), earned
	if m.Rollout.Phase == Canary {
		origin = m.each(before)
	}
	if has := w.carries(next); has < w.hold {
		back := w.advance(origin)
		if could := w.carries(back); could >= w.hold || could > minReturnGain*has {
			next = back
		}
	}
	ahead, holds := make([]int, len(next)), w.holds(next)
	for i := range next {
		outrunsMachines := next[i] > earned[i] && holds[i] < w.hold
		if outrunsMachines && m.Rollout.Phase != Canary && !m.Rollout.Now {
			for j := range next {
				ahead[j] = next[j] - earned[j]
			}
		}
	}
	moved := !slices.Equal(next, m.weights())
	if !moved && slices.Equal(ahead, m.each(func(v *Version) int { return v.Ahead })) {
		return
	}
	m.SetWeights(next)
	for i := range next {
		m.Versions[i].Ahead = ahead[i]
	}
	if v := m.Version(m.Rollout.Version); moved && v != nil {
		s.note("%s has %s of the shoppers", m.ID(v), Percent(v.Weight))
	} else {
		s.note("%s's weights have been checked against the ratings", m.Name)
	}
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
		if s.untried() {
			v.Goal = min(v.Goal, config.WholeWeight-1)
		}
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

// followMachines shares a model's queries by its versions' ratings, if the restored weights leave it short and that holds more.
// The goals stay the backup's, so the weights return as in any rollout, once machines can be rented.
func (s *step) followMachines() {
	m, w, total := s.Model, s.scales(), 0.0
	var upTo []float64
	for i, v := range m.Versions {
		mayServe := (v.Goal > 0 || !m.Rollout.Now || v.Version != m.Rollout.Version) && !m.IsApart(&v) && !m.isInDoubt(&v)
		total += max(0, w.ratings[i].QPS-v.DemandQPS) * float64(count(mayServe))
		upTo = append(upTo, total)
	}
	has, demand := w.carries(m.weights()), s.traffic.DemandQPS
	enough := cmp.Or(demand, math.Inf(1))
	if m.loser() != nil && has < enough && has > minReturnGain*m.HoldQPS {
		m.HoldQPS = has
		s.note("%s keeps the rating of the machines that the restore found", m.Name)
	}
	carried := has >= enough || (has > 0 && !s.Adopted)
	if total == 0 || carried || m.Heaviest().Retired {
		return
	}
	weights, given := make([]int, len(upTo)), 0
	for i := range upTo {
		weights[i] = int(math.Round(config.WholeWeight*upTo[i]/total)) - given
		given += weights[i]
	}
	could := w.carries(weights)
	if could <= minReturnGain*has && could < enough {
		return
	}
	m.HoldQPS = 0
	if could < enough {
		m.HoldQPS = could
	}
	m.StartFrom(weights)
	s.note("%s's weights follow the machines that the restore found, until those are replaced", m.Name)
}

// byRestore is the cause of a rollback that only returns to a backup's weights. Nobody has found fault with either side of it.
const byRestore = "the backup that was restored gives it no weight"

// StartFrom gives the versions the weights that a restore has found machines for. They then move to the goals as in a rollback.
func (m *Model) StartFrom(weights []int) {
	m.SetWeights(weights)
	for i := range m.Versions {
		v := &m.Versions[i]
		v.Ahead = 0
		if v.Weight == 0 || v.Goal > 0 {
			continue
		}
		v.Retired = false
		if !m.Rollout.Active() {
			m.markGoals()
			m.Rollout = Rollout{Version: v.Version, Phase: RollingBack, Cause: byRestore}
		}
		m.Rollout.Now = m.Rollout.Now && v.Version == m.Rollout.Version // nobody has found fault with this one
	}
}
