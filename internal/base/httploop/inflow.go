package httploop

import (
	"io"
	"math/bits"
	"time"

	"golang.org/x/net/http2"
)

// An HTTP/2 request's body is handed on from where it was read, so neither a frame's size nor a window bounds any memory here.
// Windows only make a stream of messages wait. They follow the size of the messages, so that none waits for more than one
// round trip, however long the path.
const (
	// maxDataBytes is the largest frame that a client may send.
	maxDataBytes = 1 << 20
	// connWindow only has to be out of the streams' way.
	connWindow = 64 << 20
	// A window has room for windowMessages, up to maxWindow. A larger message still gets room for itself. A stream has room for
	// streamMessages, which is more than a turn brings unless the loop has fallen behind.
	windowMessages, streamMessages, maxWindow = 4, 16, 16 << 20
	// For rationFor after Exchange.Decline, a connection's requests start with room for only rationBytes.
	// A request that needs more to be judged gets room up to StartBytes, and only then for the rest.
	rationBytes, rationFor = 4 << 10, time.Second
	// StartBytes is the most of a request that is asked for before the rest.
	StartBytes = frameBytes
)

// inflow is the state of an HTTP/2 exchange's request.
type inflow struct {
	read             int64         // bytes of the body so far
	turn, readInTurn int64         // the latest turn that brought some, and how many
	room             int64         // bytes that the client may still send, beside what firstRoom has gained since
	firstRoom        int64         // the connection's, as the client had acknowledged it when the stream began
	window           int64         // the room that a renewal restores
	unheard          []grant       // the part of that room which the client may not know of yet
	due              time.Duration // when it is cancelled, or 0
	queuedSince      time.Duration // the start of the pause in which it may have been queued, or node.Never
	spentAt          time.Duration // when the last byte of its ration reached this host, or 0
	heldBack         time.Duration // see HeldBack
	sending, held    bool          // the client is; its window is
	fitted           bool          // its one message has been given room
	declined         bool          // the rest of its body isn't wanted
	hasMessages      bool          // its body is many requests, which wait for each other's window
}

func (h *http2Conn) newInflow(sending bool) inflow {
	known := h.knownFirstRoom
	return inflow{room: known, firstRoom: known, window: int64(h.server.limits.Window), sending: sending}
}

// Expect starts or stops the time within which the request must arrive. It runs from the headers until the body's end,
// unless it is stopped.
func (x *Exchange) Expect(on bool) {
	x.due = 0
	if on && !x.received {
		x.due = x.conn.server.now + x.conn.server.limits.Transfer
	}
}

// Hold stops or resumes renewing the window of a stream of messages. At most one window more comes while it is held.
func (x *Exchange) Hold(on bool) {
	x.held, x.hasMessages = on, true
	x.renewIfDue()
}

// Fit sizes the window for a message that is about to come. If that is the whole body, the connection's later requests start
// with as much room. By HTTP/1.1 it does nothing.
func (x *Exchange) Fit(messageBytes int64) {
	if x.id == 0 || x.answered {
		return
	}
	h := x.http2()
	if x.hasMessages {
		x.window = min(h.windowFor(streamMessages*messageBytes)<<h.doublings, maxWindow)
		return
	}
	x.window = h.windowFor(windowMessages * messageBytes)
	x.fitted = messageBytes >= 0
	if h.server.now >= h.rationedUntil {
		h.raiseFirstRoom(x.window)
		x.Want(messageBytes)
	}
}

// Want asks for so many more bytes of a request's one message, all at once, even if its connection is rationed.
func (x *Exchange) Want(bytes int64) { x.Allow(bytes + frameBytes) } // with room for some padding

func (h *http2Conn) windowFor(bytes int64) int64 {
	return min(max(bytes, int64(h.server.limits.Window)), maxWindow)
}

// Decline says that the request will be refused on what has come of it. The receiver gets no more of its body.
//
// Merely reading large bodies takes a third of what serving them does, so a flood of them could leave nothing for answers.
// Therefore the connection's next requests get room only for their start, and the rest is asked for unless they are declined too.
func (x *Exchange) Decline() {
	x.declined, x.due = true, 0
	x.http2().ration()
}

// Rationed reports whether the request began with room only for its start.
func (x *Exchange) Rationed() bool { return x.firstRoom == rationBytes }

// HeldBack returns how long the rest of a request's one message has waited in its client, because its room was rationed.
func (x *Exchange) HeldBack() time.Duration { return x.heldBack }

// timeRation follows the header of each frame of a body.
func (x *Exchange) timeRation() {
	if x.spentAt != 0 {
		x.heldBack, x.spentAt = x.heldBack+max(x.conn.arrived-x.spentAt, 0), 0
	}
	if x.Rationed() && !x.hasMessages && (x.read == rationBytes || x.read == StartBytes) {
		x.spentAt = x.conn.arrived
	}
}

func (h *http2Conn) ration() {
	h.rationedUntil = h.server.now + rationFor
	if h.firstRoom == rationBytes {
		return
	}
	h.setFirstRoom(rationBytes)
	h.knownFirstRoom = rationBytes
	for open := range h.inOrder { // the setting takes room from them, which is given back
		room := open.room
		open.room, open.firstRoom = room-(open.firstRoom-rationBytes), rationBytes
		open.renew(room)
	}
}

