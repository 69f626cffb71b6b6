package httploop

import (
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"larkspur/internal/base/node"
)

const (
	// These three are the protocol's defaults, in bytes.
	frameBytes, tableBytes, initialWindow = 16 << 10, 4 << 10, 65535
	// maxUnreadReplies is the most acknowledgements and resets that may be written while the client reads nothing. It has
	// room to refuse a connection's every stream twice.
	maxUnreadReplies = 4096
)

// http2Conn is a connection with many streams (RFC 9113). inflow.go has their receiving side, and stream.go their sending side.
type http2Conn struct {
	*Conn
	framer  *http2.Framer
	encoder *hpack.Encoder
	table   headerTable
	indexed []indexed

	streams map[uint32]*Exchange
	blocked []*Exchange // with bytes that wait for a window or for the host, in turn
	widened bool        // a window has, since they were last tried
	crowded bool        // some of them wait only for the host
	sentAt  time.Duration
	resume  node.Timer // brings a turn in which to send more
	lastID  uint32

	sendWindow, streamWindow int64 // the connection's, and the one that each stream starts with
	largestFrame             int64 // that is sent
	unacknowledged           int   // bytes of data that have been read since the last WINDOW_UPDATE

	// Each stream starts with firstRoom to send in. The client surely counts knownFirstRoom, and may count mostFirstRoom.
	firstRoom, knownFirstRoom, mostFirstRoom int64
	rationedUntil                            time.Duration
	settingsUnderWay                         int

	replies   int // since repliedAt bytes had been written
	repliedAt int64

	greeted, settled bool // the preface has come, and the SETTINGS after it
	failed           bool
	warnedAt         time.Duration // see warnIfIdle
	waking           waking
	pings
	relief
}

func newHTTP2(c *Conn) *http2Conn {
	limits := &c.server.limits
	h := &http2Conn{Conn: c, framer: http2.NewFramer(c, c), streams: map[uint32]*Exchange{}, sendWindow: initialWindow, streamWindow: initialWindow}
	h.largestFrame = frameBytes
	h.pingedAt, h.span.began = c.server.now, c.earliest.Sent
	h.firstRoom, h.knownFirstRoom, h.settingsUnderWay = int64(limits.Window), int64(limits.Window), 1
	h.mostFirstRoom, h.known.free = h.firstRoom, int64(limits.Streams)
	h.resume = c.server.loop.NewTimer(h.sendBlocked)
	h.encoder = hpack.NewEncoder(&c.server.head)
	h.table.most = tableBytes
	h.framer.SetMaxReadFrameSize(maxDataBytes)
	h.framer.SetReuseFrames()
	c.due = c.server.now + limits.Transfer
	// Here and below, the framer's writes fail only on arguments that the protocol forbids.
	_ = h.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(limits.Streams)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(limits.Window)},
		http2.Setting{ID: http2.SettingMaxFrameSize, Val: maxDataBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(limits.HeaderBytes)})
	_ = h.framer.WriteWindowUpdate(0, connWindow-initialWindow)
	return h
}

func (h *http2Conn) wants() bool { return !h.failed }
func (h *http2Conn) idle() bool  { return len(h.streams) == 0 }

// timeOut can lose no request: the client has yet to greet, or has broken the protocol.
func (h *http2Conn) timeOut() { h.Close() }

func (h *http2Conn) drain() {
	if !h.failed {
		_ = h.framer.WriteGoAway(h.lastID, http2.ErrCodeNo, nil)
	}
}

// lastByte cancels the streams that can never end. A client that has gone, and not only closed its half, has its host reset the ping.
func (h *http2Conn) lastByte() {
	if !h.idle() && !h.failed {
		h.ping()
	}
	for x := range h.inOrder {
		if !x.received {
			h.reset(x.id, http2.ErrCodeCancel)
		}
	}
}

// inOrder yields the open streams, oldest first, and skips those that end meanwhile. Whatever writes must use it, since a map's order
// would make a simulation unrepeatable.
func (h *http2Conn) inOrder(yield func(*Exchange) bool) {
	if len(h.streams) == 0 {
		return
	}
	ids := slices.AppendSeq(make([]uint32, 0, len(h.streams)), maps.Keys(h.streams))
	slices.Sort(ids)
	for _, id := range ids {
		if x := h.streams[id]; x != nil && !yield(x) {
			return
		}
	}
}

func (h *http2Conn) abort() {
	for x := range h.inOrder {
		h.remove(x)
	}
}

// fail ends the connection for a fault of the client's.
func (h *http2Conn) fail(code http2.ErrCode) {
	_ = h.framer.WriteGoAway(h.lastID, code, nil)
	h.failed, h.dismissed = true, true
	h.due = h.server.now + h.server.limits.Transfer
	h.abort()
	h.Drain()
}

