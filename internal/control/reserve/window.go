package reserve

import (
	"fmt"
	"slices"
	"time"
)

const (
	// windowBlocks is how many blocks make a window. A block is usually a second, and the promise is for each 10 s.
	windowBlocks = 10
	// At a low rate a block lasts until it has enoughMisses, or so many queries that the target allows that many. With
	// fewer, the median block would have no miss at several times the target.
	enoughMisses = 2
	// faultSeconds is the time after a fault in which misses say nothing of the hosts. It is the promise's window.
	faultSeconds = 10
)

// Sample is one second of the whole cluster.
type Sample struct {
	// Queries and Missed count the queries that the pool is meant for, and those of them that weren't in time.
	Queries, Missed float64
	// Target is the share of them that may be missed.
	Target float64
	// Spare is the capacity of the serving machines beyond the load, as a share of the load. It is negative if they fall short.
	Spare float64
	// Overloaded says that the load is above what the pool is meant for. Loaded says that it is about that, or more.
	Overloaded, Loaded bool
	// Fault says that capacity was lost or the work changed, which the planner answers by itself.
	Fault bool
	// Booting says that machines are on their way.
	Booting bool
	Jitter  time.Duration
}

// reading sums up a window.
type reading struct {
	missed, spare float64 // medians
	target        float64
	// loaded is for most of its seconds.
	booting, loaded bool
	jitter          time.Duration
}

func (r reading) String() string { return fmt.Sprintf("%.3g%% of queries are missed", 100*r.missed) }

// block is one or more seconds.
type block struct {
	queries, missed, spare float64
	overloaded, loaded     bool
}

// window gathers the seconds that say something about the hosts.
type window struct {
	blocks  []block
	latest  []block // the last windowBlocks since an overload or new machines, whichever windows they fell in
	open    block
	booting bool
	// skip is the seconds still to be left out. recovering lasts from a fault until its replacements serve.
	skip       int
	recovering bool
}

// add takes a sample, and returns a reading if that ends a window which has one.
func (w *window) add(s Sample) (r reading, ok bool) {
	if s.Fault {
		*w = window{skip: faultSeconds, recovering: true} // a fault is seen late, so the seconds before it go too
	}
	if s.Booting != w.booting { // a window is all with the new machines, or all without
		w.blocks, w.open, w.booting = nil, (block{}), s.Booting
		if !s.Booting {
			w.latest = nil
		}
	}
	if w.skip > 0 {
		w.skip--
		return r, false
	}
	w.recovering = w.recovering && s.Booting && s.Spare < 0
	if w.recovering || s.Queries == 0 {
		return r, false
	}
	w.open = block{w.open.queries + s.Queries, w.open.missed + s.Missed, s.Spare, w.open.overloaded || s.Overloaded, s.Loaded}
	if max(w.open.missed, s.Target*w.open.queries) < enoughMisses {
		return r, false
	}
	if w.open.overloaded {
		w.latest = nil
	} else {
		w.latest = append(w.latest[max(0, len(w.latest)+1-windowBlocks):], w.open)
	}
	w.blocks, w.open = append(w.blocks, w.open), (block{})
	if len(w.blocks) < windowBlocks {
		return r, false
	}
	// Misses under too much load say nothing of the hosts, but their absence does.
	r = read(w.blocks, s)
	if r.missed > s.Target {
		w.blocks = slices.DeleteFunc(w.blocks, func(b block) bool { return b.overloaded })
		if len(w.blocks) < windowBlocks {
			return r, false
		}
	}
	w.blocks = nil
	return r, true
}

// alarm ends a window early, as soon as enough of the latest blocks miss over a share to put a window's median over it.
// It returns a reading of those blocks. A rating must fall within 10 s of the hosts' turning bad, whenever that is.
func (w *window) alarm(share float64, s Sample) (r reading, ok bool) {
	over := slices.DeleteFunc(slices.Clone(w.latest), func(b block) bool { return b.missed <= share*b.queries })
	if 2*len(over) <= windowBlocks {
		return r, false
	}
	r, w.blocks, w.latest = read(over, s), nil, nil
	return r, true
}

func read(blocks []block, last Sample) reading {
	var missed, spare []float64
	loaded := 0
	for _, b := range blocks {
		missed, spare = append(missed, min(1, b.missed/b.queries)), append(spare, b.spare)
		if b.loaded {
			loaded++
		}
	}
	return reading{median(missed), median(spare), last.Target, last.Booting, 2*loaded > len(blocks), last.Jitter}
}

// median sorts the values, and returns the lower of the middle two.
func median(values []float64) float64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
