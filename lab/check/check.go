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
	OneResponse   Clause = "1.one-response"  // no ID gets a second response
	Answered      Clause = "1.answered"      // every query has an outcome within twice its deadline
	Accepted      Clause = "1.accepted"      // no valid query is called invalid, or a duplicate without cause
	RightScores   Clause = "1.right-scores"  // the scores are those of the version that the answer names
	LocalOutcome  Clause = "1.local-outcome" // the client library ends a query itself only for a fault or a stall
	Unavailable   Clause = "1.unavailable"   // it says "unavailable" of a new ID only if the registrars are out of reach
	InTimeQueries Clause = "2.queries"       // at or below the rating, 99% of each window's queries are in time
	InTimeProduct Clause = "2.products"      // and 99% of its products
	InTimeGroup   Clause = "2.group"         // and 99% of each Group, over the run
	TenantShare   Clause = "2.tenant"        // a tenant within its share keeps its 99%, whatever the others send
	ModelShare    Clause = "2.model"         // so does a model within its own rating
	ModelZones    Clause = "2.model-zones"   // each model serves from enough zones
	ShortenFirst  Clause = "2.shorten-first" // answers are shortened before queries are refused
	Shedding      Clause = "2.shedding"      // above the rating, 99% of what isn't refused at once is in time
	Goodput       Clause = "2.goodput"       // and 97% of the rated products still are
	UnderRated    Clause = "2.under-rated"   // the rating isn't far under what the healthy machines could do
	OverRated     Clause = "2.over-rated"    // nor above what the machines could do at all
	Released      Clause = "2.released"      // no machine that is needed is let go without a reason
	OneContent    Clause = "3.one-content"   // a version is the same at every node
	VersionsRise  Clause = "3.versions-rise" // versions are first saved in the order of their numbers
	SavedFirst    Clause = "3.saved"         // none is used before it is saved
	Majority      Clause = "3.majority"      // none is saved without a majority of controllers
	NoOlderUse    Clause = "3.no-older-use"  // a dispatcher never goes back to an older one
	LatestChange  Clause = "3.latest-change" // an acknowledged change holds until a later one
	VersionBudget Clause = "4.version"       // a version's machines fit its budget, which the operator gave
	LedgerBudget  Clause = "4.ledger"        // no rent takes the cloud's ledger over the budget
	BudgetCut     Clause = "4.cut"           // a cut is saved and met in time
	Orphan        Clause = "4.orphan"        // no machine is billed for long without a place in the saved pool

	// misfit counts rows that the run's scenario can't have produced. They make it invalid, and break no promise.
	misfit Clause = "misfit"
)

// Violation is one broken clause. Its times are in seconds.
type Violation struct {
	// Promise is the number that the clause starts with.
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
	// PipelineLimit is that of the first pools, in a run with a pipeline.
	PipelineLimit float64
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

// judge is the state of one call of Judge. Each clause is a method that adds to the Verdict.
type judge struct {
	Verdict
	run   *record.Run
	tally *Tally
	facts *record.Facts
	// found counts each clause's violations, those that go unlisted too.
	found map[Clause]int
	reach *reach
	fleet *fleet
	// spend is the most that the ledger could be billed an hour, over time.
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
	if j.fleet.pools != nil && len(j.Versions) > 0 {
		j.PipelineLimit = j.fleet.limit(j.marketAt(0).working, run.Scenario.Workload.Classes)
	}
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

// violate lists a violation at one moment.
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
