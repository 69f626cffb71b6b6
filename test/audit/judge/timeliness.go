package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	step   = 100 * time.Millisecond
	excuse = 10 * time.Second
	window = int(excuse / step)
	// busyClient is how many judged queries make a client busy.
	busyClient = 1000
)

// share is a part of a whole.
type share struct{ part, whole float64 }

func (s *share) add(weight float64, counts bool) {
	s.whole += weight
	if counts {
		s.part += weight
	}
}

func (s share) under(goal float64) bool { return s.part < goal*s.whole }
func (s share) String() string {
	return fmt.Sprintf("%.0f of %.0f (%.2f%%)", s.part, s.whole, 100*s.part/s.whole)
}

// moment is the queries that were due in one step.
type moment struct {
	at                          time.Duration
	excused, above              bool
	rated                       float64 // products
	capacity                    float64 // the same, where a flood offers fewer than that
	queries, products, admitted share
	misses                      [Broken + 1]int
	stalled                     float64 // misses that were open while the host stalled
	stalledAdmitted             float64 // those of them that weren't refused at once
}

func (e *Evidence) excused(from, to time.Duration) bool {
	return e.anyFault(func(f *Fault) bool {
		return f.opensWindow() && f.At <= to && from < f.At+excuse
	})
}

func (f *Fault) opensWindow() bool {
	switch f.Kind {
	case "kill", "pause", "partition", "slow", "classes":
		return true
	case "reclaim":
		return f.Until-f.At < excuse
	case "noise":
		return f.Delay > 0 || f.Frozen > 0.02
	}
	return false
}

// timeliness checks the clauses of promise 2 that are about queries.
func (e *Evidence) timeliness(r *Report) {
	moments := make([]moment, e.End/step+1)
	_, deadline := deadlines(e.Versions[0].Workload.Classes)
	owed := e.owed()
	for i := range moments {
		at := time.Duration(i) * step
		v := e.latest(at)
		rating := min(v.RatedQPS, e.latest(at+step).RatedQPS)
		if owed[i] {
			rating = max(rating, e.Demand)
		}
		moments[i] = moment{at: at, excused: at+step <= e.Start || e.excused(at, at+step+deadline), rated: rating * meanSize(v.Workload.Classes) * step.Seconds()}
		moments[i].above = max(e.Rate(at), e.Rate(at+step-1)) > rating*(1+1e-9)
		e.flood(&moments[i], rating, owed[i])
	}
	groups, quartiles := map[string]share{}, e.quartiles()
	var all, judged share
	e.eachID(func(attempts []Attempt) {
		i := slices.IndexFunc(attempts, func(c Attempt) bool { return c.Purpose == Load })
		if i < 0 {
			return
		}
		c := &attempts[i]
		inTime := slices.ContainsFunc(attempts, func(o Attempt) bool { return o.Outcome == Predicted && !o.Wrong && o.Ended <= c.Due+c.Deadline })
		if j := slices.IndexFunc(attempts, func(o Attempt) bool { return o.Outcome.spendsID() }); j >= 0 && c.Outcome == Duplicate {
			c = &attempts[j] // a racing attempt took the ID
		}
		m := &moments[min(max(int(c.Due/step), 0), len(moments)-1)]
		m.count(c, c.shed(e.playedDelay(c.Sent)), inTime, !inTime && c.Outcome != Broken && e.stalled(c.Due-c.Deadline, c.Due+c.Deadline) > c.Deadline/10)
		all.add(1, inTime)
		if m.excused || m.above {
			return
		}
		judged.add(1, inTime)
		quartile, _ := slices.BinarySearch(quartiles, c.Size)
		for _, name := range []string{fmt.Sprint("size quartile ", quartile+1), "client " + c.Via, fmt.Sprint("class ", c.Class)} {
			g := groups[name]
			g.add(1, inTime)
			groups[name] = g
		}
	})
	// Stalls can't be laid to one group, so they void all groups or none.
	stalled := e.windows(r, moments, false, "")
	e.windows(r, moments, true, "")
	e.tenants(r, moments)
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if g := groups[name]; (g.whole >= busyClient || !strings.HasPrefix(name, "client ")) && g.under(0.99) {
			r.Add(gradeShare(g, stalled*g.whole/judged.whole, 0.99), "2.group", "%s: %v in time", name, g)
		}
	}
	r.Summary = fmt.Sprintf("%d attempts; in time %v, and %v where promised; %d versions, %d rentals, %d faults; host stalled %v",
		len(e.Attempts), all, judged, e.latest(Never).Version, len(e.Ledger), len(e.Faults), e.stalled(e.Start, e.End).Round(time.Millisecond))
}

