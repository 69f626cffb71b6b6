// Package admin is the operators' HTTP API, which every controller serves, and its client.
//
// A controller passes each request to the leader over the controllers' own connections.
package admin

import (
	"fmt"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/schedule"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/members"
)

// Change is an operator's request. All that it sets is saved as one version. Prices are in dollars an hour.
type Change struct {
	// Apply goes only with BaseVersion and DryRun.
	Apply     *Apply   `json:"apply,omitempty"`
	BudgetUSD *float64 `json:"budget_usd_per_hour,omitempty"`
	// DemandQPS is the rate to rent for. 0 asks for the most capacity that the budget buys.
	DemandQPS *float64 `json:"demand_qps,omitempty"`
	// AutoDemand follows the measured load from now on.
	AutoDemand bool `json:"auto_demand,omitempty"`
	// Floor schedules a least demand, in place of any floor with its name. RemoveFloor names one to remove.
	Floor       *schedule.Floor `json:"floor,omitempty"`
	RemoveFloor string          `json:"remove_floor,omitempty"`
	// InTimeTarget is the share of queries in time that the reserve aims for, such as 0.999.
	InTimeTarget *float64 `json:"in_time_target,omitempty"`
	// Protocol is how most queries arrive, by its name.
	Protocol *catalog.Protocol `json:"protocol,omitempty"`
	// InsureZone says whether to keep enough machines to meet the demand without any one zone.
	InsureZone *bool `json:"insure_zone,omitempty"`
	// Catalog is the text of a catalog file.
	Catalog  string        `json:"catalog,omitempty"`
	Price    *Price        `json:"price,omitempty"`
	Workload *Declaration  `json:"workload,omitempty"`
	Tenant   *TenantChange `json:"tenant,omitempty"`
	// Model is the NAME or NAME/VERSION that the demand, the floor, the catalog and the workload are for. Empty means the
	// default model. A version's demand is for the queries that name it.
	Model    string    `json:"model,omitempty"`
	Rollout  *Rollout  `json:"rollout,omitempty"`
	Rollback *Rollback `json:"rollback,omitempty"`
	// Retire is the NAME or NAME/VERSION to release and forget.
	Retire string `json:"retire,omitempty"`
	// Drain names a machine to take out of service.
	Drain string `json:"drain,omitempty"`
	// Undrain names a drained worker of the operator's own, to take back into service.
	Undrain          string `json:"undrain,omitempty"`
	RemoveDispatcher string `json:"remove_dispatcher,omitempty"`
	// Members begins a change of the controllers or the registrars, or withdraws one.
	Members *members.Edit `json:"members,omitempty"`
	// ConfirmRestore ends a restore's wait for the registrars, on the operator's word that it lacks no later cut or revocation.
	ConfirmRestore bool `json:"confirm_restore,omitempty"`
	// AcceptConfig lets a version also run with one of the status's OtherConfigs.
	AcceptConfig *edits.AcceptConfig `json:"accept_config,omitempty"`
	// BaseVersion is the latest version at the time that the change was first sent. The change is refused, with 409, if
	// an operator has set any of the same settings since. Client.Change fills it in.
	BaseVersion *uint64 `json:"base_version,omitempty"`
	// DryRun works out the result, and saves nothing.
	DryRun bool `json:"dry_run,omitempty"`
}

// Price is the price of one type's new rentals.
type Price struct {
	Type string  `json:"type"`
	USD  float64 `json:"usd_per_hour"`
}

// Result is what a Change did, or would do.
type Result struct {
	Saved bool `json:"saved"`
	// Version is the one that holds the change. In a dry run it has no hash.
	telemetry.Version
	// Before is the pool as it was, and After the planner's, which the cluster moves to as machines boot and drain.
	Before Pool `json:"before"`
	After  Pool `json:"after"`
	// Fields is set for an Apply.
	Fields *manifest.Report `json:"fields,omitempty"`
	// Token is a tenant's new token.
	Token string `json:"token,omitempty"`
	// Short says that the budget or the quotas don't reach the demand.
	Short bool `json:"short,omitempty"`
	// NoCloud says that the controllers can rent nothing, so only the operator's own workers serve.
	NoCloud bool `json:"no_cloud,omitempty"`
	// CutPending says that the cloud may still bill above the budget, for machines or requests from before a cut.
	CutPending bool `json:"cut_pending,omitempty"`
}

// Pool is a number of machines of each type, with their price and rating.
type Pool struct {
	telemetry.Limits
	Pool map[string]int `json:"pool"`
}

// Machine is one machine of the saved pool.
type Machine struct {
	Name     string  `json:"name"`
	Type     string  `json:"type"`
	State    string  `json:"state"`
	PriceUSD float64 `json:"usd_per_hour"`
}

// Error is a request's failure, and the body of every response that isn't 200.
type Error struct {
	// Code is the HTTP status. 409 and 503 mean that nothing was saved, and 504 that the change may have been. 424 means that
	// it is saved and in force, but that too few registrars have synced it.
	Code    int    `json:"code"`
	Message string `json:"error"`
	// Result is set with 424.
	Result *Result `json:"result,omitempty"`
	// Fields is set if an Apply was refused for some of them.
	Fields *manifest.Report `json:"fields,omitempty"`
	// SlackSeconds is how much longer than usual the controllers wait for each other, because their disks are slow.
	SlackSeconds float64 `json:"slack_s,omitempty"`
	// Controllers is set by a controller that has been removed, and has the operator addresses of the present ones.
	Controllers []string `json:"controllers,omitempty"`
}

func (e *Error) Error() string { return e.Message }

func errorf(code int, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}
