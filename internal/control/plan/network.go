package plan

import "larkspur/internal/base/catalog"

const (
	// machineNetworkShare is how much of a machine's network a plan uses. Batches come in bursts, and wait on a full link.
	machineNetworkShare = 0.8
	// productBytes is the most that a product's ID takes. Its score takes less, and goes the other way.
	productBytes = 8
)

// networkQPS returns how many of the workload's queries a second fill a link in one direction. A link of 0 has no limit.
func networkQPS(link catalog.Gbits, c *catalog.Catalog, w *catalog.Workload) float64 {
	if link == 0 {
		return unlimited
	}
	return link.BytesPerSecond() / (c.QueryBytes(w.MeanSize()) + productBytes*w.MeanSize())
}

// networkRate returns the most products a second that a plan sends to one machine of a type.
func (r *Request) networkRate(typeIndex int) float64 {
	link := r.Catalog.Types[typeIndex].Network
	if link == 0 {
		return unlimited
	}
	return machineNetworkShare * networkQPS(link, r.Catalog, r.Workload) * r.Workload.MeanSize()
}
