package registrar

import (
	"time"

	"larkspur/internal/base/node"
)

// A registrar writes its keys to a disk, so that a restart of a majority doesn't lose them.
//
// The invariant is that a disk only adds keys. It never moves the horizon by itself, since no file can prove that it is the newest. So an
// old, empty, damaged, full or dead disk lets no key be won that a registrar without a disk would refuse. It can shorten the copies that
// do move the horizon (gap.go).
//
// Two things do rest on a disk that has no gap, and that ends no earlier than any peer or reserver last heard its writer. They are
// Server.Voting while a peer is down, and Reserver.Deep. See journal/keys-on-disk.md.

// Disk keeps a registrar's keys, identity and keepsake, apart for each cluster. It may lose anything. No method waits for long.
// One that can fail to record its failures is a FallibleDisk.
type Disk interface {
	// Use has what follows kept for that cluster. It returns the identity that was kept, and a function that lists the files of
	// blocks, newest first. That function may be slow, and is called once, off the node's goroutine.
	Use(cluster uint64) (identity []byte, list func() []File)
	KeepIdentity(identity []byte)
	// IsCopy reports whether that identity was copied from another disk, whose process may still have it.
	IsCopy() bool
	// FailedUntil returns the wall clock at which an earlier run last lost a block, or stopped with one unwritten, or else 0. It also tells a
	// full or slow disk from an old copy.
	FailedUntil() time.Duration
	// Append adds a block, which outlasts the process from then on unless the disk is slow.
	Append(block []byte)
	// KeepOutlets has a list of outlets synced at once, even if the disk is full. Outlets returns the last that was kept.
	KeepOutlets(list []byte)
	Outlets() []byte
	// KeepKeepsake has a Keepsake's data synced soon, and Keepsake returns the last that was kept. Neither needs Use.
	KeepKeepsake(cluster string, data []byte)
	Keepsake(cluster string) []byte
}

// File is one of a Disk's files of blocks.
type File struct {
	Size int64
	// Read returns as much as can be read, in that buffer if it likes, which it may overwrite. It may be slow. Several files are read at once,
	// off the node's goroutine.
	Read func(buffer []byte) []byte
	// Summary is nil, or shared with the neighbours from which it was made too.
	Summary *Summary
}

const (
	// A disk that gives nothing for deadAfter is never waited for again.
	deadAfter = time.Minute
	// A disk is old if its writer was heard more than oldAfter later than its last block.
	oldAfter = 2 * tickLength
	// maxUnwritten bounds the changes that wait for the disk's last block to be read.
	maxUnwritten = 8 << 20
)

// archive is one cluster's keys on the disk.
type archive struct {
	server  *Server
	loading *loading   // nil once all has been read
	timer   node.Timer // runs load
	// silence is how long the disk has given nothing. It is counted in reviews, so no pause of the process adds to it.
	silence time.Duration
	// outlets has what the earlier runs knew of those, by ID, until all has been read.
	outlets map[uint64]*storedOutlet
	// trusted has those that it lists as present, for as long as nothing shows that it lacks some of their grants.
	trusted      []*outlet
	gaveIdentity bool // the registrar has taken up the identity that the disk had
	isEmpty      bool // all has been read, and there was neither a sound block nor a list

	// last is the stamp of the newest block. Nothing is written until that is known.
	last, lastLag time.Duration
	clock         folderClock
	tick          uint32 // in which one was last written
	scratch       []byte

	// from is when the earlier runs' keys begin to be complete, and until is when they end. See credible.
	from, until time.Duration
	hasAll      bool // as block.hasAll, with no gap since
	isLacking   bool // a block is missing, from the last Keep before until
	isCutShort  bool // the last run went on after its last block
	overtaken   bool // this address has had keys that went to no run on this disk

	// These are for gap.go.
	proof     *proof        // the newest, or nil
	lacked    time.Duration // when the newest block that is missing was written, or longAgo
	hasHadAll bool          // of this run's changes, since the registrar has served no other cluster
}

// useDisk starts to load and keep the keys of the registrar's cluster, and returns the identity that it had there.
func (s *Server) useDisk(cluster uint64) (identity []byte) {
	a := &archive{
		server: s, from: node.Never, until: node.Never, outlets: map[uint64]*storedOutlet{},
		lacked: longAgo, hasHadAll: s.archive.timer == nil,
	}
	s.archive, s.keys.unread = a, nil
	if s.opts.Disk != nil {
		a.loading, a.timer = &loading{exactLeft: s.keys.idleLimit * len(s.keys.shards)}, s.env.NewTimer(a.load)
		var list func() []File
		identity, list = s.opts.Disk.Use(cluster)
		a.findEnd(list)
	}
	return identity
}

