package load

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"larkspur/internal/base/node"
	"larkspur/lab/record"
	"larkspur/lab/sample"
	"larkspur/lab/scenario"
)

// schedule lists some clients' queries in the order that they are due. Each client draws from a stream of its own,
// so the traffic is the same however the clients are divided among generators.
//
// Clients live on a clock that reads the number of queries that the whole load calls for by then. On it each is a
// steady renewal process, so ramps and steps need no special care.
type schedule struct {
	clients []arrivals
	heap    []turn
	gapCV   float64
	pieces  []piece   // from the current one on
	mixes   []*mix    // likewise
	models  *modelMix // nil if all its queries are for one model

	// The next query. Due is node.Never after the last.
	due   time.Duration
	seat  int // an index into the seats that newSchedule was given
	shape *shape
	model uint16
}

type arrivals struct {
	source  rand.PCG
	rand    *rand.Rand
	meanGap float64
	others  int // queries that other generators send, after each of ours
}

type turn struct {
	count float64
	seat  int
}

// piece is a stretch in which the rate changes linearly.
type piece struct {
	from, to    time.Duration
	first, last float64 // the count at each end
	rate, slope float64
}

// newSchedule is for the seats of one flood, or of scenario.NoFlood. It needs its mixes before its first advance.
func newSchedule(run *record.Run, load scenario.Load, seats []seat, flood int) *schedule {
	sc := run.Scenario
	s := &schedule{clients: make([]arrivals, len(seats)), gapCV: sc.Workload.GapCV}
	var from scenario.LoadPoint
	if len(load) > 0 { // a flood that begins and ends at time 0 has no load in any zone
		from.QPS, from.Rated = load[0].QPS, load[0].Rated
	}
	count := 0.0
	for _, to := range load {
		if span := (to.At - from.At).Seconds(); span > 0 {
			a, b := from.Rate(run.RatedQPS), to.Rate(run.RatedQPS)
			s.pieces = append(s.pieces, piece{from.At, to.At, count, count + (a+b)/2*span, a, (b - a) / span})
			count += (a + b) / 2 * span
		}
		from = to
	}
	for i, seat := range seats {
		if seat.Flood != flood {
			continue
		}
		c := &s.clients[i]
		c.source.Seed(sample.Scramble(sc.Seed), sample.Scramble(uint64(seat.client)+1))
		c.rand, c.meanGap, c.others = rand.New(&c.source), 1/seat.Share, seat.parts-1
		first := s.gap(c)
		if s.gapCV < 1 {
			first *= c.rand.Float64() // or clients with even gaps would all send in step
		}
		s.heap = append(s.heap, turn{s.skip(c, first, seat.part), i})
	}
	slices.SortFunc(s.heap, func(a, b turn) int { return cmp.Compare(a.count, b.count) })
	return s
}

func (s *schedule) gap(c *arrivals) float64 {
	switch s.gapCV {
	case 0:
		return c.meanGap
	case 1:
		return c.meanGap * c.rand.ExpFloat64()
	}
	k := 1 / (s.gapCV * s.gapCV)
	return c.meanGap * distuv.Gamma{Alpha: k, Beta: k, Src: &c.source}.Rand()
}

// skip makes the draws for n queries that other generators send, and returns the count at the query after them.
func (s *schedule) skip(c *arrivals, count float64, n int) float64 {
	for range n {
		c.source.Uint64()
		count += s.gap(c)
	}
	return count
}

// advance moves to the next query.
func (s *schedule) advance() {
	for len(s.heap) > 0 && len(s.pieces) > 0 && !(s.heap[0].count < s.pieces[0].last) {
		s.pieces = s.pieces[1:]
	}
	if len(s.heap) == 0 || len(s.pieces) == 0 {
		s.due = node.Never
		return
	}
	next := s.heap[0]
	c := &s.clients[next.seat]
	s.due, s.seat = s.pieces[0].time(next.count), next.seat
	for len(s.mixes) > 1 && s.mixes[1].at <= s.due {
		s.mixes = s.mixes[1:]
	}
	draw := c.source.Uint64()
	s.shape = s.mixes[0].pick(draw)
	if s.models != nil {
		s.model = s.models.pick(draw, s.due)
	}

	next.count = s.skip(c, next.count+s.gap(c), c.others)

	// container/heap would cost as much as the rest of a query does.
	h, i := s.heap, 0
	for child := 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].count < h[child].count {
			child++
		}
		if next.count <= h[child].count {
			break
		}
		h[i] = h[child]
	}
	h[i] = next
}

// time solves count = first + rate×t + slope×t²/2, in the form that stays exact as the slope nears 0.
func (p *piece) time(count float64) time.Duration {
	n := count - p.first
	if n <= 0 {
		return p.from
	}
	seconds := 2 * n / (p.rate + math.Sqrt(max(0, p.rate*p.rate+2*p.slope*n)))
	return min(p.from+time.Duration(seconds*float64(time.Second)), p.to-1)
}
