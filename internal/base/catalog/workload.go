package catalog

import "time"

// Workload is the mix of queries that a plan and its rating assume.
type Workload struct {
	Classes []Class `json:"classes"`
	// GapCV is the coefficient of variation of the gaps between one client's queries; 1 is Poisson.
	GapCV float64 `json:"gap_cv"`
	// Delay is what the hosts and the network take out of each deadline. Zero means a quiet local network.
	Delay Delay `json:"delay,omitzero"`
}

// Delay is the time that a query spends between processes, on its four hops: from the client to the dispatcher, on to
// the worker, and back the same way.
type Delay struct {
	// Path is the usual time of the four hops together.
	Path time.Duration `json:"path,omitempty"`
	// Jitter is the 99th percentile of the round trips to a worker, stalls included, less the quickest round trip.
	Jitter time.Duration `json:"jitter,omitempty"`
}

// MaxDelay bounds a Path or a Jitter. It is the longest deadline that a class may have.
const MaxDelay = time.Minute

// QuietPath is the least Path that plans assume: four hops of 0.5 ms, as within one zone.
const QuietPath = 2 * time.Millisecond

// Hop is the time of one hop that plans assume. Only the sum of the four is known, so each gets a quarter.
func (d Delay) Hop() time.Duration { return max(d.Path, QuietPath) / 4 }

// AtLeast returns the delay with each of its parts raised to the other's, where that is longer.
func (d Delay) AtLeast(other Delay) Delay {
	return Delay{Path: max(d.Path, other.Path), Jitter: max(d.Jitter, other.Jitter)}
}

// Milliseconds returns the Path that plans assume, and the Jitter, for display.
func (d Delay) Milliseconds() (path, jitter float64) {
	return float64(max(d.Path, QuietPath)) / float64(time.Millisecond), float64(d.Jitter) / float64(time.Millisecond)
}

// Class is one kind of query. Shares sum to 1 over a workload, and weights to 1 over a class.
type Class struct {
	Name     string        `json:"name"`
	Share    float64       `json:"share"`
	Deadline time.Duration `json:"deadline"`
	Sizes    []Size        `json:"sizes"` // in rising order of products
	// MayDrop is the share of its list, from the end, that a caller would go without in place of a refusal. Files give
	// the rest, as least_scored.
	MayDrop float64 `json:"may_drop,omitempty"`
}

// LeastScored returns the fewest products that an answer to one of the class's queries may score. It is 1 or more.
func (c *Class) LeastScored(products int) int {
	const rounding = 1e-9 // so that 0.3 of 10 products is 3, and not 4
	return max(1, products-int(c.MayDrop*float64(products)+rounding))
}

// Size is how often a class's queries have that many products.
type Size struct {
	Products int     `json:"products"`
	Weight   float64 `json:"weight"`
}

// MeanSize is the mean number of products in one of the class's queries.
func (c *Class) MeanSize() float64 {
	sum := 0.0
	for _, s := range c.Sizes {
		sum += float64(s.Products) * s.Weight
	}
	return sum
}

// MeanSize is the mean number of products in a query.
func (w *Workload) MeanSize() float64 {
	sum := 0.0
	for i := range w.Classes {
		sum += w.Classes[i].Share * w.Classes[i].MeanSize()
	}
	return sum
}

// ShortestDeadline is that of the most urgent class. There must be one.
func (w *Workload) ShortestDeadline() time.Duration {
	shortest := w.Classes[0].Deadline
	for i := range w.Classes {
		shortest = min(shortest, w.Classes[i].Deadline)
	}
	return shortest
}

// LongestDeadline returns the longest of the classes' deadlines, or 0 if there is no class.
func (w *Workload) LongestDeadline() (longest time.Duration) {
	for i := range w.Classes {
		longest = max(longest, w.Classes[i].Deadline)
	}
	return longest
}
