package consensus

import (
	"fmt"
	"slices"
	"strings"
)

// electorate is whom a recovering member must hear from: the voters of each roster that may be in force. Those are the latest
// committed roster of the best log that it has been shown, and any after it.
//
// Its own disk and flags only tell it whom to ask first. Had a later roster been committed, a majority of these voters would have
// had it in their logs, and one of them would have shown a better log. So an old list leads on to the present one, or to a wait.
type electorate struct {
	rosters []Roster
	voters  []survey // the answers, for each of those
	// unshown says that a peer has told of a committed roster that the best log lacks. That roster is then the only one.
	unshown bool
	// leftOut says that the member knows of a saved roster, and the best log has none. That log comes from a restore, which
	// didn't ask this member. So this member's flags aren't that cluster's list.
	leftOut bool
}

// electorate takes the answers as the named cluster does.
func (r *recovery) electorate(cluster string, ours survey) (e electorate) {
	best, told := ours.best(), r.m.latest
	e.rosters = best.rostersFrom(best.Commit)
	if told.Index > best.Commit && !otherCluster(told.Cluster, cluster) {
		i := slices.IndexFunc(e.rosters, told.same)
		if i < 0 {
			e.rosters, e.unshown = []Roster{told}, true
		} else {
			e.rosters = e.rosters[i:]
		}
	}
	if !e.rosters[0].saved() {
		e.rosters[0] = r.m.given
		e.leftOut = told.saved() && !otherCluster(told.Cluster, cluster) && !r.inRestore && !r.sharesFlags(ours, best.end())
	}
	for _, roster := range e.rosters {
		var voters survey
		for _, addr := range roster.Voters() {
			voters = append(voters, ours.of(r.include(addr)))
		}
		e.voters = append(e.voters, voters)
	}
	return e
}

// sharesFlags reports whether a member that takes part, with the log that ends there, has the same list as this one. That list is then
// the restored cluster's, and this member only has a disk from before.
func (r *recovery) sharesFlags(ours survey, end position) bool {
	return ours.count(func(a *answer) bool { return !a.Recovering && a.End == end && slices.Equal(a.Flags, r.m.opts.Peers) }) > 0
}

// include makes sure that an address is asked, and returns its place among the answers.
func (r *recovery) include(addr string) int {
	if !slices.Contains(r.addrs, addr) {
		r.addrs, r.answers = append(r.addrs, addr), append(r.answers, nil)
		r.m.mesh.keep(r.addrs)
	}
	return slices.Index(r.addrs, addr)
}

// has reports whether an address is a voter in any of the rosters.
func (e electorate) has(addr string) bool {
	return slices.ContainsFunc(e.rosters, func(r Roster) bool { return slices.Contains(r.Voters(), addr) })
}

// alone reports whether no roster has a second voter.
func (e electorate) alone() bool {
	return !slices.ContainsFunc(e.voters, func(s survey) bool { return len(s) > 1 })
}

// complete reports whether every voter of every roster has answered.
func (e electorate) complete() bool {
	return !slices.ContainsFunc(e.voters, func(s survey) bool { return !s.complete() })
}

// vouched reports whether survey.vouched holds for every roster. One isn't enough, since any of them may be the one in
// force.
func (e electorate) vouched(all survey) bool {
	// One that recovers from a log without the roster may have a rival's terms. It counts as silent, which is always safe here.
	term := slices.DeleteFunc(slices.Clone(all), func(a *answer) bool { return a != nil && a.Lacks && a.Recovering }).term()
	return !e.unshown && !slices.ContainsFunc(e.voters, func(s survey) bool { return !s.vouched(term) })
}

// mostlyEmpty returns the answers of a roster of which a majority has empty disks, or nil.
func (e electorate) mostlyEmpty() survey {
	for _, s := range e.voters {
		if s.majority(isEmpty) {
			return s
		}
	}
	return nil
}

// mostlyRecovering reports whether a majority of some roster is recovering.
func (e electorate) mostlyRecovering() bool {
	isRecovering := func(a *answer) bool { return a.Recovering }
	return slices.ContainsFunc(e.voters, func(s survey) bool { return s.majority(isRecovering) })
}

func isSilent(a *answer) bool { return a == nil }

func isEmpty(a *answer) bool { return a.Empty }

// lossTerm is the highest survey.lossTerm of any roster.
func (e electorate) lossTerm(term uint64) (lossTerm uint64) {
	for _, s := range e.voters {
		lossTerm = max(lossTerm, s.lossTerm(term))
	}
	return lossTerm
}

func notListed(addr string, r Roster) string {
	return fmt.Sprintf("%s isn't one of the controllers, which are %s: add it with 'larkspur members', or stop it", addr, strings.Join(r.Addrs(), ", "))
}
