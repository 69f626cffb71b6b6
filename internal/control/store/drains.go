package store

import (
	"maps"
	"slices"

	"larkspur/internal/base/sets"
	"larkspur/internal/control/limits"
	"larkspur/internal/serve/uplink"
)

// maxDrained bounds those in a legacy, which goes out with every version.
const maxDrained = 256

// drained returns the operator's workers that are out of service, and the machines that wait to be drained.
func (c *Config) drained() []string {
	names := slices.Clone(c.Settings.Vacating)
	for name := range c.passing {
		if m := c.machines[name]; m.Own && m.Leaving() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names[:min(len(names), maxDrained)]
}

// keepDrains has an informant's machines drained again, once they are found. It also ends the drains that earlier versions of the
// informant's history told of, and that it no longer has, so the order in which they are heard doesn't matter.
// A command that the source has from after the informant's version, or that was given since the restore, is the later word.
func (s *State) keepDrains(d *Draft, used *uplink.Used, left *legacy) {
	told := map[string]limits.Stamp{}
	maps.Copy(told, s.restorationIn(d).Drains)
	isOverruled := func(name string) bool { return s.SetIn[WorkerSetting+name] > min(s.Restored, used.Version) }
	for _, name := range sets.Sorted(told) {
		if slices.Contains(left.Drained, name) || !left.Eras.has(told[name].Epoch, told[name].Version) || isOverruled(name) {
			continue
		}
		delete(told, name)
		if m, _ := d.Machine(name); !d.StopVacating(name) && m.Own && m.Leaving() {
			d.Remove(m, "of the operator's taken back into service, as before the restore")
		}
	}
	for _, name := range left.Drained {
		if m, _ := d.Machine(name); m.Leaving() || slices.Contains(d.Settings().Vacating, name) || isOverruled(name) {
			continue
		}
		told[name] = limits.Stamp{Epoch: used.Epoch, Version: used.Version}
		d.EditSettings().Vacating = append(slices.Clip(d.Settings().Vacating), name)
		d.Note("the drain of %s stands", name)
	}
	s.EditRestoration(d).Drains = told
}
