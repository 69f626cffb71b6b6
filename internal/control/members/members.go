// Package members keeps one invariant: the controllers and the registrars change by steps, of which each is saved, and is safe
// beside the one before it. So no pause or kill can give two groups a majority at once, and any leader can finish a change.
//
// An operator's Edit only saves where the lists are to go. The leader's Driver then takes each step once the last has taken effect.
// Package consensus has the steps for controllers, and config.Lineup those for registrars. See journal/changing-members.md.
package members

import (
	"slices"

	"larkspur/internal/base/config"
)

// State is what a version saves of the members, beside the registrars' addresses. Its slices are never changed in place.
type State struct {
	// Controllers has their addresses, once an operator has changed them. NextControllers is set while that is under way.
	Controllers     []string        `json:"controllers,omitempty"`
	NextControllers []string        `json:"next_controllers,omitempty"`
	Handover        config.Handover `json:"handover,omitzero"`
	// PastRegistrars has the latest addresses that have been in a handover, on either side.
	PastRegistrars  []string         `json:"past_registrars,omitempty"`
	PastMemberships []PastMembership `json:"past_memberships,omitempty"`
}

// maxPastRegistrars bounds State.PastRegistrars.
const maxPastRegistrars = 256

// Lists is all that a version says of the members.
type Lists struct {
	Registrars []string
	State
}

// Founded returns the state of a cluster that is founded in an epoch. That is the time, so its lineup is later than any that the
// registrars remember of an earlier cluster.
func Founded(epoch uint64) State { return State{Handover: config.Handover{Number: epoch}} }

// ControllerAddrs returns where dispatchers should look for the leader, or nil if only their flags say.
func (s State) ControllerAddrs() []string { return union(s.Controllers, s.NextControllers) }

// Changing reports whether a change is under way.
func (s State) Changing() bool { return s.NextControllers != nil || s.Handover.Step != "" }

func (l Lists) lineup() config.Lineup {
	return config.Lineup{Addrs: l.Registrars, Handover: l.Handover}
}

// Restored returns the lists after a restore that makes that version. No change goes on. The controllers are those that the
// restored one is started with.
func (l Lists) Restored(version uint64) Lists {
	number := max(version, l.Handover.Number+1)
	l.Registrars, l.Handover = l.lineup().Voters(), config.Handover{Number: number, Restored: number}
	l.Controllers, l.NextControllers = nil, nil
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
	return l.endedWith(k.Voters)
}

// YieldTo reports whether the registrars in a restored controller's flags replace the saved ones. Flags that name only registrars
// which have been in handovers don't, since they were written before those.
func (l Lists) YieldTo(given []string) bool {
	isSaved := len(without(given, l.Registrars))+len(without(l.Registrars, given)) == 0
	return !isSaved && len(without(given, l.PastRegistrars)) > 0
}

// atStep returns the lists at a step of the handover.
func (l Lists) atStep(step config.Step) Lists {
	l.Handover.Number++
	l.Handover.Step = step
	return l
}

// endedWith returns the lists once the handover has ended with those registrars.
func (l Lists) endedWith(registrars []string) Lists {
	l.Registrars, l.Handover.Next = registrars, nil
	return l.atStep("")
}

func without(addrs, others []string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return slices.Contains(others, addr) })
}

func union(addrs, others []string) []string { return slices.Concat(addrs, without(others, addrs)) }
