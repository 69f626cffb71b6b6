// Package health measures how well a cell reaches its machines and its clients.
//
//   - A [Path] times the trips to one machine, and a [ClientPath] the pings of one client. A batch or a reply is sent early enough to
//     cover the usual spread of delays on its own path. That extra time is its allowance. The rare long delays are left to the
//     policy's margin, and to hedging.
//   - A [Network] is what all of a cell's paths have in common.
//   - A [Pulse] tells whether a machine is alive.
//   - [Crew.Eject] chooses which machines with slow paths the cell can do without.
//
// The package has no clock, and knows nothing of queries, batches or models. The cell feeds it times, and acts on what it says.
package health
