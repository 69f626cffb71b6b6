package registrar

import "time"

const (
	// anchorsPerReview keeps a registrar from stalling for more than a few milliseconds.
	anchorsPerReview = 1 << 15
	// renoteEvery is how often an anchored stretch and an outlet's state go to the disk again, which keeps them only for Keep.
	renoteEvery = Keep / 3
)

// anchoring makes the table's anchors follow the trails, a little in each review.
type anchoring struct {
	// queue has the stretches whose keys are to be anchored, or freed if they are settled. next is the place in the first one.
	queue []*stretch
	next  int
	// hasFreed says that some keys have lost their anchors. Two outlets may have one key, so the unsettled ones are anchored again.
	hasFreed bool
}

func (a *anchoring) enqueue(st *stretch) {
	if !st.isQueued {
		st.isQueued, a.queue = true, append(a.queue, st)
	} else if a.queue[0] == st {
		a.next = 0
	}
}

// anchorOld queues the outlet's stretches that have long been unsettled.
func (ol *outlets) anchorOld(o *outlet, now time.Duration) {
	isSilent := false
	for _, st := range o.trail {
		if now-st.began >= anchorAfter && (st.anchored == 0 || now-st.anchored >= renoteEvery) {
			st.anchored = now
			ol.enqueue(st)
		}
		isSilent = isSilent || st.anchored != 0
	}
	ol.silent += int(flag(isSilent))
}

// work does one review's part.
func (ol *outlets) work() {
	for left := anchorsPerReview; len(ol.queue) > 0 && left > 0; {
		st := ol.queue[0]
		keys := st.keys[ol.next:min(ol.next+left, len(st.keys))]
		ol.apply(st, keys)
		ol.next, left = ol.next+len(keys), left-len(keys)-1
		if ol.next == len(st.keys) {
			ol.queue[0], st.isQueued = nil, false
			ol.queue, ol.next = ol.queue[1:], 0
		}
	}
	if ol.hasFreed && ol.next == 0 {
		ol.hasFreed = false
		for _, o := range ol.all {
			for _, st := range o.trail {
				if st.anchored != 0 {
					ol.enqueue(st)
				}
			}
		}
	}
}

// apply anchors some of a stretch's keys, or frees them.
func (ol *outlets) apply(st *stretch, keys []Key) {
	t := ol.server.keys
	noted := len(t.changes)
	for _, key := range keys {
		if st.isSettled {
			t.free(key)
		} else {
			t.anchor(key)
		}
	}
	if st.isSettled {
		ol.hasFreed = true
	} else {
		ol.noteGrants(st.of, noted)
	}
}
