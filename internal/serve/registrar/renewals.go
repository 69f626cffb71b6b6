package registrar

import (
	"cmp"
	"slices"
	"time"
)

// A grant of a key that the table has already needs no room there. But it goes to the disk, keeps the key for longer, and joins its outlet's
// trail. Three rules bound that:
//
//   - A client can ask for such grants at will. So each of its own reservations and renewals counts against a second quota, of the same size
//     and shares as that of new keys. A dispatcher asks only for the queries that it has open.
//   - The trail of an outlet that lags, and so would grow with every renewal, takes each key only once more.
//   - A tenant whose silent proxies have taken too much gets no more grants for them on a client's word. See reviewShares.

// lagsAfter is well over the time in which a running outlet settles a grant.
const lagsAfter = 2 * settleSpan

// admitsClients reports whether a client may have one more reservation or renewal of its own, and counts it. The outlet may be nil.
func (s *Server) admitsClients(key Key, h holder, sender uint32, to *outlet, now time.Duration) bool {
	if s.outlets.admits(to, sender) && s.asks.take(sender) {
		return true
	}
	if to != nil && h&renewed != 0 {
		s.outlets.prolong(to, key, now)
	}
	return false
}

// prolong comes as a renewal is refused. Its answer may wait on, so the key's last grant counts as made now. That takes no memory, and holds
// back only the stretches that may have the key.
func (ol *outlets) prolong(o *outlet, key Key, now time.Duration) {
	t := ol.server.keys
	s, slot, found := t.find(key)
	if !found {
		return
	}
	e, repeated := &s.slots[slot], o.repeated[key]
	granted := now - time.Duration(t.age(e))*tickLength
	for _, st := range o.trail {
		isOfThen := st.began <= granted+tickLength && st.began >= granted-stretchSpan-tickLength
		isRefreshed := st.anchored != 0 && e.holder().isAnchored() // so its age says nothing
		if isOfThen || isRefreshed || st == repeated {
			st.last = now
		}
	}
}

// lags reports whether the outlet has a trail, and no recent grant of that is settled.
func (o *outlet) lags(now time.Duration) bool {
	return len(o.trail) > 0 && now-max(o.trail[0].began, o.settled) > lagsAfter
}

// addAgain is add, for a key that may be in the trail already.
func (ol *outlets) addAgain(o *outlet, key Key, sender uint32, now time.Duration) {
	if !o.lags(now) {
		o.repeated = nil
		ol.add(o, key, sender, now)
		return
	}
	if st := o.repeated[key]; st != nil {
		st.last = now
		return
	}
	ol.add(o, key, sender, now)
	if o.repeated == nil {
		o.repeated = map[Key]*stretch{}
	}
	o.repeated[key] = o.trail[len(o.trail)-1]
}

// dropRepeats comes as a stretch is settled.
func (o *outlet) dropRepeats(st *stretch) {
	for i := 0; len(o.repeated) > 0 && i < len(st.keys); i++ {
		if o.repeated[st.keys[i]] == st {
			delete(o.repeated, st.keys[i])
		}
	}
}

// add takes a key of the outlet's trail from the disk, which may have it any number of times.
func (o *storedOutlet) add(key Key) {
	const fewKeys = 1 << 12
	o.keys = append(o.keys, key)
	if len(o.keys) >= 2*max(o.distinct, fewKeys) {
		o.compact()
	}
}

func (o *storedOutlet) compact() {
	slices.SortFunc(o.keys, func(x, y Key) int { return cmp.Or(cmp.Compare(x.Hash, y.Hash), cmp.Compare(x.Rest, y.Rest)) })
	o.keys = slices.Compact(o.keys)
	o.distinct = len(o.keys)
}
