package registrar

import (
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"larkspur/internal/serve/registrar/oldkeys"
)

// A disk is read backwards, some files at a time, off the loop. Each file's reader checks its blocks and cancels the grants that were given
// back. The loop then takes the blocks' headers, marks and young keys, in order. The rest, which under load is nearly all, goes straight to
// a part of the old set that the loop gets at the end.

const (
	// A table has one reader for each keysPerReader of its capacity, since each takes about 10 MB.
	keysPerReader, mostReaders = 1 << 24, 8
	// A key that is no older than openTicks is loaded exactly in any case, since its query may be open. Up to exactFor would take thrice as long.
	openTicks = int(2 * LookBack / tickLength)
)

// loading is how far an archive has been read.
type loading struct {
	list    func() []File // nil once it has been called
	files   []File        // unread, newest first
	size    int64         // of all
	readers []*reader
	// unloaded has the readers whose blocks the loop has yet to take.
	unloaded []*reader
	old      *oldkeys.Loader
	// exactLeft is how many more changes are read before plain keys go to the old set, and timed ones are left out.
	exactLeft int
	// offset is the clock that dated the blocks, less the node's. See clock.go.
	offset   time.Duration
	expected time.Duration // the stamp of the block that should be loaded next
	isSorted bool          // old has been finished
	absorbed int           // shards that have their part of old
	// isGivenUp says that the registrar no longer waits for the rest.
	isGivenUp bool

	// preview is nil until the summaries have been read. While they are, no more files are read until restUntil.
	preview      *preview
	isPreviewing bool
	restUntil    time.Duration
}

// reader reads one file at a time.
type reader struct {
	file   []byte
	blocks []block // newest first
	// left has, for each block, the offsets in its changes of those that are left to the loop, last first. They are slices of offsets.
	left      [][]int32
	offsets   []int32
	next      int          // the block that the loop takes next
	givenBack map[Key]bool // the keys whose next grant to be read was returned
	old       *oldkeys.Batch
}

// ticksSince returns the age of a block, as of a time on the node's clock.
func (l *loading) ticksSince(stamp, now time.Duration) int {
	return int(min(max(now+l.offset-stamp-clockSlack, 0), 2*LongestMemory) / tickLength)
}

// ageOf returns the age of a key in a block of so many ticks. A timed one gets its block's, which is that of the birth that stands for it.
func ageOf(l label, ticks int) int {
	if l.kind() == timedKey {
		return max(ticks-1, 0)
	}
	return max(ticks+l.age()-1, 0)
}

// read reads a file, as of that time and tick. A give-back whose grant is in another file is missed, which only keeps a key.
func (r *reader) read(l *loading, f File, now time.Duration, tick uint32) {
	r.file = f.Read(r.file)
	r.blocks, r.left, r.offsets, r.next = soundBlocks(r.blocks, r.file), r.left[:0], r.offsets[:0], 0
	for i := range r.blocks {
		k, from := &r.blocks[i], len(r.offsets)
		if i == 0 || k.stamp != r.blocks[i-1].follows {
			clear(r.givenBack)
		}
		r.sift(k, l.ticksSince(k.stamp, now), l.exactLeft > 0, tick)
		r.left = append(r.left, r.offsets[from:])
	}
}

// sift sorts out the changes of a block of so many ticks.
func (r *reader) sift(k *block, ticks int, keepsExact bool, tick uint32) {
	usualAge := ageOf(plainKey.at(0), ticks)
	isUsuallyOld := usualAge > openTicks && usualAge <= oldTicks && !keepsExact
	for at := len(k.changes) - changeBytes; at >= 0; at -= changeBytes {
		// Nearly all are new plain keys, which need no more decoding.
		b := (*[changeBytes]byte)(k.changes[at:])
		if isUsuallyOld && le.Uint16(b[keyBytes+numberBytes:]) == 0 && holder(le.Uint32(b[keyBytes:])) != givenBack && len(r.givenBack) == 0 {
			r.old.Add(readKey(b[:]).print(), usualAge, tick)
			continue
		}
		key, h, l := k.change(at)
		switch age, kind := ageOf(l, ticks), l.kind(); {
		case l == markLabel:
			r.offsets = append(r.offsets, int32(at))
		case h == givenBack:
			r.givenBack[key] = true
		case len(r.givenBack) > 0 && kind != oldKey && r.givenBack[key]:
			delete(r.givenBack, key)
		case kind == timedKey && (age <= exactTicks || (keepsExact && age <= keepTicks)),
			kind == plainKey && (age <= openTicks || (keepsExact && age <= memoryTicks)):
			r.offsets = append(r.offsets, int32(at))
		case kind != timedKey && age <= oldTicks:
			r.old.Add(key.print(), age, tick)
		}
	}
}

