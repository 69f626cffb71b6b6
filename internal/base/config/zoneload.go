package config

// ZoneLoad counts the queries that entered the cluster in one zone, which is their origin: the Go client's zone, or else that
// of the first gateway. Zone is empty for callers that name none.
//
// Only the first dispatcher that takes a query counts it, as it arrives, and at its full size.
type ZoneLoad struct {
	Zone     string `json:"zone"`
	Queries  uint64 `json:"queries"`
	Products uint64 `json:"products"`
	// Crossed counts the products that went to another zone, on their way to that dispatcher or on from it.
	Crossed uint64 `json:"crossed,omitempty"`
}
