package members

import (
	"slices"
	"strings"

	"larkspur/internal/base/config"
)

// A lineup is safe only beside the one before it and the one after it. So the leader saves the next once nobody can win an ID by
// the last, which is when
//
//  1. half of the dispatchers have had the present one, and after that
//  2. a majority of its voters has said that it knows it.
//
// Each of those registrars tells every dispatcher that asks it for a grant. If it restarts, it counts again only on the word of the
// leader or of most dispatchers, and by 1 that is no older. In the other order, it could restart in between and be told the last.

// handoverWaitsFor says what the next step of the handover waits for, or returns "".
func (d *Driver) handoverWaitsFor() string {
	if !d.spread {
		behind := d.dispatchersNot(func(r report) bool { return r.version >= d.since })
		if 2*len(behind) > len(d.cluster.Dispatchers()) {
			return "half of the dispatchers to hear of it. These haven't: " + strings.Join(behind, ", ")
		}
		d.spread = true
		for _, c := range d.contacts {
			c.hurry()
		}
	}
	if late := d.shortOfMajority(d.lineup.Voters(), (*contact).knowsLineup); late != "" {
		return late + " to hear of it"
	}
	switch d.lineup.Step {
	case config.Connecting:
		return d.connectingWaitsFor()
	case config.Copying:
		return d.copyingWaitsFor()
	default:
		return ""
	}
}

// connectingWaitsFor holds the handover up until it would cost no dispatcher its majority.
func (d *Driver) connectingWaitsFor() string {
	if late := d.shortOfMajority(d.lineup.Next, (*contact).counts); late != "" {
		return late + " to answer"
	}
	for _, addr := range without(d.lineup.Next, d.lineup.Addrs) {
		if !d.contact(addr).counts() {
			return addr + " to answer"
		}
		losesNothing := func(r report) bool { return r.reaches(addr) || r.cutOff || d.env.Now()-r.at >= silentAfter }
		if apart := d.dispatchersNot(losesNothing); len(apart) > 0 {
			return strings.Join(apart, ", ") + " to reach " + addr
		}
	}
	return ""
}

func (r report) reaches(addr string) bool {
	return slices.ContainsFunc(r.registrars, func(x config.RegistrarReport) bool { return x.Addr == addr && x.Answering })
}

// copyingWaitsFor holds it up until every ID is at a majority of the next registrars, and a majority of them can vote.
func (d *Driver) copyingWaitsFor() string {
	copying := d.registrarsNot(d.lineup.Copiers(), (*contact).hasCopied)
	if len(copying) > 0 && d.shortOfMajority(d.lineup.Next, (*contact).hasCopied) != "" {
		return strings.Join(copying, ", ") + " to copy the IDs"
	}
	if late := d.shortOfMajority(d.lineup.Next, (*contact).canVote); late != "" {
		return late + " to be able to vote"
	}
	return ""
}

// dispatchersNot names the dispatchers of the membership whose last report doesn't match.
func (d *Driver) dispatchersNot(match func(report) bool) (names []string) {
	for _, x := range d.cluster.Dispatchers() {
		r, heard := d.reports[x.Name]
		if !heard {
			r.at = d.began
		}
		if !match(r) {
			names = append(names, x.Name)
		}
	}
	return names
}

// registrarsNot returns those of the lineup's addresses whose registrars don't match.
func (d *Driver) registrarsNot(addrs []string, match func(*contact) bool) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return match(d.contact(addr)) })
}

// shortOfMajority lists the registrars that don't match, or returns "" if a majority does.
func (d *Driver) shortOfMajority(addrs []string, match func(*contact) bool) string {
	if late := d.registrarsNot(addrs, match); 2*len(late) >= len(addrs) {
		return strings.Join(late, ", ")
	}
	return ""
}
