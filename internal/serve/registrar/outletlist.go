package registrar

import (
	"slices"
	"time"
)

// The blocks on a registrar's disk say which outlets there are (trails.go). But they are synced only once a second, and a full disk takes
// none. An outlet that the next run doesn't know of can't be put in doubt (doubt.go). So the disk also has a short list of them, for which it
// sets room aside, and which it syncs as soon as it changes. The invariant is that a grant counts only once its outlet is in a synced list.
//
// The list starts with the registrar's Options.RebootsAs (8 bytes), its Options.Boot (8) and whether it has stopped in good order (1).
// Then come the ID (8) and the state of each outlet that is neither absent nor ended.
const listHeader, listedBytes = 17, 8 + stateBytes

const (
	// A reserver asks again for listedWithin, while a new outlet is being listed. A disk that takes stuckAfter is an obstacle.
	listedWithin, stuckAfter = time.Second, 5 * time.Second
	isUnsynced               = "disk has failed to sync the name of a new gateway or proxy, which gets no ID from it until then"
)

// listing is how far the lists have come.
type listing struct {
	earlierList []byte // the last run's
	lists       int    // given to the disk so far
	// listChanged says that the last may be out of date, and isStopped that the registrar has stopped in good order.
	listChanged, isStopped bool
	isStuck                bool // as of the last review, some outlet has waited for stuckAfter
}

func isList(b []byte) bool { return len(b) >= listHeader && (len(b)-listHeader)%listedBytes == 0 }

// mended replaces a list that is damaged, as by a loss of power while it was overwritten. Any outlet may have been in it. So one that is never
// heard stands for those, and is in doubt until the copies or the operator's word end that.
func mended(list []byte) []byte {
	const unknownOutlet = 1
	if len(list) == 0 || isList(list) {
		return list
	}
	return outletState{inDoubt: true}.appendState(le.AppendUint64(make([]byte, listHeader), unknownOutlet))
}

// saveList gives the disk the list, if that may have changed. Until all of the disk has been read, it only adds to the earlier run's, and
// from this run's first block on it has every outlet in doubt (doubt.go).
func (a *archive) saveList() {
	s, ol := a.server, &a.server.outlets
	if !ol.listChanged {
		return
	}
	ol.listChanged, ol.lists = false, ol.lists+1
	list, inEarlier := append(le.AppendUint64(le.AppendUint64(nil, s.opts.RebootsAs), s.opts.Boot), flag(ol.isStopped)), map[uint64]bool{}
	add := func(id uint64, state outletState) {
		state.inDoubt = state.inDoubt || (a.loading != nil && a.last != 0)
		list = state.appendState(le.AppendUint64(list, id))
	}
	if a.loading != nil && isList(ol.earlierList) {
		list = append(slices.Clone(ol.earlierList[:listHeader-1]), 0)
		for b := range slices.Chunk(ol.earlierList[listHeader:], listedBytes) {
			inEarlier[le.Uint64(b)] = true
			add(le.Uint64(b), readOutletState(b[8:]))
		}
	}
	for _, o := range ol.all {
		if o.absent || o.ended {
			o.firstList = 0
			continue
		}
		if o.firstList == 0 {
			o.firstList, o.listedAt = ol.lists, s.env.Now()
		}
		if !inEarlier[o.id] {
			add(o.id, o.outletState)
		}
	}
	s.opts.Disk.KeepOutlets(list)
}

// isListed reports whether the next run would know of the outlet, after any stop.
func (ol *outlets) isListed(o *outlet) bool {
	disk, knows := ol.server.opts.Disk.(FallibleDisk)
	return !knows || o.ended || (o.firstList != 0 && o.firstList <= ol.lists-disk.UnsyncedOutlets())
}

// voteFor returns what a grant to the outlet is worth, which may be nil.
func (ol *outlets) voteFor(o *outlet) vote {
	switch {
	case o == nil || ol.isListed(o):
		return granted
	case o.firstList == 0 || ol.server.env.Now()-o.listedAt < listedWithin:
		return beingListed
	}
	return unlisted
}

// reviewList has the disk try again, while some outlet waits for it.
func (ol *outlets) reviewList(now time.Duration) {
	ol.isStuck = false
	for _, o := range ol.all {
		if o.firstList != 0 && !ol.isListed(o) {
			ol.listChanged, ol.isStuck = true, ol.isStuck || now-o.listedAt >= stuckAfter
		}
	}
}

// restoreList adds the earlier run's list to what the blocks had.
func (a *archive) restoreList() {
	opts, list := &a.server.opts, a.server.outlets.earlierList
	if !isList(list) {
		return
	}
	host, boot, wasStopped := le.Uint64(list), le.Uint64(list[8:]), list[16] != 0
	isNewBoot := boot != 0 && boot != opts.Boot
	for b := range slices.Chunk(list[listHeader:], listedBytes) {
		o, listed := a.storedOutlet(le.Uint64(b)), readOutletState(b[8:])
		if !o.ended {
			// The list may be synced before the last blocks, so its orderly stop counts only if those show it too.
			listed.inDoubt = listed.inDoubt || o.inDoubt || (isNewBoot && (!wasStopped || !o.hasState || o.absent))
			o.outletState, o.hasState = listed, true
		}
	}
	if isNewBoot && opts.Boot != 0 && host != 0 && host == opts.RebootsAs { // so whatever shared the earlier run's kernel is gone
		for _, o := range a.outlets {
			o.ended = o.ended || o.slot.Boot == boot
		}
	}
}
