package dispatch

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/serve/match"
	"larkspur/internal/serve/share"
)

// Senders share machine time, which is counted in products (tenants.go). Two kinds of query take more than their products say:
// one that goes whole, and one that the model fails on. The second also holds up the queries that share its batch.

// A sender's waste is the mean of about its last wasteMemory queries. It lapses after wasteLasts without any.
const wasteMemory, wasteLasts = 16, 10 * time.Second

// Waste that is only presumed fades over presumedMemory scored queries.
const presumedMemory = 4

// Waste counts wasteFactor times, since no one foresees it: the batches that wait for that slot lose as long again.
const wasteFactor = 2

// wastes has the slot time that some senders' queries have lately cost by failing. Each new query pays that in advance, since
// a bill that came afterwards would come too late for the others.
type wastes map[*share.Party]*waste

type waste struct {
	each, until time.Duration
	presumed    bool // it has yet to be found at fault
}

func (all wastes) of(now time.Duration, p *share.Party) time.Duration {
	if w := all[p]; w != nil && now < w.until {
		return w.each
	}
	return 0
}

func (all *wastes) open(now time.Duration, p *share.Party) *waste {
	w := (*all)[p]
	if w == nil || now >= w.until {
		maps.DeleteFunc(*all, func(_ *share.Party, w *waste) bool { return now >= w.until })
		if *all == nil {
			*all = wastes{}
		}
		w = new(waste)
		(*all)[p] = w
	}
	return w
}

// presume bills the likeliest senders in a failed batch before the cause is found, which takes as long as a burst does to get
// in. Those are the ones that have had the fewest queries scored since their last failure.
func (all *wastes) presume(now time.Duration, parts []match.Part) {
	fewest := owner(parts[0]).party.Sound
	for _, p := range parts {
		fewest = min(fewest, owner(p).party.Sound)
	}
	for _, p := range parts {
		if q := owner(p); q.party.Sound == fewest && fewest < wasteMemory {
			w := all.open(now, q.party)
			w.each, w.until, w.presumed = max(w.each, q.wasted), now+wasteLasts, w.presumed || w.each == 0
		}
	}
}

// charge notes that a query is the cause of its failed batches. The mean would take many failures to rise, so it is at least
// that of the sender's queries since its last one.
func (all *wastes) charge(now time.Duration, q *query) {
	w := all.open(now, q.party)
	w.each = max(w.each+(q.wasted-w.each)/wasteMemory, q.wasted/time.Duration(q.party.Sound+1))
	w.until, w.presumed, q.party.Sound, q.wasted = now+wasteLasts, false, 0, 0
}

// credit notes that a sender's query has been scored. One such query doesn't clear it, since most of a sender's may be sound.
func (all wastes) credit(p *share.Party) {
	p.Sound, p.Failing = p.Sound+1, 0
	switch w := all[p]; {
	case w == nil:
	case !w.presumed:
		w.each -= w.each / wasteMemory
	case p.Sound < wasteMemory:
		w.each -= w.each / presumedMemory
	default:
		delete(all, p)
	}
}

// bySender divides a failed batch's parts, so that one sender's query has no other's run again and again. If all are one
// sender's, or there are too many, they are only cut into splitWays.
func bySender(parts []match.Part) (groups [][]match.Part) {
	for _, p := range parts {
		i := slices.IndexFunc(groups, func(g []match.Part) bool { return owner(g[0]).party == owner(p).party })
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
			if len(groups) > splitWays {
				break
			}
		}
		groups[i] = append(groups[i], p)
	}
	if len(groups) < 2 || len(groups) > splitWays {
		return slices.Collect(slices.Chunk(parts, max(1, (len(parts)+splitWays-1)/splitWays)))
	}
	return groups
}

// noteWaste counts the time of a batch that has failed against each of its queries, any of which may be the cause.
func (w *worker) noteWaste(b *batch, took time.Duration) {
	if len(b.parts) == 1 && w.config.Model.Real { // its worker has kept the other slots empty while it tried it again
		took *= time.Duration(w.machine.Type.Slots)
	}
	// The others then run again in smaller batches, each with a fixed time of its own.
	again := time.Duration(min(len(b.parts), splitWays)-1) * w.machine.Predict(1)
	for _, p := range b.parts {
		owner(p).wasted += max(0, took) + again
	}
}

// keepsApart reports whether a query is so likely to fail that a batch of its own costs less than sharing one.
func (v *version) keepsApart(q *query) bool { return q.apart || v.isRisky(q, q.risk) }

func (v *version) isRisky(q *query, risk time.Duration) bool {
	if risk == 0 || len(v.machines) == 0 {
		return false
	}
	m := v.machines[0].machine
	return risk > m.Predict(1) && q.Size <= m.Within(q.limit/2)
}

// weight returns the products that a query counts for. One that goes whole pays for a batch's fixed time, as the mean query does.
func (q *query) weight() float64 {
	for _, v := range q.d.policy.list {
		if !v.model.Real || v.track != q.track || len(v.machines) == 0 {
			continue
		}
		w, products := v.machines[0], float64(q.Size)
		if t := w.machine.Type; v.takesWhole(q) {
			mean := v.workload.MeanSize()
			products = mean * float64(t.Curve.Time(q.Size)) / float64(t.Curve.Time(int(mean)))
		}
		return products + wasteFactor*q.risk.Seconds()*w.weight/float64(w.machine.Type.Slots)*share.RatedPart(q.d.snapshot)
	}
	return float64(q.Size)
}
