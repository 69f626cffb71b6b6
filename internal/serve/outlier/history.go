package outlier

import "math/bits"

const (
	// Window is how many of a peer's latest outcomes a History holds: about two seconds of a busy machine's trips.
	Window = 32
	// A peer becomes an outlier at minBad bad outcomes in its Window, plus usualFactor times the number that is usual
	// among its peers. One stall can spoil two outcomes, so it takes three stalls. Chance alone then makes outliers of
	// under 1% of a pool of like machines, however often they stall. journal/protections.md compares other values.
	minBad, usualFactor = 5, 3
)

// History finds a peer that has bad outcomes more often than the others, even if most of its outcomes are good.
// The zero value is clean.
type History struct {
	bad     uint32 // a bit for each outcome, the latest lowest
	outlier bool
}

// Note adds an outcome, given the share of bad ones that is usual. An outlier stays one until a whole Window of its
// outcomes has been no worse than usual.
func (h *History) Note(bad bool, usual float64) {
	h.bad <<= 1
	if bad {
		h.bad |= 1
	}
	if share := h.Share(); share <= max(0, 2*usual-1.0/Window) {
		h.outlier = false
	} else if bad && share >= float64(minBad)/Window+usualFactor*usual {
		h.outlier = true
	}
}

// ExtendCleanRun adds a good outcome, if the latest minBad were all good. A peer that is bad half of the time seldom gets one.
func (h *History) ExtendCleanRun(usual float64) {
	if bits.TrailingZeros32(h.bad) >= minBad {
		h.Note(false, usual)
	}
}

// Share is the part of the latest Window outcomes that were bad.
func (h *History) Share() float64 { return float64(bits.OnesCount32(h.bad)) / Window }

// Outlier reports whether the peer does worse than the others.
func (h *History) Outlier() bool { return h.outlier }

// Typical reports whether the peer does as the others do: it is no outlier, nor halfway to becoming one.
func (h *History) Typical(usual float64) bool {
	return !h.outlier && h.Share() < float64(minBad)/2/Window+usualFactor*usual
}

// Usual returns the share of bad outcomes that is usual among peers with these shares, which it needs in rising order.
// That is their mean, unless the best quarter does much better. So a bad host stands out even if most peers are on it.
func Usual(shares []float64) float64 {
	if len(shares) == 0 {
		return 0
	}
	sum := 0.0
	for _, s := range shares {
		sum += s
	}
	return min(sum/float64(len(shares)), shares[len(shares)/4]+1.0/Window)
}
