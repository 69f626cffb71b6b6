package controller

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/control/store"
)

// EditAge says how long ago this controller applied a version that holds an operator's settings, or any last wrote to a disk that
// held it before a restart. That is never longer than the version has existed.
type EditAge struct {
	Version uint64        `json:"version"`
	Age     time.Duration `json:"age_ns"`
}

// EditAges lists the versions whose settings are still in force, oldest first. With it a sender can tell which of them
// were saved before it began, even if its question was held up on the way.
func (c *Controller) EditAges() []EditAge {
	var ages []EditAge
	for _, version := range slices.Sorted(maps.Keys(c.editedAt)) {
		ages = append(ages, EditAge{version, c.env.Now() - c.editedAt[version]})
	}
	return ages
}

// dateVersions notes that a disk has held a state's versions for some time.
func (c *Controller) dateVersions(s *store.State, idle time.Duration) {
	for _, v := range s.History {
		if at, held := c.onDisk[v.Hash]; !held || c.env.Now()-idle < at {
			c.onDisk[v.Hash] = c.env.Now() - idle
		}
	}
}

// timeEdits brings editedAt up to date with the latest version.
func (c *Controller) timeEdits() {
	versions := map[uint64]bool{}
	for _, version := range c.state.SetIn {
		versions[version] = true
	}
	maps.DeleteFunc(c.editedAt, func(version uint64, _ time.Duration) bool { return !versions[version] })
	for version := range versions {
		if _, timed := c.editedAt[version]; !timed {
			c.editedAt[version] = c.env.Now()
			for _, v := range c.state.History {
				if at, held := c.onDisk[v.Hash]; held && v.Number >= version {
					c.editedAt[version] = min(c.editedAt[version], at)
				}
			}
		}
	}
}
