package lane

import (
	"bytes"
	"slices"
	"time"
)

// FromDatagram takes one or more datagrams, and delivers the bytes that come next. It ignores what isn't the peer's.
func (l *Lane) FromDatagram(now time.Duration, b []byte, deliver func([]byte)) {
	for len(b) >= headerSize {
		h, rest := parseHeader(b), b[headerSize:]
		if h.token != l.token || h.ack > l.sent || uint64(h.length) > uint64(len(rest)) {
			return
		}
		body := rest[:h.length]
		b = rest[h.length:]
		l.note(&h)
		if now >= l.backoffUntil {
			l.trustedUntil = now + trustFor
		}
		switch {
		case h.flags&padding != 0:
		case h.offset <= l.got:
			l.take(h.offset, body, deliver)
		case l.earlyBytes+len(body) <= MaxBytes && len(body) > 0:
			l.early, l.earlyBytes = append(l.early, piece{h.offset, bytes.Clone(body)}), l.earlyBytes+max(len(body), MinSegment/2)
			fallthrough
		default:
			l.gap = true
		}
	}
}

// FromStream takes bytes from the connection, and delivers those that come next.
func (l *Lane) FromStream(now time.Duration, b []byte, deliver func([]byte)) error {
	for h := &l.current; len(b) > 0; {
		if h.length > 0 {
			n := min(len(b), int(h.length))
			l.take(h.offset, b[:n], deliver)
			b, h.offset, h.length = b[n:], h.offset+uint64(n), h.length-uint32(n)
			continue
		}
		n := min(len(b), headerSize-len(l.head))
		l.head, b = append(l.head, b[:n]...), b[n:]
		if len(l.head) < headerSize {
			break
		}
		*h, l.head = parseHeader(l.head), l.head[:0]
		if h.token != l.token || h.ack > l.sent || h.offset > l.got {
			return ErrBroken
		}
		l.note(h)
		if h.flags&again != 0 && h.offset+uint64(h.length) > l.got {
			l.lost(now)
		}
	}
	return nil
}

// note takes what a header says of the bytes that go the other way.
func (l *Lane) note(h *header) {
	if open := int(min(l.sent-h.ack, MaxBytes)); open < len(l.kept) {
		l.kept = l.kept[:copy(l.kept, l.kept[len(l.kept)-open:])]
	}
	l.heard = h.flags&hearing != 0
	if h.flags&missing != 0 {
		l.Resend()
	}
}

// take delivers what is new of some bytes that start no later than the next, and any early ones that then follow.
func (l *Lane) take(offset uint64, data []byte, deliver func([]byte)) {
	for {
		if had := l.got - offset; had < uint64(len(data)) {
			l.got += uint64(len(data)) - had
			deliver(data[had:])
		}
		i := slices.IndexFunc(l.early, func(p piece) bool { return p.offset <= l.got })
		if i < 0 {
			return
		}
		offset, data = l.early[i].offset, l.early[i].data
		l.early = slices.Delete(l.early, i, i+1)
		if len(l.early) == 0 {
			l.earlyBytes, l.gap = 0, false
		}
	}
}

// lost turns the peer back to the connection, whose kernel repairs a loss sooner.
func (l *Lane) lost(now time.Duration) {
	if now < l.backoffUntil {
		return
	}
	l.rest = min(2*l.rest, maxBackoff)
	if now > l.backoffUntil+l.rest/2 {
		l.rest = 0
	}
	l.rest = max(l.rest, minBackoff)
	l.trustedUntil, l.backoffUntil = now, now+l.rest
}
