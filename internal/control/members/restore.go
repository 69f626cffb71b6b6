package members

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
)

// A restore keeps the latest registrars that it hears of. It asks each that it knows of for a later list (Trail), so it doesn't
// return to replaced ones. If its flags name others, the IDs are handed over to those as in any move.
//
// The voters change without a handover if the old ones refuse connections, or still have another leader. Neither shows that they have
// stopped, since a firewall can refuse too, so the new ones then don't vote until the operator says so (config.Handover.Awaited). Old
// ones that are silent are waited for, until the same word. Only the same processes under new addresses need none.
//
// The leader then tells the new lineup to each that isn't in it (State.Dismissed), and they pass that on to any dispatcher which is cut off
// from the controllers.

// Restored returns the lists after a restore that makes that version. No change goes on. The controllers are those that the
// restored one is started with.
func (l Lists) Restored(version uint64) Lists {
	number := max(version, l.Handover.Number+1)
	l = l.WithRegistrars(l.lineup().Voters())
	l.Handover = config.Handover{Founded: l.Handover.Founded, Number: number, Restored: number, Awaited: l.Handover.Awaited, Identities: l.Handover.Identities}
	l.Controllers, l.NextControllers, l.Succession, l.SilentStopped = nil, nil, Succession{}, false
	return l
}

// WithRegistrars returns the lists of a restore that takes those registrars, and dismisses any others.
func (l Lists) WithRegistrars(addrs []string) Lists {
	dismissed := without(union(l.Dismissed, l.lineup().All()), addrs)
	l.Registrars, l.Dismissed = addrs, dismissed[max(0, len(dismissed)-maxPastRegistrars):]
	return l
}

// Keepers is what a version tells a later restore about the registrars.
type Keepers struct {
	Number uint64   `json:"number"` // of the lineup
	Voters []string `json:"voters"`
	Past   []string `json:"past,omitempty"`
}

// Keepers returns the registrars of which a majority has every ID.
func (l Lists) Keepers() Keepers {
	return Keepers{l.Handover.Number, l.lineup().Voters(), l.PastRegistrars}
}

// WithKeepers returns the lists of a backup with the registrars of a later version, and no handover.
func (l Lists) WithKeepers(k Keepers) Lists {
	l.Handover.Number, l.PastRegistrars = max(l.Handover.Number, k.Number), k.Past
	return l.WithRegistrars(k.Voters).atStep("")
}

// WithLateKeepers is WithKeepers once the restored cluster has begun to serve, with the registrars that were known until now. If
// those have been changed since, the operator has had the later word.
func (l Lists) WithLateKeepers(k Keepers, known []string) Lists {
	l.Handover.Number, l.PastRegistrars = max(l.Handover.Number, k.Number), union(k.Past, l.PastRegistrars)
	if !sameSet(l.lineup().Voters(), known) {
		l.Dismissed = without(union(l.Dismissed, k.Voters), l.lineup().All())
		return l.atStep(l.Handover.Step)
	}
	next := l.Handover.Next
	l = l.brokenOffWith(k.Voters)
	if next != nil {
		l, _ = l.MovingTo(next, TrailEnd{})
	}
	return l
}

// brokenOffWith returns the lists with other voters, to which nothing is handed over.
func (l Lists) brokenOffWith(voters []string) Lists {
	l = l.WithRegistrars(voters).atStep("")
	l.Handover.Next, l.Handover.Restored, l.ByRestore, l.SilentStopped = nil, l.Handover.Number, false, false
	return l
}

// MovingTo returns a restore's lists on their way to the registrars in its flags, and a note unless they stay as they are.
func (l Lists) MovingTo(given []string, end TrailEnd) (_ Lists, note string) {
	oldStopped := 2*len(without(l.Registrars, end.Stopped)) <= len(l.Registrars)
	givenRun := 2*len(without(given, end.Running)) < len(given)
	moves := l.YieldTo(given) || (oldStopped && givenRun)
	if moves && (end.Led || oldStopped || end.Renamed) && !end.OnlyRenamed {
		l.Handover.Awaited = union(l.Handover.Awaited, l.Registrars)
	}
	switch {
	case end.Led && (moves || len(l.Dismissed) > 0):
		if moves {
			l = l.brokenOffWith(given)
		}
		note, l.Dismissed = fmt.Sprintf("registrars %s are left to the leader that they still have", strings.Join(l.Dismissed, ", ")), nil
		return l, note
	case !moves:
		return l, ""
	case oldStopped, end.Renamed:
		return l.brokenOffWith(given), "the registrars are now " + strings.Join(given, ", ")
	}
	l.Handover.Next, l.Dismissed, l.ByRestore = given, without(l.Dismissed, given), true
	return l.atStep(config.Connecting), l.underWay().String()
}

// withoutOldVoters ends a restore's handover if too few of the old voters answer. Otherwise its note is empty.
func (d *Driver) withoutOldVoters(l Lists) (_ Lists, note string) {
	if !l.ByRestore || d.shortOfMajority(l.Registrars, (*contact).answers) == "" {
		return l, ""
	}
	l = l.brokenOffWith(l.Handover.Next)
	return l, "the old registrars have stopped, so the registrars are now " + strings.Join(l.Registrars, ", ")
}

