package members

import (
	"slices"
	"strings"
)

// Succession is the latest change of the controllers. It isn't complete until all that a Restart may ask know of it, and
// the cloud too, which alone outlasts a restart of every node.
type Succession struct {
	// Lineup is the number of the lineup that was saved once the log had its new voters, and Epoch is that version's.
	Lineup uint64 `json:"lineup"`
	Epoch  uint64 `json:"epoch"`
	// Untold says that it isn't complete. That holds up no other change.
	Untold bool `json:"untold,omitempty"`
}

// Generation rises whenever the cluster may have got other controllers: by a change of them, or by a restore.
func (s State) Generation() uint64 { return max(s.Succession.Lineup, s.Handover.Restored) }

// approachControllers takes a step towards the next controllers, and returns what that waits for. The operator stops a controller
// that has been removed, so none leaves until half of the dispatchers know those that stay. They tell the other half.
func (d *Driver) approachControllers(l Lists) (waitsFor string) {
	present, voters := namesOf(d.cluster.Dispatchers()), d.member.Roster().Voters()
	behind := d.mostBehind(PastMembership{Names: present, Size: len(present), Until: d.controllersSince})
	removes := slices.ContainsFunc(without(l.Controllers, l.NextControllers), func(addr string) bool { return slices.Contains(voters, addr) })
	if removes && len(behind) > 0 {
		return strings.Join(behind, ", ") + " to hear of it"
	}
	return d.member.Approach(l.NextControllers)
}

// succeeded returns the lists once the log has the next controllers.
func (l Lists) succeeded(epoch uint64) Lists {
	l = l.atStep("")
	l.Controllers, l.NextControllers = l.NextControllers, nil
	l.Succession = Succession{Lineup: l.Handover.Number, Epoch: epoch, Untold: true}
	return l
}

// successionWaitsFor says who has yet to be told of a change of the controllers, or returns "".
func (d *Driver) successionWaitsFor() string {
	isMarked := d.cluster.MarkPool()
	if waitsFor := d.spreadWaitsFor(); waitsFor != "" {
		return waitsFor
	}
	if late := d.shortOfMajority(d.lineup.Voters(), (*contact).isTold); late != "" {
		return late + " to hear of it"
	}
	if !isMarked {
		return "the cloud to mark the machines"
	}
	return ""
}
