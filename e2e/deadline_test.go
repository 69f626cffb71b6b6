package e2e

import (
	"encoding/json"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
	"larkspur/lab/check"
	"larkspur/lab/record"
	"larkspur/lab/report"
)

// A test with a deadline of 60 ms must not fail for what its host does, nor pass for what the product does. So the
// product runs ahead of other programs, and the bench's witness says when the host itself stood still. Where priorities
// can't be raised, the witness can't tell the host from the product, so its word excuses nothing.
const (
	// urgentNice gives a process 28 times the weight of an ordinary one.
	urgentNice = -15
	// catchUp is how long after a stall its backlog may still make queries miss.
	catchUp = 250 * time.Millisecond
	// maxDroppedShare is the most of a run's queries that stalls may account for. Past it, the run fails.
	maxDroppedShare = 0.02
)

// newUrgentUser is newUser for a test with a short deadline. Its run takes two cores while it plans, ahead of everything
// else, so on a small host it would starve other tests' clusters for seconds. There it runs alone.
func newUrgentUser(t *testing.T) user {
	const roomyHost = 16 // cores: four for each such test
	if runtime.NumCPU() >= roomyHost {
		return newUser(t)
	}
	return user{T: t, home: t.TempDir()}
}

// startUrgent is start for the processes of a run with a short deadline.
func (u user) startUrgent(args ...string) *command {
	runtime.LockOSThread() // a child gets the priority of the thread that starts it
	defer runtime.UnlockOSThread()
	if inverse, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil && unix.Setpriority(unix.PRIO_PROCESS, 0, urgentNice) == nil {
		defer func() { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-inverse) }() // giving way is always allowed
	}
	return u.start(args...)
}

// benchInTime plays a scenario that has a short deadline, and returns what passedButForStalls does.
func (u user) benchInTime(scenario string, args ...string) (whole, judged *report.Result) {
	u.Helper()
	return u.startUrgent(append([]string{"bench", scenario, "--json", "--record", u.path("record")}, args...)...).passedButForStalls(u.path("record"))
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

// passedButForStalls requires a bench to have kept every promise. For promise 2 alone, the queries that missed during a
// witnessed stall are left out. It returns the bench's own result, and the one without them.
func (c *command) passedButForStalls(recordPath string) (whole, judged *report.Result) {
	c.Helper()
	c.expectSameVerdict(recordPath)
	whole = c.result()
	if whole.Valid && len(whole.Violations) == 0 {
		return c.passed(), whole
	}
	for _, v := range whole.Violations {
		if !strings.HasPrefix(string(v.Clause), "2.") {
			c.Fatalf("no stall allows %v", v)
		}
	}
	_, facts := c.readRecord(recordPath, func(*record.Run) record.Sink { return record.Tee{} })
	filter := &stallFilter{stalls: undeclaredStalls(facts)}
	run, _ := c.readRecord(recordPath, func(run *record.Run) record.Sink {
		filter.tally = check.NewTally(run)
		return filter
	})
	c.Logf("left out %d queries that missed in the witnessed stalls %+v", filter.dropped, filter.stalls)
	if share := float64(filter.dropped) / float64(whole.Offered); share > maxDroppedShare {
		c.Fatalf("the host stalled under %.1f%% of the queries, which is too many to leave out: %+v", 100*share, whole.Violations)
	}
	judged = report.New(run, filter.tally, facts)
	if judged.Err() != nil {
		c.Fatalf("%v: %+v", judged.Err(), judged.Violations)
	}
	return whole, judged
}

// undeclaredStalls returns the stalls that shielded witnesses saw, but not those of a pause that the test itself caused.
func undeclaredStalls(facts *record.Facts) []record.Stall {
	shielded := func(name string) bool {
		return slices.ContainsFunc(facts.Hosts, func(h record.Host) bool { return h.Name == name && h.Witness.Holds() })
	}
	return slices.DeleteFunc(slices.Clone(facts.Stalls), func(s record.Stall) bool {
		return !shielded(s.Host) || s.Peer != "" && !shielded(s.Peer) || slices.ContainsFunc(facts.Faults, func(f record.Fault) bool {
			return f.Kind == record.Pause && f.Role == node.Dispatcher && s.At < f.Until && s.Until > f.At
		})
	})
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

func (u user) readRecord(path string, sink func(*record.Run) record.Sink) (*record.Run, *record.Facts) {
	u.Helper()
	file, err := os.Open(path)
	if err != nil {
		u.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	r, err := record.NewReader(file)
	if err != nil {
		u.Fatal(err)
	}
	facts, err := r.Read(sink(r.Run))
	if err != nil {
		u.Fatal(err)
	}
	return r.Run, facts
}

// stallFilter passes on every row but those of queries that a stall made miss, or made the generator send late.
type stallFilter struct {
	stalls   []record.Stall
	tally    *check.Tally
	dropping bool // the latest query, and so its second copy
	dropped  int
}

func (f *stallFilter) Add(q *record.Query) {
	if q.Flags&(record.Again|record.Stray) == 0 {
		hit := func(s record.Stall) bool { return q.Due < s.Until+catchUp && q.Due+q.Took > s.At }
		f.dropping = (!q.InTime() || q.Sent > q.Deadline/4) && slices.ContainsFunc(f.stalls, hit)
		if f.dropping {
			f.dropped++
		}
	}
	if !f.dropping || q.Flags&record.Stray != 0 {
		f.tally.Add(q)
	}
}
