package report

import "larkspur/lab/check"

// minStarvedShare is the share of the CPU time that a host asked for which a hypervisor must have withheld, for the host
// to count as starved. Clients on such hosts had 73 to 87% in time while the others had 99.5%.
const minStarvedShare = 1.0 / 3

// CountStarved sums the hosts' busy cores, marks those that were starved, and sets the share in time without their
// clients. Loads has what the load generators on each host saw, by the host's name.
func (b *Bench) CountStarved(loads map[string][]check.Totals) {
	var all, unstarved check.Counts
	for i := range b.Hosts {
		h := &b.Hosts[i]
		b.BusyCores += h.BusyCores
		h.Starved = h.StolenCores > 0 && h.StolenCores >= minStarvedShare*(h.BusyCores+h.StolenCores)
		for _, t := range loads[h.Name] {
			all.Offered += t.Offered
			if !h.Starved {
				unstarved.Offered, unstarved.InTime = unstarved.Offered+t.Offered, unstarved.InTime+t.InTime
			}
		}
	}
	b.StarvedLoadShare = 1 - check.Share(unstarved.Offered, all.Offered)
	if unstarved.Offered > 0 {
		b.InTimeShareUnstarved = new(check.Share(unstarved.InTime, unstarved.Offered))
	}
}

func (b *Bench) starvedText() string {
	switch {
	case b == nil || b.StarvedLoadShare == 0:
		return ""
	case b.InTimeShareUnstarved == nil:
		return "none: every client was on a starved host"
	}
	return format("%s in time, without the %.1f%% of the load that came from starved hosts", percent(*b.InTimeShareUnstarved), 100*b.StarvedLoadShare)
}
