// Package catalog describes machine types and the traffic that they serve: the profiles that everything plans from.
package catalog

import (
	"reflect"
	"slices"
	"time"
)

// Money is a price or a budget, in millionths of a dollar an hour.
type Money int64

// Dollar is one dollar an hour.
const Dollar Money = 1_000_000

// USD returns the amount in dollars an hour, for display.
func (m Money) USD() float64 { return float64(m) / float64(Dollar) }

// Catalog lists the types that can be rented. It is never changed in place.
type Catalog struct {
	Name string `json:"name"`
	// Model and Version name what its machines run until another is rolled out. Read them with First.
	Model   string `json:"model,omitempty"`
	Version string `json:"version,omitempty"`
	// Features is how many features the model needs for each product. With 0 it needs none, and ignores any.
	Features int `json:"features,omitempty"`
	// Bytes is how much its queries carry, which dispatchers must pass on.
	Bytes Bytes `json:"bytes,omitzero"`
	// Real says that it describes a real model, so no simulated machine may serve in its cluster.
	Real  bool   `json:"real,omitempty"`
	Types []Type `json:"types"`
	// DispatcherNetwork is what the host of each dispatcher can send, and receive, for good. 0 means no limit.
	DispatcherNetwork Gbits `json:"dispatcher_network,omitempty"`
	// ZoneTraffic is the price of a gigabyte between two zones. It is set only if a type has a zone.
	ZoneTraffic Money `json:"zone_traffic,omitempty"`
}

// Type returns the type with that name, or nil.
func (c *Catalog) Type(name string) *Type {
	for i := range c.Types {
		if c.Types[i].Name == name {
			return &c.Types[i]
		}
	}
	return nil
}

// Whole reports whether the model's queries go whole, as any of its types says.
func (c *Catalog) Whole() bool {
	return slices.ContainsFunc(c.Types, func(t Type) bool { return t.Whole })
}

// Holds reports whether some type has room for a model of that size.
func (c *Catalog) Holds(gigabytes float64) bool {
	return slices.ContainsFunc(c.Types, func(t Type) bool { return t.MemoryGB == 0 || t.MemoryGB >= gigabytes })
}

// Type is one kind of machine, with its profile: how it performs, as measured offline. A slot runs one batch at a time.
type Type struct {
	Name        string        `json:"name"`
	Price       Money         `json:"price"`
	Preemptible bool          `json:"preemptible,omitempty"`
	MaxCount    int           `json:"max_count,omitempty"` // 0 means no limit
	Boot        time.Duration `json:"boot,omitempty"`
	Slots       int           `json:"slots"`
	Curve       Curve         `json:"curve"`
	// QueryTime is what a batch takes, beyond its Curve, for each query or part of one that it holds. See querytime.go.
	QueryTime   time.Duration `json:"query_time,omitempty"`
	NoiseCV     float64       `json:"noise_cv,omitempty"`
	SpeedSpread float64       `json:"speed_spread,omitempty"`
	Burst       *Burst        `json:"burst,omitempty"`
	// Learned says that Curve and QueryTime are a Correction's. Only planners and dispatchers see such a type, and no file has one.
	Learned bool `json:"learned,omitempty"`
	// Calls is set only for a simulated machine that is listed with more slots than it has. It takes in that many batches, and
	// those that find no slot wait inside it, as in a server with fewer instances.
	Calls int `json:"calls,omitempty"`
	// MemoryGB is its room for models. With 0 it holds one version of one model, of any size.
	MemoryGB float64 `json:"memory_gb,omitempty"`
	// Network is what it can receive for good. 0 means no limit.
	Network Gbits `json:"network,omitempty"`
	// Whole says that its model's rows aren't declared independent, so that each query is a batch of its own.
	Whole bool `json:"whole,omitempty"`
	// Zone is where its machines run. Empty leaves that to the cloud. See zones.go.
	Zone string `json:"zone,omitempty"`
	// InstanceTypes are the EC2 instance types that such a machine may be. The profile and the price must hold for each.
	InstanceTypes []string `json:"instance_types,omitempty"`
	// Start is the program and arguments that run the model's server on such a machine. It prints the model's URL, unless
	// ModelURL gives it. A shared machine runs it for each version if it has a place for one, and otherwise once.
	Start []string `json:"start,omitempty"`
	// ModelURL is where such a machine finds its model. Without Start, something else runs the server, as in a Pod.
	ModelURL string `json:"model_url,omitempty"`
	// LoadTimeout is how long a shared machine may take to load one version. Read it with LoadLimit.
	LoadTimeout time.Duration `json:"load_timeout,omitempty"`
}

// Burst describes a burstable machine. It spends CPU credit while busy and earns it back at a steady rate. The point at
// which the credit runs out is its knee, and past that it is throttled.
type Burst struct {
	SustainedShare float64       `json:"sustained_share"`
	Credit         time.Duration `json:"credit"` // for each slot
	ThrottledSpeed float64       `json:"throttled_speed"`
}

// SameProfile reports whether two types serve alike, whatever their prices and quotas.
func (t *Type) SameProfile(other *Type) bool {
	return t.Slots == other.Slots && t.SameTimes(other) && reflect.DeepEqual(t.Burst, other.Burst)
}

// SameTimes reports whether two types take the same time for any batch.
func (t *Type) SameTimes(other *Type) bool {
	return t.QueryTime == other.QueryTime && slices.Equal(t.Curve, other.Curve)
}

// TakeProfile copies from another type what depends on the model that it runs.
func (t *Type) TakeProfile(p *Type) {
	t.Slots, t.Curve, t.QueryTime, t.NoiseCV, t.Burst = p.Slots, p.Curve, p.QueryTime, p.NoiseCV, p.Burst
}

// SustainedShare is the share of time that a slot can stay busy for ever.
func (t *Type) SustainedShare() float64 {
	if t.Burst == nil {
		return 1
	}
	return t.Burst.SustainedShare
}
