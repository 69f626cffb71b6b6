package plan

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/control/plan/ilp"
	"larkspur/internal/control/plan/rehearsal"
	"larkspur/internal/serve/match"
)

// A model estimates a pool's capacity. Given each type's number of machines, it adds constraints to the problem, and
// returns a variable that they hold to at most the pool's queries a second.
type model func(p *ilp.Problem, machines []ilp.Sum) ilp.Var

var unlimited = math.Inf(1)

// rounding is more than a solver's error, and less than any share that matters.
const rounding = 1e-3

// estimate returns what the model makes of one pool.
func (m model) estimate(n counts) float64 {
	return m.at(len(n), func(t int) float64 { return float64(n[t]) })
}

func (m model) at(types int, count func(typeIndex int) float64) float64 {
	var p ilp.Problem
	machines := make([]ilp.Sum, types)
	for t := range machines {
		machines[t] = p.Real(count(t), count(t)).Times(1)
	}
	qps := m(&p, machines)
	if x := p.Relaxed(qps.Times(1)); x != nil {
		return x[qps]
	}
	return 0
}

// stream is a part of a workload that a machine serves at one rate.
type stream struct {
	products float64   // in the mean query
	rates    []float64 // of one machine of each type, in products a second
}

// flow shares each type's time among the workload's deadlines. rate gives one machine's products a second.
func (r *Request) flow(rate func(typeIndex int, deadline time.Duration) float64) model {
	return shareAmong(r.streams(rate))
}

// streams returns one for each of the workload's deadlines.
func (r *Request) streams(rate func(typeIndex int, deadline time.Duration) float64) []stream {
	var deadlines []time.Duration
	var streams []stream
	for i := range r.Workload.Classes {
		c := &r.Workload.Classes[i]
		if !slices.Contains(deadlines, c.Deadline) {
			s := stream{rates: make([]float64, len(r.Catalog.Types))}
			for t := range s.rates {
				s.rates[t] = min(rate(t, c.Deadline), r.networkRate(t))
			}
			deadlines, streams = append(deadlines, c.Deadline), append(streams, s)
		}
		streams[slices.Index(deadlines, c.Deadline)].products += c.Share * c.MeanSize()
	}
	return streams
}

// shareAmong shares each type's time among streams.
func shareAmong(streams []stream) model {
	return func(p *ilp.Problem, machines []ilp.Sum) ilp.Var {
		qps := p.Real(0, unlimited)
		used := make([]ilp.Sum, len(machines))
		for _, s := range streams {
			unserved := qps.Times(s.products)
			for t := range machines {
				if r := s.rates[t]; r > 0 && len(streams) == 1 {
					unserved = unserved.Plus(-r, machines[t]) // nothing to share, so the problem stays small
				} else if r > 0 {
					share := p.Real(0, unlimited).Times(1)
					unserved, used[t] = unserved.Plus(-r, share), used[t].Plus(1, share)
				}
			}
			p.AtMost(unserved, 0)
		}
		for t, sum := range used {
			if sum != nil {
				p.AtMost(sum.Plus(-1, machines[t]), 0)
			}
		}
		return qps
	}
}

// ideal is the limit: every batch has its type's best size, and may take the whole deadline.
func (r *Request) ideal() model { return shareAmong(r.idealStreams()) }

func (r *Request) idealStreams() []stream {
	if r.Catalog.Whole() {
		return r.wholeFlow(0, func(t int, deadline time.Duration) (should, may time.Duration) {
			return match.Scale(deadline, r.speed(t)), match.Scale(deadline, r.speed(t))
		})
	}
	return r.streams(func(t int, deadline time.Duration) float64 {
		return r.speed(t) * r.limitOf(t, match.Scale(deadline, r.speed(t)))
	})
}

// practical is the limit for batches that leave room for the network and for noise, and take only a share of the rest.
// They also end early by the jitter, though it takes at most half of their time. The reserve isn't counted.
func (r *Request) practical(share float64) model {
	const noiseSigmas = 2 // standard deviations of a batch's time that it leaves room for
	longest := func(i int, deadline time.Duration) (length, room time.Duration) {
		room = match.Scale(deadline-rehearsal.Overhead(r.Workload.Delay), r.speed(i)/(1+noiseSigmas*r.Catalog.Types[i].NoiseCV))
		return min(match.Scale(room, share), max(room/2, room-match.Scale(r.Workload.Delay.Jitter, r.speed(i)))), room
	}
	if r.Catalog.Whole() {
		return shareAmong(r.wholeFlow(r.Reserve, longest))
	}
	batch := func(i int, deadline time.Duration) time.Duration {
		length, room := longest(i, deadline)
		// A type whose quickest batch needs more than that is still of use.
		return max(length, min(room, r.Catalog.Types[i].Quickest()))
	}
	if r.Sharing.Models > 0 {
		return r.mixed(batch)
	}
	return r.flow(func(i int, deadline time.Duration) float64 {
		return r.speed(i) * r.limitOf(i, batch(i, deadline)) / (1 + r.Reserve)
	})
}

// only narrows a model to one type.
func (m model) only(typeIndex int) model {
	return func(p *ilp.Problem, machines []ilp.Sum) ilp.Var {
		for t, sum := range machines {
			if t != typeIndex {
				p.AtMost(sum, 0)
			}
		}
		return m(p, machines)
	}
}

// limitOf returns the most products a second that one machine serves by its profile, in batches that take at most longest.
func (r *Request) limitOf(typeIndex int, longest time.Duration) float64 {
	return r.Catalog.Types[typeIndex].Limit(longest, r.Workload.MeanSize())
}

// speed is how fast the type's machines have been measured to run, as a multiple of its profile.
func (r *Request) speed(typeIndex int) float64 {
	if s := r.Supply[r.Catalog.Types[typeIndex].Name].Speed; s > 0 {
		return s
	}
	return 1
}