// isLoading reports whether the registrar should wait for more keys from its disk.
func (s *Server) isLoading() bool {
	return s.archive.loading != nil && s.archive.silence < deadAfter && !s.recovery.firstRun
}

// hearDisk comes as the disk gives something.
func (a *archive) hearDisk() {
	if a.silence < deadAfter {
		a.silence = 0
	}
}

// reviewSilence comes with each review. It gives up on a disk that has long given nothing.
func (a *archive) reviewSilence() {
	a.silence += heartbeatEvery
	if l := a.loading; l != nil && a.silence >= deadAfter && !l.isGivenUp {
		a.server.env.Log().Warn("this registrar's folder can't be read, so it goes on without those IDs")
		l.isGivenUp = true
		a.doubtListed()
		if a.last == 0 {
			a.followNothing()
		}
	}
}

// followNothing lets blocks be written though the last one is unknown. The next run then sees a gap.
func (a *archive) followNothing() {
	a.startClock()
	a.last, a.overtaken = a.server.env.Now()+a.clock.offset, true
	a.server.outlets.listChanged = true
}

// follow notes what the next block, which was written at that time, shows of the whole.
func (a *archive) follow(k *block, written time.Duration) {
	if a.last == 0 {
		a.last, a.lastLag, a.from, a.until, a.hasAll = k.stamp, k.lag, written-k.reaches, written, k.hasAll
		a.isCutShort = a.failedUntil() > k.stamp
		a.server.outlets.listChanged = true
	} else if k.stamp != a.loading.expected {
		a.noteGap(max(a.loading.expected, k.stamp))
	}
	if a.proof == nil {
		a.proof = readProof(k.proof, k.stamp-a.loading.offset)
	}
	a.loading.expected = k.follows
}

// noteGap takes the stamp of a block that is missing.
func (a *archive) noteGap(stamp time.Duration) {
	if written := stamp - a.loading.offset; stamp != 0 {
		a.lacked = max(a.lacked, written+clockSlack)
		if a.server.env.Now()-written < Keep {
			a.from, a.hasAll = max(a.from, written), false
		}
	}
	a.isLacking = a.isLacking || a.isLate(stamp)
}

// write gives the disk the turn's changes, before the votes for them leave. With none, it still shows in each tick that the run lives.
func (a *archive) write() {
	s, t := a.server, a.server.keys
	if a.timer == nil {
		return
	}
	a.saveList()
	if len(t.changes) == 0 && a.tick == t.now {
		return
	}
	if a.last == 0 && a.loading != nil {
		if len(t.changes) > maxUnwritten {
			a.followNothing()
		}
		return
	}
	stamp := s.env.Now() + a.clock.offset
	k := block{
		stamp: stamp, lag: (s.env.WallClock() - stamp).Truncate(time.Millisecond), follows: a.last, followsLag: a.lastLag,
		reaches: s.hasKeysFor(), hasAll: s.recovery.caughtUp() || (a.hasAll && a.credible()), high: t.births.high, changes: t.changes,
	}
	if a.tick != t.now {
		k.proof = a.prove()
	}
	a.last, a.lastLag, a.tick, a.scratch, a.clock.isShown = k.stamp, k.lag, t.now, k.encode(a.scratch), true
	s.opts.Disk.Append(a.scratch)
	t.changes = t.changes[:0]
}

// credible reports whether nothing that the registrar has heard shows its disk to be old, or to lack its last blocks.
func (a *archive) credible() bool { return !a.overtaken && !a.isCutShort && !a.isOld() }

// isOld reports whether the disk's writer was heard well after its last block.
func (a *archive) isOld() bool { return a.clock.end != 0 && a.clock.heard-oldAfter > a.clock.end }

// hearOfLastRun takes a time at which a peer or a reserver heard some run at this address, and the last reading of its clock.
func (s *Server) hearOfLastRun(running, reading time.Duration) {
	if running <= s.started {
		s.lastRunHeard, s.archive.clock.heard = max(s.lastRunHeard, running), max(s.archive.clock.heard, reading)
		s.archive.reviewTrust()
	}
}

// hasKeysFor returns how far back the table is complete once it is loaded, up to Keep, if a credible disk is what it seems.
func (s *Server) hasKeysFor() time.Duration {
	now, from := s.env.Now(), s.recovery.horizon
	if s.archive.credible() {
		from = min(from, s.archive.from)
	}
	return min(now-from, Keep)
}

// hasAllWithinReach reports whether the registrar has caught up, or lacks only the copies of peers that are down, for which its disk
// makes up.
func (s *Server) hasAllWithinReach() bool {
	c := s.recovery.restart
	copiedTheRest := c != nil && c.copies() > 0 && c.count(func(o *source) bool { return !o.copied && !o.down }) == 0
	return s.recovery.caughtUp() || (copiedTheRest && s.archive.loading == nil && s.archive.hasAll && s.archive.credible())
}
