package members

import (
	"slices"

	"larkspur/internal/base/config"
)

// A registrar passes the latest lineup that it knows to each dispatcher that asks it for a grant. Whoever wins an ID has told a
// majority its own, and whoever copies has told one of every majority. So a dispatcher with an older lineup hears of the later before
// it can win against it, unless those registrars have restarted and forgotten.
//
// A registrar that restarts counts again only on the word of the leader, or of most dispatchers of one membership. So each step of a
// handover waits until the last has spread, which means that no membership is left of which most dispatchers have an older lineup.
// Past memberships matter too: a lone dispatcher that is paused, while others are started, takes itself for all that there are.

// PastMembership is a list of dispatchers of which most may not know that it has been replaced.
type PastMembership struct {
	Names []string `json:"names"`
	Size  int      `json:"size"`  // those that are known to have stopped, too
	Until uint64   `json:"until"` // the first version without it
}

const (
	// maxPastMemberships bounds State.PastMemberships. Beyond that, one with the name untracked stands for the rest.
	maxPastMemberships = 32
	untracked          = "others from long ago"
)

// uninformed names the dispatchers that keep the lineup from having spread.
func (d *Driver) uninformed() []string {
	present := namesOf(d.cluster.Dispatchers())
	names := d.mostBehind(PastMembership{present, len(present), d.since})
	for _, past := range d.cluster.Lists().PastMemberships {
		names = union(names, d.mostBehind(past))
	}
	return names
}

// mostBehind returns the dispatchers that aren't known to have got past a membership, or nil unless they are over half.
func (d *Driver) mostBehind(p PastMembership) []string {
	behind := slices.DeleteFunc(slices.Clone(p.Names), func(name string) bool { return d.reports[name].version >= p.Until })
	if 2*len(behind) <= p.Size {
		return nil
	}
	return behind
}

// PastMemberships returns those that the next version must save, if it has these dispatchers, and whether that is a change.
func (d *Driver) PastMemberships(saved []PastMembership, next []config.Dispatcher) (past []PastMembership, changed bool) {
	past = slices.DeleteFunc(slices.Clone(saved), func(p PastMembership) bool { return d.mostBehind(p) == nil })
	present := namesOf(d.cluster.Dispatchers())
	if len(present) == 0 || slices.Equal(present, namesOf(next)) {
		return past, len(past) < len(saved)
	}
	if len(past) == maxPastMemberships {
		past, present = past[:len(past)-1], []string{untracked}
	}
	return append(past, PastMembership{present, len(present), d.cluster.Version() + 1}), true
}

// withoutLeavers returns past memberships in which those that have left count as knowing better. A restart does tell them.
func (d *Driver) withoutLeavers(saved []PastMembership) (past []PastMembership) {
	for _, p := range saved {
		leavers := without(p.Names, namesOf(d.cluster.Dispatchers()))
		past = append(past, PastMembership{without(p.Names, leavers), p.Size, p.Until})
	}
	return past
}

func namesOf(dispatchers []config.Dispatcher) (names []string) {
	for _, x := range dispatchers {
		names = append(names, x.Name)
	}
	slices.Sort(names)
	return names
}
