package config

import "time"

// WorkerState says, for operators, what a worker is doing. Controllers act on MachineState, which is coarser.
type WorkerState string

// The states of a worker.
const (
	WorkerSilent    WorkerState = "silent"    // it owes a result or a heartbeat
	WorkerEjected   WorkerState = "ejected"   // it is out of service for failing, or for being slow, until it passes a probe
	WorkerGone      WorkerState = "gone"      // no dispatcher has it
	WorkerSlow      WorkerState = "slow"      // it serves, well under its profile's speed
	WorkerParked    WorkerState = "parked"    // the concurrency limit keeps it idle, because the hosts are short of CPU
	WorkerDraining  WorkerState = "draining"  // it gets no more work, and is to leave
	WorkerBooting   WorkerState = "booting"   // it is rented, and has not attached yet
	WorkerThrottled WorkerState = "throttled" // it cools down until its credit is back
	WorkerWarned    WorkerState = "warned"    // it serves until the cloud reclaims it
	WorkerServing   WorkerState = "serving"
)

// WorkerStates lists the states, the most troubling first.
var WorkerStates = []WorkerState{
	WorkerSilent, WorkerEjected, WorkerGone, WorkerSlow, WorkerParked, WorkerDraining, WorkerBooting, WorkerThrottled, WorkerWarned, WorkerServing,
}

// Troubled reports whether the state points to a fault of the worker's own.
func (s WorkerState) Troubled() bool {
	return s == WorkerSilent || s == WorkerEjected || s == WorkerGone || s == WorkerSlow
}

// WorkersPerSummary is how many workers one summary describes. They take turns, so that a summary doesn't grow with the
// pool. At four summaries a second, a usual cell of 250 is covered every 2 s.
const WorkersPerSummary = 32

// WorkerReport is what a dispatcher knows of one worker.
type WorkerReport struct {
	Name  string      `json:"name"`
	Type  string      `json:"type"`
	Own   bool        `json:"own,omitempty"` // the operator started it
	State WorkerState `json:"state"`
	// Reason says why it is in that state, unless it simply serves.
	Reason string `json:"reason,omitempty"`
	// Model is the name and the version that it declared, as NAME/VERSION.
	Model string `json:"model,omitempty"`
	// Speed is its measured capacity, as a multiple of its profile's.
	Speed float64 `json:"speed"`
	// TripMS is the median time that its latest batches and their results spent on the way.
	TripMS float64 `json:"trip_ms"`
}

// RegistrarReport is how one registrar has answered a dispatcher since its previous summary.
type RegistrarReport struct {
	Addr string `json:"addr"`
	Name string `json:"name,omitempty"` // empty until it has first answered
	// Answering says that it answers promptly now. Voting says that its answers count, which they don't for a few seconds
	// after a restart.
	Answering bool `json:"answering,omitempty"`
	Voting    bool `json:"voting,omitempty"`
	// Slowest is the longest that it took to answer, or has owed an answer.
	Slowest time.Duration `json:"slowest"`
}

// RememberLost is how long one of the operator's own workers stays in the list after it has gone. No saved pool names
// it, so nothing else would show that it is missing.
const RememberLost = 10 * time.Minute
