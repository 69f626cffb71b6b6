package members

import "slices"

// Registrars that have taken the place of a majority without a handover don't vote while a dispatcher may still use the old ones.
// A restore lists those dispatchers in the lineup. A replacement at the same address learns of them from its peers.

// absentFromRestore returns the dispatchers that the lineup awaits, and that haven't been heard to use the restore's registrars.
func (d *Driver) absentFromRestore() []string {
	return slices.DeleteFunc(slices.Clone(d.lineup.Awaited), func(name string) bool { return d.reports[name].version >= d.since })
}

// absent returns every dispatcher that keeps a registrar from voting.
func (d *Driver) absent() []string {
	names := d.absentFromRestore()
	for _, c := range d.contacts {
		if c.heard {
			names = union(names, c.account.Awaits)
		}
	}
	return names
}

// awaitingNobody returns the lists once the operator has said that those have stopped. That word holds only for the runs that wait now.
func (d *Driver) awaitingNobody(l Lists) Lists {
	if len(d.absent()) == 0 {
		return l
	}
	l.Handover.Awaited, l.Handover.Vouched = nil, nil
	for _, c := range d.contacts {
		if c.heard && len(c.account.Awaits) > 0 {
			l.Handover.Vouched = append(l.Handover.Vouched, c.account.Run)
		}
	}
	return l.atStep(l.Handover.Step)
}
