// Package report turns a judged run into its result: as JSON, as text and as a page with plots.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/plan"
	"larkspur/lab/check"
	"larkspur/lab/cost"
	"larkspur/lab/misses"
	"larkspur/lab/record"
)

// Result is everything that is reported of a run. docs/record.md describes each field.
type Result struct {
	Scenario  string           `json:"scenario"`
	Policy    string           `json:"policy"`
	Protocol  catalog.Protocol `json:"protocol"`
	Seed      uint64           `json:"seed"`
	Simulated bool             `json:"simulated"`
	Seconds   float64          `json:"seconds"`
	Notes     []string         `json:"notes,omitempty"` // the caller's, such as how the cluster was laid out

	// The pool at time 0.
	Pool       plan.Pool `json:"pool"`
	USDPerHour float64   `json:"usd_per_hour"`
	RatedQPS   float64   `json:"rated_qps"`
	LimitQPS   float64   `json:"limit_qps"`

	Valid          bool              `json:"valid"`
	InvalidBecause []string          `json:"invalid_because,omitempty"`
	Violations     []check.Violation `json:"violations"`

	check.Totals
	// Library says why the client library ended queries itself.
	Library            check.Library `json:"library"`
	InTimeShare        float64       `json:"in_time_share"`
	InTimeProductShare float64       `json:"in_time_product_share"`
	// ScoredShare is of the products offered. Short answers count here, and in the next two.
	ScoredShare         float64 `json:"scored_share"`
	LowestAnsweredShare float64 `json:"lowest_answered_share"`
	LowestModelShare    float64 `json:"lowest_model_share"`
	// LowestShare is that of the worst 10 s which promise 2 covers. The next three divide the run.
	LowestShare        float64 `json:"lowest_10s_share"`
	SecondsAtRating    float64 `json:"seconds_at_or_below_rating"`
	SecondsAboveRating float64 `json:"seconds_above_rating"`
	SecondsExcused     float64 `json:"seconds_excused"`

	// Latencies are of predictions, late ones too, from when each query was due.
	P50    float64 `json:"p50_ms"`
	P99    float64 `json:"p99_ms"`
	P999   float64 `json:"p999_ms"`
	Max    float64 `json:"max_ms"`
	MaxLag float64 `json:"generator_max_lag_ms"`

	USDBilled      float64 `json:"usd_billed"`
	PeakUSDPerHour float64 `json:"peak_usd_per_hour"`
	// USDPerBillion is nil if nothing was answered in time.
	USDPerBillion *float64 `json:"usd_per_billion"`

	// CrossZoneShare is the bytes that crossed a zone, over those of the queries and answers. TrafficUSD is their price.
	CrossZoneShare float64 `json:"cross_zone_share"`
	TrafficUSD     float64 `json:"usd_traffic"`

	// SlowestRollout is nil if no version was to get all of a model's queries. An unfinished rollout counts up to the run's end.
	SlowestRollout     *float64 `json:"slowest_rollout_s"`
	Rollouts           int      `json:"rollouts"`
	UnfinishedRollouts int      `json:"unfinished_rollouts"`

	FanOut *FanOut `json:"dispatchers_per_client,omitempty"`

	// A record holds none of these, so only bench and sim set them, with CountCores, CountMisses and CountWrites.
	USDPerBillionAllIn *float64              `json:"usd_per_billion_all_in,omitempty"`
	PlannedCores       float64               `json:"planned_cores,omitempty"`
	ScoredBy           map[string]uint64     `json:"scored_by,omitempty"` // with a rollout: the predictions of each model version
	Misses             *Misses               `json:"misses,omitempty"`
	WritesPerQuery     map[node.Role]float64 `json:"writes_per_query,omitempty"`

	Tenants map[string]check.Tenant `json:"tenants,omitempty"`
	Models  []check.Model           `json:"models,omitempty"`

	// From is set by CountFrom.
	From *Tail `json:"from,omitempty"`

	// The caller sets these, where they apply.
	BatchesPerQuery float64  `json:"batches_per_query,omitempty"` // for each query offered
	CapacityQPS     *float64 `json:"capacity_qps,omitempty"`
	*Bench

	Groups   []Group   `json:"groups"`
	Events   []Event   `json:"events"`
	Versions []Version `json:"versions"`
	Series   []Sample  `json:"series"`

	excused []check.Span
	end     time.Duration
	tally   *check.Tally
	spend   record.Spend
	traffic traffic
	missed  misses.Seconds
}

