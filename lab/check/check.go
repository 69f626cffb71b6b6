// Package check judges a run against the four promises. docs/promises.md gives each clause and its exact edges. In short:
//
//   - 1: each query ID gets one response, and a right one.
//   - 2: at or below the rating, 99% of the queries are in time.
//   - 3: the cluster acts only on saved versions of the configuration, in order.
//   - 4: the ledger stays within the budget.
//
// A row is the record of how one query ended. Rows stream into a Tally, one for each load generator. Judge reads their sum
// together with the run's facts: its versions, rentals and faults. A fault excuses the misses of one Window.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"larkspur/internal/control/plan"
	"larkspur/lab/record"
)

const (
	// Window is the span over which 99% must be in time, the span that a fault excuses, and the time that the ledger
	// has to follow the saved pool.
	Window = 10 * time.Second
	// IDWindow is how long an ID that is sent again gets no second response, whatever fails. See also IDMemory.
	IDWindow = 5 * time.Second

	// listedPerClause keeps a run that went badly wrong from burying its other violations.
	listedPerClause = 10
)

// Clause names one part of a promise. It starts with the promise's number.
type Clause string

// The clauses.
const (
	OneResponse   Clause = "1.one-response"
	Answered      Clause = "1.answered"
	Accepted      Clause = "1.accepted"
	RightScores   Clause = "1.right-scores"
	LocalOutcome  Clause = "1.local-outcome"
	Unavailable   Clause = "1.unavailable"
	InTimeQueries Clause = "2.queries"
	InTimeProduct Clause = "2.products"
	InTimeGroup   Clause = "2.group"
	TenantShare   Clause = "2.tenant"
	ModelShare    Clause = "2.model"
	ModelZones    Clause = "2.model-zones"
	ShortenFirst  Clause = "2.shorten-first"
	Shedding      Clause = "2.shedding"
	Goodput       Clause = "2.goodput"
	UnderRated    Clause = "2.under-rated"
	OverRated     Clause = "2.over-rated"
	Released      Clause = "2.released"
	OneContent    Clause = "3.one-content"
	VersionsRise  Clause = "3.versions-rise"
	SavedFirst    Clause = "3.saved"
	Majority      Clause = "3.majority"
	NoOlderUse    Clause = "3.no-older-use"
	LatestChange  Clause = "3.latest-change"
	VersionBudget Clause = "4.version"
	LedgerBudget  Clause = "4.ledger"
	BudgetCut     Clause = "4.cut"
	Orphan        Clause = "4.orphan"

	// misfit counts rows that the run's scenario can't have produced. They make it invalid, and break no promise.
	misfit Clause = "misfit"
)

// Violation is one broken clause. Its times are in seconds.
type Violation struct {
	Promise int     `json:"promise"`
	Clause  Clause  `json:"clause"`
	At      float64 `json:"at_s"` // of the instance that Detail describes
	// From and Until span every instance that the violation stands for: a run of broken windows, say, and those that
	// went unlisted. LastStart is when the last of them began. So a clause held from some time on if none of its
	// violations has a LastStart that late.
	From      float64 `json:"from_s"`
	LastStart float64 `json:"last_start_s"`
	Until     float64 `json:"until_s"`
	Detail    string  `json:"detail"`
}

// extent is a Violation's From, LastStart and Until.
type extent struct{ from, lastStart, until time.Duration }

// throughout is the extent of a clause that is broken at single moments, from the first to the last.
func throughout(first, last time.Duration) extent { return extent{first, last, last} }

func (v Violation) String() string { return fmt.Sprintf("%s at %.3f s: %s", v.Clause, v.At, v.Detail) }

// Verdict is what Judge found.
type Verdict struct {
	// Invalid says why the run shows nothing, one way or the other. It is empty for a valid run.
	Invalid    []string
	Violations []Violation // in order of time; never nil
	// Excused lists the stretches that faults excuse. AtRating and AboveRating divide the rest of the run.
	Excused               []Span
	AtRating, AboveRating time.Duration
	// LowestShare is the lowest share in time, by queries, in any window at or below the rating.
	LowestShare float64
	// LowestAnsweredShare is the lowest share of full or short answers in time, in any window that isn't excused.
	LowestAnsweredShare float64
	// LowestModelShare is the same for any one model, but not in a flood of that model, nor just after a zone's loss.
	LowestModelShare float64
	Models           []Model // nil in a run with one model
	Rollouts         Rollouts
	Groups           []Group
	Tenants          map[string]Tenant // nil in a run without tenants or floods
	Library          Library
	// Versions has each version once, in order.
	Versions History
}

