package config

import (
	"encoding/json"
	"time"

	"larkspur/internal/base/catalog"
)

// Snapshot is the config snapshot: the part of one saved version of the configuration that a dispatcher acts on. Its size
// doesn't grow with the pool.
type Snapshot struct {
	Version    uint64           `json:"version"`
	Hash       string           `json:"hash"` // of the whole version
	Policy     string           `json:"policy"`
	Catalog    catalog.Catalog  `json:"catalog"`
	Workload   catalog.Workload `json:"workload"`
	RatedQPS   float64          `json:"rated_qps"`
	Membership Membership       `json:"roster"`
	Registrars []string         `json:"registrars"`        // addresses
	Handover   Handover         `json:"handover,omitzero"` // of the registrars
	// Controllers has their addresses, those that are joining too. It is empty until an operator has changed them.
	Controllers []string `json:"controllers,omitempty"`
	// Deadline is that of a stock request which names none, by the declared workload.
	Deadline time.Duration `json:"deadline,omitempty"`
	// Cluster tells this cluster from any other that is founded on the same hosts. It is empty until every controller can
	// store it. Epoch rises at each restore.
	Cluster string `json:"cluster,omitempty"`
	Epoch   uint64 `json:"epoch,omitempty"`
	// Proof shows controllers that one of them made the version. Budget is nil if the controllers don't say it.
	Proof  string         `json:"proof,omitempty"`
	Budget *catalog.Money `json:"budget,omitempty"`
	// Origins says where the budget and the revocations come from. Dispatchers only hand it back.
	Origins json.RawMessage `json:"origins,omitempty"`
	// SharesMachines says that every machine must be shared. Otherwise none may be.
	SharesMachines bool `json:"shares_machines,omitempty"`
	// RealModel says that a machine with a real model has joined, so simulated machines get no batches. Once set, it stays set.
	RealModel bool    `json:"real_model,omitempty"`
	Tenants   Tenants `json:"tenants,omitempty"`
	// RatedPart is the rating as a part of its machines' capacity, from 0 to 1. It is set only with Tenants.
	RatedPart float64 `json:"rated_part,omitempty"`
	// Models is never empty. The first is the default one, and the one that Workload describes.
	Models []Model `json:"models,omitempty"`
	// Pipelines use the Models.
	Pipelines []Pipeline `json:"pipelines,omitempty"`
	// Draining names the machines that must get no more batches.
	Draining []string `json:"draining,omitempty"`
	// Returning names the rented machines that were draining, and are to serve again.
	Returning []string `json:"returning,omitempty"`
}

// OtherCluster reports whether two values of Snapshot.Cluster are known to name different clusters, whose version numbers
// can't be compared.
func OtherCluster(a, b string) bool { return a != b && a != "" && b != "" }
