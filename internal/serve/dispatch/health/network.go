package health

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/serve/delay"
	"larkspur/internal/serve/match"
)

const (
	// The jitter is that of the last ten seconds, or of the last jitterTrips trips, which a full cell makes in two. That
	// is enough for a 99th percentile, and one long stall then doesn't shorten the batches for half a minute.
	jitterTrips = 20_000
	// assumedAllowance is what a rating assumes on each side of the dispatcher, on any network.
	assumedAllowance = 1500 * time.Microsecond
)

// Network is what a cell's paths have in common. The cell keeps the exported fields up to date.
type Network struct {
	Deadline  time.Duration // the shortest of any model
	UsualLong float64       // the share of long trips that is usual in the pool, which outliers are judged against
	TurnGap   time.Duration // the least time between two turns of the dispatcher's loop
	LastTurn  time.Duration // when the last ended. A result that is read now may have waited in its socket ever since

	usual  match.Link
	jitter delay.Tail // the delay that stalls add to all machines' trips
	stalls delay.Tail // the same for typical machines alone, since ejection deals with the others
}

// NewNetwork returns one that has no delay.
func NewNetwork() *Network {
	return &Network{usual: match.Link{Hop: WakeUp, Out: WakeUp / 2, Back: WakeUp}}
}

// Usual returns the link that a new machine starts from.
func (n *Network) Usual() *match.Link { return &n.usual }

// Jitter is the delay that stalls add to one trip in a hundred.
func (n *Network) Jitter() time.Duration { return n.jitter.Quantile(0.99) }

// Stall is the delay that they add to one in two hundred, on machines that are no outliers.
func (n *Network) Stall() time.Duration { return n.stalls.Quantile(0.995) }

// Fade keeps that share of the weight of the trips so far.
func (n *Network) Fade(keep float64) {
	n.jitter.Fade(keep, jitterTrips)
	n.stalls.Fade(keep, jitterTrips)
}

// RatedTrip is what the path counts for in Network.Delay: its median round trip. An uneven one counts for more: its allowance, less
// what a rating assumes, since that is the time which batches lose.
func (p *Path) RatedTrip() time.Duration {
	return max(p.trips.Median(), p.Link.Transit()-assumedAllowance)
}

// Delay sums up the round trips to machines and to clients for the controllers, which rate the pool for them.
//
// Each machine loses its own path's time, so the machines' paths are averaged, by capacity. The clients' paths give their
// median by urgency, so that one far client can't set the figure.
func (n *Network) Delay(machines, clients []Weighted) catalog.Delay {
	var toWorkers, capacity float64
	longest := max(n.Deadline/2, Median(machines)) // so that a few far machines can't set it, but a delay that all share does
	for _, m := range machines {
		toWorkers, capacity = toWorkers+m.Weight*float64(min(m.Delay, longest)), capacity+m.Weight
	}
	if toClients := Median(clients); capacity > 0 && toClients > 0 {
		return catalog.Delay{Path: time.Duration(toWorkers/capacity) + toClients, Jitter: n.Jitter()}
	}
	return catalog.Delay{}
}

// Weighted is one path's delay, and how much it counts.
type Weighted struct {
	Delay  time.Duration
	Weight float64
}

// Median sorts the list. It returns 0 if nothing has any weight.
func Median(all []Weighted) time.Duration {
	slices.SortFunc(all, func(a, b Weighted) int { return cmp.Compare(a.Delay, b.Delay) })
	total, seen := 0.0, 0.0
	for _, x := range all {
		total += x.Weight
	}
	for _, x := range all {
		seen += x.Weight
		if x.Weight > 0 && seen >= total/2 {
			return x.Delay
		}
	}
	return 0
}
