package wire

// A shared machine holds several model versions. These frames pass between it and its dispatcher.
const (
	KindOrder    byte = iota + 30 // dispatcher: Order as JSON
	KindHoldings                  // worker, on each change: Holdings as JSON
)

// Order is the whole list of the versions that a shared machine should hold. The machine unloads every other version first, and
// then loads those that it lacks, one at a time and in the list's order.
type Order struct {
	// Number must be higher than that of the order in force, or the machine ignores this one.
	Number   uint64   `json:"number,omitempty"`
	Versions []Wanted `json:"versions,omitempty"`
	// Others lists the cluster's other versions, as NAME/VERSION. A dispatcher adds it to the first order of a machine with
	// Holdings.OneServer, whose server may still hold some.
	Others []string `json:"others,omitempty"`
}

// Find returns the listed version that has a key, or nil.
func (o *Order) Find(key uint64) *Wanted {
	for i := range o.Versions {
		if o.Versions[i].Key() == key {
			return &o.Versions[i]
		}
	}
	return nil
}

// Wanted is one version in an Order.
type Wanted struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	// MemoryGB is how much of the machine's memory the version takes.
	MemoryGB float64 `json:"memory_gb,omitempty"`
	// Settings go into the URL that the version is called by.
	Settings ModelSettings `json:"settings,omitzero"`
	// Share is the part of the machine's time that is planned for the version, from 0 to 1. Cells ask for the version's load in
	// proportion to it, and a version that is sent more gives way to the others. With 0, it is one part for each version held.
	Share float64 `json:"share,omitempty"`
	// Cost is how many times as long the version's batches take as the catalog's curves say. 0 stands for 1. The leader works it
	// out from the machines' Holdings.Costs.
	Cost float64 `json:"cost,omitempty"`
	// Tilt multiplies the Cost of its smallest batches, as in catalog.Curve.Costing. 0 stands for 1. A model with ten times the trees
	// has a tilt near 0.1, since a call takes it no longer to start.
	Tilt float64 `json:"tilt,omitempty"`
	// Debut matters only on a machine with Holdings.OneServer.
	Debut Debut `json:"debut,omitempty"`
	// Config has the digests that the version may have on the machine. It is empty if any will do.
	Config Digests `json:"config,omitempty"`
	// ConfigSaved says that the controllers have saved Config for this version and this machine's scope. Until then a copy is
	// loaded, and listed in Holdings.Configs, but isn't held.
	ConfigSaved bool `json:"config_saved,omitempty"`
}

// SoleConfig is the configuration of the one version on a machine that isn't shared. It is zero for a simulated machine.
type SoleConfig struct {
	Scope  string `json:"scope"`  // a ConfigKey
	Digest string `json:"digest"` // a ConfigDigest
}

// StandbyShare is the Share of a copy that should get queries only if its cell has others of its version, or no other cell has any.
const StandbyShare = 1e-6

// ProvenAfter is how many queries a version must score before it may run on two servers at once, if other versions share those.
const ProvenAfter = 10

// Debut says whether a version has scored its first ProvenAfter queries, and if not, where it may.
type Debut string

// These are its values.
const (
	Here      Debut = ""          // in this machine's cell, on one machine at a time
	Elsewhere Debut = "elsewhere" // in another cell
	Barred    Debut = "barred"    // nowhere, since a server has lately gone down under it
	Proven    Debut = "proven"
)

func (w Wanted) String() string { return w.Name + "/" + w.Version }

// Key is how a Batch names the version.
func (w Wanted) Key() uint64 { return Target(w.Name, w.Version) }

// Key is how a Batch names the version.
func (m Model) Key() uint64 { return Target(m.Name, m.Version) }

// Holdings is how far a shared machine has carried out its order.
type Holdings struct {
	Order   Order   `json:"order,omitzero"`   // in force; zero until it has had one
	Held    []Model `json:"held,omitempty"`   // ready for batches
	Loading Wanted  `json:"loading,omitzero"` // zero if no load is under way
	// MemoryGB is the room that it has for versions, whatever the cluster's catalog now says of its type. 0 means that it can't tell.
	MemoryGB float64 `json:"memory_gb,omitempty"`
	// OneServer says that the versions share a server, so that one's crash costs the machine all of them.
	OneServer bool `json:"one_server,omitempty"`
	// Overdue lists the versions whose loads have taken so long that the machine has gone on to others. They may yet end well.
	Overdue []Wanted `json:"overdue,omitempty"`
	// Costs and Tilts have what this machine has measured for each held version, by NAME/VERSION. Simulated machines report none.
	Costs map[string]float64 `json:"costs,omitempty"`
	Tilts map[string]float64 `json:"tilts,omitempty"`
	// Configs has the ConfigDigest of each loaded version, by NAME/VERSION. Simulated machines report none.
	Configs map[string]string `json:"configs,omitempty"`
	// ConfigScope is the machine's, as text.
	ConfigScope string `json:"config_scope,omitempty"`
	// Failed lists the order's versions that didn't load, or that broke later. One is tried again only after an order has left it out.
	Failed []LoadFailure `json:"failed,omitempty"`
}

// LoadFailure says why a machine doesn't hold a version that it should.
type LoadFailure struct {
	Wanted
	Reason string `json:"reason"`
	// Crashed says that it brought down a server which held other versions too.
	Crashed bool `json:"crashed,omitempty"`
	// InLoad says that it crashed the server before it was held, and so not by a query.
	InLoad bool `json:"in_load,omitempty"`
	// Absent says that nothing was tried, since the machine's server has a fixed set of models. Another machine may have this one.
	Absent bool `json:"absent,omitempty"`
	// OtherConfig is the ConfigDigest that the copy had, if it was refused for that.
	OtherConfig string `json:"other_config,omitempty"`
	// Retry says where another try might end well.
	Retry Retry `json:"retry,omitempty"`
}

// Retry says where a load that has failed is worth trying again before its version is blamed.
type Retry string

// These are its values.
const (
	NoRetry       Retry = ""
	RetryHere     Retry = "here" // it took too long, and may hold up any server that it is given to
	RetryAnywhere Retry = "anywhere"
)
