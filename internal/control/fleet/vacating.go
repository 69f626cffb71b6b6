package fleet

import (
	"cmp"
	"time"

	"larkspur/internal/control/store"
)

// The demand may need a machine, and a shared one may hold some version's only copy in its zone. So one that an operator drains goes on
// serving until it has been replaced and its copies are elsewhere, and Settings.Vacating names it meanwhile.
// A budget cut has no time for that, and takes the machines that do least harm.

// vacateWithin is how long a drained machine may wait for room elsewhere, beyond the boot of its replacement.
const vacateWithin = 3 * time.Minute

// VacateDrained drains the machines whose copies have moved. A rented one is replaced as an unwell one is, which also waits for that.
func (f *Fleet) VacateDrained(d *store.Draft, now time.Duration) {
	since := f.vacatingSince
	f.vacatingSince = map[string]time.Duration{}
	if len(d.Settings().Vacating) < len(since) {
		since = nil // they are being replaced in turn
	}
	spendsAll := d.Settings().DemandQPS == 0 && len(d.Settings().Pool) == 0
	ahead := 0 // of those that are there
	for _, name := range d.Settings().Vacating {
		f.vacatingSince[name] = cmp.Or(since[name], now)
		m, known := d.Machine(name)
		if !known {
			m, known = f.OwnMachine(name)
		}
		switch t := d.Settings().Catalog.Find(m.Type); {
		case !f.presence.Informed(now):
		case m.Leaving() || (!known && now-f.vacatingSince[name] > vacateWithin+OwnDrainFor):
			d.StopVacating(name)
		case !known: // it or its dispatcher may be restarting, or a restore may have yet to find it
		case t == nil || (f.Vacated(m) && m.Own) || now-f.vacatingSince[name] > t.Boot+vacateWithin:
			d.Move(m, store.Draining, "drained by the operator")
			d.StopVacating(name)
		default:
			trouble := f.troubles.machines[name]
			// Room for one more machine is enough to replace them all. Without it they go first, one at a time.
			noRoom := d.Base.AllServing() && d.Free() < t.Price
			trouble.replace, trouble.inWave = true, spendsAll || (noRoom && ahead == 0)
			ahead++
			f.troubles.machines[name] = trouble
		}
	}
}

// Vacated reports whether a machine may be released without any version's needing it. If not, it has its copies moved.
func (f *Fleet) Vacated(m store.Machine) bool {
	return f.holdings == nil || !f.state.Settings.SharesMachines || f.holdings.Vacate(m.Name, f.env.Now())
}
