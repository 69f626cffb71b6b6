package plan

import (
	"math"
	"slices"

	"larkspur/internal/catalog"
)

// Where rare huge queries hold a cell well under its limit, it misses when several of them arrive together. That happens
// minutes apart and can break a window by itself, so a trial of under a minute often meets none and rates the cell too
// high. A trial of the same work in larger lumps meets such bursts sooner. journal/huge-queries.md has the runs.
const (
	// lumpySpread is the mean square of the sizes, over the square of their mean, from which a workload is lumpy.
	// The reference mixes have 2 to 3.
	lumpySpread = 8
	// lumpFactor multiplies the sizes in that trial. At 1.25, a fifth of the runs of 90 s at the rating still broke a window.
	lumpFactor = 1.35
	// A cell that holds nearlyLeastShare of its limit in that trial may hold LeastShare of the real sizes. If so it fails
	// by filling up, which any trial shows, and needs no such caution.
	nearlyLeastShare = 0.65
)

func lumpy(w *catalog.Workload) bool {
	meanSquare := 0.0
	for _, c := range w.Classes {
		for _, s := range c.Sizes {
			meanSquare += c.Share * s.Weight * float64(s.Products) * float64(s.Products)
		}
	}
	return meanSquare > lumpySpread*w.MeanSize()*w.MeanSize()
}

// withLargerLumps returns the request with every size multiplied by lumpFactor.
func (r *Request) withLargerLumps() *Request {
	larger, w := *r, *r.Workload
	larger.Workload, w.Classes = &w, slices.Clone(w.Classes)
	for i := range w.Classes {
		sizes := slices.Clone(w.Classes[i].Sizes)
		for j := range sizes {
			sizes[j].Products = int(math.Round(lumpFactor * float64(sizes[j].Products)))
		}
		w.Classes[i].Sizes = sizes
	}
	return &larger
}
