package check

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
)

func TestInvalidRuns(t *testing.T) {
	lag := func(until time.Duration) func(*run) {
		return func(r *run) { r.Each(1, 20*s, until, func(q *record.Query) { q.Sent = 16 * ms }) }
	}
	stalled := func(lost time.Duration) func(*run) {
		return func(r *run) {
			witnessed(r, record.RealTime, record.Stall{At: 20 * s, Until: 21 * s, Host: "load"}, record.Stall{At: 20 * s, Until: 21 * s, Host: "other-load"})
			r.Each(1, 20*s, 20*s+lost*ms, endLocally)
		}
	}
	for _, c := range []struct {
		change func(*run)
		want   string
	}{
		{lag(20*s + 100*ms), ""},
		{lag(20*s + 101*ms), "fell behind"},
		{func(r *run) { r.Rows = r.Rows[:57_000] }, "the scenario calls for 60000"},
		{func(r *run) { r.Rows[5].Class = 2 }, "don't fit"},
		{func(r *run) { r.Rows[5].Due = -s }, "don't fit"},
		{func(r *run) { r.Rows[5].Flags = record.Again }, "don't fit"},
		{stalled(60), ""},
		{stalled(61), "over 0.1%"},
		{func(r *run) {
			fault(r, record.Kill, node.Dispatcher, 20*s, 25*s, "d0", "d1")
			r.Each(1, 20*s, 25*s, endLocally)
		}, ""},
		{func(r *run) { r.Facts = record.Facts{} }, "lacks"},
	} {
		r := recordtest.Clean()
		c.change(r)
		if got := strings.Join(verdictOf(r).Invalid, ";"); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestViolationNamesTimeAndNumbers(t *testing.T) {
	r := recordtest.Clean()
	r.Each(4, 15*s, 15*s+480*ms, late)
	want := "2.queries at 5.480 s: from 5.48 s to 15.48 s, 9880 of 10000 queries at or below the rating were in time: 98.800%, under 99%"
	if got := verdictOf(r).Violations; len(got) != 1 || got[0].String() != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestAViolationSpansItsBrokenWindows(t *testing.T) {
	r := recordtest.Clean()
	r.Each(4, 15*s, 15*s+480*ms, late) // 120 queries, of which a window may miss 100
	got := verdictOf(r).Violations[0]
	if got.Promise != 2 || got.From != 5.41 || got.LastStart != 15.07 || got.Until != 25.07 {
		t.Errorf("got %+v", got)
	}
}

func TestUnlistedViolationsWidenTheLastListedOne(t *testing.T) {
	r := recordtest.Clean()
	for i := range 2 * listedPerClause {
		r.Save(time.Duration(i+1)*s, 1000, 51)
	}
	got := verdictOf(r).Violations
	if last := got[len(got)-1]; len(got) != listedPerClause || last.Promise != 4 || last.From != 10 || last.LastStart != 20 {
		t.Errorf("got %d, and the last is %#v", len(got), last)
	}
}

func TestHeldIgnoresTheRating(t *testing.T) {
	r := recordtest.Clean()
	r.Save(0, 900, 40)
	for _, want := range []bool{true, false} {
		tally := NewTally(&r.Run)
		r.Feed(tally)
		if got, err := Held(&r.Run, tally); got != want || err != nil {
			t.Errorf("got %v, %v; want %v", got, err, want)
		}
		r.Each(9, 20*s, 22*s, shed)
	}
}

func TestABaselineIsHeldByQueriesOverTheRun(t *testing.T) {
	r := recordtest.Clean()
	r.Run.Policy = "kairos"
	for until, want := range map[time.Duration]bool{2400 * ms: true, 2404 * ms: false} {
		r.Each(1, 0, 3*s, func(q *record.Query) { q.Took = 0 })
		r.Each(4, 3*ms, until, late) // the largest
		tally := NewTally(&r.Run)
		r.Feed(tally)
		if got, err := Held(&r.Run, tally); got != want || err != nil {
			t.Errorf("got %v, %v; want %v", got, err, want)
		}
	}
}

func TestMergedTalliesJudgeAsOne(t *testing.T) {
	r := recordtest.Clean()
	r.Each(7, 10*s, 13*s, late)
	r.Each(101, 30*s, 31*s, endLocally)
	r.Each(11, 40*s, 41*s, func(q *record.Query) { q.Version, q.Flags = 2, record.Wrong })
	r.Rows[len(r.Rows)-1].Outcome = wire.Duplicate // undecided when its tally is sent
	whole, merged := NewTally(&r.Run), NewTally(&r.Run)
	r.Feed(whole)
	for generator := range uint16(3) {
		part := NewTally(&r.Run)
		r.Each(1, 0, recordtest.Length, func(q *record.Query) {
			if q.Client%3 == generator {
				part.Add(q)
			}
		})
		var received Tally
		b, err := json.Marshal(part)
		if err == nil {
			err = json.Unmarshal(b, &received)
		}
		if err == nil {
			err = merged.Merge(&received)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	got, want := Judge(&r.Run, merged, &r.Facts), Judge(&r.Run, whole, &r.Facts)
	if !reflect.DeepEqual(got, want) || len(want.Violations) < 5 {
		t.Errorf("got %v, want %v", got.Violations, want.Violations)
	}
	sameSlot := func(a, b Slot) bool { return a.Totals == b.Totals && a.Latency.Equals(b.Latency.Histogram) }
	if merged.Totals != whole.Totals || !slices.EqualFunc(merged.Slots, whole.Slots, sameSlot) || !merged.Latency.Equals(whole.Latency.Histogram) {
		t.Errorf("the totals or latencies differ: got %+v, want %+v", merged.Totals, whole.Totals)
	}
	if merged.Merge(&Tally{}) == nil {
		t.Error("a tally of another run was merged")
	}
}

// The naive reading: any 10 s that no fault touches, and that has under 99% in time, must be reported.
func TestWindowsAgainstANaiveReading(t *testing.T) {
	clean := recordtest.Clean()
	rapid.Check(t, func(t *rapid.T) {
		r := *clean
		r.Rows = slices.Clone(r.Rows)
		kill := time.Duration(rapid.IntRange(0, 70_000).Draw(t, "kill")) * ms
		fault(&r, record.Kill, node.Worker, kill, node.Never)
		for range rapid.IntRange(0, 4).Draw(t, "bursts") {
			from := time.Duration(rapid.IntRange(0, 59_000).Draw(t, "from")) * ms
			r.Each(1, from, from+time.Duration(rapid.IntRange(0, 90).Draw(t, "length"))*ms, late)
		}
		missedBefore := make([]int, len(r.Rows)+1)
		for i := range r.Rows {
			missedBefore[i+1] = missedBefore[i]
			if !r.Rows[i].InTime() {
				missedBefore[i+1]++
			}
		}
		broken := false
		for from := 0; from+10_000 <= len(r.Rows); from += 10 {
			at := r.Rows[from].Due
			untouched := at >= kill+Window || at+Window <= kill-recordtest.Deadline
			broken = broken || untouched && missedBefore[from+10_000]-missedBefore[from] > 100
		}
		reported := slices.ContainsFunc(verdictOf(&r).Violations, func(v Violation) bool { return v.Clause == InTimeQueries })
		if broken && !reported || reported && missedBefore[len(r.Rows)] <= 100 {
			t.Fatalf("broken is %v, and reported is %v", broken, reported)
		}
	})
}

func TestSpansAgainstSetsOfInstants(t *testing.T) {
	span := rapid.Custom(func(t *rapid.T) Span {
		return Span{time.Duration(rapid.IntRange(0, 30).Draw(t, "from")), time.Duration(rapid.IntRange(0, 30).Draw(t, "to"))}
	})
	has := func(list []Span, at time.Duration) bool {
		return slices.ContainsFunc(list, func(s Span) bool { return s.From <= at && at < s.To })
	}
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.SliceOf(span).Draw(t, "a"), rapid.SliceOf(span).Draw(t, "b")
		for at := range time.Duration(31) {
			if has(union(a).minus(union(b)), at) != (has(a, at) && !has(b, at)) || has(union(a).within(union(b)), at) != (has(a, at) && has(b, at)) {
				t.Fatalf("wrong at %d", at)
			}
			if both := []spans{union(a), union(b)}; atLeast(1, both).has(at) != (has(a, at) || has(b, at)) || atLeast(2, both).has(at) != (has(a, at) && has(b, at)) {
				t.Fatalf("miscounted at %d", at)
			}
			if ran := (spans{{at, union(b).after(at, 5)}}).minus(union(b)).length(); ran != 5 {
				t.Fatalf("from %d, the clock ran for %d", at, ran)
			}
		}
	})
}

func TestADayFitsInMemory(t *testing.T) {
	r := recordtest.Clean()
	r.Run.Scenario.Load[1].At, r.Run.Scenario.Clients.Count = 24*time.Hour, 10_000
	tally := NewTally(&r.Run)
	q := record.Query{Due: 23 * time.Hour, Deadline: s, Client: 9999, Outcome: wire.Predicted}
	if allocs := testing.AllocsPerRun(100, func() { tally.Add(&q) }); allocs > 0 || tally.Step() != s || tally.Totals.InTime == 0 {
		t.Errorf("%v allocations for a row, buckets of %v, totals %+v", allocs, tally.Step(), tally.Totals)
	}
}
