package inject

import (
	"sync"

	"larkspur/internal/base/node"
)

// meter counts the bytes that a process exchanges with each peer.
type meter struct {
	mu    sync.Mutex
	bytes map[string]uint64 // by the peer's name; nil while nothing is counted
}

// Meter starts to count the bytes that the loop's sockets read and write. Call it on the loop's goroutine.
func (i *Injector) Meter() {
	i.TakeBytes()
	i.metering = true
	for s := range i.loop.Sockets {
		s.Meter(i.Passed)
	}
}

// Passed counts bytes to or from a peer, once TakeBytes has been called. It is safe from any goroutine.
func (i *Injector) Passed(peer node.Peer, bytes int) {
	i.meter.mu.Lock()
	defer i.meter.mu.Unlock()
	if i.meter.bytes != nil {
		i.meter.bytes[peer.Name] += uint64(bytes)
	}
}

// TakeBytes returns what has been counted for each peer since the last call.
func (i *Injector) TakeBytes() map[string]uint64 {
	i.meter.mu.Lock()
	defer i.meter.mu.Unlock()
	taken := i.meter.bytes
	i.meter.bytes = make(map[string]uint64, len(taken))
	return taken
}