// raiseFirstRoom goes by powers of two, so that a connection changes its settings only a few times. Open streams don't rely on
// what that adds to their windows, since a simple client applies the setting only to new ones.
func (h *http2Conn) raiseFirstRoom(least int64) {
	if least > h.firstRoom {
		h.setFirstRoom(1 << bits.Len64(uint64(least-1)))
	}
}

func (h *http2Conn) setFirstRoom(room int64) {
	_ = h.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(room)})
	h.firstRoom, h.mostFirstRoom = room, max(h.mostFirstRoom, room)
	h.settingsUnderWay++
}

func (h *http2Conn) settingsAcknowledged() {
	h.settingsUnderWay = max(h.settingsUnderWay-1, 0)
	if h.settingsUnderWay == 0 {
		h.knownFirstRoom = h.firstRoom
	}
}

// Allow lets that many more bytes come though the window is held, so that a message which has begun can end.
func (x *Exchange) Allow(bytes int64) { x.renew(min(bytes, connWindow)) }

// renewIfDue costs a fitted message no frame, unless it has used up its room: by padding, or because that is rationed.
func (x *Exchange) renewIfDue() {
	switch {
	case x.fitted && x.room <= 0 && x.read < StartBytes:
		x.renew(StartBytes - x.read)
	case !x.hasMessages && x.room <= x.window/2 && (!x.fitted || x.room <= 0):
		x.window = min(max(x.window, windowMessages*x.read), maxWindow) // it may have declared no length
		x.renew(x.window)
	case x.hasMessages && !x.held && x.room <= x.window*3/4:
		x.renew(x.window)
	}
}

// renew gives the client that much room, unless it has more or needs none.
func (x *Exchange) renew(room int64) {
	needsNone := !x.sending || x.answered || x.declined
	if room <= x.room || needsNone {
		return
	}
	h := x.http2()
	_ = h.framer.WriteWindowUpdate(x.id, uint32(room-x.room))
	x.noteGrant(room - x.room)
	x.room = room
	h.replied()
}

// data takes a DATA frame, whose bytes may come in many reads. Its stream may end between any two of them.
func (h *http2Conn) data(header http2.FrameHeader) error {
	size, padding, err := h.readPadLength(header)
	if err != nil {
		return err
	}
	x, err := h.charge(header, size)
	if _, endsOnlyItsStream := err.(http2.StreamError); endsOnlyItsStream { //nolint:errorlint // charge wraps nothing
		h.fault(header, err)
	} else if err != nil {
		return err
	}
	for size > 0 && h.wait() {
		piece := h.take(size)
		size -= int64(len(piece))
		if x != nil && x.open() {
			x.receiver.Body(piece)
		}
	}
	for padding > 0 && h.wait() {
		padding -= int64(len(h.take(padding)))
	}
	switch {
	case x == nil || x.ended:
	case header.Flags.Has(http2.FlagDataEndStream):
		return h.received(x)
	default:
		x.renewIfDue()
	}
	return nil
}

// readPadLength returns the bytes of data and of padding that follow.
func (h *http2Conn) readPadLength(header http2.FrameHeader) (size, padding int64, err error) {
	size = int64(header.Length)
	if !header.Flags.Has(http2.FlagDataPadded) {
		return size, 0, nil
	}
	if size == 0 || !h.wait() {
		return 0, 0, io.ErrUnexpectedEOF
	}
	padding = int64(h.take(1)[0])
	if padding >= size {
		return 0, 0, errProtocol
	}
	return size - 1 - padding, padding, nil
}

// charge counts a frame with that many bytes of data against the windows. It returns the frame's stream, if that is open.
func (h *http2Conn) charge(header http2.FrameHeader, size int64) (*Exchange, error) {
	h.brought.bytes += int64(header.Length)
	h.unacknowledged += int(header.Length)
	if h.unacknowledged >= connWindow/4 {
		_ = h.framer.WriteWindowUpdate(0, uint32(h.unacknowledged))
		h.unacknowledged = 0
	}
	x, err := h.find(header.StreamID)
	if x == nil {
		return nil, err
	}
	x.read += size
	x.noteBytes(size)
	x.timeRation()
	x.room -= int64(header.Length)
	switch {
	case x.received:
		return nil, streamError(x.id, http2.ErrCodeStreamClosed)
	case x.room+h.mostFirstRoom-x.firstRoom < 0:
		return nil, streamError(x.id, http2.ErrCodeFlowControl)
	case x.length >= 0 && x.read > x.length:
		return nil, streamError(x.id, http2.ErrCodeProtocol)
	}
	x.sending = !header.Flags.Has(http2.FlagDataEndStream)
	return x, nil
}

func (h *http2Conn) received(x *Exchange) error {
	if x.length >= 0 && x.read != x.length {
		return streamError(x.id, http2.ErrCodeProtocol)
	}
	x.received, x.sending, x.due = true, false, 0
	if x.open() {
		x.receiver.BodyEnd()
	}
	return nil
}