func (h *http2Conn) parse(*parser) {
	if !h.greeted {
		var preface [len(http2.ClientPreface)]byte
		if _, err := io.ReadFull(h.Conn, preface[:]); err != nil || string(preface[:]) != http2.ClientPreface {
			h.fail(http2.ErrCodeProtocol)
		}
		h.greeted = true
	}
	for len(h.in) > 0 && !h.closed && !h.failed {
		h.work += frameWork
		header, err := h.framer.ReadFrameHeader()
		if err == nil {
			err = h.read(header)
		}
		if err != nil {
			h.fault(header, err)
		}
	}
}

// read takes the frame that has that header.
func (h *http2Conn) read(header http2.FrameHeader) error {
	if !h.settled {
		h.settled, h.due = true, 0
		if header.Type != http2.FrameSettings {
			return errProtocol
		}
	}
	if header.Type == http2.FrameData {
		return h.data(header)
	}
	if h.isUsualHeaders(header) {
		return h.headers(header, h.take(int64(header.Length)), false)
	}
	frame, err := h.readWhole(header)
	if err != nil {
		return err
	}
	return h.frame(frame)
}

// isUsualHeaders reports whether a frame is a whole block and nothing else, and has all come. The Framer would copy it, and leave garbage.
func (h *http2Conn) isUsualHeaders(header http2.FrameHeader) bool {
	plain := header.Type == http2.FrameHeaders && header.Flags&^http2.FlagHeadersEndStream == http2.FlagHeadersEndHeaders
	return plain && header.StreamID != 0 && int(header.Length) <= min(len(h.in), frameBytes)
}

// readWhole gathers a frame other than DATA. A Framer keeps its largest buffer, so a large frame gets a Framer of its own.
func (h *http2Conn) readWhole(header http2.FrameHeader) (http2.Frame, error) {
	if header.Length <= frameBytes {
		return h.framer.ReadFrameForHeader(header)
	}
	if int(header.Length) > maxBlockFactor*h.server.limits.HeaderBytes {
		return nil, http2.ErrFrameTooLarge
	}
	h.gathering = true
	defer func() { h.gathering = false }()
	return http2.NewFramer(nil, h.Conn).ReadFrameForHeader(header)
}

func (h *http2Conn) fault(frame http2.FrameHeader, err error) {
	if e, ok := errors.AsType[http2.StreamError](err); ok {
		if frame.Type == http2.FrameHeaders && !h.draining {
			h.lastID = max(h.lastID, e.StreamID)
		}
		h.reset(e.StreamID, e.Code)
	} else if e, ok := errors.AsType[http2.ConnectionError](err); ok {
		h.fail(http2.ErrCode(e))
	} else if errors.Is(err, http2.ErrFrameTooLarge) {
		h.fail(http2.ErrCodeFrameSize)
	} else {
		h.fail(http2.ErrCodeProtocol)
	}
}

var errProtocol error = http2.ConnectionError(http2.ErrCodeProtocol)

func streamError(id uint32, code http2.ErrCode) error {
	return http2.StreamError{StreamID: id, Code: code}
}

