package wire

import (
	"math"

	"larkspur/internal/base/node"
)

// A client that doesn't know these frames ignores them, and dispatchers pass its queries on to cells that can score them.
const (
	// KindRoutes goes from a dispatcher to clients, at first and on each change: config.Routes as JSON.
	KindRoutes byte = 50
	// KindShares holds Shares. A dispatcher sends it before each Status while machines may run several versions. A gateway
	// sends it to its own dispatcher, with only the intakes set.
	KindShares byte = 51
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

// Share is one cell's part in serving one model version.
type Share struct {
	Target uint64  // of the model and the version
	Weight float64 // as in Status, for that version's machines
	Intake Intake  // for that version
}

// Shares has a Share for each model version.
type Shares []Share

const shareBytes = 24

// Send writes the shares.
func (s Shares) Send(c node.Conn) {
	b := c.Reserve(KindShares, shareBytes*len(s), 0)
	for _, share := range s {
		le.PutUint64(b, share.Target)
		le.PutUint64(b[8:], math.Float64bits(share.Weight))
		le.PutUint64(b[16:], math.Float64bits(float64(share.Intake)))
		b = b[shareBytes:]
	}
}

// Parse reads shares, and reuses the slice.
func (s *Shares) Parse(b []byte) error {
	*s = (*s)[:0]
	if len(b)%shareBytes != 0 {
		return ErrMalformed
	}
	for ; len(b) > 0; b = b[shareBytes:] {
		share := Share{Target: le.Uint64(b), Weight: math.Float64frombits(le.Uint64(b[8:]))}
		if share.Intake.Parse(b[16:shareBytes]) != nil || !(share.Weight >= 0) || math.IsInf(share.Weight, 0) {
			return ErrMalformed
		}
		*s = append(*s, share)
	}
	return nil
}

// Of returns the share of a version, which is zero if there is none.
func (s Shares) Of(target uint64) Share {
	for _, share := range s {
		if share.Target == target {
			return share
		}
	}
	return Share{}
}
