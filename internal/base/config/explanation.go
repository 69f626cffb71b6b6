package config

import (
	"fmt"
	"time"
)

// Explanation says where a query went, and why it ended as it did. Times count from when its deadline began to run.
type Explanation struct {
	// Key is the hash of its ID, which is all that the cluster keeps of that. See FormatKey.
	Key string `json:"key"`
	// TraceID is that of its caller's trace, if that was sampled. Recorded says that the dispatcher added spans to it.
	TraceID  string `json:"trace_id,omitempty"`
	Recorded bool   `json:"recorded,omitempty"`

	// Model and ModelVersion are those that answered it, or else those that it was for, as far as they are known.
	Model        string `json:"model,omitempty"`
	ModelVersion string `json:"model_version,omitempty"`
	// AtGateway marks an attempt whose ID the dispatcher's gateway couldn't win, so that its caller got this outcome. If a cell had been
	// given its rows, that cell explains it too, with an outcome that the caller never got.
	AtGateway bool `json:"at_gateway,omitempty"`

	Dispatcher string        `json:"dispatcher"`
	Version    uint64        `json:"version"`
	Products   int           `json:"products"`
	Scored     int           `json:"scored_products,omitempty"` // by a short answer
	Deadline   time.Duration `json:"deadline_ns"`
	Received   time.Duration `json:"received_ns"`
	Answered   time.Duration `json:"answered_ns"`
	Outcome    string        `json:"outcome"`
	Cause      string        `json:"cause,omitempty"`
	// Miss names the wire.Miss that it is charged to, if it was missed, and Machine the machine, if one is to blame.
	Miss    string `json:"miss,omitempty"`
	Machine string `json:"machine,omitempty"`
	// Hops has the time of each wire.Hop that it made, by name. The way back ends where the reply left the dispatcher.
	Hops map[string]time.Duration `json:"hops_ns"`
	// Batches lists the first few of its BatchCount batches.
	Batches []ExplainedBatch `json:"calls"`

	Sender     uint32 `json:"-"` // of its tenant
	BatchCount int    `json:"call_count"`
}

// ExplainedBatch is one batch that held some of a query's products.
type ExplainedBatch struct {
	Machine   string        `json:"machine"`
	Type      string        `json:"type"`
	Products  int           `json:"products"`  // of this query
	BatchSize int           `json:"call_size"` // with those of the queries merged with it
	Sent      time.Duration `json:"sent_ns"`
	Predicted time.Duration `json:"predicted_finish_ns"`
}

// FormatKey returns a query's key as operators see it.
func FormatKey(key uint64) string { return fmt.Sprintf("%016x", key) }

// SlowestPerSummary is how many queries one summary describes. It is few, so that a summary doesn't grow with the load.
const SlowestPerSummary = 4

// SlowQuery is one of the queries that took longest to be answered.
type SlowQuery struct {
	Explanation
	Ago time.Duration `json:"ago_ns"` // since it was answered
}
