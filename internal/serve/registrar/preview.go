package registrar

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

// Reading a large disk takes long, and with a peer down no ID wins meanwhile. So a registrar first reads the files' summaries (summary.go),
// and makes those that are missing. Until the files have been read, it then passes over every key that they may have.
//
// The invariant is that it vouches for no grant that it wouldn't vouch for after reading. So it still waits for each outlet that the files
// would put in doubt. See journal/voting-before-the-folder-is-read.md.

// While summaries are read, files are read only once in previewRest. That shows that the disk lives, and takes little from it.
const previewRest = 500 * time.Millisecond

// preview is what the summaries of all an archive's files show, beside their keys.
type preview struct {
	from      time.Duration // as in archive, and so is isLacking
	isLacking bool
	// doubted has the outlets that the files put in doubt, and trusted those that they would if they lacked grants. Each leaves once it is
	// accounted for.
	doubted, trusted []uint64
}

// Summary is one that a Disk has kept.
type Summary struct {
	// Read returns nil unless it is undamaged, and was made from all of the files that name it, as they are now. It runs like File.Read.
	Read func() []byte
}

// divide splits files into those that share a summary. It returns nil unless so many have one that a preview is worth its time.
func divide(files []File) (groups [][]File) {
	mostUnsummed := max(32, len(files)/16) // in a group. Each is made on one core, and is then searched for every key
	var size, unsummed int64
	for i, f := range files {
		n := len(groups)
		if n > 0 && f.Summary == files[i-1].Summary && (f.Summary != nil || len(groups[n-1]) < mostUnsummed) {
			groups[n-1] = files[i-len(groups[n-1]) : i+1]
		} else {
			groups = append(groups, files[i:i+1])
		}
		size, unsummed = size+f.Size, unsummed+f.Size*int64(flag(f.Summary == nil))
	}
	if 2*unsummed >= size {
		return nil
	}
	return groups
}

// beginPreview gets summaries of all the files, off the loop.
func (a *archive) beginPreview(files []File) {
	s, l, groups := a.server, a.loading, divide(files)
	if groups == nil {
		return
	}
	summaries, seed := make([]summary, len(groups)), s.env.Rand().Uint64()
	l.isPreviewing = true
	s.env.Go(func() {
		inParallel(len(groups), mostReaders, func(i int) { summaries[i] = summaryOf(groups[i], seed) })
	}, func() {
		l.isPreviewing = false
		if s.archive == a && a.loading != nil {
			a.takePreview(summaries)
			s.env.Log().Info("read its folder's summaries", "after", (s.env.Now() - s.started).Round(time.Millisecond))
		}
	})
}

func summaryOf(files []File, seed uint64) summary {
	if kept := files[0].Summary; kept != nil {
		if b := kept.Read(); b != nil {
			return openSummary(b)
		}
	}
	return openSummary(Summarize(files, seed))
}

// takePreview loads the outlines into an archive of their own, as if they were the files.
func (a *archive) takePreview(summaries []summary) {
	s, offset := a.server, a.loading.offset
	outlined := &archive{server: s, from: node.Never, clock: a.clock, loading: &loading{offset: offset}, outlets: map[uint64]*storedOutlet{}}
	for _, sum := range summaries {
		s.keys.unread = append(s.keys.unread, sum.filter)
		for _, k := range sum.outline {
			outlined.follow(&k, min(k.stamp-offset, s.env.Now()))
			s.keys.births.lack(k.high)
			for at := 0; at < len(k.changes); at += changeBytes {
				mark, kind, _ := k.change(at)
				outlined.restoreMark(mark, kind, k.changes[:at], &k)
			}
		}
	}
	outlined.noteGap(outlined.loading.expected)
	outlined.restoreList()
	p := &preview{from: outlined.from, isLacking: outlined.isLacking}
	for _, id := range slices.Sorted(maps.Keys(outlined.outlets)) {
		switch o := outlined.outlets[id]; {
		case o.ended:
		case o.inDoubt:
			p.doubted = append(p.doubted, id)
		case !o.absent:
			p.trusted = append(p.trusted, id)
		}
	}
	a.loading.preview = p
}

// isPreviewed reports whether the summaries stand in for the files, which are still being read.
func (a *archive) isPreviewed() bool {
	if a.loading == nil || a.loading.preview == nil || a.last == 0 {
		return false
	}
	p, ol := a.loading.preview, &a.server.outlets
	mayLack := p.isLacking || a.isLacking || a.isStillMarked() || a.lacksItsEnd()
	return ol.areAccountedFor(&p.doubted) && (!mayLack || ol.areAccountedFor(&p.trusted))
}

// areAccountedFor reports whether none of some outlets can be put in doubt any more. It takes those that can't off the list.
func (ol *outlets) areAccountedFor(ids *[]uint64) bool {
	for ; len(*ids) > 0; *ids = (*ids)[1:] {
		if o := ol.byID[(*ids)[0]]; o == nil || (!o.ended && o.settled < ol.server.started) {
			return false
		}
	}
	return true
}

// seemsDeep reports whether the registrar refuses each key of the last Keep, if a credible disk is what it seems.
func (s *Server) seemsDeep() bool {
	a := s.archive
	return s.hasKeysFor() >= Keep && (a.loading == nil || (a.isPreviewed() && s.env.Now()-a.loading.preview.from >= Keep))
}

// mayBeUnread reports whether a key may be in a file that has yet to be read.
func (t *table) mayBeUnread(key Key) bool {
	for i := range t.unread {
		if t.unread[i].mayHave(key.Hash) {
			return true
		}
	}
	return false
}