func (h *http2Conn) frame(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		return h.headers(f.FrameHeader, f.HeaderBlockFragment(), f.HasPriority() && f.Priority.StreamDep == f.StreamID)
	case *http2.WindowUpdateFrame:
		return h.widen(f)
	case *http2.SettingsFrame:
		if f.IsAck() {
			h.settingsAcknowledged()
		} else {
			if err := f.ForeachSetting(h.set); err != nil {
				return err
			}
			_ = h.framer.WriteSettingsAck()
			h.replied()
		}
	case *http2.PingFrame:
		if f.IsAck() {
			h.pingAnswered(f.Data)
			h.dateArrival()
		} else {
			_ = h.framer.WritePing(true, f.Data)
			h.replied()
		}
	case *http2.RSTStreamFrame:
		x, err := h.find(f.StreamID)
		if x != nil {
			h.remove(x)
		}
		if f.ErrCode == http2.ErrCodeCancel {
			h.handler.Cancelled()
		}
		return err
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return errProtocol
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// find returns an open stream. Frames for one that has ended may still be on their way, and are ignored.
func (h *http2Conn) find(id uint32) (*Exchange, error) {
	if id%2 == 0 || (id > h.lastID && !h.draining) {
		return nil, errProtocol
	}
	return h.streams[id], nil
}

// replied counts a frame that no exchange accounts for.
func (h *http2Conn) replied() {
	if h.taken >= h.repliedAt {
		h.replies, h.repliedAt = 0, h.written
	}
	h.replies++
	if h.replies > maxUnreadReplies<<h.doublings {
		h.Close()
	}
}

func (h *http2Conn) set(s http2.Setting) error {
	if err := s.Valid(); err != nil {
		return err
	}
	switch s.ID {
	case http2.SettingHeaderTableSize:
		h.encoder.SetMaxDynamicTableSize(s.Val)
		h.forgetIndexed()
	case http2.SettingMaxFrameSize:
		h.largestFrame = min(int64(s.Val), maxUnsent)
	case http2.SettingInitialWindowSize:
		h.streamWindow, h.widened = int64(s.Val), true
	}
	return nil
}

func (h *http2Conn) widen(f *http2.WindowUpdateFrame) error {
	h.widened = true
	if f.StreamID == 0 {
		h.sendWindow += int64(f.Increment)
		if h.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		return nil
	}
	x, err := h.find(f.StreamID)
	if x != nil {
		x.credit += int64(f.Increment)
		if h.streamWindow+x.credit > math.MaxInt32 {
			return streamError(x.id, http2.ErrCodeFlowControl)
		}
	}
	return err
}

// headers takes a HEADERS frame, and its part of the block. It is circular if its stream depends on itself.
func (h *http2Conn) headers(f http2.FrameHeader, fragment []byte, circular bool) error {
	id, last := f.StreamID, f.Flags.Has(http2.FlagHeadersEndStream)
	h.brought.requests++
	b, err := h.readBlock(fragment, f.Flags.Has(http2.FlagHeadersEndHeaders))
	if err != nil {
		return err
	}
	trailers := !b.hasPseudo
	length, ok := b.check()
	switch x := h.streams[id]; {
	case x != nil && x.received:
		return streamError(id, http2.ErrCodeStreamClosed)
	case x != nil && trailers && last && ok:
		return h.received(x)
	case x != nil:
		return streamError(id, http2.ErrCodeProtocol)
	case id%2 == 0, id <= h.lastID && !trailers:
		return errProtocol
	case id <= h.lastID, h.draining: // the client knows from GOAWAY that it wasn't begun
		return nil
	case !ok, trailers, circular:
		return streamError(id, http2.ErrCodeProtocol)
	case b.room < 0:
		return streamError(id, http2.ErrCodeFrameSize)
	case len(h.streams) >= h.mostStreams():
		return streamError(id, http2.ErrCodeRefusedStream)
	}
	h.endLone()
	x := h.server.spareExchanges.Get()
	x.conn, x.length, x.id, x.inflow = h.Conn, length, id, h.newInflow(!last)
	h.streams[id], h.lastID, h.used = x, id, h.server.now
	x.queuedSince = h.queuedSince()
	x.Expect(true)
	h.serve(x)
	if last && !x.ended {
		return h.received(x)
	}
	return nil
}

// parsed sends what the new windows have room for.
func (h *http2Conn) parsed([]byte) {
	h.pingIfDue()
	if h.widened {
		h.work += time.Duration(len(h.blocked)) * streamWork
		h.sendBlocked()
	}
}

// hasRoom reports whether more data may be written in this turn.
func (h *http2Conn) hasRoom() bool {
	room := h.written-h.taken < maxUnsent
	h.crowded = h.crowded || !room
	return room
}

// refill leaves the rest to the next turn, so that a quick reader of large answers can't hold up the loop.
func (h *http2Conn) refill() {
	if h.crowded && h.written-h.taken < maxUnsent {
		h.resume.Set(0)
		h.server.loop.Hurry()
	}
}

func (h *http2Conn) sendBlocked() {
	h.widened, h.crowded = false, false
	tried := 0
	for ; tried < len(h.blocked) && h.sendWindow > 0 && h.hasRoom(); tried++ {
		h.blocked[tried].sendQueued()
	}
	if h.crowded { // those that have had their turn go last
		h.blocked = append(h.blocked[tried:], h.blocked[:tried]...)
	}
	h.forgetUnblocked()
}

func (h *http2Conn) forgetUnblocked() {
	h.blocked = slices.DeleteFunc(h.blocked, func(x *Exchange) bool {
		x.blocked = len(x.queue) > 0
		return !x.blocked
	})
}

func (h *http2Conn) sweep() {
	now := h.server.now
	for x := range h.inOrder {
		// After the client's last byte, no window will be renewed.
		blockedForGood := h.ended && len(x.queue) > 0 && min(h.sendWindow, h.streamWindow+x.credit) <= 0
		switch deaf := x.deaf() || blockedForGood; {
		case deaf && !x.answered:
			x.dropQueued()
		case deaf, x.due != 0 && now > x.due:
			h.reset(x.id, http2.ErrCodeCancel)
		}
	}
	h.forgetUnblocked()
	h.warnIfIdle()
	h.pingRegularly()
}

func (h *http2Conn) reset(id uint32, code http2.ErrCode) {
	_ = h.framer.WriteRSTStream(id, code)
	if x := h.streams[id]; x != nil {
		h.remove(x)
	} else {
		h.replied()
	}
}

// remove ends a stream. Its receiver hears of that once what has been written has left.
func (h *http2Conn) remove(x *Exchange) {
	delete(h.streams, x.id)
	for _, p := range x.queue {
		h.await(p.waiter)
	}
	x.answered, x.ended, x.queue = true, true, nil
	h.await((*ending)(x))
}