// Bench is what a run has used of its hosts. Cores are CPU seconds a second, from the operating system or from the simulator's
// charges. The simulator sets only the cores, processes and work of the roles that it charges.
type Bench struct {
	// TimeZero is when the run's time 0 fell, by the wall clock of the bench's host.
	TimeZero        time.Time `json:"time_zero,omitzero"`
	WorkerProcesses int       `json:"worker_processes"`
	DispatcherCores float64   `json:"dispatcher_cores"`
	ControllerCores float64   `json:"controller_cores"`
	// StolenCores is what hypervisors withheld from the hosts. It explains a poor run, and excuses nothing.
	StolenCores float64 `json:"stolen_cores"`
	// BusyCores is that of all hosts together.
	BusyCores float64 `json:"busy_cores"`
	// InTimeShareUnstarved leaves out the clients on starved hosts, which offered StarvedLoadShare of the queries.
	// It is nil if no client is left.
	InTimeShareUnstarved *float64 `json:"in_time_share_unstarved"`
	StarvedLoadShare     float64  `json:"starved_load_share"`
	// Roles gives every role's use of its hosts, by the role's name.
	Roles    map[string]Usage `json:"roles,omitempty"`
	Machines []Machines       `json:"machines,omitempty"`
	Hosts    []Host           `json:"hosts,omitempty"`
	Witness  *Witness         `json:"witness,omitempty"`
}

// Host is how one host fared. Busy cores count every process on it, and its kernel.
type Host struct {
	Name        string  `json:"name"`
	Cores       int     `json:"cores"`
	BusyCores   float64 `json:"busy_cores"`
	StolenCores float64 `json:"stolen_cores"`
	Starved     bool    `json:"starved,omitempty"` // a third or more of the CPU time that it asked for was stolen
	Stalls      []Stall `json:"stalls,omitempty"`
}

// Stall is a time in which a host didn't run its witness.
type Stall struct {
	At float64 `json:"at_s"`
	MS float64 `json:"ms"`
}

// Usage is what one role's processes took.
type Usage struct {
	Processes int     `json:"processes"`
	Cores     float64 `json:"cores"`     // all together
	MemoryMB  float64 `json:"memory_mb"` // of the largest
	OwnMB     float64 `json:"own_mb"`    // the same, without the binary's pages, which they all share
	// KernelCores is the part of Cores that was spent in the kernel, which is nearly all on sockets and on waking threads.
	KernelCores float64 `json:"kernel_cores,omitempty"`
	// ReadyCores is the mean number of their threads that were waiting for a core. It and DiskBytesPerS aren't read for workers.
	ReadyCores    float64 `json:"ready_cores,omitempty"`
	DiskBytesPerS int64   `json:"disk_bytes_per_s,omitempty"`
	// LoopCores is the seconds a second that their first event loops spent in turns.
	LoopCores float64 `json:"loop_cores,omitempty"`
	// TotalMB is the resident memory of them all, at even steps through the run.
	TotalMB []float64 `json:"total_mb,omitempty"`
	// Work is what their first event loops did each second, and FrontWork what their gateways' loops did.
	Work      cost.Work `json:"work,omitzero"`
	FrontWork cost.Work `json:"front_work,omitzero"`
	// FrontCores is the seconds a second that the gateways' loops spent in turns.
	FrontCores float64 `json:"front_cores,omitempty"`
}

// SetWork takes what the role's loops did in an average second.
func (u *Usage) SetWork(main, fronts cost.Work, frontsInTurns time.Duration) {
	for i := range cost.Items {
		u.Work[i], u.FrontWork[i] = math.Round(main[i]), math.Round(fronts[i])
	}
	u.FrontCores = Thousandths(frontsInTurns.Seconds())
}

// Thousandths rounds a number of cores.
func Thousandths(x float64) float64 { return math.Round(x*1000) / 1000 }

// RoleName returns a role's key in Bench.Roles.
func RoleName(role node.Role) string {
	if role == node.Client {
		return "loadgen"
	}
	return string(role)
}

// Group is a class, a zone, a size quartile or a busy client.
type Group struct {
	check.Group
	InTimeShare float64 `json:"in_time_share"`
}

// Version is one saved configuration, in brief.
type Version struct {
	At         float64   `json:"at_s"`
	Version    uint64    `json:"version"`
	Reason     string    `json:"reason,omitempty"`
	Pool       plan.Pool `json:"pool"`
	USDPerHour float64   `json:"usd_per_hour"`
	RatedQPS   float64   `json:"rated_qps"`
}

