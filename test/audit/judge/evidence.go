// Package judge holds what was seen of one run against the promises. It shares no code with the product's checker.
package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// Never is the end of something that didn't end.
const Never = time.Duration(math.MaxInt64)

// Outcome is how one attempt of a query ended. The values up to Silence are those of docs/record.md.
type Outcome uint8

// The outcomes. The first three and ModelError are responses.
const (
	Predicted Outcome = iota
	Overloaded
	DeadlineExceeded
	Duplicate
	Unavailable
	Invalid
	ModelError
	Silence
	Broken // a stock client's connection failed
)

func (o Outcome) String() string {
	return [...]string{"predicted", "overloaded", "deadline-exceeded", "duplicate", "unavailable", "invalid", "model error", "silence", "broken"}[o]
}

// spendsID reports whether the outcome is its ID's one response.
func (o Outcome) spendsID() bool { return o <= DeadlineExceeded || o == ModelError }

// Purpose says why an attempt was sent.
type Purpose uint8

// The purposes. Only Load counts under promise 2.
const (
	Load      Purpose = iota // an ID's first attempt
	Again                    // a later attempt
	Probe                    // valid, with a deadline too short to be timed on a shared host
	Malformed                // must be called invalid
	Stray                    // not an attempt: a reply that nothing was waiting for
	Rejected                 // the model rejects it, also when it is sent alone, with a status that blames the request
	SentBack                 // under the ID that the cluster generated for an earlier query
	Failing                  // the model fails on it, also when it is sent alone, with any other status
	Fatal                    // it crashes any model server that gets it
)

// Attempt is one sending of an ID, and what came back.
type Attempt struct {
	ID                         uint64
	Due, Sent, Ended, Deadline time.Duration
	Connected                  time.Duration // when a stock client had an open connection for it
	Written                    time.Duration // when its last byte reached the socket, if it was on a stream
	Class                      int
	Generated                  bool   // it was sent without an ID
	Misnamed                   bool   // a prediction that names no version of the model, or not the one asked for
	Via                        string // the interface, or the record's client
	Gateway                    string // the dispatcher that a stock client called
	Dispatcher                 string // the one named in the reply
	Text                       string
	Version                    uint64
	Size                       int
	Purpose                    Purpose
	Outcome                    Outcome
	Local, Wrong               bool
}

func (c *Attempt) String() string {
	return fmt.Sprintf("[id %d by %s %s, sent %.3fs, %v after %v of %v, local=%t %s %s]", c.ID, c.Via, c.Gateway,
		c.Sent.Seconds(), c.Outcome, (c.Ended - c.Due).Round(100*time.Microsecond), c.Deadline, c.Local, c.Dispatcher, c.Text)
}

func (c *Attempt) responded() bool { return c.Purpose != Stray && c.Outcome.spendsID() }

// departed is when the attempt left its client. A stock request can't leave before a connection is open.
func (c *Attempt) departed() time.Duration { return max(c.Sent, c.Connected) }

// Sighting says that a controller learned of a version, or that a dispatcher began to use it.
type Sighting struct {
	At      time.Duration
	Node    string
	Version uint64
	Hash    string
}

// Version is a saved configuration. Money is in millionths of a dollar an hour.
type Version struct {
	Sighting
	Reason   string
	Budget   int64
	RatedQPS float64 `json:"rated_qps"`
	Workload struct{ Classes []Class }
	Pool     []Group
	Prices   map[string]int64 // of new rentals, by type
	// Requests to the cloud are those with no outcome yet. CutPending tells the operator that it may bill over Budget.
	Requests   []struct{ Machines []string }
	CutPending bool `json:"cut_pending"`
}

// Class is a kind of query that a rating assumes.
type Class struct {
	Share    float64
	Deadline time.Duration
	Sizes    []Size
}

// Size is one point of a size mix.
type Size struct{ Products, Weight float64 }

// Group is a version's machines of one type, price and state.
type Group struct {
	Type, State string
	Price       int64
	Machines    []string
}

// Type is a machine type.
type Type struct {
	Name  string
	Price int64
	Quota int `json:"max_count"` // 0 for none
	Boot  time.Duration
	Slots float64
	Curve []Point
	Burst struct {
		Share float64 `json:"sustained_share"`
	}
}

// Point is the time of one batch.
type Point struct {
	Products float64
	Time     time.Duration
}

// Rental is one machine in the cloud's ledger.
type Rental struct {
	Machine, Type         string
	Price                 int64
	Rented, Booted, Ended time.Duration
}

// Fault is something that was done to the cluster. Kinds and roles are those of docs/record.md, and these:
// "classes" is a change of the traffic, "drain" an operator's, and "sold-out" a time in which a type can't be rented.
// A partition from "stock" really loses packets, those of stock clients too.
type Fault struct {
	Kind, Role  string
	At, Until   time.Duration
	Nodes, From []string
	Amount      int64
	Type        string        // of a price, or that is sold out
	Leader      string        // if set, the only controller that a partition cuts off
	Factor      float64       // of a slowdown
	Delay       time.Duration // that noise adds to each frame
	Frozen      float64       // the share of the time that noise freezes its victims
	Client      string        // if set, the only client that a partition cuts off
	// Unsaved and Unsure are set on a budget if the operator was told that nothing was saved, or wasn't told.
	Unsaved, Unsure bool
}

func (f *Fault) stops() bool { return f.Kind == "kill" || f.Kind == "pause" }

func (f *Fault) cuts(role string) bool {
	if f.stops() {
		return true
	}
	return f.Kind == "partition" && (len(f.From) == 0 || slices.Contains(f.From, role))
}

func (f *Fault) cutsClient(name string) bool {
	return f.cuts("client") && (f.Client == "" || f.Client == name)
}

