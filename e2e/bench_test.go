package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"

	"larkspur/lab/report"
)

func TestPromisesHoldThroughFaults(t *testing.T) {
	playTwice(t, "testdata/faults.yaml", "native", func(t *testing.T, r run) {
		expectMedianWithin(t, r, 60)
		if len(r.Events) != 12 || r.isTimed && r.SecondsAtRating < 10 || r.Resent == 0 {
			t.Errorf("%d events, %v s at the rating, %d IDs sent twice", len(r.Events), r.SecondsAtRating, r.Resent)
		}
		// A query makes four hops that the noise delays by 3 ms each, and its median is about 14 ms without them.
		if r.P50 < 20 {
			t.Errorf("under noise, the median was %v ms", r.P50)
		}
	}, "--generators=2")
}

func TestAReclaimWithNoticeLosesNothing(t *testing.T) {
	playTwice(t, "testdata/reclaim.yaml", "native", func(t *testing.T, r run) {
		expectMedianWithin(t, r, 60)
		if r.SecondsExcused > 0 || r.isTimed && (r.SecondsAboveRating > 0 || r.InTimeShare < 0.99) {
			t.Errorf("%v in time, with %v s excused and %v s above the rating", r.InTimeShare, r.SecondsExcused, r.SecondsAboveRating)
		}
		if r.isTimed && !slices.ContainsFunc(r.Versions, func(v report.Version) bool { return v.Pool["big"] > r.Pool["big"] }) {
			t.Errorf("nothing replaced the small boxes: %+v", r.Versions)
		}
	})
}

func TestOverloadIsRefusedAndPasses(t *testing.T) {
	playTwice(t, "testdata/overload.yaml", "native", func(t *testing.T, r run) {
		if r.SecondsAboveRating < 10 || r.isTimed && (r.Overloaded < r.Offered/3 || r.SecondsAtRating < 10) {
			t.Errorf("%+v, with %v s above the rating and %v s below", r.Totals, r.SecondsAboveRating, r.SecondsAtRating)
		}
	})
}

func TestEachMachineIsAProcessUnlessTheResultSaysOtherwise(t *testing.T) {
	u := newUser(t)
	plain, packed := u.startBench("testdata/calm.yaml"), u.startBench("testdata/calm.yaml", "--pack=100")
	if r := u.simulate("testdata/calm.yaml"); r.Offered == 0 || r.missed > 0 {
		t.Errorf("the simulator had %+v", r.Totals)
	}
	if r := plain.judged(); r.WorkerProcesses != r.Pool.Machines() || len(r.Notes) > 0 || r.missed > 0 || r.DispatcherCores <= 0 {
		t.Errorf("%+v for %v, with %+v and notes %q", r.Bench, r.Pool, r.Totals, r.Notes)
	}
	if r := packed.judged(); r.WorkerProcesses != 1 || !strings.Contains(strings.Join(r.Notes, ""), "packed") {
		t.Errorf("%d worker processes, and notes %q", r.WorkerProcesses, r.Notes)
	}
}

func TestBadInputFailsBeforeAnythingStarts(t *testing.T) {
	u := newUser(t)
	for flags, want := range map[string]string{
		"testdata/slow.yaml":                            "slow.yaml",
		"testdata/calm.yaml --scale=0.01":               "budget",
		"testdata/calm.yaml --policy=best":              `"best"`,
		"testdata/calm.yaml --qps=NaN":                  "--qps",
		"testdata/calm.yaml --record=no/folder":         "no/folder",
		"testdata/calm.yaml --listen=127.0.0.1:0":       "--hosts",
		"testdata/calm.yaml --outside-faults=not-there": "not-there",
		"testdata/faults.yaml --pack=10":                "--pack",
	} {
		c := u.start(append([]string{"bench", "--dir", u.path("run")}, strings.Fields(flags)...)...)
		if c.exit() == 0 || !strings.Contains(c.stderr.String(), want) {
			t.Errorf("%s: exit status %d", flags, c.exit())
		}
	}
	if left, _ := os.ReadDir(u.home); len(left) > 0 {
		t.Errorf("left %v", left)
	}
}
