// Package telemetry describes a running cluster to its operators, from what the dispatchers report.
package telemetry

import (
	"time"

	"larkspur/internal/base/catalog"
)

// Status is the cluster as its leader sees it. Prices are in dollars an hour.
type Status struct {
	Controller Controller `json:"controller"` // the one that led when it answered
	Version    uint64     `json:"version"`
	Hash       string     `json:"hash"`
	Policy     string     `json:"policy"`
	// Ready says that the whole pool is up and rated, and that every dispatcher which reports uses this version.
	Ready bool `json:"ready"`

	BudgetUSD float64 `json:"budget_usd_per_hour"`
	// CommittedUSD is the price of every machine in the saved pool. LedgerUSD is the most that the cloud can be billing.
	CommittedUSD float64 `json:"usd_per_hour"`
	LedgerUSD    float64 `json:"ledger_usd_per_hour"`
	// CountsInSeconds is set while nothing may be rented, because LedgerUSD may lack machines that the cloud doesn't list yet.
	// It is the time until a listing must show them all. At 0, the leader waits for the cloud to answer.
	CountsInSeconds *float64 `json:"counts_in_seconds,omitempty"`
	// PredecessorsUSD is the part of that which is for machines that the clusters in Predecessors left under this one's tag.
	PredecessorsUSD float64  `json:"predecessors_usd_per_hour,omitempty"`
	Predecessors    []string `json:"predecessors,omitempty"`
	CloudAnswers    bool     `json:"cloud_answers"`
	// CutPending says that the budget was cut, and that machines or requests from before may still be billed above it.
	CutPending bool          `json:"cut_pending"`
	AllIn      catalog.AllIn `json:"all_in"`
	// RestoreUnconfirmed is set while a restore rents nothing and accepts no token from its backup. It says how to end that.
	RestoreUnconfirmed string `json:"restore_unconfirmed,omitempty"`
	// LimitsUnwitnessed is set while most registrars have yet to sync a cut, a revocation or a raised price. It says which ones.
	LimitsUnwitnessed string `json:"limits_unwitnessed,omitempty"`
	// OtherConfigs lists the configurations that aren't known to be their versions' own, and wait for the operator's word.
	OtherConfigs []OtherConfig `json:"other_configs,omitempty"`
	// InsureZone says that the pool is to meet the demand without any one zone.
	InsureZone bool   `json:"insure_zone"`
	Zones      []Zone `json:"zones,omitempty"`

	DemandQPS  float64   `json:"demand_qps"` // 0 asks for the most that the budget buys
	AutoDemand bool      `json:"auto_demand"`
	RatedQPS   float64   `json:"rated_qps"`
	Workloads  Workloads `json:"workloads"`
	Reserve    Reserve   `json:"reserve"`
	Forecast   *Forecast `json:"forecast,omitempty"`
	Floors     []Floor   `json:"floors"` // each at its next time, the soonest first
	// Protocol is the one that the rating assumes. MachinesRatedQPS is set while the dispatchers or registrars hold the rating below it.
	Protocol         string  `json:"protocol"`
	MachinesRatedQPS float64 `json:"machines_rated_qps,omitempty"`
	// RegistrarsRoomQPS is the IDs a second that the smallest registrar has memory for, or 0 until one has been heard.
	RegistrarsRoomQPS     float64 `json:"registrars_room_qps,omitempty"`
	RegistrarsLimitRating bool    `json:"registrars_limit_rating,omitempty"`
	// WantedDispatchers is how many the wanted machines need, or 0 if that isn't known.
	WantedDispatchers int `json:"wanted_dispatchers,omitempty"`
	// WantedDispatcherCores is the CPU that each of the present dispatchers needs.
	WantedDispatcherCores float64 `json:"wanted_dispatcher_cores,omitempty"`

	Traffic     Sample             `json:"traffic"` // the last second's
	Types       []Type             `json:"types"`
	Dispatchers []Dispatcher       `json:"dispatchers"`
	Models      []Model            `json:"models"` // empty until one has been rolled out
	Pipelines   []Pipeline         `json:"pipelines,omitempty"`
	Memory      *Memory            `json:"memory,omitempty"` // nil unless the models share machines
	Tenants     []Tenant           `json:"tenants"`
	Recent      Recent             `json:"recent"`
	Registrars  []Registrar        `json:"registrars"`
	Controllers []ControllerMember `json:"controllers"`
	// MembersChange is set while the controllers or the registrars are being changed.
	MembersChange *MembersChange `json:"members_change,omitempty"`
	// Workers counts all workers by state, and lists the first few that are troubled.
	Workers Workers `json:"workers"`
	// History and Versions are the last minutes' samples and the last versions, oldest first, if they were asked for.
	History  []Sample  `json:"history,omitempty"`
	Versions []Version `json:"versions,omitempty"`
}