// oldVotersWaitFor says what a restore's handover waits for while most of the old voters are silent, or returns "".
func (d *Driver) oldVotersWaitFor(l Lists) string {
	if !l.ByRestore {
		return ""
	}
	if silent := d.shortOfMajority(l.Registrars, (*contact).answers); silent != "" {
		return silent + " to hand the IDs over. If they can never run on, as they could behind a partition, say so with " + forget
	}
	return ""
}

// YieldTo reports whether the registrars in a restored controller's flags replace the saved ones. Flags that name only registrars
// which have been in handovers don't, since they were written before those.
func (l Lists) YieldTo(given []string) bool {
	return !sameSet(given, l.Registrars) && len(without(given, l.PastRegistrars)) > 0
}

// Trail leads from the registrars that a restore knows of to the latest that any of those know of.
type Trail struct {
	registrars *canvass
	began      time.Duration
}

// NewTrail returns one that asks nothing until Follow is called. It calls onNews when Follow may get further.
func NewTrail(env node.Env, cluster string, onNews func()) Trail {
	return Trail{newCanvass(env, cluster, onNews), env.Now()}
}

// TrailEnd is what the registrars have told a restore.
type TrailEnd struct {
	// Latest is zero unless they know of a later lineup than the restore's other sources.
	Latest Keepers
	// Led says that some still have a leader, as when a backup is tried out beside its cluster. None may be dismissed then.
	Led bool
	// Stopped has those whose hosts say that nothing listens there, and Running those that have answered.
	Stopped, Running []string
	// Renamed says that the flags name one of them by another address. It can't hand anything over to itself.
	Renamed bool
	// OnlyRenamed says that the flags name the very processes that are the voters, and no others.
	OnlyRenamed bool
}

// Follow returns false until each registrar on the trail has answered, or failed to. known is the number of the latest lineup that
// the restore has heard of otherwise, and given are the registrars in its flags.
func (t Trail) Follow(l Lists, known uint64, given []string) (end TrailEnd, ended bool) {
	addrs, past := union(union(l.Registrars, l.Dismissed), given), l.PastRegistrars
	var unasked []string
	for i := 0; i < len(addrs); i++ {
		reply, replied := t.registrars.replies[addrs[i]]
		if replied && reply.err == nil {
			isTwin := func(other string) bool { return t.registrars.replies[other].Run == reply.Run }
			end.Renamed = end.Renamed || slices.ContainsFunc(end.Running, isTwin)
			end.Running = append(end.Running, addrs[i])
		}
		switch theirs := reply.Lineup; {
		case !replied:
			unasked = append(unasked, addrs[i])
		case isStopped(reply.err):
			end.Stopped = append(end.Stopped, addrs[i])
		case reply.Led && reply.at < t.began+silentAfter: // its leader's host may have been lost a moment ago
			unasked = append(unasked, addrs[i])
		case reply.Led:
			end.Led = true
		case theirs.Founded == l.Handover.Founded && theirs.Number > known:
			addrs = union(addrs, theirs.All())
			if cameByHandovers := theirs.Restored <= known && len(theirs.Left)+len(theirs.Next) > 0; cameByHandovers {
				past = union(union(past, addrs[i:i+1]), union(theirs.All(), theirs.Left))
			}
			if theirs.Number > end.Latest.Number {
				end.Latest = Keepers{Number: theirs.Number, Voters: theirs.Voters()}
			}
			end.Latest.Past = past
		}
	}
	t.registrars.ask(unasked)
	runs := t.runsAt(given)
	end.OnlyRenamed = end.Latest.Number == 0 && len(runs) == len(given) && len(runs) == len(l.Registrars) && slices.Equal(runs, t.runsAt(l.Registrars))
	return end, len(unasked) == 0
}

// runsAt returns the distinct processes that have answered at those addresses, in order.
func (t Trail) runsAt(addrs []string) (runs []uint64) {
	for _, addr := range addrs {
		if reply, replied := t.registrars.replies[addr]; replied && reply.err == nil {
			runs = append(runs, reply.Run)
		}
	}
	slices.Sort(runs)
	return slices.Compact(runs)
}

// Keepsakes returns what the registrars hold, by address. It reports whether a majority of the voters has answered, or each has
// answered or failed to.
func (t Trail) Keepsakes(l Lists) (kept map[string][]byte, enough bool) {
	kept = map[string][]byte{}
	for addr, reply := range t.registrars.replies {
		if reply.Keepsake != nil {
			kept[addr] = reply.Keepsake.Data
		}
	}
	voters := l.lineup().Voters()
	unasked := slices.DeleteFunc(slices.Clone(voters), func(addr string) bool { _, replied := t.registrars.replies[addr]; return replied })
	t.registrars.ask(unasked)
	return kept, len(unasked) == 0 || 2*len(without(voters, sets.Sorted(kept))) < len(voters)
}

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}
