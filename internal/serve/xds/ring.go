package xds

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// subsetSize is about how many gateways a caller uses, if there are callers enough to cover them all. With few, its calls
	// and their answers come close enough together to share packets (journal/stock-path.md).
	subsetSize = 2
	// maxSubset is the most that any caller is given.
	maxSubset = 16
	// wholeShare is about what a caller's shares add up to. They are coarse, so that most small changes send nothing.
	wholeShare = 200
)

// seat is a caller's place among the callers of one server that have the same candidates.
type seat struct{ index, of int }

// share is a gateway's part of one caller's load.
type share struct {
	name, zone string
	addr       netip.AddrPort
	parts      uint32 // of wholeShare
	priority   uint32 // a library uses the share only once all of its cluster with a lower number have failed
}

// subset returns a caller's shares. The gateways lie on a ring, each as long as its weight. The callers' arcs begin evenly
// apart, and are a whole number of those gaps long, so together they cover every point alike. Each server's callers thus
// load the gateways by their weights, and servers needn't know of each other's.
func subset(gateways []Gateway, s seat, server string) []share {
	ring := 0.0
	for _, w := range gateways {
		ring += w.Weight
	}
	gap := ring / float64(s.of)
	gaps := int(math.Round(subsetSize * float64(s.of) / float64(len(gateways))))
	gaps = min(max(gaps, 1), s.of)
	start, length := float64(s.index)*gap, float64(gaps)*gap
	if longest := ring * (maxSubset - 1) / float64(len(gateways)); length > longest {
		// These few callers leave parts of the ring bare. Each server turns it its own way, so that those parts differ.
		turn := float64(xxhash.Sum64String(server)) / math.MaxUint64
		start, length = math.Mod(start+turn*ring, ring), longest
	}
	var shares []share
	at := 0.0
	for _, w := range gateways {
		covered := overlap(at, w.Weight, start, length) + overlap(at+ring, w.Weight, start, length)
		if parts := uint32(math.Round(wholeShare * covered / length)); parts > 0 {
			shares = append(shares, share{name: w.Name, zone: w.Zone, addr: w.Addr, parts: parts})
		}
		at += w.Weight
	}
	if len(shares) > maxSubset { // the arc lies over many small cells
		slices.SortStableFunc(shares, func(a, b share) int { return cmp.Compare(b.parts, a.parts) })
		shares = slices.Clone(shares[:maxSubset])
	}
	return shares
}

func overlap(a, aLength, b, bLength float64) float64 {
	return max(0, min(a+aLength, b+bLength)-max(a, b))
}
