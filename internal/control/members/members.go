// Package members keeps one invariant: the controllers and the registrars change by steps, of which each is saved, and is safe
// beside the one before it. So no pause or kill can give two groups a majority at once, and any leader can finish a change.
//
// An operator's Edit only saves where the lists are to go. The leader's Driver then takes each step once the last has taken effect.
// Package consensus has the steps for controllers, and config.Lineup those for registrars. Restart and Trail keep old disks
// and backups from bringing an earlier list back. See journal/changing-members.md and journal/old-members.md.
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
	Succession      Succession       `json:"succession,omitzero"`
	// Dismissed has the registrars that a restore has left out, until they have all been told so.
	Dismissed []string `json:"dismissed,omitempty"`
	// ByRestore says that a restore began the handover that is under way, so the old registrars may be gone for good.
	ByRestore bool `json:"by_restore,omitempty"`
	// SilentStopped is the operator's word, for the handover that is under way, that no old registrar runs on unheard.
	SilentStopped bool `json:"silent_stopped,omitempty"`
	// Unidentified says that no registrar of this cluster has ever had an identity, so the first ones need nobody's word.
	Unidentified bool `json:"unidentified,omitempty"`
	// Reidentified is the latest Handover.Restored after which every registrar's identity has been saved, or vouched for by the operator.
	Reidentified uint64 `json:"reidentified,omitempty"`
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
func Founded(epoch uint64) State {
	return State{Handover: config.Handover{Founded: epoch, Number: epoch}, Unidentified: true}
}

// ControllerAddrs returns where dispatchers should look for the leader, or nil if only their flags say.
func (s State) ControllerAddrs() []string { return union(s.Controllers, s.NextControllers) }

// Changing reports whether a change is under way.
func (s State) Changing() bool { return s.NextControllers != nil || s.Handover.Step != "" }

func (l Lists) lineup() config.Lineup {
	return config.Lineup{Addrs: l.Registrars, Handover: l.Handover}
}

// atStep returns the lists at a step of the handover.
func (l Lists) atStep(step config.Step) Lists {
	l.Handover.Number++
	l.Handover.Step = step
	return l
}

// endedWith returns the lists once the handover has ended with those registrars.
func (l Lists) endedWith(registrars []string) Lists {
	left := without(union(l.Handover.Left, l.Registrars), registrars)
	l.Handover.Left = left[max(0, len(left)-2*Max):]
	l.Registrars, l.Handover.Next, l.ByRestore, l.SilentStopped = registrars, nil, false, false
	return l.atStep("")
}

func without(addrs, others []string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return slices.Contains(others, addr) })
}

func union(addrs, others []string) []string { return slices.Concat(addrs, without(others, addrs)) }
