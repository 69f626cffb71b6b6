package registrar

import (
	"slices"
	"time"
)

// A folder's blocks are dated by a clock of its own, so that no wall clock can age a key or make a folder seem old. The invariant is that
// this clock never runs ahead of true time. It runs with each of the folder's runs, and stands still between them, unless a peer has
// timed the outage on its own monotonic clock. So a key is at worst kept for longer.
//
// Peers and reservers remember the last reading that they heard from each address. A folder that ends well before that is old.
// See journal/a-folders-clock.md.

const (
	// A peer has timed an outage if it heard the writer no earlier than timedWithin before the last block.
	timedWithin = time.Second
	// A block counts as clockSlack younger than its stamp says. That is for timedWithin, and for the clocks' drift.
	clockSlack = 3 * time.Second
)

// sighting is a reading of another folder's clock, or 0, and a time on this node's at which it had been reached.
type sighting struct{ reading, at time.Duration }

// folderClock is an archive's.
type folderClock struct {
	isSet  bool
	offset time.Duration // its reading less the node's
	// end is the stamp of the earlier runs' last block, or 0, and endLag is that one's lag.
	end, endLag time.Duration
	heard       time.Duration // the latest reading that any node has had from an earlier run
	isShown     bool          // this run has dated a block
}

// reading is for other nodes. It is 0 until the folder should have it too.
func (c *folderClock) reading(now time.Duration) time.Duration {
	if !c.isShown {
		return 0
	}
	return now + c.offset
}

// findEnd reads the newest files until one has a sound block. It then has the clock set.
func (a *archive) findEnd(list func() []File) {
	var files []File
	var blocks []block
	a.server.env.Go(func() {
		files = list()
		if len(files) > 0 {
			blocks = soundBlocks(nil, files[0].Read(nil))
		}
	}, func() {
		a.hearDisk()
		if len(files) > 0 && len(blocks) == 0 {
			a.findEnd(func() []File { return files[1:] })
			return
		}
		if len(blocks) > 0 {
			a.clock.end, a.clock.endLag = blocks[0].stamp, blocks[0].lag
		}
		a.loading.list = func() []File { return files }
		a.setClock()
	})
}

// setClock waits until the outage has been timed, or no peer can do that. It then starts the loading.
func (a *archive) setClock() {
	s, c := a.server, &a.clock
	offset, isTimed := c.end-s.started, false
	for _, p := range s.peers.all {
		if seen := p.last.yourClock; seen.reading != 0 && seen.reading >= c.end-timedWithin {
			offset, isTimed = max(offset, seen.reading-seen.at), true
		}
	}
	isAwaited := func(p *peer) bool { return p.last.run == 0 && !p.down && p.addr != s.peers.self }
	switch {
	case c.end == 0:
		a.startClock()
		offset = c.offset
	case !isTimed && slices.ContainsFunc(s.peers.all, isAwaited):
		s.env.NewTimer(a.setClock).Set(s.env.Now() + time.Millisecond)
		return
	case !c.isSet:
		c.isSet, c.offset = true, offset
	}
	a.loading.offset = offset
	a.load()
}

// startClock is for a folder that has no block to go on from. Any reading would do.
func (a *archive) startClock() {
	if env := a.server.env; !a.clock.isSet {
		a.clock.isSet, a.clock.offset = true, env.WallClock()-env.Now()
	}
}

// failedUntil is Disk.FailedUntil, on the folder's clock.
func (a *archive) failedUntil() time.Duration {
	if failed := a.server.opts.Disk.FailedUntil(); failed != 0 {
		return failed - a.clock.endLag
	}
	return 0
}
