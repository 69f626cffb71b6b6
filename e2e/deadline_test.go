package e2e

import (
	"encoding/json"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/lab/check"
	"larkspur/internal/lab/record"
	"larkspur/internal/lab/report"
)

// A test with a deadline of 60 ms must not fail for what its host does, nor pass for what the product does. So the
// product runs ahead of other programs, and the bench's witness says when the host itself stood still. Where priorities
// can't be raised, the witness waits for a core as the product does, and so sees those waits too.
const (
	// urgentNice gives a process 28 times the weight of an ordinary one.
	urgentNice = -15
	// catchUp is how long after a stall its backlog may still make queries miss.
	catchUp = 250 * time.Millisecond
)

// urgentRuns holds a token for each such run that is going. One takes half a core, and every core while it starts, so
// two on a small host would make each other late.
var urgentRuns = make(chan struct{}, max(1, runtime.NumCPU()/4))

// newUrgentUser is newUser for a test with a short deadline. It waits until the host has room for it.
func newUrgentUser(t *testing.T) user {
	u := newUser(t)
	urgentRuns <- struct{}{}
	t.Cleanup(func() { <-urgentRuns })
	return u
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

// passedButForStalls requires a bench to have kept every promise, once the queries that missed during a witnessed stall
// are left out. It returns the bench's own result, and the one without them.
func (c *command) passedButForStalls(recordPath string) (whole, judged *report.Result) {
	c.Helper()
	whole = c.result()
	if whole.Valid && len(whole.Violations) == 0 {
		return c.passed(), whole
	}
	for _, v := range whole.Violations {
		if v.Clause == check.OneResponse || v.Clause == check.RightScores {
			c.Errorf("no stall allows %v", v)
		}
	}
	_, facts := c.readRecord(recordPath, func(*record.Run) record.Sink { return record.Tee{} })
	filter := &stallFilter{stalls: slices.DeleteFunc(slices.Clone(facts.Stalls), func(s record.Stall) bool { return s.Host == "" })}
	run, _ := c.readRecord(recordPath, func(run *record.Run) record.Sink {
		filter.tally = check.NewTally(run)
		return filter
	})
	c.Logf("left out %d queries that missed in the witnessed stalls %+v", filter.dropped, filter.stalls)
	if judged = report.New(run, filter.tally, facts); judged.Err() != nil {
		c.Fatalf("%v: %+v", judged.Err(), judged.Violations)
	}
	return whole, judged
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
		if f.dropping = (!q.InTime() || q.Sent > q.Deadline/4) && slices.ContainsFunc(f.stalls, hit); f.dropping {
			f.dropped++
		}
	}
	if !f.dropping || q.Flags&record.Stray != 0 {
		f.tally.Add(q)
	}
}
