// Package play plays a scenario on a stage, which is a cluster of real processes or one in virtual time.
package play

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/lab/check"
	"larkspur/lab/cloud"
	"larkspur/lab/cut"
	"larkspur/lab/misses"
	"larkspur/lab/noise"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// Stage is a cluster that a Player can load and harm. It shares the player's Env: its methods are called on that
// goroutine and never block, and it calls the player and every done function there, at once or later.
// Methods that name a node do nothing if the node is gone.
type Stage interface {
	// Start starts every role and the load generators, and from then on tells the player what they report.
	Start(p *Player)
	// Alive names, in any order, the running nodes of a role. A type, if given, picks among workers.
	Alive(role node.Role, machineType string) []string
	// InZone lists, in any order, the running nodes and load generators in a zone. Each role is placed by the scenario's ZoneOf.
	InZone(zone string) []node.Peer
	// Crossed counts the bytes that have gone from one zone to another so far.
	Crossed() uint64
	// CopyDisks takes the copies that scenario.DiskOld brings back.
	CopyDisks(done func(error))

	// Kill ends a node at once.
	Kill(n node.Peer)
	// Stop ends a node gracefully, and calls done when it has gone.
	Stop(n node.Peer, done func())
	// Revive starts an ended node again at its old address, and calls done when it does its job again: a controller
	// has recovered, a dispatcher serves, a registrar votes. The cloud always keeps its disk, and a worker that the
	// cloud has ended stays dead.
	Revive(n node.Peer, disk scenario.Disk, done func())
	// StartSuccessor starts a controller or a registrar that is no member yet, at a new address in the old one's zone.
	StartSuccessor(old, next node.Peer, done func(oldAddr, newAddr string))
	Pause(n node.Peer)
	Resume(n node.Peer)
	Cut(n node.Peer, r cut.Rule)
	Heal(n node.Peer, rule int)
	// Slow multiplies a worker's work from now on. A factor of 1 ends that.
	Slow(worker string, factor float64)
	// SetNoise replaces the noise in force, also for nodes that start later. Its times are on the player's clock.
	SetNoise(rules noise.Rules)

	// Reclaim, SetSpotPrice, LoseZone, Change and SetPrice make one attempt each. The player tries again after an error.
	Reclaim(r cloud.Reclaim, done func(warned []string, err error))
	SetSpotPrice(machineType string, price catalog.Money, done func(warned []string, err error))
	// LoseZone tells only the cloud: see cloud.Cloud.LoseZone.
	LoseZone(zone string, lasts time.Duration, done func(error))
	// Change fails if an operator has set the same setting since its base version, and SetPrice likewise.
	Change(c admin.Change, done func(error))
	// SetPrice tells both the cloud and the controllers.
	SetPrice(machineType string, price catalog.Money, base uint64, done func(error))
	// Ledger reads the cloud's ledger, even if the cloud is dead. Now is the time on the ledger's clock.
	Ledger(done func(entries []cloud.Entry, now time.Duration, err error))

	// Offer has the load generators play a run, and calls done when every query has ended.
	Offer(o Offer, done func([]Part, error))
}

// Offer is one run for the load generators. A search for the capacity makes several.
type Offer struct {
	Run  *record.Run
	Zero time.Duration // its time 0, on the player's clock
	// Folder, if set, is where the stage must leave each generator's rows, in a new file.
	Folder string
}

// Part is what one load generator saw of a run.
type Part struct {
	Tally    *check.Tally
	Misses   misses.Seconds
	ScoredBy map[string]uint64 // as in Outcome
	Rows     string            // the path of a record with its rows, if the offer had a Folder
}
