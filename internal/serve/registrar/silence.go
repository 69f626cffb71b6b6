package registrar

import (
	"cmp"
	"slices"
	"time"
)

// A gateway or proxy that is paused, or whose host is suspended, may have answers in its kernel. Those can leave at any later time, so
// their IDs must not expire. Nobody else knows which answers they are, but each had a grant in the last Window before the silence.
//
// So whoever talks to such a holder keeps a Trail of its latest keys: a registrar for each dispatcher, and a dispatcher for each proxy.
// If the holder falls silent while its connection is open, the registrars anchor those keys (anchors.go). They free them once the same
// process has been heard again for long enough to have renewed what it still needs, or on the operator's word. A holder that closes its
// connection is not paused, so it leaves no anchors.

const (
	// trailSpan is longer than a grant lets a response leave.
	trailSpan = Window + Patience
	// anchorsPerReview keeps a registrar from stalling for more than a few milliseconds.
	anchorsPerReview = 1 << 15
)

// Trail has the keys that a holder has asked for in at least the last trailSpan in which it was heard.
type Trail struct {
	older, newer []Key
	since        time.Duration // when newer began, or 0 before the holder is first heard
}

// Add notes a key.
func (t *Trail) Add(k Key) { t.newer = append(t.newer, k) }

// Heard is told of each sign of the holder's life. It reports whether another trailSpan of those has ended.
func (t *Trail) Heard(now time.Duration) (hasLasted bool) {
	t.since = cmp.Or(t.since, now)
	if now-t.since < trailSpan {
		return false
	}
	t.older, t.newer, t.since = t.newer, t.older[:0], now
	return true
}

func (t *Trail) isEmpty() bool { return len(t.older)+len(t.newer) == 0 }

// take empties the trail, and returns its keys.
func (t *Trail) take() []Key {
	keys := slices.Concat(t.older, t.newer)
	*t = Trail{}
	return keys
}

// silentHolder is the keys of one holder's silence. Those before next have been anchored, or freed once it isBack.
type silentHolder struct {
	run    uint64
	keys   []Key
	next   int
	isBack bool
	most   int // as in table.anchor
}

// hearSilent takes the trail of a holder that has fallen silent.
func (s *Server) hearSilent(run uint64, keys []Key, most int) {
	if len(keys) > 0 {
		s.silent = append(s.silent, &silentHolder{run: run, keys: keys, most: most})
	}
}

// noteHeard is told of each batch from a dispatcher.
func (n *session) noteHeard(now time.Duration) {
	if wasEmpty := n.trail.isEmpty(); n.trail.Heard(now) {
		n.server.hearBack(n.run)
		if !wasEmpty && n.trail.isEmpty() {
			n.server.keys.noteEmptyTrail(n.run)
		}
	}
}

// release lets the keys of every silent holder expire, on the operator's word.
func (s *Server) release() {
	for _, h := range s.silent {
		if n := s.sessionOf(h.run); n == nil || n.trail.isEmpty() {
			s.keys.noteEmptyTrail(h.run)
		}
	}
	s.silent = nil
	s.keys.liftAnchors()
}

// hearBack takes a holder that has been heard for a whole trailSpan.
func (s *Server) hearBack(run uint64) {
	for _, h := range s.silent {
		if h.run == run && !h.isBack {
			h.keys, h.next, h.isBack = h.keys[:h.next], 0, true
		}
	}
}

// reviewSilence finds the dispatchers that have fallen silent, and anchors or frees some more keys. Silence is counted in reviews, so
// no pause of the registrar itself adds to it.
func (s *Server) reviewSilence(now time.Duration) {
	s.resumeTrails(now)
	for _, n := range s.sessions {
		n.silence += heartbeatEvery
		if n.silence == Window {
			s.hearSilent(n.run, n.trail.take(), s.keys.limit)
		}
	}
	s.closed = slices.DeleteFunc(s.closed, func(n *session) bool { return now-n.heard > trailSpan })
	for i, h := range s.silent {
		if h.next < len(h.keys) || h.isBack {
			s.stepSilent(i)
			return
		}
	}
}

func (s *Server) stepSilent(i int) {
	h := s.silent[i]
	end := min(h.next+anchorsPerReview, len(h.keys))
	if h.isBack {
		for _, k := range h.keys[h.next:end] {
			s.keys.free(k)
		}
		h.next = end
	} else {
		// Only anchored keys are remembered, so the bounds on anchors are ones on this memory too.
		anchored := slices.DeleteFunc(h.keys[h.next:end], func(k Key) bool { return !s.keys.anchor(k, h.most) })
		h.keys, h.next = slices.Delete(h.keys, h.next+len(anchored), end), h.next+len(anchored)
		if h.next == len(h.keys) && len(h.keys) < cap(h.keys)/2 {
			h.keys = slices.Clone(h.keys)
		}
	}
	if s.keys.isCrowded && h.next == len(h.keys) {
		s.keys.isCrowded = false
		s.env.Log().Warn("the IDs of silent gateways and proxies take over a 32nd of this registrar's memory. More of a gateway's now leave " +
			"less room for new IDs, and more of a proxy's expire as usual. Once the earlier ones have stopped for good, run 'larkspur members release-ids'")
	}
	if len(h.keys) == 0 || (h.isBack && h.next == len(h.keys)) {
		s.silent = slices.Delete(s.silent, i, i+1)
		for _, other := range s.silent {
			if h.isBack && !other.isBack { // two holders may have asked for one key
				other.next = 0
			}
		}
	}
}

// inheritTrail gives a dispatcher's new connection the trail of the one that it has just closed.
func (n *session) inheritTrail() {
	for _, old := range n.server.closed {
		if old.run == n.run {
			n.trail.newer = append(n.trail.newer, old.trail.take()...)
			if !n.trail.isEmpty() {
				n.server.keys.noteTrail(n.run, 0)
			}
		}
	}
}

// hearOfProxy takes a kindProxy.
func (s *Server) hearOfProxy(run uint64, records []byte) {
	if len(records) == 0 {
		s.hearBack(run)
		return
	}
	var keys []Key
	for b := range slices.Chunk(records, keyBytes) {
		keys = append(keys, readKey(b))
	}
	s.hearSilent(run, keys, s.keys.limit/anchorDivisor)
}

// ProxyIsSilent has the registrars anchor the trail of a proxy that has fallen silent. run tells its process from others.
func (c *Reserver) ProxyIsSilent(run uint64, t *Trail) {
	for keys := range slices.Chunk(t.take(), maxBatch) {
		c.tellOfProxy(run, keys)
	}
}

// ProxyIsHeard has the registrars free the keys of a proxy's earlier silences. Call it once its Trail has lasted.
func (c *Reserver) ProxyIsHeard(run uint64) { c.tellOfProxy(run, nil) }

func (c *Reserver) tellOfProxy(run uint64, keys []Key) {
	for _, l := range c.way().links {
		if l.conn != nil {
			f := l.conn.Reserve(kindProxy, runBytes+keyBytes*len(keys), 0)
			le.PutUint64(f, run)
			for i, k := range keys {
				k.put(f[runBytes+keyBytes*i:])
			}
		}
	}
}
