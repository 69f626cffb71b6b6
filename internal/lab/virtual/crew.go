package virtual

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A window takes tens of microseconds, which is less than waking a thread, so helpers spin between windows. They sleep
// once the main lane has been busy for this many tries, as it is while a controller plans.
const spins = 1 << 18

// crew is the goroutines that run a world's lanes during one Run.
type crew struct {
	world     *World
	threads   int
	helpers   sync.WaitGroup
	dismissed atomic.Bool
	open      atomic.Uint64 // the number of the window whose lanes may be claimed, from 1
	_         [64]byte
	left      atomic.Int64 // its lanes that haven't finished
}

func hire(w *World) *crew {
	c := &crew{world: w, threads: max(1, min(w.Threads, len(w.lanes)-1, runtime.GOMAXPROCS(0)))}
	done := w.windows
	c.open.Store(done)
	for thread := 1; thread < c.threads; thread++ {
		c.helpers.Go(func() { c.help(thread, done) })
	}
	return c
}

func (c *crew) dismiss() {
	c.dismissed.Store(true)
	c.helpers.Wait()
}

func (c *crew) help(thread int, done uint64) {
	for idle := 0; !c.dismissed.Load(); idle++ {
		if open := c.open.Load(); open != done {
			c.work(thread, open)
			done, idle = open, 0
		} else if idle > spins {
			time.Sleep(100 * time.Microsecond)
		}
	}
}

// window advances every lane by one Hop.
func (c *crew) window() {
	w := c.world
	for _, l := range w.lanes {
		for _, fn := range l.reports {
			fn()
		}
		if l.reports != nil {
			l.reports = nil
		}
	}
	w.main.window()
	c.left.Store(int64(len(w.lanes) - 1))
	c.open.Store(w.windows + 1)
	for c.work(0, w.windows+1); c.left.Load() > 0; {
	}
	w.windows++
}

// work runs a thread's own lanes, whose memory is in its core's cache, and then any that another is late for.
func (c *crew) work(thread int, window uint64) {
	lanes := c.world.lanes[1:]
	for i := thread; i < len(lanes); i += c.threads {
		c.claim(lanes[i], window)
	}
	for i := len(lanes) - 1; i >= 0; i-- {
		c.claim(lanes[i], window)
	}
}

func (c *crew) claim(l *Lane, window uint64) {
	if l.claimed.Load() < window && l.claimed.CompareAndSwap(window-1, window) {
		l.window()
		c.left.Add(-1)
	}
}
