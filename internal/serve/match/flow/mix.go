package flow

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// mix describes the queries: their sizes as the configuration assumes them, and their deadlines as they come.
type mix struct {
	size  float64 // the mean query, in products
	burst float64 // the variance of the products that arrive in some time, over their mean
	tiers []tier

	listedShortest, longest time.Duration // of the deadlines that are listed
	listedAt                time.Duration // when the last query came that wasn't patient

	usual            time.Duration // the time that the mean product has on arrival
	products, times  float64       // that arrived since the last review, and the sum of their times
	urgent, previous time.Duration // the least time of a query since the last review, and in the one before
}

func newMix(w *catalog.Workload) mix {
	m := mix{listedAt: -node.Never}
	m.expect(w)
	for i := range w.Classes {
		c := &w.Classes[i]
		m.usual += match.Scale(c.Deadline, c.Share*c.MeanSize()/m.size)
	}
	m.urgent, m.previous = m.usual, m.usual
	return m
}

func (m *mix) expect(w *catalog.Workload) {
	m.size, m.tiers, m.longest = w.MeanSize(), newTiers(w), 0
	m.listedShortest = w.ShortestDeadline()
	m.burst = (w.GapCV*w.GapCV - 1) * m.size
	for i := range w.Classes {
		m.longest = max(m.longest, w.Classes[i].Deadline)
		for _, s := range w.Classes[i].Sizes {
			m.burst += w.Classes[i].Share * s.Weight * float64(s.Products) * float64(s.Products) / m.size
		}
	}
}

// note counts an arrival. One with far more time than usual counts for less, or it alone would set the mean.
func (m *mix) note(e *entry) {
	m.products += float64(e.Count)
	m.times += float64(e.Count) * float64(max(0, min(e.allowed, 4*m.usual)))
	m.urgent = min(m.urgent, e.allowed)
	if e.deadline <= m.patientAfter(e.queued) {
		m.listedAt = e.queued
	}
}

// patientAfter returns the deadline beyond which a query is patient.
func (m *mix) patientAfter(now time.Duration) time.Duration { return now + 2*m.longest }

// update weighs the latest arrivals against two deadlines of earlier ones.
func (m *mix) update(throughput float64) {
	if m.products > 0 {
		weight := m.products / (m.products + max(m.products, 2*throughput*m.usual.Seconds()))
		m.usual = max(retryEvery, m.usual+time.Duration(weight*(m.times/m.products-float64(m.usual))))
	}
	m.products, m.times, m.previous, m.urgent = 0, 0, m.urgent, m.usual
}

// shortest is the shortest deadline that is listed, or has just been seen.
func (m *mix) shortest() time.Duration {
	if len(m.tiers) > 0 {
		return max(0, min(m.previous, m.tiers[0].deadline))
	}
	return max(0, m.previous)
}
