package registrar

import "time"

// A response that has been written can go on its way for seconds, whatever becomes of its writer, who then can't renew its hold.
// So a renewal may pin the key: each registrar then renews it by itself, for the time that is asked or until it is unpinned.

// pin is for how many ticks a renewal pins its key. 0 leaves any pin as it is.
type pin uint16

const (
	unpin    pin = 1<<16 - 1
	pinBytes     = 2
	// repinEvery keeps a key for MaxAge past its pin's end, as a grant does past its Window.
	repinEvery = Window / 2
	// maxPins take about 200 MB. Past them a renewal that pins is passed over.
	maxPins = 2 << 20
)

func pinFor(left time.Duration) pin { return pin(max(min(left, longestHold), 0)/tickLength + 1) }

// pins are one registrar's.
type pins struct {
	byKey map[Key]pinned
	queue []repin // by time
}

type pinned struct {
	holder        holder
	until, repins time.Duration
}

type repin struct {
	key Key
	at  time.Duration
}

// set follows a renewal that has been granted, and reports whether there was room.
func (p *pins) set(key Key, h holder, how pin, now time.Duration) bool {
	old, known := p.byKey[key]
	switch {
	case how == unpin:
		delete(p.byKey, key)
		return true
	case known:
	case len(p.queue) >= maxPins:
		return false
	default:
		old.repins = now + repinEvery
		p.queue = append(p.queue, repin{key, old.repins})
	}
	if p.byKey == nil {
		p.byKey = map[Key]pinned{}
	}
	p.byKey[key] = pinned{h, now + time.Duration(how)*tickLength, old.repins}
	return true
}

// renew comes before any vote, so that a registrar which has been paused lets no pinned key go.
func (p *pins) renew(keys *keySet, tick uint32, now time.Duration) {
	for len(p.queue) > 0 && p.queue[0].at <= now {
		due := p.queue[0]
		p.queue = p.queue[1:]
		switch k, known := p.byKey[due.key]; {
		case !known || k.repins != due.at:
		case due.at > k.until:
			delete(p.byKey, due.key)
		default:
			keys.grant(due.key, k.holder, tick, true)
			k.repins = now + repinEvery
			p.byKey[due.key], p.queue = k, append(p.queue, repin{due.key, k.repins})
		}
	}
}
