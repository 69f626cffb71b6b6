package registrar

import "slices"

// The blocks on a registrar's disk say which outlets there are (trails.go). But they are synced only once a second, and a full disk takes
// none. An outlet that the next run doesn't know of can't be put in doubt (doubt.go). So the disk also has a short list of them, for which it
// sets room aside, and which it syncs as soon as it changes.
//
// The list starts with the registrar's Options.RebootsAs (8 bytes), its Options.Boot (8) and whether it has stopped in good order (1).
// Then come the ID (8) and the state of each outlet that is neither absent nor ended.
const listHeader, listedBytes = 17, 8 + stateBytes

// saveList gives the disk the list, if that may have changed. The earlier run's list stays until all of the disk has been read.
func (a *archive) saveList() {
	s := a.server
	if !s.outlets.listChanged || a.loading != nil {
		return
	}
	s.outlets.listChanged = false
	list := append(le.AppendUint64(le.AppendUint64(nil, s.opts.RebootsAs), s.opts.Boot), flag(s.outlets.isStopped))
	for _, o := range s.outlets.all {
		if !o.absent && !o.ended {
			list = o.appendState(le.AppendUint64(list, o.id))
		}
	}
	s.opts.Disk.KeepOutlets(list)
}

// restoreList adds the earlier run's list to what the blocks had.
func (a *archive) restoreList() {
	opts := &a.server.opts
	list := opts.Disk.Outlets()
	if len(list) < listHeader || (len(list)-listHeader)%listedBytes != 0 {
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