// New judges a run, and sums it up.
func New(run *record.Run, tally *check.Tally, facts *record.Facts) *Result {
	verdict, spend, s := check.Judge(run, tally, facts), record.NewSpend(facts.Ledger), run.Scenario
	all := check.Sum(tally.Buckets)
	billed, peak := spend.Between(0, run.End())
	quantile := func(percent float64) float64 {
		return ms(min(tally.Slowest, tally.Latency.Percentile(percent)))
	}
	r := &Result{
		Scenario: s.Name, Policy: run.Policy, Protocol: s.Protocol, Seed: s.Seed, Simulated: run.Simulated,
		Seconds: run.End().Seconds(), RatedQPS: run.RatedQPS,
		Valid: len(verdict.Invalid) == 0, InvalidBecause: verdict.Invalid, Violations: verdict.Violations,
		Totals: tally.Totals, Library: verdict.Library, InTimeShare: check.Share(all.InTime, all.Offered), InTimeProductShare: check.Share(all.InTimeProducts, all.Products),
		LowestShare: verdict.LowestShare, SecondsAtRating: verdict.AtRating.Seconds(), SecondsAboveRating: verdict.AboveRating.Seconds(),
		SecondsExcused: max(0, run.End()-verdict.AtRating-verdict.AboveRating).Seconds(),
		P50:            quantile(50), P99: quantile(99), P999: quantile(99.9), Max: ms(tally.Slowest), MaxLag: ms(tally.MaxLag),
		USDBilled: billed, PeakUSDPerHour: peak.USD(), USDPerBillion: perBillion(billed, all.InTime),
		Events: events(run, tally, facts, verdict.Versions), Series: series(run, tally, verdict.Versions, spend), excused: verdict.Excused,
		Tenants: verdict.Tenants, FanOut: fanOut(tally.Traffic), end: run.End(), tally: tally, spend: spend,
		ScoredShare: check.Share(all.ScoredProducts, all.Products), LowestAnsweredShare: verdict.LowestAnsweredShare,
		LowestModelShare: verdict.LowestModelShare, Models: verdict.Models, traffic: traffic{facts.Crossings, s.Catalog.ZoneTraffic},
	}
	r.countTraffic(s, &all)
	r.countRollouts(verdict.Rollouts)
	for _, g := range verdict.Groups {
		r.Groups = append(r.Groups, Group{g, check.Share(g.InTime, g.Offered)})
	}
	for i := range verdict.Versions {
		r.Versions = append(r.Versions, brief(&verdict.Versions[i]))
	}
	if v := verdict.Versions.At(0); v != nil {
		r.Pool, r.USDPerHour, r.LimitQPS = v.Machines(), v.Price().USD(), plan.Limit(&s.Catalog, &s.Workload, v.Machines())
		if s.Pipeline() != nil {
			r.LimitQPS = verdict.PipelineLimit
		}
	}
	return r
}

func brief(v *record.Version) Version {
	b := Version{At: v.At.Seconds(), Version: v.Version, Reason: v.Reason, Pool: plan.Pool{}, USDPerHour: v.Price().USD(), RatedQPS: v.RatedQPS}
	for _, g := range v.Pool {
		b.Pool[g.Type] += len(g.Machines)
	}
	return b
}

func perBillion(usd float64, inTime uint64) *float64 {
	if inTime == 0 {
		return nil
	}
	return new(usd / float64(inTime) * 1e9)
}

// outcomes counts the queries that weren't in time, by how they ended. It leaves out the ways in which none did.
func outcomes(t *check.Totals) map[string]uint64 {
	counts := map[string]uint64{
		"late": t.Late, "overloaded": t.Overloaded, "deadline-exceeded": t.DeadlineExceeded, "unavailable": t.Unavailable,
		"wrong": t.Wrong, "unanswered": t.Unanswered, "rejected": t.Rejected, "short": t.Short, "model-error": t.ModelError,
	}
	maps.DeleteFunc(counts, func(_ string, n uint64) bool { return n == 0 })
	return counts
}

func ms(d time.Duration) float64 { return math.Round(float64(d)/1e3) / 1e3 }

// Err says why the run didn't pass, or is nil. For real processes it also says who fell short, and what to try.
func (r *Result) Err() error {
	err := r.failure()
	if err == nil || r.Bench == nil || len(r.Hosts) == 0 {
		return err
	}
	return fmt.Errorf("%w. %s", err, r.blame())
}

func (r *Result) failure() error {
	switch n := len(r.Violations); {
	case !r.Valid:
		return errors.New("the run is invalid: " + strings.Join(r.InvalidBecause, "; "))
	case n == 1:
		return errors.New("1 violation of the promises")
	case n > 1:
		return fmt.Errorf("%d violations of the promises", n)
	}
	return nil
}

// WriteJSON writes the result as one object on one line.
func (r *Result) WriteJSON(w io.Writer) error { return json.NewEncoder(w).Encode(r) }
