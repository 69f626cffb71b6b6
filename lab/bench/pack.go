package bench

import (
	"slices"

	"larkspur/internal/base/node"
	"larkspur/lab/scenario"
)

// These describe the packs that a bench chooses by itself. See journal/a-lighter-bench.md.
const (
	// crowdedPool is the number of machines for each of the host's cores above which they are packed.
	crowdedPool = 4
	// A load of over floodFactor times the rating is a flood.
	floodFactor = 2
	// A pack has one thread, which is left half idle so that one machine's batch seldom waits for another's.
	packMachines, packCores = 250, 0.5
)

// choosePacks puts several machines in each worker process, if nobody has said how many, and they would crowd this host.
//
// It does so only for a scenario with several models, or with a flood. Several models' batches are short, and a process that wakes for
// each costs half as much again as a pack. A flood's generators take the cores that the workers would have. Otherwise, that every
// machine is a process is part of what a run shows.
func (o *Options) choosePacks(cores int) {
	s := o.Play.Scenario
	othersMayHarm := o.Play.Idle || o.Outside != "" // and they know a machine by its process
	if o.Pack != 0 || o.Listen != "" || othersMayHarm || slices.ContainsFunc(s.Events, needsOwnProcess) {
		return
	}
	floods := o.Plan.RatedQPS > 0 && s.PeakQPS(o.Plan.RatedQPS) > floodFactor*o.Plan.RatedQPS
	if (s.ModelCount() > 1 || floods) && o.Plan.Pool.Machines() > crowdedPool*cores {
		o.Pack, o.packCores = packMachines, packCores
	}
}

// needsOwnProcess reports whether an event can't be played on packed machines.
func needsOwnProcess(e scenario.Event) bool {
	paused := e.Pause != nil && e.Pause.Role == node.Worker
	parted := e.Partition != nil && e.Partition.Role == node.Worker
	restarted := e.Restart != nil && e.Restart.Role == node.Worker
	return paused || parted || restarted || e.Noise != nil
}
