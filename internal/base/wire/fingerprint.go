package wire

import (
	"math"
	"slices"
)

// KindFingerprints goes from a dispatcher to each of the others, as KindCrashes does: the Fingerprints of its machines, as JSON.
const KindFingerprints = KindDebuts + 1

// A machine that is sure of a version's name brings no Fingerprint. Its dispatcher asks for one if another machine isn't sure.
const (
	KindAskSurvey = KindFingerprints + 1 // a Survey as JSON, with only its Key
	KindSurvey    = KindAskSurvey + 1    // the answer, which may never come
)

// Survey is one machine's Fingerprint of a version.
type Survey struct {
	Key         uint64      `json:"key"` // Model.Key
	Fingerprint Fingerprint `json:"fingerprint,omitzero"`
}

// Fingerprints holds each version's, by its key.
type Fingerprints map[uint64][]Fingerprint

// MaxFingerprintValues bounds a Fingerprint.
const MaxFingerprintValues = 64

// Fingerprint is what a server answers to some fixed requests. If it names no version, nothing else tells its weights from another's.
type Fingerprint struct {
	// Asked is a hash of the requests. Only answers to the same ones can be compared.
	Asked uint64 `json:"asked"`
	// Outputs has some finite values of each floating-point output that came twice alike, or if there is none, of each integer one.
	Outputs map[string][]float64 `json:"outputs"`
	// Coarse says that an output has only 16 bits.
	Coarse bool `json:"coarse,omitempty"`
	// Discrete says that they are integers, such as ranks, a few of which rounding may change altogether.
	Discrete bool `json:"discrete,omitempty"`
	// Type is the machine's.
	Type string `json:"type,omitempty"`
	// Sure says that the server names the version, or was made to load it.
	Sure bool `json:"sure,omitempty"`
}

// These are the gaps that rounding may leave between two machines' values, as shares of their size. Machines of one type may pick other
// kernels. One of another type may compute in 16 bits, or in 8.
const roundingInAType, roundingAcrossTypes = 2e-3, 5e-2

// Contradicts reports whether two servers are shown to have different weights.
func (f Fingerprint) Contradicts(other Fingerprint) bool {
	allowed := roundingInAType
	if f.Coarse || other.Coarse || f.Type != other.Type {
		allowed = roundingAcrossTypes
	}
	for name, a := range f.Outputs {
		b := other.Outputs[name]
		if f.Asked != other.Asked || len(a) != len(b) {
			continue
		}
		usual, unlike := max(usualSize(a), usualSize(b)), 0
		for i := range a {
			if math.Abs(a[i]-b[i]) > allowed*max(usual, math.Abs(a[i]), math.Abs(b[i])) {
				unlike++
			}
		}
		if 2*unlike > len(a) || (unlike > 0 && !f.Discrete) {
			return true
		}
	}
	return false
}

// usualSize is what a value near 0 is measured against, since it may be the difference of two larger ones. Too few values
// may all be near 0 by chance.
func usualSize(values []float64) float64 {
	const fewest, least = 4, 0.02
	sizes := make([]float64, len(values))
	for i, v := range values {
		sizes[i] = math.Abs(v)
	}
	slices.Sort(sizes)
	sizes = slices.Compact(sizes)
	if len(sizes) < fewest {
		return slices.Max(append(sizes, least))
	}
	return sizes[len(sizes)/2]
}
