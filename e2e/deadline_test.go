package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/check"
	"larkspur/lab/record"
	"larkspur/lab/report"
)

// benchDeadline is that of a scenario with faults on real processes. It is shorter than longDeadline, since the run waits for two.
const benchDeadline = 5 * time.Second

// run is a result, and the path of its record if real processes played it.
type run struct {
	*report.Result
	record string
}

// playTwice plays a scenario in two runs, each with a test's own checks. The simulator plays it as it is, and must keep every
// promise. Real processes play it with a long deadline, and are judged by keptOrder, since a stall of a shared host breaks any promise
// about time, whatever the product does.
func playTwice(t *testing.T, scenario, protocol string, expect func(*testing.T, run), benchFlags ...string) {
	t.Parallel()
	t.Run("sim", func(t *testing.T) {
		expect(t, run{Result: newUser(t).start("sim", scenario, "--free-cpu", "--json", "--protocol", protocol).passed()})
	})
	t.Run("bench", func(t *testing.T) {
		u := newUser(t)
		args := []string{"bench", u.withDeadlines(scenario, benchDeadline), "--json", "--protocol", protocol, "--record", u.path("record")}
		expect(t, u.start(append(args, benchFlags...)...).keptOrder(u.path("record")))
	})
}

// isTimed reports whether a host that stalls can break a clause. The Go client, for one, gives up on a dispatcher that gets no CPU for 1.5 s.
func isTimed(r *report.Result, v check.Violation) bool {
	// Of an ID that is sent twice, one attempt may have the grants and hear of that too late, while the other is called a duplicate.
	isLostRace := v.Clause == check.Accepted && r.Resent > 0 && strings.Contains(v.Detail, wire.Duplicate.String()+" after")
	return v.Promise == 2 || isLostRace ||
		slices.Contains([]check.Clause{check.Answered, check.LocalOutcome, check.Unavailable, check.BudgetCut, check.Orphan}, v.Clause)
}

// keptOrder returns a run on real processes that must have kept every clause that isn't timed, and checked every score.
// Whether the queries were sent and answered on time is for the simulator to judge. The record's path may be empty.
func (c *command) keptOrder(recordPath string) run {
	c.Helper()
	if recordPath != "" {
		c.expectSameVerdict(recordPath)
	}
	r := c.result()
	c.Logf("%+v; invalid because %q; violations %v", r.Totals, r.InvalidBecause, r.Violations)
	for _, why := range r.InvalidBecause {
		if !strings.HasPrefix(why, "the load generator fell behind") && !strings.HasPrefix(why, "stalls made") {
			c.Errorf("the run is invalid: %s", why)
		}
	}
	for _, v := range r.Violations {
		if !isTimed(r, v) {
			c.Error(v)
		}
	}
	if r.Checked < r.InTime+r.Late {
		c.Error("some predictions weren't checked")
	}
	if (c.exit() == 0) != (r.Valid && len(r.Violations) == 0) {
		c.Errorf("exit status %d", c.exit())
	}
	return run{r, recordPath}
}

// served returns a run on real processes with no faults, which must have kept order and predicted most queries.
func (c *command) served() run {
	c.Helper()
	r := c.keptOrder("")
	r.expectPredictions(c.T, 0.7)
	return r
}

// expectPredictions requires a right prediction, late or not, for a share of the queries.
func (r run) expectPredictions(t *testing.T, share float64) {
	t.Helper()
	if r.Offered == 0 || float64(r.InTime+r.Late) < share*float64(r.Offered) {
		t.Errorf("under %v of the queries got a prediction: %+v", share, r.Totals)
	}
}

// expectRecovery requires predictions for most of the queries, and for nearly all of those in one of the last ten seconds.
func (r run) expectRecovery(t *testing.T) {
	t.Helper()
	r.expectPredictions(t, 0.5)
	isServed := func(s report.Sample) bool {
		return s.At >= r.Seconds-10 && s.OfferedQPS > 0 && s.InTimeQPS >= 0.95*s.OfferedQPS
	}
	if !slices.ContainsFunc(r.Series, isServed) {
		t.Errorf("it didn't recover: %+v", r.Series)
	}
}

// quickest is a record.Sink that keeps the least time that a prediction took.
type quickest time.Duration

func (least *quickest) Add(q *record.Query) {
	if q.Answered() {
		*least = min(*least, quickest(q.Took))
	}
}

// expectNoSteadyDelay holds the simulator's median to the scenario's own deadline. On real processes, a long deadline would hide a
// delay of every query, and a starved host moves even the median. So there it goes by the quickest of the run's thousands.
func (r run) expectNoSteadyDelay(t *testing.T, deadline time.Duration) {
	t.Helper()
	if r.Simulated {
		if r.P50 > float64(deadline.Milliseconds()) {
			t.Errorf("the median was %v ms, and the scenario's deadline is %v", r.P50, deadline)
		}
		return
	}
	file, err := os.Open(r.record)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	least := quickest(patience)
	rows, err := record.NewReader(file)
	if err == nil {
		_, err = rows.Read(&least)
	}
	if err != nil || time.Duration(least) > deadline {
		t.Errorf("the quickest prediction took %v, and the scenario's deadline is %v (%v)", time.Duration(least), deadline, err)
	}
}

// withDeadlines returns the path of a copy of a scenario in which every deadline is that one.
func (u user) withDeadlines(scenario string, deadline time.Duration) string {
	each := regexp.MustCompile(`deadline: \d+m?s`)
	return u.write("long.yaml", each.ReplaceAllString(u.readScenario(scenario), "deadline: "+deadline.String()))
}

// readScenario returns a scenario's text, changed so that it finds its catalog from any folder.
func (u user) readScenario(path string) string {
	path, _ = filepath.Abs(path) // the read fails if this does
	text, err := os.ReadFile(path)
	if err != nil {
		u.Fatal(err)
	}
	return strings.Replace(string(text), "catalog: ", "catalog: "+filepath.Dir(path)+"/", 1)
}

// result returns what a bench or a check reported, whether the run passed or not.
func (c *command) result() *report.Result {
	c.Helper()
	status, r := c.exit(), new(report.Result)
	if err := json.Unmarshal([]byte(c.stdout.String()), r); err != nil {
		c.Fatalf("exit status %d, and no result: %v", status, err)
	}
	return r
}

// expectSameVerdict requires `larkspur check` to judge a bench's record as the bench judged its run.
func (c *command) expectSameVerdict(recordPath string) {
	c.Helper()
	live := c.result()
	checker := c.start("check", "--json", recordPath)
	checked := checker.result()
	if checker.exit() != c.exit() || checked.Totals != live.Totals || !slices.Equal(checked.Violations, live.Violations) {
		c.Errorf("the bench exited with %d, after %+v and %v; the checker with %d, after %+v and %v",
			c.exit(), live.Totals, live.Violations, checker.exit(), checked.Totals, checked.Violations)
	}
}
