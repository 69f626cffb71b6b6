package fleet

import (
	"slices"

	"larkspur/internal/control/store"
)

// DrainRolledBack drains the operator's workers that run a version which was rolled back after a restore's backup, if that backup names no
// version. Its open model gives queries to every one that runs. They stay while nothing else serves, or if the operator has undrained them.
func (f *Fleet) DrainRolledBack(d *store.Draft, saved *store.State) {
	model := d.Settings().Model("")
	if !model.Open() || len(model.TakenBack) == 0 {
		return
	}
	var names []string
	othersServe := false
	for name, runs := range f.presence.Declared() {
		switch {
		case !f.presence.Attached(name):
		case !slices.Contains(model.TakenBack, runs.Version):
			othersServe = true
		case saved.SetIn[store.WorkerSetting+name] <= saved.Restored:
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		_, listed := d.Machine(name)
		if m, own := f.OwnMachine(name); own && !listed && othersServe {
			d.Move(m, store.Draining, "drained, since that version was rolled back")
		}
	}
}
