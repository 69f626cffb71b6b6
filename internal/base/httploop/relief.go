package httploop

import (
	"time"

	"golang.org/x/net/http2"
)

// A client that keeps our limits full has a queue whose age no one can see, and in time all its requests would be too old to serve.
// So its limits are doubled until that queue fits. They bound no memory that the client couldn't take by more connections.

// maxRelief is how often a connection's limits are doubled at most.
const maxRelief = 4

// relief is how far an HTTP/2 connection's limits have been raised.
type relief struct {
	doublings int
	doubledAt time.Duration
}

// relieve follows the answer to a ping, by a client that may have lacked room.
func (h *http2Conn) relieve() {
	now, silence := h.server.now, h.server.limits.Silence
	if h.doublings == maxRelief || h.stranger || now-h.earliest.Likely < silence/2 || now-h.doubledAt < silence/8 {
		return
	}
	h.doublings, h.doubledAt = h.doublings+1, now
	_ = h.framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(h.mostStreams())})
	h.settingsUnderWay++
	h.countsFrom = max(h.countsFrom, now+drainWithin)
}

func (h *http2Conn) mostStreams() int { return h.server.limits.Streams << h.doublings }

// Relieved returns a limit of the handler's on a stream of messages, raised as far as its connection's limits have been.
func (x *Exchange) Relieved(limit int) int { return limit << x.http2().doublings }
