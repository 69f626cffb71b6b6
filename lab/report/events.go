package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"larkspur/lab/check"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// Event is a fault or a change of classes, and what it cost.
type Event struct {
	At   float64 `json:"at_s"`
	What string  `json:"what"`
	// Recovery is how long after the event the share in time was back at 99%: 0 if no later query suffered, and nil
	// if it wasn't back by the next event or the end.
	Recovery *float64 `json:"recovery_s"`
	// FirstBack is Recovery with a shorter wait for a relapse. On hosts that stall every few seconds, only it is the event's.
	FirstBack *float64 `json:"first_back_s"`
	Missed    uint64   `json:"missed"` // queries open at the event or due in that time
	// AboveRating says that the load was above the rating when the next event came, or the end.
	AboveRating bool `json:"above_rating"`

	from, until time.Duration // when it could do new harm
}

const (
	// Recovery is judged in spells: stretches of at least spellTime and spellQueries. Among fewer queries, the misses that
	// the 1% allows would often look like an outage.
	spellTime    = 100 * time.Millisecond
	spellQueries = 2000
	// Service counts as back once it has stayed so for calm, or for firstCalm in FirstBack. Without such a bound, a hiccup
	// of the host 19 s after a kill would make that kill's recovery read 19 s.
	calm      = 3 * time.Second
	firstCalm = 500 * time.Millisecond
)

func events(run *record.Run, t *check.Tally, facts *record.Facts, versions check.History) []Event {
	list, faults := []Event{}, facts.Faults
	add := func(at, until time.Duration, what string) {
		if at >= 0 && at < run.End() {
			list = append(list, Event{At: at.Seconds(), What: what, from: at, until: max(at, min(until, run.End()))})
		}
	}
	for i, f := range faults {
		if f.Zone != "" { // a zone's loss is one event, and a fault for each role
			if !slices.ContainsFunc(faults[:i], func(g record.Fault) bool { return g.Zone == f.Zone && g.At == f.At }) {
				add(f.At, f.At, "lose zone "+f.Zone)
			}
			continue
		}
		what := fmt.Sprintf("%s %s", f.Kind, plural(len(f.Nodes), cmp.Or(string(f.Role), "worker")))
		switch f.Kind {
		case record.Budget, record.Price, record.SpotPrice:
			add(f.At, f.Until, fmt.Sprintf("%s $%v", f.Kind, f.Amount.USD()))
		case record.Noise:
			add(f.At, f.At, "noise on "+noiseVictims(&f))
		case record.Reclaim, record.Restart:
			add(f.At, f.Until, what)
		default:
			add(f.At, f.At, what)
		}
	}
	for _, r := range facts.Replacements {
		add(r.At, r.Until, "replace "+r.Old)
	}
	for _, loss := range run.Scenario.Losses() {
		add(loss.To, min(loss.To, run.End())+scenario.ReturnTime, "zone "+loss.Zone+" returns")
	}
	for _, p := range run.Phases()[1:] {
		add(p.At, p.At, "new classes")
	}
	slices.SortStableFunc(list, func(a, b Event) int { return cmp.Compare(a.from, b.from) })

	// An event's victims include the queries that were open when it came, and those were due before it.
	step, reach := t.Step(), run.LongestDeadline()
	bucket := func(e *Event) int { return int(max(0, e.from-reach) / step) }
	for i := range list {
		e, from, to := &list[i], bucket(&list[i]), len(t.Buckets)
		if k := slices.IndexFunc(list, func(next Event) bool { return next.from > e.from+time.Second }); k >= 0 {
			to = bucket(&list[k])
		}
		e.AboveRating = versions.Exceeded(run, time.Duration(to)*step-step/2)
		measure := func(calm time.Duration) (seconds *float64, missed uint64) {
			back, recovered := recovery(t.Buckets[from:to], step, calm, int(e.until/step)-from)
			if recovered {
				seconds = new(max(0, math.Round(ms(time.Duration(from+back)*step-e.from))/1e3))
			}
			lost := check.Sum(t.Buckets[from : from+back])
			return seconds, lost.Offered - lost.InTime
		}
		e.Recovery, e.Missed = measure(calm)
		e.FirstBack, _ = measure(firstCalm)
	}
	return list
}

func noiseVictims(f *record.Fault) string {
	if len(f.Nodes) == 0 {
		return "every node"
	}
	return plural(len(f.Nodes), cmp.Or(string(f.Role), "node"))
}

// recovery returns the bucket at which service was back, looking at least as far as bucket until.
// It reports false if the last spell was still bad.
func recovery(buckets []check.Counts, step, calm time.Duration, until int) (back int, recovered bool) {
	recovered = true
	for from, to := 0, 0; from < len(buckets) && from < max(back, until)+max(1, int(calm/step)); from = to {
		var spell check.Counts
		for ; to < len(buckets) && (to-from < int(spellTime/step) || spell.Offered < spellQueries); to++ {
			spell.Add(&buckets[to])
		}
		// A last stretch that is shorter than a spell can show that an outage goes on, but not that one has begun.
		scrap := spell.Offered < spellQueries && from > 0
		recovered = spell.QueriesHold() || scrap && recovered
		if !recovered {
			for back = to; buckets[back-1].QueriesHold(); {
				back--
			}
		}
	}
	return back, recovered || back < len(buckets)-int(calm/step)
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