// Reserve is the capacity that the rating leaves out, so that queries stay in time on hosts that stall.
type Reserve struct {
	// InTimeTarget is the share of queries in time that it aims for.
	InTimeTarget float64 `json:"in_time_target"`
	// Share is its size, as a share of the rating.
	Share float64 `json:"share"`
	// State is starting, holding, growing, limited (no more can be rented) or futile (more doesn't help).
	State string `json:"state"`
	// IncurableShare is the share of queries that are missed however many machines are rented.
	IncurableShare float64 `json:"incurable_share"`
}

// Controller is one controller's own state.
type Controller struct {
	Name       string `json:"name"`
	Term       uint64 `json:"term"`
	Leading    bool   `json:"leading"`
	Recovering string `json:"recovering,omitempty"`
	// Leaderless says that it hears from no leader, and isn't one.
	Leaderless bool `json:"leaderless,omitempty"`
}

// Obstacle says why the controller is no part of a working majority, or returns "" if it is.
func (c Controller) Obstacle() string {
	if c.Recovering == "" && c.Leaderless {
		return "this controller hears from no leader"
	}
	return c.Recovering
}

// Sample is about one second of traffic, as the dispatchers saw it, beside the limits that were in force.
type Sample struct {
	AgeSeconds float64 `json:"age_s"`
	Limits
	OfferedQPS float64 `json:"offered_qps"`
	InTimeQPS  float64 `json:"in_time_qps"`
	// MissedQPS has the other outcomes, by the names that Cause gives, and "short" for short answers.
	MissedQPS map[string]float64 `json:"missed_qps"`
	// P50 and P99 are the predictions' latency in milliseconds, rounded up by at most a sixteenth.
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`

	at time.Duration
}

// Limits is the part of the saved configuration that a sample is judged against.
type Limits struct {
	RatedQPS     float64 `json:"rated_qps"`
	BudgetUSD    float64 `json:"budget_usd_per_hour"`
	CommittedUSD float64 `json:"usd_per_hour"`
	// Only a sample has the demand and the forecast, and only while the demand follows the load.
	DemandQPS   float64 `json:"demand_qps,omitempty"`
	ForecastQPS float64 `json:"forecast_qps,omitempty"`
}

// Type is the machines of one type.
type Type struct {
	Name     string  `json:"name"`
	PriceUSD float64 `json:"usd_per_hour"` // of one new machine
	// Machines counts those in the saved pool, whatever their state.
	Machines int `json:"machines"`
	Booting  int `json:"booting"`
	Warned   int `json:"warned"`
	Draining int `json:"draining"`
	// Own counts those that the operator has started. Wanted is how many the demand needs in all, if that is known.
	Own    int  `json:"own,omitempty"`
	Wanted *int `json:"wanted,omitempty"`
	// Model and Version are what the machines run, unless they are shared or no model has been named.
	Model   string `json:"model,omitempty"`
	Version string `json:"version,omitempty"`
	// MeasuredTimes has the keys curve and query_time as a catalog would, if the type is planned by those in place of the catalog's.
	MeasuredTimes string `json:"measured_times,omitempty"`
	Work
}

// Work is what the dispatchers say of one type.
type Work struct {
	Serving   int     `json:"serving"`
	Throttled int     `json:"throttled"`
	Speed     float64 `json:"speed"`      // measured capacity, as a multiple of the profile's
	Share     float64 `json:"work_share"` // of the products scored in the last sample
}

// Dispatcher is one member of the membership.
type Dispatcher struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	HTTP string `json:"http,omitempty"`
	GRPC string `json:"grpc,omitempty"`
	Cell
}

// Cell is what one dispatcher says of itself. It is zero if the dispatcher has stopped reporting.
type Cell struct {
	Reporting  bool    `json:"reporting"`
	Version    uint64  `json:"version"`
	Machines   int     `json:"machines"`
	OfferedQPS float64 `json:"offered_qps"`
	Waiting    int     `json:"waiting"`
	InFlight   int     `json:"in_flight"`
	// NoRegistrars says that it reaches no majority of the registrars, and so accepts no query that names its own ID.
	NoRegistrars bool `json:"no_registrars,omitempty"`
	// BatchLimit is the cell's concurrency limit: the share of its machines that may work. It is under 1 while the hosts
	// are short of CPU.
	BatchLimit float64 `json:"call_limit"`
	// DelayMS and JitterMS are what the cell has measured of its network: see catalog.Delay. They are 0 until it has.
	DelayMS  float64 `json:"delay_ms"`
	JitterMS float64 `json:"jitter_ms"`
}

// Version is one saved configuration, in brief.
type Version struct {
	Version uint64 `json:"version"`
	Hash    string `json:"hash"`
	Reason  string `json:"reason"`
	Limits
	Machines int `json:"machines"`
}