func (f *Fault) during(from, to time.Duration) bool { return f.At <= to && from <= f.Until }

// backoff is how long a connection may stay silent after a partition that really lost packets. TCP doubles its wait
// between tries, from about 0.2 s. The lab's own partitions hold packets, and deliver them at once.
func (f *Fault) backoff() time.Duration {
	if f.Until == Never || !slices.Contains(f.From, "stock") {
		return 0
	}
	return f.Until - f.At + 250*time.Millisecond
}

// hits reports whether a node is a victim. Noise that names none hits all.
func (f *Fault) hits(node string) bool {
	hitsAll := f.Kind == "noise" && f.Role == "" && len(f.Nodes) == 0
	return slices.Contains(f.Nodes, node) || hitsAll
}

// Span is a stretch of time.
type Span struct{ From, To time.Duration }

// Stall is a time in which a node was made to stand still, or a witness saw a host or the path to a peer do so.
type Stall struct {
	At, Until        time.Duration
	Node, Host, Peer string
}

// Host says who ran on one host. Its witness is "none" if the cluster's own load could delay it.
type Host struct {
	Name, Witness  string
	Nodes, Clients []string
}

// Evidence is all that was seen of a run. Its load lasts from Start to End.
type Evidence struct {
	Attempts     []Attempt
	Versions     []Version
	Saved, Used  []Sighting
	Voting       []Sighting // when nodes said that they had begun to vote
	Ledger       []Rental
	Own          []Rental // the operator's own machines, which are on no ledger
	Faults       []Fault
	Stalls       []Stall
	Hosts        []Host
	Demand       float64 // in queries a second, if it is fixed
	FixedPool    bool    // the operator chose the mix of machines
	Declared     []Class
	Tenants      []Tenant
	Floods       []Flood
	MayUnderRate bool   // the policy is a baseline, or arrivals are burstier than gap_cv 2
	Reason       string // that the model gives when it rejects a query
	Types        []Type
	Controllers  int
	Budget       int64                          // at the start
	Rate         func(at time.Duration) float64 // scheduled, in queries a second
	Start, End   time.Duration
	Slack        time.Duration // between times that two processes noted
	Lag          time.Duration // by which a cloud with habits lengthens the 10 s of promise 4
	MinimumBill  time.Duration
	Waits        []Span // when the audit or a dispatcher waited for a core. They excuse nothing
}

// latest returns the highest version first seen by then. Versions must be in order.
func (e *Evidence) latest(at time.Duration) *Version {
	for i := len(e.Versions) - 1; i > 0; i-- {
		if e.Versions[i].At <= at {
			return &e.Versions[i]
		}
	}
	return &e.Versions[0]
}

func (e *Evidence) anyFault(match func(*Fault) bool) bool {
	for i := range e.Faults {
		if match(&e.Faults[i]) {
			return true
		}
	}
	return false
}

// stalled is how long the host stood still between two times. Waits must be in order, and may overlap.
func (e *Evidence) stalled(from, to time.Duration) (sum time.Duration) {
	for _, s := range e.Waits {
		sum += max(0, min(to, s.To)-max(from, s.From))
		from = max(from, s.To)
	}
	return sum
}

// Grade says what a finding shows.
type Grade string

// The grades. A run passes only if it has nothing but edges.
const (
	Violation Grade = "VIOLATION"
	Void      Grade = "VOID" // the run shows nothing here, as when a timing clause was missed while the host was starved
	Edge      Grade = "edge" // a stock client's wait for a dispatcher that is frozen or cut off, which no server can end
)

// Finding is one clause that didn't hold, with the first few instances.
type Finding struct {
	Clause   string
	Grade    Grade
	Count    int
	Examples []string
}

// Report is the judgement of one run.
type Report struct {
	Findings []*Finding
	Summary  string
}

// Add notes an instance of a finding.
func (r *Report) Add(grade Grade, clause, format string, args ...any) {
	i := slices.IndexFunc(r.Findings, func(f *Finding) bool { return f.Clause == clause && f.Grade == grade })
	if i < 0 {
		i, r.Findings = len(r.Findings), append(r.Findings, &Finding{Clause: clause, Grade: grade})
	}
	f := r.Findings[i]
	f.Count++
	if f.Count <= 3 {
		f.Examples = append(f.Examples, fmt.Sprintf(format, args...))
	}
}

// Failed reports whether there is a violation, or the run shows nothing.
func (r *Report) Failed() bool {
	return slices.ContainsFunc(r.Findings, func(f *Finding) bool { return f.Grade != Edge })
}

// Judge checks every clause. It reorders the evidence.
func Judge(e *Evidence) *Report {
	r := new(Report)
	noVersions := len(e.Versions) == 0 || len(e.Used) == 0
	if noVersions || len(e.Attempts) == 0 || len(e.Ledger)+len(e.Own) == 0 {
		r.Add(Violation, "evidence", "the run has no queries, versions or ledger")
		return r
	}
	slices.SortStableFunc(e.Versions, func(a, b Version) int { return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.At, b.At)) })
	slices.SortStableFunc(e.Attempts, func(a, b Attempt) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Sent, b.Sent)) })
	slices.SortFunc(e.Waits, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	e.timeliness(r)
	e.responses(r)
	e.library(r)
	e.ratings(r)
	e.releases(r)
	e.configurations(r)
	e.changes(r)
	e.money(r)
	return r
}

// eachID visits the attempts of each ID, in the order of sending.
func (e *Evidence) eachID(visit func(attempts []Attempt)) {
	for from, to := 0, 0; from < len(e.Attempts); from = to {
		for to < len(e.Attempts) && e.Attempts[to].ID == e.Attempts[from].ID {
			to++
		}
		visit(e.Attempts[from:to])
	}
}
