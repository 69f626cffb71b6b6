package registrar

import (
	"maps"
	"slices"
	"time"
)

// A registrar that loses power loses the grants of about its last second, which weren't yet synced. If most registrars do, an ID may be in
// no folder while its answer waits in a paused outlet. Nobody can say which ID that is. But the folder does say which outlets there were.
// The same goes for a folder that is damaged, that was full or behind lately before its registrar stopped, or that ends before its registrar was last heard,
// as a stalled disk does.
//
// So after a loss of power, each of those outlets is in doubt, and the registrar's votes don't count while any is. The doubt about one
// outlet ends with any proof that its grants are settled (outlets.go). All of it ends once the registrar has copied enough others that are
// in no doubt. A registrar that copies one in doubt takes the doubt over.
//
// A run's own blocks hide where the folder ended before it, and age what it has. So the invariant is that the list (outletlist.go) has a run's
// doubts before the folder has its blocks. Until the run has read all, it can't know them, and the list has every outlet in doubt.
//
// For example, a whole cluster loses power, and its hosts boot again. Each new dispatcher proves that the one on its host's last boot is
// gone, and each proxy that has stayed up is heard. IDs are then served with no word. If one host doesn't come back, they wait for the word.

// mayVote reports whether the registrar has its identity, and is in no doubt.
func (s *Server) mayVote() bool { return s.hasTenure() && s.outlets.inDoubt == 0 }

// isLate reports whether what was lost at that reading of the folder's clock, which may be 0 for none, is missing from the disk for good. What an outlet still
// needs goes there again within Keep, but only while a registrar runs and can write. So the time since the last block doesn't count.
func (a *archive) isLate(lost time.Duration) bool {
	return lost != 0 && a.clock.end-lost < Keep
}

// isStillMarked reports whether the disk's word of a failure is news. It is not once a run that had read all and caught up has written on for
// long after it. The blocks then show any gap, and have any doubt that the failure has left.
func (a *archive) isStillMarked() bool {
	const markedWithin = 5 * time.Second
	failed := a.failedUntil()
	isPassedOn := a.proof != nil && len(a.proof.bookmarks) > 0 && a.proof.written+a.clock.offset > failed+markedWithin
	return a.isLate(failed) && !isPassedOn
}

// FallibleDisk is a Disk that can fail to record its failures.
type FallibleDisk interface {
	Disk
	// LosesUnseen reports whether blocks are lost or overdue, and the disk has failed to record that.
	LosesUnseen() bool
	// UnsyncedOutlets counts the lists that have been kept since the last one that is synced.
	UnsyncedOutlets() int
}

const isUnwritable = "disk takes no write at all. Until it does, it grants no new ID to a gateway or proxy"

// losesUnseen reports whether the disk is losing blocks, and can't even record that. The next run would take it for whole.
func (s *Server) losesUnseen() bool {
	disk, knows := s.opts.Disk.(FallibleDisk)
	return knows && disk.LosesUnseen()
}

// diskTrouble says why the disk keeps the registrar from granting IDs to some outlet, or returns "".
func (s *Server) diskTrouble() string {
	switch {
	case s.losesUnseen():
		return isUnwritable
	case s.outlets.isStuck:
		return isUnsynced
	}
	return ""
}

// lacksItsEnd reports whether the disk is old, or has no sound block at all.
func (a *archive) lacksItsEnd() bool { return a.clock.end == 0 || a.isOld() }

// doubtListed is for a disk that can't be read. The outlets in its list become this run's own, and are in doubt.
func (a *archive) doubtListed() {
	ol := &a.server.outlets
	listed := &archive{server: a.server, outlets: map[uint64]*storedOutlet{}}
	listed.restoreList()
	for _, id := range slices.Sorted(maps.Keys(listed.outlets)) {
		ol.doubt(ol.merge(id, listed.outlets[id].outletState))
	}
	ol.earlierList = ol.earlierList[:min(len(ol.earlierList), listHeader)]
}

// reviewTrust puts the disk's outlets in doubt once it is known to lack some grants. An old disk that has lost its identity needs no
// doubt, since its registrar then waits for the others' IDs, or for the operator's word that no outlet is paused.
func (a *archive) reviewTrust() {
	s := a.server
	if a.isLacking || (a.lacksItsEnd() && (a.gaveIdentity || (s.isRestart() && !s.isReplacement()))) {
		for _, o := range a.trusted {
			s.outlets.doubt(o)
		}
		a.trusted = nil
	}
}

// doubt puts an outlet in doubt, unless its grants up to this run's start are known to be settled.
func (ol *outlets) doubt(o *outlet) {
	if !o.inDoubt && !o.ended && o.settled < ol.server.started {
		o.inDoubt, o.absent = true, false
		ol.inDoubt++
		ol.note(o)
	}
}

// account ends the doubt about an outlet.
func (ol *outlets) account(o *outlet) {
	if o.inDoubt {
		o.inDoubt = false
		ol.inDoubt--
		ol.note(o)
	}
}

// reviewDoubt ends all doubt if the copies have made up for what this registrar has lost.
func (ol *outlets) reviewDoubt() {
	r := &ol.server.recovery
	if ol.inDoubt > 0 && (r.restart.isBeyondDoubt() || r.handover.isBeyondDoubt()) {
		for _, o := range ol.all {
			ol.account(o)
		}
	}
}

// isBeyondDoubt reports whether one registrar of every majority has been copied, and each of those was in no doubt, and
// remembered from before this run. It may be called on nil.
func (c *copying) isBeyondDoubt() bool {
	isSure := func(s *source) bool {
		return s.copied && !s.inDoubt && !s.partial && s.horizon < c.recovery.server.started
	}
	return c != nil && c.count(isSure) >= c.needs()
}
