package wire

import (
	"math"
	"time"

	"larkspur/internal/base/node"
)

// Frame kinds that tell a client where each model version is. They differ from those of package uplink, whose
// connections to other dispatchers get them too.
const (
	// KindRoutes goes from a dispatcher to clients, at first and on each change: config.Routes as JSON.
	KindRoutes byte = 44
	// KindShares holds Shares. A dispatcher sends it before a Status, if any have changed since the last. A gateway
	// sends it to its own dispatcher, with only the intakes set.
	KindShares byte = 45
)

// SimulatedModel is the Model.Name of a simulated machine that was told no other.
const SimulatedModel = "two-tower"

// Target returns what Query.ModelVersion holds for a query that names a model and a version. An empty model stands for the
// cluster's default one, and an empty version leaves the choice to the cluster.
func Target(model, version string) uint64 {
	switch {
	case model != "":
		return Key(model + "/" + version)
	case version != "":
		return Key(version)
	}
	return 0
}

// Preferred returns the target of a query that names no version, once a client has worked out which one its shopper
// belongs to. The dispatcher goes by that, so one whose configuration is behind still scores what it was sent. Another
// version may stand in, which it may not for a Target.
func Preferred(model, version string) uint64 { return Key(model + "/" + version + "/preferred") }

// Share is one cell's part in serving one model version, or with the Target 0, all of them.
type Share struct {
	Target uint64  // of the model and the version
	Weight float64 // as in Status, for those machines
	Intake Intake  // for that version
	// Demand is the products a second that callers have for those machines, with what they spill to other zones, and without
	// what other zones spill here.
	Demand float64
}

// OtherVersions is the Target of a Share that gives the weight of every version which has no Share of its own. A dispatcher
// lists it while machines may run several versions.
const OtherVersions = 1

// DemandMemory is the time constant of Share.Demand in a busy cell.
const DemandMemory = 400 * time.Millisecond

// Shares lists some shares.
type Shares struct {
	// Whole says that the list replaces all that was sent before. Otherwise it has only those that have changed.
	Whole bool
	List  []Share
}

const shareBytes = 32

// Send writes the shares.
func (s *Shares) Send(c node.Conn) {
	b := c.Reserve(KindShares, 1+shareBytes*len(s.List), 0)
	b[0], b = flag(s.Whole), b[1:]
	for _, share := range s.List {
		le.PutUint64(b, share.Target)
		le.PutUint64(b[8:], math.Float64bits(share.Weight))
		le.PutUint64(b[16:], math.Float64bits(float64(share.Intake)))
		le.PutUint64(b[24:], math.Float64bits(share.Demand))
		b = b[shareBytes:]
	}
}

// Parse reads shares, and reuses the list.
func (s *Shares) Parse(b []byte) error {
	s.List = s.List[:0]
	if len(b)%shareBytes != 1 || b[0] > 1 {
		return ErrMalformed
	}
	s.Whole = b[0] != 0
	for b = b[1:]; len(b) > 0; b = b[shareBytes:] {
		var rates [3]float64
		for i := range rates {
			rates[i] = math.Float64frombits(le.Uint64(b[8+8*i:]))
			if !(rates[i] >= 0) || math.IsInf(rates[i], 0) {
				return ErrMalformed
			}
		}
		s.List = append(s.List, Share{Target: le.Uint64(b), Weight: rates[0], Intake: Intake(rates[1]), Demand: rates[2]})
	}
	return nil
}

// Of returns the share of a version, which is zero if there is none.
func (s *Shares) Of(target uint64) Share {
	for _, share := range s.List {
		if share.Target == target {
			return share
		}
	}
	return Share{}
}
