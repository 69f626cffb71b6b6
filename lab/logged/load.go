package logged

import (
	"maps"
	"math"
	"slices"
	"time"

	"larkspur/lab/scenario"
)

const (
	// stepRows are in each step of the load at least, so that its rate is known within 1/√stepRows = 2%.
	stepRows = 2500
	// mostSteps bounds the steps of a long log.
	mostSteps = 10_000
	// beyondChance is how many standard deviations apart two rates must be to differ. Of mostSteps equal ones, 0.07 are on average.
	beyondChance = 4.5
)

// span is a stretch of a log.
type span struct {
	length time.Duration
	rows   int
	// queries is how many the rows stand for, and variance that figure's, if they are a Poisson stream.
	queries, variance float64
}

func (s span) plus(more span) span {
	return span{s.length + more.length, s.rows + more.rows, s.queries + more.queries, s.variance + more.variance}
}

// deviation is how many standard deviations a part's queries are from its share of the whole's, at an even rate.
func (s span) deviation(whole span) float64 {
	p := s.length.Seconds() / whole.length.Seconds()
	return math.Abs(s.queries-p*whole.queries) / math.Sqrt(whole.variance*p*(1-p))
}

// spans cuts the log, from its first row to its last, into the shortest steps that it may have.
func (t *tally) spans() (spans []span) {
	order, least, left := slices.Sorted(maps.Keys(t.seconds)), max(stepRows, t.rows/mostSteps), t.rows
	from, open := t.first, span{}
	for i, second := range order {
		to := time.Unix(second+1, 0)
		open, left = open.plus(t.seconds[second]), left-t.seconds[second].rows
		if i == len(order)-1 {
			to = t.last
		} else if min(open.rows, left) < least || min(to.Sub(from), t.last.Sub(to)) < time.Second {
			continue
		}
		open.length = to.Sub(from)
		spans, from, open = append(spans, open), to, span{}
	}
	return spans
}

// loadOf returns one step if the spans differ only by chance, since the highest of them would overstate a steady load. Otherwise it cuts
// them where the two sides differ most, and does the same for each side. That is binary segmentation.
func loadOf(spans []span) scenario.Load {
	var whole, before span
	for _, s := range spans {
		whole = whole.plus(s)
	}
	cut, atCut, ofOne := 0, -1.0, 0.0
	for i := 1; i < len(spans); i++ {
		before = before.plus(spans[i-1])
		if d := before.deviation(whole); d > atCut {
			cut, atCut = i, d
		}
		ofOne = max(ofOne, spans[i].deviation(whole)) // a short surge moves neither side much
	}
	if max(atCut, ofOne) < beyondChance {
		qps := whole.queries / whole.length.Seconds()
		return scenario.Load{{QPS: qps}, {At: whole.length, QPS: qps}}
	}
	load := loadOf(spans[:cut])
	start := load.End()
	for _, p := range loadOf(spans[cut:]) {
		load = append(load, scenario.LoadPoint{At: start + p.At, QPS: p.QPS})
	}
	return load
}
