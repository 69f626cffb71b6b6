package registrar

import (
	"maps"
	"slices"
	"time"
)

// A registrar may stop between a gateway's pause and the anchoring of its keys (silence.go), so the disk has the trails too. Among the
// table's changes, a mark follows the grants of each batch, and says which dispatcher got them. Another says that a dispatcher's trail
// is empty, because it has closed its connection or has long asked for nothing.
//
// The next run reads the trails back. A dispatcher that has connected to it gets its trail again, and any other counts as silent.

// markAge is the age of a change that is a mark. No key is that old, so a reader that knows nothing of marks skips them. In place of a
// key, a mark has the dispatcher's run and the number of changes before it that are its grants. Its holder is 1 if the trail is empty.
const markAge = 1<<16 - 1

// noteTrail marks the latest so many changes as a dispatcher's grants.
func (t *table) noteTrail(run uint64, changes int) { t.note(Key{run, uint32(changes)}, 0, markAge) }

// noteEmptyTrail marks a dispatcher's earlier grants as needing no anchors.
func (t *table) noteEmptyTrail(run uint64) { t.note(Key{Hash: run}, 1, markAge) }

// storedTrail is what the disk has of one dispatcher's trail. The disk is read backwards, so the first mark to be met is the latest.
type storedTrail struct {
	isEmpty bool
	latest  time.Duration // the stamp of its last grants
	keys    []Key
}

// restoreMark takes a mark, and the changes before it in a block with that stamp.
func (a *archive) restoreMark(mark Key, isEmpty bool, before []byte, stamp time.Duration) {
	t := a.trails[mark.Hash]
	if t == nil {
		t = &storedTrail{isEmpty: isEmpty}
		a.trails[mark.Hash] = t
	}
	if t.isEmpty || mark.Rest == 0 {
		return
	}
	t.latest = max(t.latest, stamp)
	if t.latest-stamp > trailSpan {
		return
	}
	for b := range slices.Chunk(before[max(0, len(before)-int(mark.Rest)*changeBytes):], changeBytes) {
		t.keys = append(t.keys, readKey(b))
	}
}

// resumeTrails uses the trails on the disk, once that has been read and the dispatchers have had time to connect.
func (s *Server) resumeTrails(now time.Duration) {
	a := s.archive
	if len(a.trails) == 0 || a.older != nil || now-s.started < Window {
		return
	}
	for _, run := range slices.Sorted(maps.Keys(a.trails)) {
		if n := s.sessionOf(run); n != nil && n.silence < Window {
			n.trail.newer = append(n.trail.newer, a.trails[run].keys...)
		} else {
			s.hearSilent(run, a.trails[run].keys, s.keys.limit)
		}
	}
	a.trails = nil
}

// sessionOf returns a connection from the dispatcher with that run, or nil.
func (s *Server) sessionOf(run uint64) *session {
	for _, n := range s.sessions {
		if n.run == run && n.member.number != 0 {
			return n
		}
	}
	return nil
}
