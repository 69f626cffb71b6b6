package netloop

import (
	"container/list"
	"net"
	"sync"
	"time"
)

const (
	// maxNodeHandshakeBytes is four times what a handshake with a certificate takes. TLS would gather 256 KiB for anyone.
	maxNodeHandshakeBytes = 24 << 10
	// Handshakes may keep 1/strangerDivisor of Options.MaxConns, which holds a wave of workers. Past that, one that has had
	// strangerGrace makes way for a new one.
	strangerDivisor, strangerGrace = 4, time.Second
)

// strangers are the accepted connections that are still in their handshake. They have proved nothing, so they must not be
// able to keep all the places.
type strangers struct {
	mu  sync.Mutex
	all list.List // of *stranger, oldest first
}

type stranger struct {
	socket net.Conn
	since  time.Time
	place  *list.Element
}

func (ss *strangers) add(socket net.Conn) *stranger {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := &stranger{socket: socket, since: time.Now()}
	s.place = ss.all.PushBack(s)
	return s
}

func (ss *strangers) remove(s *stranger) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.all.Remove(s.place) // which does nothing the second time
}

// makeRoom reports whether a new connection may have a place, given whether all are taken and how many strangers may keep.
func (ss *strangers) makeRoom(full bool, keep int) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.all.Len() <= max(keep, 1) {
		return !full
	}
	if oldest := ss.all.Front().Value.(*stranger); full || time.Since(oldest.since) > strangerGrace {
		ss.all.Remove(oldest.place)
		_ = oldest.socket.Close() // its handshake then fails
	}
	return true
}
