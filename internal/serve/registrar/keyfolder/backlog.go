package keyfolder

import (
	"sync"
	"time"
)

// keptBuffer is the largest buffer that a backlog uses again.
const keptBuffer = 1 << 20

// stampGrain is the most by which a file's time can be behind its last block's.
const stampGrain = 10 * time.Millisecond

// backlog has a shelf's blocks that have yet to reach the kernel. Those that wait go in one write, so a slow disk falls behind by only one.
type backlog struct {
	mu             sync.Mutex
	waiting, spare []byte
	writing        int           // bytes
	done           chan struct{} // nil unless a job will take the waiting ones, and close this once it has written them
	isSlow         bool          // the last write wasn't prompt
	// behind is the wall clock of the latest block whose caller didn't see it written. It is 0 once the disk keeps up again.
	behind int64
	// lost is the wall clock at which a block was last lost for good, by this run or an earlier one.
	lost int64
	// written is the wall clock just after the last block that wasn't lost.
	written int64
}

// now returns the time for a mark. It is after the last block even if the clock has been set back, or the mark would seem to be old news.
func (b *backlog) now() int64 { return max(time.Now().UnixNano(), b.written+1) }

// noteWritten takes the time of the last block.
func (b *backlog) noteWritten(t time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.written = t.UnixNano()
}

// Append implements registrar.Disk.
func (f *Folder) Append(block []byte) {
	f.saveKeepsake(syncEvery)
	s := f.shelf
	done, isPrompt := s.enqueue(block)
	if isPrompt {
		select {
		case <-done:
			return
		case <-time.After(f.patience):
		}
	}
	s.noteBehind()
}

// enqueue has a block written, if it can. It returns a channel that is closed then, and whether that is worth waiting for.
func (s *shelf) enqueue(block []byte) (done chan struct{}, isPrompt bool) {
	b := &s.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	ahead := len(b.waiting) + b.writing
	if b.done == nil && ahead <= maxQueued && s.folder.do(s.writeBacklog) {
		b.done = make(chan struct{})
	}
	if b.done == nil || ahead > maxQueued {
		b.lost = b.now()
		return nil, false
	}
	b.waiting = append(b.waiting, block...)
	return b.done, ahead == 0 && !b.isSlow
}

// writeBacklog is a job.
func (s *shelf) writeBacklog() {
	b := &s.backlog
	b.mu.Lock()
	blocks, done := b.waiting, b.done
	b.waiting, b.spare, b.writing, b.done = b.spare[:0], nil, len(blocks), nil
	b.mu.Unlock()

	began := time.Now()
	s.folder.warn(s.append(blocks))

	b.mu.Lock()
	defer b.mu.Unlock()
	b.writing, b.isSlow = 0, time.Since(began) > s.folder.patience
	if cap(blocks) <= keptBuffer {
		b.spare = blocks
	}
	if b.behind != 0 && len(b.waiting) == 0 && time.Since(began) < laggingWrite {
		b.behind = 0
		s.reviewMark()
	}
	close(done)
}

// noteBehind is for a caller that goes on though its block may be unwritten.
func (s *shelf) noteBehind() {
	b := &s.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting)+b.writing > 0 {
		b.behind = b.now()
	}
	s.reviewMark()
}

// noteLoss records that some block will never be on the disk.
func (s *shelf) noteLoss() {
	b := &s.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lost = b.now()
	s.reviewMark()
}
