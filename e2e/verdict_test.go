package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/calm"
	"larkspur/lab/check"
	"larkspur/lab/record"
	"larkspur/lab/report"
)

const (
	// A bench's checks of time are set aside if stalls took benchSlack of any second. Its generator may lag by a quarter of that second.
	benchSlack = 150 * time.Millisecond
	// benchAftermath is how long a stall can have queries refused in a loaded pool, which has a backlog, and takes its machines for slow.
	benchAftermath = 2 * time.Second
)

// run is a result, with what the host did meanwhile.
type run struct {
	*report.Result
	// isTimed says that its checks of time are judged, as they always are in the simulator.
	isTimed bool
	// missed counts the queries that got no prediction in time. In a run that isn't timed, it leaves out those that a stall overlapped.
	missed uint64
}

func timed(r *report.Result) run { return run{r, true, r.Offered - r.InTime} }

// simulate plays a scenario in the simulator, which must keep every promise.
func (u user) simulate(scenario string, flags ...string) run {
	u.Helper()
	return timed(u.start(append([]string{"sim", scenario, "--free-cpu", "--json"}, flags...)...).passed())
}

// bench is a running `larkspur bench`.
type bench struct {
	*command
	record string
}

// startBench keeps the run's record, and its nodes' logs.
func (u user) startBench(scenario string, flags ...string) bench {
	u.Helper()
	folder, err := os.MkdirTemp(u.home, "bench")
	if err != nil {
		u.Fatal(err)
	}
	args := []string{"bench", scenario, "--json", "--record", folder + "/record", "--dir", folder}
	return bench{u.start(append(args, flags...)...), folder + "/record"}
}

// judged returns a run that must have kept every promise. If the host stalled, the clauses about time are set aside. The others
// still hold, and so do those about refusals and losses, for the queries that no stall overlapped.
func (b bench) judged() run {
	b.Helper()
	b.expectSameVerdict(b.record)
	r := timed(b.result())
	b.Logf("%+v; invalid because %q; violations %v", r.Totals, r.InvalidBecause, r.Violations)
	if (b.exit() == 0) != (r.Valid && len(r.Violations) == 0) {
		b.Errorf("exit status %d", b.exit())
	}
	if r.Checked < r.InTime+r.Late {
		b.Error("some predictions weren't checked")
	}
	// That goes by the host alone, and never by the verdict.
	r.isTimed = runSpan(r.Result).JudgesEach(b, "the bench's checks of time", time.Second, benchSlack)
	for _, why := range r.InvalidBecause {
		isByStalls := strings.HasPrefix(why, "the load generator fell behind") || strings.HasPrefix(why, "stalls made")
		if r.isTimed || !isByStalls {
			b.Errorf("the run is invalid: %s", why)
		}
	}
	violations := r.Violations
	if !r.isTimed {
		var apart []check.Violation
		apart, r.missed = b.judgeApartFromStalls(r.TimeZero)
		violations = append(slices.DeleteFunc(slices.Clone(violations), isAboutTime), apart...)
	}
	for _, v := range violations {
		b.Error(v)
	}
	return r
}

// runSpan is the time in which a stall can touch a run's queries, the last of which take a second more.
func runSpan(r *report.Result) calm.Span {
	return calm.Between(r.TimeZero.Add(-benchAftermath), r.TimeZero.Add(time.Duration((r.Seconds+1)*float64(time.Second))))
}

// aboutMisses are the clauses that refused, lost and late queries break. One is that no first attempt is called a duplicate, as it is
// if the ID's second attempt wins the registrars and hears of that too late.
var aboutMisses = []check.Clause{
	check.Answered, check.Accepted, check.LocalOutcome, check.Unavailable, check.InTimeQueries, check.InTimeProduct, check.InTimeGroup,
}

// isAboutTime reports whether a stall can cause a violation. Money is always judged: a cut and an orphan have 10 s.
func isAboutTime(v check.Violation) bool {
	return v.Promise == 2 || slices.Contains(aboutMisses, v.Clause)
}

// judgeApartFromStalls judges the record again, as if each query that a stall overlapped had been answered in time.
func (b bench) judgeApartFromStalls(zero time.Time) (violations []check.Violation, missed uint64) {
	b.Helper()
	file, err := os.Open(b.record)
	if err != nil {
		b.Fatal(err)
	}
	defer file.Close()
	rows, err := record.NewReader(file)
	if err != nil {
		b.Fatal(err)
	}
	p := pardon{zero: zero, callers: rows.Run.Callers(), tally: check.NewTally(rows.Run)}
	facts, err := rows.Read(&p)
	if err != nil {
		b.Fatal(err)
	}
	for _, v := range check.Judge(rows.Run, p.tally, facts).Violations {
		if slices.Contains(aboutMisses, v.Clause) {
			v.Detail = fmt.Sprintf("%s, apart from the %d attempts that a stall overlapped", v.Detail, p.count)
			violations = append(violations, v)
		}
	}
	return violations, p.tally.Totals.Offered - p.tally.Totals.InTime
}

// pardon is a record.Sink that tallies a late or refused attempt as a prediction in time, if a stall overlapped it.
type pardon struct {
	zero    time.Time
	callers record.Callers
	tally   *check.Tally
	count   int
}

func (p *pardon) Add(row *record.Query) {
	q := *row
	defer p.tally.Add(&q)
	var began time.Duration
	if q.Flags&record.Again != 0 {
		began = q.Sent
	}
	isRefused := slices.Contains([]wire.Outcome{wire.Overloaded, wire.DeadlineExceeded, wire.Unavailable, record.Unanswered}, q.Outcome)
	if !isRefused && q.Took <= began+q.Deadline || q.Flags&record.Stray != 0 || p.callers.Gone(&q) {
		return
	}
	due, took := p.zero.Add(q.Due), q.Took
	if q.Outcome == record.Unanswered {
		took = began + 2*q.Deadline
	}
	if calm.Between(due.Add(-benchAftermath), due.Add(took)).Lost() < calm.RefusalSlack {
		return
	}
	p.count++
	q.Took = min(took, began+q.Deadline)
	q.Sent = min(q.Sent, q.Took)
	if isRefused {
		q.Outcome, q.Flags = wire.Predicted, q.Flags&^record.Local
	}
}
