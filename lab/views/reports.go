package views

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/match"
)

// reportChoices is how many workers a dispatcher compares. Taking the best of all would send every dispatcher to the same one.
const reportChoices = 4

var reportTuning = tuning{admitLoad: 0.7, ownFor: node.Never}

// reporter is a worker's series of reports. Each is written down only when it is first needed, since sending them
// all to every dispatcher would take most of a trial's time.
type reporter struct {
	worker       *batcher
	period, next time.Duration
	latest, last state // last is the one before, which stands while the latest is on its way
}

func (r *reporter) catchUp() {
	for now := r.worker.now(); r.next <= now; r.next += r.period {
		r.last, r.latest = r.latest, r.worker.state(r.next)
	}
}

// reports is one dispatcher's copy of every worker's last report, with its own sends since then added.
type reports struct {
	*pool
	reporters []reporter
	known     []state
	chosen    []*state // scratch
}

func reportsEvery(period time.Duration) func(*pool) []source {
	return func(p *pool) (sources []source) {
		reporters, first := make([]reporter, len(p.workers)), make([]state, len(p.workers))
		for i, w := range p.workers {
			first[i] = w.state(0)
			reporters[i] = reporter{worker: w, period: period, next: match.Scale(period, p.rand.Float64()), latest: first[i], last: first[i]}
			w.changing = reporters[i].catchUp
		}
		p.messages += float64(len(p.workers)*p.dispatchers) * p.Span.Seconds() / period.Seconds()
		for range p.dispatchers {
			sources = append(sources, &reports{pool: p, reporters: reporters, known: slices.Clone(first)})
		}
		return sources
	}
}

func (r *reports) candidates() []*state {
	r.chosen = r.chosen[:0]
	for range reportChoices {
		i := r.draw().index
		from := &r.reporters[i]
		from.catchUp()
		if from.latest.at+hop <= r.now() {
			r.heard(from.latest)
		} else {
			r.heard(from.last)
		}
		r.chosen = append(r.chosen, &r.known[i])
	}
	return r.chosen
}

func (r *reports) heard(s state) {
	if known := &r.known[s.worker.index]; s.at > known.at {
		*known = s
	}
}
