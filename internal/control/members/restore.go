package members

import (
	"slices"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

// A restore leaves one list of registrars in use, of all that it can reach. It asks each registrar that it knows of for a later list
// (Trail), so it doesn't return to replaced ones. Its leader then tells the new lineup to each that isn't in it (State.Dismissed),
// and they pass that on to any dispatcher which is cut off from the controllers.

// Restored returns the lists after a restore that makes that version. No change goes on. The controllers are those that the
// restored one is started with.
func (l Lists) Restored(version uint64) Lists {
	number := max(version, l.Handover.Number+1)
	l = l.WithRegistrars(l.lineup().Voters())
	l.Handover = config.Handover{Founded: l.Handover.Founded, Number: number, Restored: number}
	l.Controllers, l.NextControllers, l.Succession = nil, nil, Succession{}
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

// YieldTo reports whether the registrars in a restored controller's flags replace the saved ones. Flags that name only registrars
// which have been in handovers don't, since they were written before those.
func (l Lists) YieldTo(given []string) bool {
	return !sameSet(given, l.Registrars) && len(without(given, l.PastRegistrars)) > 0
}

// Trail leads from the registrars that a restore knows of to the latest that any of those know of.
type Trail struct{ registrars *canvass }

// NewTrail returns one that asks nothing until Follow is called. It calls onNews when Follow may get further.
func NewTrail(env node.Env, onNews func()) Trail { return Trail{newCanvass(env, onNews)} }

// TrailEnd is what the registrars have told a restore.
type TrailEnd struct {
	// Latest is zero unless they know of a later lineup than the restore's other sources.
	Latest Keepers
	// Led says that some still have a leader, as when a backup is tried out beside its cluster. None may be dismissed then.
	Led bool
}

// Follow returns false until each registrar on the trail has answered, or failed to. known is the number of the latest lineup that
// the restore has heard of otherwise.
func (t Trail) Follow(l Lists, known uint64) (end TrailEnd, ended bool) {
	addrs, past := union(l.Registrars, l.Dismissed), l.PastRegistrars
	var unasked []string
	for i := 0; i < len(addrs); i++ {
		reply, replied := t.registrars.replies[addrs[i]]
		switch theirs := reply.Lineup; {
		case !replied:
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
	return end, len(unasked) == 0
}

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}
