package store

import (
	"iter"
	"maps"

	"larkspur/internal/base/sets"
)

// Other packages read a version's machines through these methods, and can't change them. The iterators are in no order, so a
// caller whose result depends on the order must sort, or two runs of one simulation would differ.

// Machine returns the machine with a name. If the version lacks it, the result has no stage.
func (c *Config) Machine(name string) Machine { return c.machines[name] }

// Lookup is Machine, and also reports whether the version lists the name.
func (c *Config) Lookup(name string) (Machine, bool) {
	m, listed := c.machines[name]
	return m, listed
}

// Machines yields every listed machine by name. Unlike Pool, it includes the evicted ones and the operator's drained ones.
func (c *Config) Machines() iter.Seq2[string, Machine] { return maps.All(c.machines) }

// MachineCount returns how many machines Machines yields.
func (c *Config) MachineCount() int { return len(c.machines) }

// Passing yields the names of the machines in any stage but Serving.
func (c *Config) Passing() iter.Seq[string] { return maps.Keys(c.passing) }

// AllServing reports whether no machine is passing.
func (c *Config) AllServing() bool { return len(c.passing) == 0 }

// Strays returns the names of the serving machines that are Stray, in order.
func (c *Config) Strays() []string { return sets.Sorted(c.strays) }

// Tallies yields the count and the price of the rented machines in each group that has any.
func (c *Config) Tallies() iter.Seq2[Group, Tally] { return maps.All(c.tallies) }

// GroupCount returns how many groups Tallies yields. It is 0 only if nothing is rented or requested.
func (c *Config) GroupCount() int { return len(c.tallies) }

// Count returns how many rented machines of a type are in a stage.
func (c *Config) Count(machineType string, stage Stage) int {
	return c.tallies[Group{machineType, stage}].Count
}

// RentedIn returns how many rented machines the pool with a tag has, in any stage.
func (c *Config) RentedIn(tag string) int { return c.rented[tag] }

// Moved yields the machines that the draft has changed, by name. One that it has removed has no stage.
func (d *Draft) Moved() iter.Seq2[string, Machine] { return maps.All(d.moved) }

// MovedNames yields only their names.
func (d *Draft) MovedNames() iter.Seq[string] { return maps.Keys(d.moved) }

// Format returns the highest format that the history has been saved in.
func (c *Config) Format() int { return c.format }
