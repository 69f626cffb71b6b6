package views

import (
	"math"
	"sort"
	"time"

	"larkspur/internal/serve/match"
)

const (
	// maxTries bounds how often products that a worker sends back are sent to another.
	maxTries = 8
	// A dispatcher sheds load until troubleShare of its queries need troubleTries, and adjusts over shedTime seconds.
	// Otherwise overload fills the workers with pieces of queries whose other pieces found no room.
	troubleShare, troubleTries, shedTime = 0.2, 4, 0.5
)

// tuning holds the settings whose best values depend on the source.
type tuning struct {
	// admitLoad is the share of a worker's patience at which a new query is refused.
	admitLoad float64
	// ownFor is how long a dispatcher's own sends count against a worker of which it hears nothing new.
	ownFor time.Duration
}

// pool is every worker, as dispatchers that share them all see it.
type pool struct {
	*trial
	tuning
	dispatchers int
	workers     []*batcher
	upTo        []float64 // the capacity of each worker and those before it
}

// source is how a dispatcher learns of shared workers.
type source interface {
	// candidates returns what it knows of some workers. The dispatcher adds its own sends to these states.
	candidates() []*state
	// heard passes on the state that came with products that a worker sent back.
	heard(state)
}

// sharer is a dispatcher that splits each query over the workers whose next batches seem to start soonest.
type sharer struct {
	*pool
	source source
	// shed is the share of new queries that it refuses, and gain how far one query moves that.
	shed, gain float64
}

func sharing(tuned tuning, sources func(*pool) []source) func(*trial, int) []dispatcher {
	return func(t *trial, n int) (dispatchers []dispatcher) {
		p, sum := &pool{trial: t, tuning: tuned, dispatchers: n}, 0.0
		for i := range t.machines {
			w := newBatcher(t, i)
			sum += w.limit
			p.workers, p.upTo = append(p.workers, w), append(p.upTo, sum)
		}
		for _, s := range sources(p) {
			dispatchers = append(dispatchers, &sharer{pool: p, source: s, gain: float64(n) * t.Scenario.Workload.MeanSize() / sum / shedTime})
		}
		return dispatchers
	}
}

// draw picks a worker, with chances in proportion to its type's capacity.
func (p *pool) draw() *batcher {
	return p.workers[sort.SearchFloat64s(p.upTo, p.rand.Float64()*p.upTo[len(p.upTo)-1])]
}

func (s *sharer) weight() float64 { return s.upTo[len(s.upTo)-1] }

func (s *sharer) admit(q *query) {
	q.sender, s.shed = s, max(0, s.shed-s.gain*troubleShare)
	if s.rand.Float64() < s.shed {
		s.end(&q.Query, false)
		return
	}
	s.place(match.Part{Query: &q.Query, Count: q.Size}, 1)
}

func (s *sharer) place(p match.Part, try int) {
	if try == troubleTries {
		s.shed = min(1, s.shed+s.gain)
	}
	for p.Count > 0 && !p.Query.Ended {
		best, room, load := s.choose(p.Query.Deadline)
		refused := try == 1 && p.From == 0 && load > s.admitLoad
		if room == 0 || try > maxTries || refused {
			s.end(p.Query, false)
			return
		}
		piece := match.Part{Query: p.Query, From: p.From, Count: min(room, p.Count)}
		p.From, p.Count, best.products = p.From+piece.Count, p.Count-piece.Count, best.products+piece.Count
		s.send(best.worker, piece, try)
	}
}

// choose returns the candidate that would use the least of its patience, and how many products it seems to have room for.
func (s *sharer) choose(deadline time.Duration) (best *state, room int, least float64) {
	arrives, least := s.now()+hop, math.Inf(1)
	for _, c := range s.source.candidates() {
		w := c.worker
		wait, ahead := s.guess(c, arrives)
		if float64(wait) >= least*float64(w.patience+1) {
			continue
		}
		fit := w.fit(wait, deadline-arrives, c.caution)
		if fit > 0 && ahead >= fit {
			// That batch is full, so these products would wait for a later one.
			t := w.box.profile
			wait += match.Scale(t.Curve.Time(fit), float64(ahead/fit)/float64(t.Slots)/t.SustainedShare())
			fit, ahead = w.fit(wait, deadline-arrives, c.caution), 0
		}
		if fit == 0 { // the worker itself may know better
			fit, ahead = w.fit(w.patience, deadline-arrives, c.caution), 0
		}
		if load := float64(wait) / float64(w.patience+1); fit > 0 && load < least {
			best, room, least = c, fit-ahead, load
		}
	}
	return best, room, least
}

// guess returns how long products that arrive then would wait, and how many they would find in their batch.
func (p *pool) guess(c *state, arrives time.Duration) (wait time.Duration, ahead int) {
	switch {
	case arrives <= c.start:
		return c.start - arrives, c.products
	case arrives-c.at <= p.ownFor:
		// Its own sends drain at its share of the worker's rate, since the others are sending too.
		return 0, max(0, c.products-int(c.worker.limit*(arrives-c.start).Seconds())/p.dispatchers)
	case arrives <= c.after:
		return c.after - arrives, 0
	}
	return c.usual, 0 // every batch that it told of has started since
}

func (s *sharer) send(w *batcher, p match.Part, try int) {
	s.count(1)
	s.world.At(s.now()+hop, func() {
		taken := w.take(p)
		if taken == p.Count {
			return
		}
		p.From, p.Count = p.From+taken, p.Count-taken
		s.count(1)
		told := w.state(s.now())
		s.world.At(s.now()+hop, func() {
			s.source.heard(told)
			s.place(p, try+1)
		})
	})
}
