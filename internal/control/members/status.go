package members

import (
	"slices"
	"strings"

	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/consensus"
)

// Status describes the controllers, and any change that is under way.
func (d *Driver) Status() (controllers []telemetry.ControllerMember, change *telemetry.MembersChange) {
	for _, p := range d.member.Roster().Peers {
		s := d.member.Standing(p.Addr)
		controllers = append(controllers, telemetry.ControllerMember{Name: s.Name, Addr: p.Addr, Admin: s.Admin, Zone: s.Zone, State: stateOf(p, s)})
	}
	l := d.cluster.Lists()
	switch replaced, powerLoss := d.replacementWaitsFor(l), d.powerLossWaitsFor(l); {
	case replaced != "" && !strings.Contains(d.waitsFor, forget):
		change = &telemetry.MembersChange{Doing: "replacing registrars", WaitsFor: replaced}
	case powerLoss != "" && !strings.Contains(d.waitsFor, forget):
		change = &telemetry.MembersChange{Doing: "recovering from a loss of power or failing disks", WaitsFor: powerLoss}
	case l.Changing():
		change = &telemetry.MembersChange{Doing: l.underWay().String(), WaitsFor: d.waitsFor}
	case l.Succession.Untold:
		change = &telemetry.MembersChange{Doing: "making the new controllers known", WaitsFor: d.waitsFor}
	default:
		return controllers, nil
	}
	change.NeedsOperator = strings.Contains(change.WaitsFor, forget) || strings.Contains(change.WaitsFor, releaseIDs)
	return controllers, change
}

func stateOf(p consensus.Peer, s consensus.Standing) string {
	switch {
	case s.Leads:
		return telemetry.ControllerLeading
	case !s.Answers:
		return telemetry.ControllerSilent
	case p.Learner:
		return telemetry.ControllerJoining
	case !s.TakesPart:
		return telemetry.ControllerRecovering
	}
	return telemetry.ControllerVoting
}

// Registrars returns those of the lineup, given how dispatchers see them. It goes by the leader's own view of any other.
func (d *Driver) Registrars(seen []telemetry.Registrar) []telemetry.Registrar {
	all := []telemetry.Registrar{}
	for _, addr := range slices.Sorted(slices.Values(d.lineup.All())) {
		r := telemetry.Registrar{Name: addr, Addr: addr, State: telemetry.RegistrarSilent}
		if i := slices.IndexFunc(seen, func(r telemetry.Registrar) bool { return r.Addr == addr }); i >= 0 {
			r = seen[i]
		} else if c := d.contact(addr); c.answers() && c.account.Voting {
			r.State = telemetry.RegistrarVoting
		} else if c.answers() {
			r.State = telemetry.RegistrarRecovering
		}
		if r.State != telemetry.RegistrarSilent && !slices.Contains(d.lineup.Voters(), addr) {
			r.State = telemetry.RegistrarJoining
		}
		r.Zone = d.contact(addr).account.Zone
		if a := d.accountAt(addr); a != nil {
			r.KeptIDs, r.KeptPart, r.KeptFor, r.Crowded = a.Kept.IDs, a.Kept.Part, a.Kept.Silent, a.Kept.Crowded
		}
		all = append(all, r)
	}
	return all
}

// Room returns how many IDs a second the smallest registrar can take, as it last said. It is 0 until one has been heard.
func (d *Driver) Room() (least float64) {
	for _, addr := range d.lineup.Voters() {
		if c := d.contact(addr); c != nil && c.account.Room > 0 && (least == 0 || c.account.Room < least) {
			least = c.account.Room
		}
	}
	return least
}
