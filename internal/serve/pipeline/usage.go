package pipeline

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/tally"
)

// counts are one pipeline's, since the last summary.
type counts struct {
	usage   config.PipelineUsage
	offered tally.Offers
}

// count notes a query whose reply is about to be written.
func (q *run) count(now time.Duration) {
	if q.outcome == wire.Duplicate || q.outcome == wire.Invalid {
		return
	}
	u, listed := &q.plan.usage, cmp.Or(q.listed, q.asked.Rows.Count)
	took := now + q.from.Back.Usual + q.asked.Back.Usual - q.asked.Due
	u.Queries, u.Products = u.Queries+1, u.Products+uint64(listed)
	if q.outcome == wire.Predicted {
		u.Latency.Observe(took)
	}
	missed := true
	switch {
	case q.outcome == wire.Overloaded:
		u.Refused++
	case q.outcome != wire.Predicted || took > q.asked.Deadline:
	case q.ranked.FellBack:
		u.FellBack++
	case q.ranked.Shrunk:
		u.Shrunk++
	default:
		u.InTime++
		missed = false
	}
	q.plan.offered.Add(q.asked.Deadline, listed, missed)
}

// noteUnusable counts an answer that can't be ranked by, and returns the failure that it stands for.
func (r *Runner) noteUnusable(by wire.Model, cause error) *wire.Reply {
	r.faultsOf(by).Unusable++
	return &wire.Reply{Outcome: wire.ModelError, Model: by, Body: []byte(cause.Error())}
}

func (r *Runner) faultsOf(m wire.Model) *config.VersionUsage {
	id := catalog.ModelID{Model: m.Name, Version: m.Version}
	if r.faults[id] == nil {
		r.faults[id] = &config.VersionUsage{ModelID: id}
	}
	return r.faults[id]
}

// Unusable returns the counts of the versions that didn't fit a pipeline, or whose answers it couldn't use, since the last call.
func (r *Runner) Unusable() (all []config.VersionUsage) {
	byName := func(a, b catalog.ModelID) int {
		return cmp.Or(cmp.Compare(a.Model, b.Model), cmp.Compare(a.Version, b.Version))
	}
	for _, id := range slices.SortedFunc(maps.Keys(r.faults), byName) {
		all = append(all, *r.faults[id])
	}
	clear(r.faults)
	return all
}

// Usage returns the counts of the pipelines that have had a query since the last call.
func (r *Runner) Usage() (all []config.PipelineUsage) {
	for _, p := range r.plans {
		if p.usage.Queries > 0 {
			p.usage.Name, p.usage.Offered = p.Name, p.offered.Take(nil, "")
			all, p.usage = append(all, p.usage), config.PipelineUsage{}
		}
	}
	return all
}
