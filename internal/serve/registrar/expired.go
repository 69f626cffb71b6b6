package registrar

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
)

// A registrar with little load keeps its keys after they have expired. An expired key is free for any attempt, but for two kinds of
// stock request that may be copies from long ago (journal/resends.md):
//
//   - One that is older than MaxAge, as the next of a caller that has stood still may be. It wins only if a majority has every key
//     from that long ago, and not this one.
//   - Any that comes within LongestMemory of a fault which may have broken a caller's connection. The caller's library learns of
//     that when its own partition ends, and then sends its waiting request again as new.

const (
	// LongestMemory is the longest that an expired key is kept.
	LongestMemory = time.Hour
	memoryTicks   = int(LongestMemory / tickLength)
	// HarmlessSilence is how long a gateway or proxy can be out of touch, and be sure to keep its holds.
	HarmlessSilence = Window / 2
	// A shard keeps expired keys only up to this many keys in all. That is about 4 million in a table, or 140 MB.
	idleShardKeys = 1024
)

// isRecalled reports whether the entry is an expired key that may have had a response.
func (t *table) isRecalled(e *entry) bool {
	overdue := -t.left(e)
	granted := e.life != 0 && e.holder != givenBack
	return granted && overdue > 0 && overdue <= memoryTicks
}

// recalls reports whether the table has the key as an expired one.
func (t *table) recalls(key Key) bool {
	s, i := t.home(key.Hash)
	for ; len(s.slots) > 0 && s.slots[i].life != 0; i = s.after(i) {
		if e := &s.slots[i]; e.hash == key.Hash && t.isRecalled(e) && key.Rest == s.spaceAt(i) {
			return true
		}
	}
	return false
}

// withExpired adds to a shard's live keys the latest of its expired ones, as far as there is room.
func (t *table) withExpired(s *shard, live []record) []record {
	if len(live) >= t.idleKeys {
		t.completeFrom = t.now
		return live
	}
	all := live
	for i := range s.slots {
		if e := &s.slots[i]; t.isRecalled(e) {
			all = append(all, record{*e, s.spaceAt(i)})
		}
	}
	if len(all) <= t.idleKeys {
		return all
	}
	slices.SortFunc(all[len(live):], func(a, b record) int { return t.left(&b.entry) - t.left(&a.entry) })
	lastDropped := t.now - uint32(-t.left(&all[t.idleKeys].entry))
	t.completeFrom = max(t.completeFrom, lastDropped+1)
	return all[:t.idleKeys]
}

// recalled returns for how much longer than Keep the registrar has all its keys. Copies bring no expired keys, so a restart or a
// handover starts that again.
func (s *Server) recalled(now time.Duration) time.Duration {
	if !s.recovery.whole() {
		return 0
	}
	ticks := s.keys.now - max(s.keys.completeFrom, s.briefing.since)
	return min(time.Duration(ticks)*tickLength, now-min(s.recovery.wholeAt, now), LongestMemory)
}

// noteBreak notes that a gateway or proxy may have broken a caller's connection.
func (s *Server) noteBreak() { s.resendsUntil = s.env.Now() + LongestMemory }

// mayBeAnOldCopy reports whether a reservation must not win an expired key.
func (s *Server) mayBeAnOldCopy(h holder, pin uint32, now time.Duration) bool {
	isStockRequest := pin != 0 && h&shared == 0
	return isStockRequest && (pin&overAge != 0 || now < s.resendsUntil)
}

// markIfOverAge flags a stock request that may be older than MaxAge when its votes come.
func (c *Reserver) markIfOverAge(cl *reservation, now time.Duration) {
	if cl.pin != 0 && now+Patience-c.sleep.Earliest(cl.sentAfter) > MaxAge {
		cl.pin |= overAge
	}
}

// ProxyLost tells the registrars that a proxy has been out of touch, and so may have broken those of its callers.
func (c *Reserver) ProxyLost() {
	for _, l := range c.way().links {
		if l.opened {
			l.conn.Reserve(kindProxyLost, 0, 0)
		}
	}
}

// noteSilence takes the time for which a peer was not heard.
func (n *session) noteSilence(length time.Duration) {
	if length > HarmlessSilence && n.conn.Peer().Role == node.Dispatcher {
		n.server.noteBreak()
	}
}