// Group is a class, a zone, a size quartile or a client.
type Group struct {
	Name string `json:"name"`
	// Offered and InTime cover the whole run, and the Judged pair only the time at or below the rating.
	Offered      uint64 `json:"offered"`
	InTime       uint64 `json:"in_time"`
	Judged       uint64 `json:"judged"`
	JudgedInTime uint64 `json:"judged_in_time"`
}

type judge struct {
	Verdict
	run   *record.Run
	tally *Tally
	facts *record.Facts
	found map[Clause]int
	reach *reach
	fleet *fleet
	spend record.Spend
}

// Judge checks every clause.
func Judge(run *record.Run, tally *Tally, facts *record.Facts) Verdict {
	tally.settle(nil)
	j := judge{run: run, tally: tally, facts: facts, found: map[Clause]int{}, reach: newReach(run, tally, facts)}
	j.Violations, j.Versions = []Violation{}, newHistory(facts.Versions)
	j.Excused = excused(run, facts.Faults, func(string) bool { return true })
	j.Invalid = generatorFaults(run, tally)
	if len(j.Versions) == 0 || len(facts.Ledger) == 0 {
		j.Invalid = append(j.Invalid, "the record lacks the saved versions or the cloud's ledger")
	}
	j.fleet, j.spend = newFleet(run, facts, j.Versions, j.reach), record.NewMaxSpend(facts.Ledger)
	j.responses()
	j.forgottenIDs()
	j.libraryOutcomes()
	j.timeliness()
	j.shortening()
	j.modelZones()
	j.timeRollouts()
	j.ratings()
	j.releases()
	j.configurations()
	j.operatorChanges()
	j.money()

	for i, v := range slices.Backward(j.Violations) {
		if unlisted := j.found[v.Clause] - listedPerClause; unlisted > 0 {
			j.Violations[i].Detail += fmt.Sprintf(" (and %d more like it)", unlisted)
			delete(j.found, v.Clause)
		}
	}
	slices.SortStableFunc(j.Violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
	return j.Verdict
}

func (j *judge) violate(clause Clause, at time.Duration, format string, args ...any) {
	j.violateOver(clause, at, throughout(at, at), format, args...)
}

// violateOver lists a violation. Past listedPerClause, it widens the clause's last one instead.
func (j *judge) violateOver(clause Clause, at time.Duration, e extent, format string, args ...any) {
	from, lastStart, until := e.from.Seconds(), e.lastStart.Seconds(), e.until.Seconds()
	j.found[clause]++
	if j.found[clause] <= listedPerClause {
		j.Violations = append(j.Violations, Violation{int(clause[0] - '0'), clause, at.Seconds(), from, lastStart, until, fmt.Sprintf(format, args...)})
		return
	}
	for i := range slices.Backward(j.Violations) {
		if v := &j.Violations[i]; v.Clause == clause {
			v.From, v.LastStart, v.Until = min(v.From, from), max(v.LastStart, lastStart), max(v.Until, until)
			return
		}
	}
}

// Held reports whether a steady run kept 99% in time in every window, whatever the rating was.
// A baseline is judged as the KAIROS paper judges it, by 99% of all the run's queries, because it may spend its 1% on the
// largest ones at any load, and would then have no capacity at all.
// It fails if the generator fell behind, because the run then says nothing about the pool.
func Held(run *record.Run, tally *Tally) (bool, error) {
	if why := generatorFaults(run, tally); len(why) > 0 {
		return false, fmt.Errorf("the run is invalid: %s", strings.Join(why, "; "))
	}
	if plan.IsBaseline(run.Policy) {
		return holds(tally.Totals.InTime, tally.Totals.Offered), nil
	}
	for w := range tally.all().windows(tally.everyBucket(), nil) {
		if !w.QueriesHold() || !holds(w.InTimeProducts, w.Products) {
			return false, nil
		}
	}
	return true, nil
}