// shed reports whether the attempt was refused at once. A refusal takes four hops: to the dispatcher, to the registrars, and back.
func (c *Attempt) shed(hop time.Duration) bool {
	return c.Outcome == Overloaded && c.Ended-c.Sent <= max(c.Deadline/4, 5*time.Millisecond)+4*hop
}

func (m *moment) count(c *Attempt, shed, inTime, stalled bool) {
	m.queries.add(1, inTime)
	m.products.add(float64(c.Size), inTime)
	if !shed {
		m.admitted.add(1, inTime)
	}
	if !inTime {
		m.misses[c.Outcome]++
	}
	if stalled {
		m.stalled++
		if !shed {
			m.stalledAdmitted++
		}
	}
}

func (m *moment) merge(o *moment) {
	m.rated, m.stalled, m.stalledAdmitted = m.rated+o.rated, m.stalled+o.stalled, m.stalledAdmitted+o.stalledAdmitted
	m.queries = share{m.queries.part + o.queries.part, m.queries.whole + o.queries.whole}
	m.products = share{m.products.part + o.products.part, m.products.whole + o.products.whole}
	m.admitted = share{m.admitted.part + o.admitted.part, m.admitted.whole + o.admitted.whole}
	for i, n := range o.misses {
		m.misses[i] += n
	}
}

// gradeShare grades a share that is under its goal. It is void if it would pass without the misses that met a stall.
func gradeShare(s share, stalled, goal float64) Grade {
	if (share{s.part + stalled, s.whole}).under(goal) {
		return Violation
	}
	return Void
}

// windows slides over the time above the rating, or the rest, and reports each clause's worst window of each grade.
// It returns how many misses of that time met a stall. Tenant names whose moments they are, if they are one tenant's.
func (e *Evidence) windows(r *Report, all []moment, above bool, tenant string) (stalled float64) {
	moments := slices.DeleteFunc(slices.Clone(all), func(m moment) bool { return m.excused || m.above != above })
	for i := range moments {
		stalled += moments[i].stalled
	}
	window := max(1, min(window, len(moments))) // under 10 s in all form one window
	type result struct {
		share
		goal, stalled float64
		in            *moment
	}
	worst := map[string]map[Grade]result{}
	for i := 0; i+window <= len(moments); i++ {
		w := &moment{at: moments[i].at}
		for j := range window {
			w.merge(&moments[i+j])
		}
		stalledProducts := w.stalled * w.products.whole / w.queries.whole
		results := map[string]result{
			"2.queries":  {w.queries, 0.99, w.stalled, w},
			"2.products": {w.products, 0.99, stalledProducts, w},
		}
		if above {
			goodput := share{w.products.part, min(w.rated, w.products.whole)}
			results = map[string]result{"2.shedding": {w.admitted, 0.99, w.stalledAdmitted, w}, "2.goodput": {goodput, 0.97, stalledProducts, w}}
		}
		for clause, now := range results {
			if !now.under(now.goal) {
				continue
			}
			if worst[clause] == nil {
				worst[clause] = map[Grade]result{}
			}
			grade, rank := gradeShare(now.share, now.stalled, now.goal), func(x result) float64 { return (x.part + x.stalled) / x.whole }
			if old, ok := worst[clause][grade]; !ok || rank(now) < rank(old) {
				worst[clause][grade] = now
			}
		}
	}
	for _, clause := range slices.Sorted(maps.Keys(worst)) {
		for _, grade := range slices.Sorted(maps.Keys(worst[clause])) {
			x := worst[clause][grade]
			if text := fmt.Sprintf("window from %v: %v; misses: %s", x.in.at, x.share, x.in.causes()); tenant == "" {
				r.Add(grade, clause, "%s", text)
			} else {
				r.Add(grade, "2.tenant", "%s, %s", tenant, text)
			}
		}
	}
	return stalled
}

func (m *moment) causes() (text string) {
	for outcome, n := range m.misses {
		if n > 0 {
			text += fmt.Sprintf("%d %v, ", n, Outcome(outcome))
		}
	}
	return fmt.Sprintf("%s%.0f in stalls (%.0f not refused at once)", text, m.stalled, m.stalledAdmitted)
}

func (e *Evidence) quartiles() []int {
	sizes := make([]int, len(e.Attempts))
	for i := range e.Attempts {
		sizes[i] = e.Attempts[i].Size
	}
	slices.Sort(sizes)
	return []int{sizes[len(sizes)/4], sizes[len(sizes)/2], sizes[len(sizes)*3/4]}
}
