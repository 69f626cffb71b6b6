package store

import (
	"slices"
	"strings"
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

// keepDrains has an informant's machines drained again, once they are found. A command since the restore is the later word.
func (s *State) keepDrains(d *Draft, names []string) {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		m, _ := d.Machine(name)
		return m.Leaving() || slices.Contains(d.Settings().Vacating, name) || s.SetIn[WorkerSetting+name] > s.Restored
	})
	if len(names) > 0 {
		d.EditSettings().Vacating = slices.Concat(d.Settings().Vacating, slices.Compact(names))
		d.Note("the drain of %s stands", strings.Join(names, ", "))
	}
}
