package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"larkspur/lab/report"
)

// playTwice requires a scenario to keep every promise, and to pass a test's own checks, in two runs. The simulator plays it as it is.
// Real processes play it with deadlines of a second, since even a quiet host's stalls can break a promise at 60 ms.
func playTwice(t *testing.T, scenario, protocol string, expect func(*testing.T, run), benchFlags ...string) {
	t.Parallel()
	t.Run("sim", func(t *testing.T) { expect(t, newUser(t).simulate(scenario, "--protocol", protocol)) })
	t.Run("bench", func(t *testing.T) {
		u := newUser(t)
		expect(t, u.startBench(u.withLongDeadlines(scenario), append(benchFlags, "--protocol", protocol)...).judged())
	})
}

// expectMedianWithin holds the median to the scenario's own deadline, since a long deadline would hide a steady delay.
func expectMedianWithin(t *testing.T, r run, deadlineMS float64) {
	t.Helper()
	if r.isTimed && r.P50 > deadlineMS {
		t.Errorf("the median was %v ms, and the scenario's deadline is %v ms", r.P50, deadlineMS)
	}
}

// withLongDeadlines returns the path of a copy of a scenario in which every deadline is a second.
func (u user) withLongDeadlines(scenario string) string {
	deadline := regexp.MustCompile(`deadline: \d+ms`)
	return u.write("long.yaml", deadline.ReplaceAllString(u.readScenario(scenario), "deadline: 1s"))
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