// readMore reads the next files, or after the last sorts what they had. It runs off the loop, and uses nothing that the loop does meanwhile.
func (l *loading) readMore(t *table, now time.Duration, tick uint32, cores int) (fit bool) {
	if l.list != nil {
		l.files, l.list = l.list(), nil
		for _, f := range l.files {
			l.size += f.Size
		}
		l.old = t.old.NewLoader(int(l.size/changeBytes), t.capacity()*BytesPerKey/oldBytes)
		for range min(max(t.capacity()/keysPerReader, 1), mostReaders, len(l.files)) {
			l.readers = append(l.readers, &reader{givenBack: map[Key]bool{}, old: l.old.NewBatch()})
		}
	}
	if len(l.files) == 0 {
		l.readers, l.isSorted = nil, true
		return l.old.Finish(tick, cores)
	}
	l.unloaded = l.readers[:min(len(l.readers), len(l.files))]
	var batches []*oldkeys.Batch
	for _, r := range l.unloaded {
		batches = append(batches, r.old)
	}
	inParallel(len(l.unloaded), cores, func(i int) { l.unloaded[i].read(l, l.files[i], now, tick) })
	l.old.Take(batches, tick, cores)
	l.files = l.files[len(l.unloaded):]
	return true
}

// inParallel does so many jobs, on at most so many goroutines at a time.
func inParallel(jobs, goroutines int, do func(job int)) {
	var running errgroup.Group
	running.SetLimit(goroutines)
	for job := range jobs {
		running.Go(func() error {
			do(job)
			return nil
		})
	}
	_ = running.Wait() // none fails
}

// readingCores returns how many the reading may keep busy. It gives way to votes that are needed.
func (a *archive) readingCores() int {
	const forVotes = 2
	cores := runtime.GOMAXPROCS(0)
	if a.isPreviewed() && a.server.peers.needMe() {
		cores = max((cores-forVotes)/2, 1)
	}
	return min(cores, mostReaders)
}

// load goes on with the loading. It takes no longer than a piece of a copy does.
func (a *archive) load() {
	s, l := a.server, a.loading
	now := s.advance()
	a.hearDisk()
	if l.list != nil {
		a.beginPreview(l.list())
	}
	switch {
	case !a.takeBlocks(now) || (l.isSorted && !a.absorb()):
		a.timer.Set(s.env.Now() + 1) // in the next turn
	case l.isSorted:
		a.noteGap(l.expected)
		if l.size > 0 {
			s.env.Log().Info("read its folder", "bytes", l.size, "after", (now - s.started).Round(time.Millisecond))
		}
		if l.exactLeft <= 0 {
			s.keys.noteThinned(0)
		}
		if s.archive == a {
			s.keys.unread = nil
		}
		a.loading = nil
		a.resumeTrails()
	case l.isPreviewing && now < l.restUntil:
		a.timer.Set(l.restUntil)
	default:
		fit, t, tick, cores := false, s.keys, s.keys.now, a.readingCores()
		l.restUntil = now + previewRest
		s.env.Go(func() { fit = l.readMore(t, now, tick, cores) }, func() {
			a.overtaken = a.overtaken || !fit
			a.load()
		})
	}
}

// takeBlocks takes some of the blocks that have been read, and reports whether none is left.
func (a *archive) takeBlocks(now time.Duration) bool {
	const keysAtOnce = 2 * pieceKeys
	l, work := a.loading, 0
	for ; len(l.unloaded) > 0; l.unloaded = l.unloaded[1:] {
		for r := l.unloaded[0]; r.next < len(r.blocks); r.next++ {
			if work >= keysAtOnce {
				return false
			}
			k, left := &r.blocks[r.next], r.left[r.next]
			a.follow(k, min(k.stamp-l.offset, now))
			a.restore(k, left, l.ticksSince(k.stamp, now))
			work, l.exactLeft = work+1+len(left), l.exactLeft-len(k.changes)/changeBytes
		}
	}
	return true
}

// restore takes those of a block's changes that are at some offsets. The block is so many ticks old.
func (a *archive) restore(k *block, offsets []int32, ticks int) {
	t := a.server.keys
	t.births.note(k.high, ticks, t.now)
	t.births.lack(k.high)
	for i, at := range offsets {
		if i%warmKeys == 0 {
			for _, next := range offsets[i:min(i+warmKeys, len(offsets))] {
				t.warmSlot(le.Uint64(k.changes[next:]))
			}
		}
		key, h, l := k.change(int(at))
		if l == markLabel {
			a.restoreMark(key, h, k.changes[:at], k)
			continue
		}
		if h.isAnchored() {
			h = bare
		}
		age := ageOf(l, ticks)
		if fit, _ := t.merge(key, h|shared, l.kind(), min(age, memoryTicks)); !fit && age <= keepTicks {
			a.overtaken = true
		}
	}
}

// absorb gives some shards their loaded part of the old set, and reports whether all have theirs.
func (a *archive) absorb() bool {
	l, t := a.loading, a.server.keys
	for moved := 0; l.absorbed < len(t.shards) && !l.old.IsEmpty(); l.absorbed++ {
		if moved >= 4*pieceSlots {
			return false
		}
		s := &t.shards[l.absorbed]
		from, to := t.partsOf(s)
		moved += t.old.Absorb(l.old, from, to, t.now)
		s.old = t.old.Len(from, to)
		s.room = min(s.room, t.exactLimit(s))
	}
	return true
}
