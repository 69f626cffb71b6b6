package share

import (
	"math/bits"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
)

// Work is machine time, counted in products: one unit is what a product takes at the workload's own deadlines.
const (
	// Prices are kept for priceSteps deadlines in each octave. None is over maxPrice.
	priceSteps, maxPrice = 16, 16
)

// Variance returns the fair.Supply.Variance for a workload.
func Variance(w *catalog.Workload) float64 {
	squares := 0.0
	for _, c := range w.Classes {
		for _, s := range c.Sizes {
			squares += c.Share * s.Weight * float64(s.Products) * float64(s.Products)
		}
	}
	return squares/w.MeanSize() + max(0, w.GapCV*w.GapCV-1)*w.MeanSize()
}

// Prices gives the work that one product takes, by its query's deadline. A deadline shorter than the workload's forces
// short batches, in which the machines score fewer products a second.
type Prices struct {
	shortest, transit time.Duration
	querySize         float64
	stock             []stock
	known             map[time.Duration]float64 // by the deadline's step
}

type stock struct {
	*catalog.Type
	machines float64
}

// Reset forgets the machines, and takes the workload's shortest deadline and mean query.
func (p *Prices) Reset(shortest time.Duration, querySize float64) {
	clear(p.known)
	if p.known == nil {
		p.known = map[time.Duration]float64{}
	}
	p.shortest, p.querySize, p.transit, p.stock = shortest, querySize, 0, p.stock[:0]
}

// Add counts one machine. Transit is the time that a batch spends on its way there and back.
func (p *Prices) Add(t *catalog.Type, transit time.Duration) {
	i := slices.IndexFunc(p.stock, func(s stock) bool { return s.Type == t })
	if i < 0 {
		i, p.stock = len(p.stock), append(p.stock, stock{Type: t})
	}
	p.stock[i].machines++
	p.transit = transit
}

// Urgent reports whether a deadline is shorter than the workload's. One step shorter doesn't count, since stock clients
// pass on only what is left of a deadline.
func (p *Prices) Urgent(deadline time.Duration) bool {
	return deadline*priceSteps < p.shortest*(priceSteps-1)
}

// Of returns the work of one product with that deadline.
func (p *Prices) Of(deadline time.Duration) float64 {
	if !p.Urgent(deadline) {
		return 1
	}
	step := deadline.Truncate(1 << bits.Len64(uint64(deadline)/(2*priceSteps)))
	price, known := p.known[step]
	if !known {
		price = min(maxPrice, max(1, p.capacity(p.shortest)/max(1, p.capacity(deadline))))
		p.known[step] = price
	}
	return price
}

func (p *Prices) capacity(deadline time.Duration) (products float64) {
	for _, s := range p.stock {
		products += s.machines * s.Limit(deadline-p.transit, p.querySize)
	}
	return products
}
